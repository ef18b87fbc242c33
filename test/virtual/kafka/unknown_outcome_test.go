package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// The catalog's fsync outlasts the node's wait for its proposal, which commits after the response.
func TestTopicChangeThatCommitsLateIsNoRefusal(t *testing.T) {
	for name, changeTopic := range map[string]func(broker) int16{
		"create": func(b broker) int16 { return b.createTopic("b", 2, 3) },
		"extend": func(b broker) int16 { return b.extendTopic("a", 3) },
		"alter":  func(b broker) int16 { return b.removeRetention("a") },
		"delete": func(b broker) int16 { return b.deleteTopic("a") },
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				b := connectBroker(t, c, c.FindLeader("_catalog"))
				requireCode(t, nil, b.createTopic("a", 2, 3, "retention.ms", "5000"))
				time.Sleep(time.Second)
				formerRetentions := listRetentionsByLog(t, c)
				for _, node := range c.Nodes {
					node.Disk.SetSpeed(disk.Speed{SyncLatency: 8 * time.Second})
				}
				code := changeTopic(b)
				for _, node := range c.Nodes {
					node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond})
				}
				time.Sleep(20 * time.Second)
				require.NotEqual(t, formerRetentions, listRetentionsByLog(t, c))
				requireCode(t, kerr.RequestTimedOut, code)
			})
		})
	}
}
