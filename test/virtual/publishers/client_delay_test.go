package publishers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/test/virtual"
)

// Forwarding moves an append's send time to the leader's clock, which here is a minute behind that of the entry node.
func TestForwardedAppendIsNoEvidenceOfASlowEntryNode(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "local", "remote")
		entry, leader := c.FindLeader("local"), c.FindLeader("remote")
		require.NotSame(t, entry, leader)
		time.Sleep(time.Minute)
		leader.Stop()
		leader.Start()
		c.WaitUntilHealthy()
		ctx := metadata.AppendToOutgoingContext(t.Context(), weirv1.StreamVersionHeader, "2", weirv1.EntryHeader, weirv1.EntryRequired)
		stream, err := weirv1.NewLogServiceClient(entry.Connect(publisherHost)).AppendStream(ctx)
		require.NoError(t, err)
		response, err := stream.Recv()
		require.NoError(t, err)
		var requestID uint64
		appendToLogs := func(logs ...string) (failures string) {
			request := &weirv1.AppendStreamRequest{}
			for _, log := range logs {
				requestID++
				request.Appends = append(request.Appends, &weirv1.StreamAppend{
					RequestId: requestID, Log: log, IdempotencyKey: fmt.Sprint(requestID), SendTimeMs: response.NodeTimeMs,
					Records: []*weirv1.Record{{}},
				})
			}
			require.NoError(t, stream.Send(request))
			for resultCount := 0; resultCount < len(logs); resultCount += len(response.Results) {
				response, err = stream.Recv()
				require.NoError(t, err)
				for _, result := range response.Results {
					failures += result.GetError().GetMessage()
				}
			}
			time.Sleep(20 * time.Millisecond)
			return failures
		}
		appendToLogs("remote") // It may fail, but makes the entry node connect to the leader.
		for range 50 {
			require.Empty(t, appendToLogs("local"))
		}
		for range 20 {
			require.Empty(t, appendToLogs("remote", "local"))
		}
		status, err := entry.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.Positive(t, status.Status.RoundTripMs)
		require.Less(t, status.Status.RoundTripMs, float64(health.ClientDelayMargin.Milliseconds()))
	})
}
