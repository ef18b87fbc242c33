package publishers

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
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

// Responses that wait on the publisher's link delay its readings of the node's clock, and so make its appends look old.
func TestDelayedResponsesAreNoEvidenceOfASlowLeader(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const log = "payments"
		c.CreateLogs(3, log)
		c.WaitUntilHealthy()
		leader := c.FindLeader(log)
		publisher := c.NewClient(publisherHost)
		var calls sync.WaitGroup
		defer calls.Wait()
		appendFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				calls.Go(func() {
					_, err := publisher.Append(t.Context(), log, client.Record{})
					assert.NoError(t, err)
				})
				status, err := leader.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
				require.NoError(t, err)
				require.Less(t, status.Status.RoundTripMs, float64(health.ClientDelayMargin.Milliseconds()))
			}
		}
		appendFor(3 * time.Second)
		c.Network.SetInterface(publisherHost, network.Conditions{}, network.Conditions{Delay: 300 * time.Millisecond})
		appendFor(15 * time.Second)
		require.Same(t, leader, c.FindLeader(log))
	})
}
