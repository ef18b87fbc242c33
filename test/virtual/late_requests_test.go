package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// The forwarding node still has a reading of the clock of the leader's former process.
func TestForwardedAppendSurvivesARestartOfTheLeader(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}}
		_, err := c.ListOthers(leader)[0].Logs.Append(t.Context(), request)
		require.NoError(t, err)
		routes, err := leader.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{})
		require.NoError(t, err)
		leader.Kill()
		leader.Start()
		c.FindLeader(testLog)
		_, err = c.ListOthers(leader)[0].Logs.Append(t.Context(), request)
		require.NoError(t, err)

		request.SendTime = routes.NodeTime
		_, err = weirv1.NewLogServiceClient(leader.Connect(ClientHost)).Append(t.Context(), request)
		require.ErrorContains(t, err, "send_time.clock_id")
	})
}

func TestConcurrentUpdatesOfOneCursorAllSucceed(t *testing.T) {
	const writerCount = 50
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		_, err := c.Client.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		errs := make(chan error)
		for index := range writerCount {
			go func() { errs <- c.Client.SetCursor(ctx, testLog, "ledger", 1) }()
			go func() {
				request := &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 1}
				_, err := c.Nodes[index%len(c.Nodes)].Logs.SetCursor(ctx, request)
				errs <- err
			}()
		}
		for range 2 * writerCount {
			require.NoError(t, <-errs)
		}
	})
}

// This is the consumer of docs/client.md, at 200 appends/s and 10 ms for each call.
func TestDocumentedConsumerKeepsUp(t *testing.T) {
	const recordCount, appendInterval, processingTime = 1000, 5 * time.Millisecond, 10 * time.Millisecond
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		go func() {
			batch := client.Batch{Records: []client.Record{{}}}
			for range recordCount {
				time.Sleep(appendInterval)
				c.Client.AppendAsync(t.Context(), testLog, batch, func(client.AppendResult, error) {})
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), recordCount*appendInterval+100*time.Millisecond)
		defer cancel()
		reader := c.Client.NewReader(testLog, client.Position{})
		defer reader.Close()
		for nextOffset := uint64(0); nextOffset < recordCount; {
			records, err := reader.Next(ctx)
			require.NoError(t, err, "nextOffset=%d", nextOffset)
			time.Sleep(processingTime)
			nextOffset += uint64(len(records))
			require.NoError(t, c.Client.SetCursor(ctx, testLog, "ledger", nextOffset))
		}
	})
}
