package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// commitTime is long enough for one commit, and too short for a retry.
const commitTime = 50 * time.Millisecond

func TestRetriedCursorUpdateTakesEffectOnce(t *testing.T) {
	const host, cursorName = "consumer", "ledger"
	for name, update := range map[string]struct {
		// refusalCount is the number of calls that only fetch a fencing token.
		refusalCount time.Duration
		run          func(context.Context, *client.Client) error
	}{
		"set": {0, func(ctx context.Context, consumer *client.Client) error {
			return consumer.SetCursor(ctx, testLog, cursorName, 2)
		}},
		"delete": {1, func(ctx context.Context, consumer *client.Client) error {
			return consumer.DeleteCursor(ctx, testLog, cursorName)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{}, func(t *testing.T, c *Cluster) {
				c.CreateLogs(3, testLog)
				_, err := c.Client.Append(t.Context(), testLog, make([]client.Record, 3)...)
				require.NoError(t, err)
				consumer := c.NewClient(host)
				require.NoError(t, consumer.SetCursor(t.Context(), testLog, cursorName, 1))

				leader := c.FindLeader(testLog)
				c.Network.SetLink(host, leader.Name, network.Conditions{Delay: commitTime})
				result := make(chan error, 1)
				go func() { result <- update.run(t.Context(), consumer) }()
				time.Sleep(update.refusalCount*commitTime + commitTime/2)
				c.Network.SetLink(leader.Name, host, network.Conditions{IsDropping: true})
				time.Sleep(commitTime)
				cursor, _ := c.Client.GetCursor(t.Context(), testLog, cursorName) // It may be deleted.
				require.NotEqualValues(t, 1, cursor.Offset, "the first attempt has taken effect")
				require.NoError(t, c.Client.SetCursor(t.Context(), testLog, cursorName, 1))
				leader.Kill()
				require.Empty(t, result)

				require.NoError(t, <-result)
				cursor, err = c.Client.GetCursor(t.Context(), testLog, cursorName)
				require.NoError(t, err)
				require.EqualValues(t, 1, cursor.Offset)
				c.FindLeader(testLog)
				leader.Start()
				c.WaitUntilHealthy()
				c.VerifyReplicas()
			})
		})
	}
}

func TestForwardedRetryIsADuplicateOnlyOfAnotherRequest(t *testing.T) {
	Run(t, Options{NodeCount: 4}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		c.WaitUntilHealthy()
		replicas := c.FindReplicas(testLog)
		leader, forwarder := replicas[0], c.ListOthers(replicas...)[0]
		_, err := forwarder.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
		require.NoError(t, err)

		for _, isRepeat := range []bool{false, true} {
			c.Network.SetLink(leader.Name, forwarder.Name, network.Conditions{IsDropping: true})
			time.AfterFunc(commitTime, func() {
				c.Network.ResetConnections(leader.Name, forwarder.Name)
				c.Network.Heal()
			})
			response, err := forwarder.Logs.Append(t.Context(),
				&weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}, IdempotencyKey: "order-17"})
			require.NoError(t, err)
			require.EqualValues(t, 1, response.Offset)
			require.Equal(t, isRepeat, response.Duplicate)
		}
		c.VerifyReplicas()
	})
}
