package guards

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRateLimitEndsNoTailAtAFollower(t *testing.T) {
	const rateLimit, recordCount = 10, 40
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, logName)
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "limited", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}}, RateLimit: rateLimit,
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		replicas := c.FindReplicas(logName)
		var nextOffset uint64
		tailRecords := func(node *virtual.Node) error {
			ctx, cancel := context.WithTimeout(virtual.WithToken(t.Context(), token.Secret), time.Minute)
			defer cancel()
			service := weirv1.NewLogServiceClient(node.Connect(virtual.ClientHost))
			stream, err := service.Tail(ctx, &weirv1.TailRequest{Log: logName, From: new(nextOffset)})
			require.NoError(t, err)
			for range recordCount {
				_, err = replicas[0].Logs.Append(t.Context(), newAppend(1))
				require.NoError(t, err)
				nextOffset++
				for page := new(weirv1.TailResponse); page.NextOffset < nextOffset; {
					page, err = stream.Recv()
					if err != nil {
						return err
					}
				}
			}
			return nil
		}
		require.NoError(t, tailRecords(replicas[0]))
		time.Sleep(time.Second)
		err = tailRecords(replicas[1])
		knownbug.ExpectFailure(t, "runbooks-3", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// In v0.3.0 these cursors took less than a quarter of their share of memoryBytes.
func TestMemoryLimitHoldsTheCursorsThatItHeldInV030(t *testing.T) {
	const logCount, cursorsPerLog = 24, 250
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		storedCount := 0
		for logIndex := range logCount {
			log := fmt.Sprint("log-", logIndex)
			c.CreateLogs(1, log)
			c.FindLeader(log)
			for index := range cursorsPerLog {
				_, err := n.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: log, Name: fmt.Sprint(index)})
				if err != nil {
					require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode(), err)
					break
				}
				storedCount++
			}
		}
		require.Positive(t, storedCount)
		knownbug.ExpectFailure(t, "runbooks-7", func(t require.TestingT) { require.Equal(t, logCount*cursorsPerLog, storedCount) })
	})
}
