//go:build !race

package overload

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestPublishersThatStartTogetherMissNoAppend(t *testing.T) {
	const publisherCount = 600
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		for _, node := range c.Nodes {
			node.Stop()
			node.ThreadCount = 1
			node.HasLimitedCPU = true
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
		require.Zero(t, missedCount.Load())
	})
}
