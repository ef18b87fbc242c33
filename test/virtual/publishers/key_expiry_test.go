package publishers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The first attempt is held on its way to the entry node. The second meets a key that expires before the first arrives.
func TestExpiringKeyDecidesNoAppendWithADelayedAttempt(t *testing.T) {
	const window = 20 * time.Second
	for _, value := range []string{"first", "conflicting"} {
		t.Run(value, func(t *testing.T) {
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				createLogWithWindow(t, c, window)
				addIdleClients(t, c)
				entry := c.Nodes[0]
				publisher := newClientOf(c, entry, client.WithAppendTimeout(10*time.Second))
				batch := newKeyedBatch("first")
				_, err := publisher.AppendBatch(t.Context(), testLog, batch)
				require.NoError(t, err)
				time.Sleep(window - 2*time.Second)

				c.Network.SetLink(publisherHost, entry.Name, network.Conditions{IsHolding: true})
				time.AfterFunc(3200*time.Millisecond, c.Network.Heal)
				batch.Records = []client.Record{{Value: []byte(value)}}
				_, repeatErr := publisher.AppendBatch(t.Context(), testLog, batch)
				_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("last"))
				require.NoError(t, err)
				time.Sleep(10 * time.Second)
				require.Equal(t, []string{"first", value, "last"}, listValues(t, c, testLog))
				require.ErrorIs(t, repeatErr, client.ErrTimeout)
			})
		})
	}
}

// The first attempt is held on its way to the leader, so the result of the second passes through another node.
func TestLastingKeyDecidesAnAppendWithADelayedAttempt(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, time.Minute)
		addIdleClients(t, c)
		_, err := c.Client.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		leader := c.FindLeader(testLog)
		for value, expectedErr := range map[string]error{"first": nil, "conflicting": client.ErrIdempotencyConflict} {
			publisher := newClientOf(c, leader)
			batch := newKeyedBatch("first")
			_, err = publisher.AppendBatch(t.Context(), testLog, batch)
			require.NoError(t, err)
			c.Network.SetLink(publisherHost, leader.Name, network.Conditions{IsHolding: true})
			batch.Records = []client.Record{{Value: []byte(value)}}
			_, err = publisher.AppendBatch(t.Context(), testLog, batch)
			require.ErrorIs(t, err, expectedErr)
			c.Network.Heal()
		}
		time.Sleep(time.Second)
		require.Equal(t, []string{"first"}, listValues(t, c, testLog))
	})
}

func TestRetryStoresNoCopyAfterTheWindowWasLoweredAndRaised(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, 2*time.Minute)
		addIdleClients(t, c)
		publisher := c.NewClient(publisherHost, client.WithAppendTimeout(time.Minute))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		c.Network.SetInterface(publisherHost, network.Conditions{}, network.Conditions{IsDropping: true})
		results := make(chan error, 1)
		publisher.AppendAsync(t.Context(), testLog, newKeyedBatch("second"), func(_ client.AppendResult, err error) { results <- err })
		time.Sleep(300 * time.Millisecond)
		c.Network.SetInterface(publisherHost, network.Conditions{IsDropping: true}, network.Conditions{IsDropping: true})
		for _, windowMs := range []uint64{1000, 120_000} {
			time.Sleep(3 * time.Second)
			_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: testLog, IdempotencyWindowMs: &windowMs, Confirm: true})
			require.NoError(t, err)
		}
		c.Network.Heal()
		err = <-results
		require.Equal(t, []string{"first", "second"}, listValues(t, c, testLog))
		require.ErrorIs(t, err, client.ErrTimeout)
	})
}

func TestDelayedAttemptIsRefusedAfterALoweredWindowHasEndedItsKey(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, 2*time.Minute)
		addIdleClients(t, c)
		entry := c.Nodes[0]
		publisher := newClientOf(c, entry, client.WithAppendTimeout(10*time.Second))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		time.Sleep(time.Minute)

		c.Network.SetLink(publisherHost, entry.Name, network.Conditions{IsHolding: true})
		result, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		require.Equal(t, client.AppendResult{Duplicate: true}, result)
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{
			Name: testLog, IdempotencyWindowMs: new(uint64(20_000)), Confirm: true,
		})
		require.NoError(t, err)
		c.Network.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"first"}, listValues(t, c, testLog))
	})
}
