package paths

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestStatusIncludesReplicasThatOnlyOtherNodesReach(t *testing.T) {
	cutLink := func(c *virtual.Cluster, observer, target *virtual.Node) {
		c.Network.SetLinks([]string{observer.Name}, []string{target.Name}, network.Conditions{IsDropping: true})
	}
	for name, injectFault := range map[string]func(c *virtual.Cluster, observer, leader *virtual.Node, followers []*virtual.Node){
		"cut-off leader": func(c *virtual.Cluster, observer, leader *virtual.Node, _ []*virtual.Node) {
			cutLink(c, observer, leader)
		},
		"cut-off last follower": func(c *virtual.Cluster, observer, _ *virtual.Node, followers []*virtual.Node) {
			followers[0].Kill()
			cutLink(c, observer, followers[1])
		},
		"refusing leader": func(c *virtual.Cluster, _, leader *virtual.Node, _ []*virtual.Node) {
			c.Network.SetInterface(leader.Name, network.Conditions{}, network.Conditions{IsRefusing: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{NodeCount: 5, IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				time.Sleep(10 * time.Second)
				before := fetchStatus(t.Context(), t, c, testLog)
				leader := c.FindLeader(testLog)
				var observer *virtual.Node
				var followers []*virtual.Node
				for _, node := range c.ListOthers(leader) {
					if slices.Contains(before.Logs[0].Nodes, node.Name) {
						followers = append(followers, node)
					} else if node.Name != before.CatalogLeader {
						observer = node
					}
				}
				time.Sleep(65 * time.Second) // The nodes close their unused connections.
				injectFault(c, observer, leader, followers)
				time.Sleep(5 * time.Second)

				status, err := observer.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{LogSearch: testLog})
				require.NoError(t, err)
				require.Equal(t, "degraded", status.Health, status.Problems)
				require.Equal(t, leader.Name, status.Logs[0].Leader)
				require.True(t, slices.ContainsFunc(status.Problems, func(problem *weirv1.Problem) bool {
					return problem.Cause == "unreachable" && problem.Node != followers[0].Name
				}), status.Problems)
				log, err := observer.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
				require.NoError(t, err)
				require.NotContains(t, log.String(), "unavailable")

				for _, follower := range followers {
					c.Network.SetInterface(follower.Name, network.Conditions{IsDropping: true}, network.Conditions{IsDropping: true})
				}
				status, err = observer.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{LogSearch: testLog})
				require.NoError(t, err)
				require.Equal(t, "unavailable", status.Logs[0].Health)
			})
		})
	}
}
