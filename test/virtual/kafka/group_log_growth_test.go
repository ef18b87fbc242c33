package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestGroupLogGrowsWithTheCluster(t *testing.T) {
	for name, growCluster := range map[string]func(t *testing.T, c *virtual.Cluster, leaving *virtual.Node){
		"cancelled decommissioning": func(t *testing.T, c *virtual.Cluster, leaving *virtual.Node) {
			_, err := c.Admin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: leaving.Name, Cancel: true})
			require.NoError(t, err)
		},
		"new node": func(_ *testing.T, c *virtual.Cluster, _ *virtual.Node) { c.AddNode().Start() },
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 3}, func(t *testing.T, c *virtual.Cluster) {
				requireReplicaCount := func(expectedCount int) {
					time.Sleep(15 * time.Second)
					response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{Prefix: "_kafka-groups-"})
					require.NoError(t, err)
					require.Len(t, response.Logs[0].Nodes, expectedCount)
				}
				c.CreateLogs(1, topicName)
				requireCode(t, nil, commitOffset(t, c.NewKafkaClient("consumer"), 0, -1))
				// The only replica of topicName keeps the stopped node in the cluster.
				leaving := c.FindLeader(topicName)
				leaving.Stop()
				_, err := c.Admin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: leaving.Name})
				require.NoError(t, err)
				requireReplicaCount(1)

				growCluster(t, c, leaving)
				leaving.Start()
				requireReplicaCount(3)
			})
		})
	}
}
