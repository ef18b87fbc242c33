package publishers

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestTokenThatFillsTheLinkToALeaderLeavesRoomForOthers(t *testing.T) { floodLink(t, 0) }

func TestTokenAboveItsRateLimitDelaysNoOtherOnTheLinkToALeader(t *testing.T) {
	require.Less(t, floodLink(t, 1), 20*time.Millisecond)
}

// floodLink sends three times what the link from an entry node to a leader carries, with a token that has rateLimit. It requires
// that another token's appends succeed, and returns their highest latency.
func floodLink(t *testing.T, rateLimit uint32) (maxLatency time.Duration) {
	const linkBytesPerSecond, floodAppendBytes, floodClientCount = 40 << 20, 128 << 10, 100
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		addIdleClients(t, c)
		leader := c.FindLeader(testLog)
		entry := c.ListOthers(leader)[0]
		// The publishers have no other entry node.
		c.Network.SetLinks([]string{publisherHost}, virtual.ListNames(c.ListOthers(entry)...), network.Conditions{IsRefusing: true})
		c.Network.SetLink(entry.Name, leader.Name, network.Conditions{BytesPerSecond: linkBytesPerSecond})
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "flood", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_APPEND}}, RateLimit: rateLimit,
		})
		require.NoError(t, err)
		publisher := newClientOf(c, entry, client.WithoutRetries())
		_, err = publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)

		var flood sync.WaitGroup
		var failureCount atomic.Int64
		record := client.Record{Value: make([]byte, floodAppendBytes)}
		for range floodClientCount {
			flooder := newClientOf(c, entry, client.WithToken(token.Secret), client.WithoutRetries())
			flood.Go(func() {
				for range 20 {
					flooder.AppendAsync(t.Context(), testLog, client.Batch{Records: []client.Record{record}}, func(_ client.AppendResult, err error) {
						if err != nil {
							failureCount.Add(1)
						}
					})
					time.Sleep(100 * time.Millisecond)
				}
			})
			time.Sleep(time.Millisecond)
		}
		var failures []error
		for range 10 {
			startTime := time.Now()
			if _, err := publisher.Append(t.Context(), testLog, client.Record{}); err != nil {
				failures = append(failures, err)
			}
			maxLatency = max(maxLatency, time.Since(startTime))
			time.Sleep(33 * time.Millisecond)
		}
		flood.Wait()
		require.Positive(t, failureCount.Load())
		require.Empty(t, failures)
	})
	return maxLatency
}
