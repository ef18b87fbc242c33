//go:build !race

package overload

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// A node with one thread accepts 200 TLS handshakes per second, so 600 publishers are like 2,400 with four threads.
func TestPublishersThatStartTogetherMissNoAppend(t *testing.T) {
	const publisherCount = 600
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		for _, node := range c.Nodes {
			node.Stop()
			node.ThreadCount = 1
			node.Start()
		}
		c.WaitUntilHealthy()
		c.CreateLogs(3, "payments")
		var missedCount atomic.Int64
		var publishers sync.WaitGroup
		for range publisherCount {
			publisher := c.NewClient("publisher")
			publishers.Go(func() {
				if _, err := publisher.Append(t.Context(), "payments", client.Record{}); err != nil {
					missedCount.Add(1)
				}
			})
		}
		publishers.Wait()
		require.Less(t, missedCount.Load(), int64(publisherCount))
		knownbug.ExpectFailure(t, "journal-19", func(t require.TestingT) { require.Zero(t, missedCount.Load()) })
	})
}
