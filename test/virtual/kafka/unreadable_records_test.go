package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/test/virtual"
)

func TestLastingFailureOfAReadStopsTheConsumer(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, topicName)
		node := c.Nodes[0]
		values := []string{"damaged" + strings.Repeat("x", 10_000), strings.Repeat("y", 10_000), "intact"}
		appendValues(c, node, "first")
		b := connectBroker(t, c, node)
		for _, value := range values {
			requireCode(t, nil, b.produceBatch(newBatch(value)).ErrorCode)
		}
		time.Sleep(time.Minute)
		c.DamageValue(node, []byte(values[0][:100]))
		for range 4 {
			requireCode(t, kerr.NotLeaderForPartition, b.fetch(newFetchRequest(topicName, 1)).ErrorCode)
			time.Sleep(6 * time.Second)
		}
		requireCode(t, kerr.PolicyViolation, b.fetch(newFetchRequest(topicName, 1)).ErrorCode)
		require.Equal(t, []string{"intact"}, b.fetchValues(3, -1))
	})
}
