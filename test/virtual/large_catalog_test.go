package virtual

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// addUnhostedLogs commits count logs whose replicas are on no node, so that they only enlarge the catalog. It returns its size.
func addUnhostedLogs(t *testing.T, c *Cluster, count int) (sizeBytes int) {
	leader := clusterv1.NewClusterServiceClient(c.FindLeader(catalog.CatalogLogName).Connect(OperatorHost))
	identity, err := leader.Identify(t.Context(), &clusterv1.IdentifyRequest{})
	require.NoError(t, err)
	nodeClient := catalogsync.NodeClient{ClusterServiceClient: leader, Recipient: &clusterv1.Recipient{ClusterId: identity.ClusterId}}
	cache := catalogsync.NewCache()
	catalogClient := catalogsync.NewClient(catalogsync.Config{
		Cache: cache, FindLocalLeader: func() ids.NodeID { return 0 },
		DialNode: func(ids.NodeID) (catalogsync.NodeClient, error) { return nodeClient, nil },
	})
	require.NoError(t, catalogClient.FetchChanges(t.Context(), nodeClient, clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE))
	for range count / catalog.MaxLogsPerDelta {
		_, err := catalogClient.UpdateCatalog(t.Context(), func(state *catalog.State) (delta catalog.Delta, _ error) {
			for id := state.NextLogID; id < state.NextLogID+catalog.MaxLogsPerDelta; id++ {
				delta.PutLogs = append(delta.PutLogs, catalog.NewLog(id, fmt.Sprint("unhosted-", id), []ids.NodeID{1000}))
			}
			return delta, nil
		})
		require.NoError(t, err)
	}
	return len(cache.State().Encode())
}

// The catalog takes over 20 s on the node's link, which is far beyond the timeout of any call.
func TestLargeCatalogCrossesASlowLinkThatKeepsFailing(t *testing.T) {
	const bytesPerSecond = 50_000
	for name, prepareNode := range map[string]func(*Cluster) *Node{
		"new node": (*Cluster).AddNode,
		"returning node": func(c *Cluster) *Node {
			c.Nodes[3].Stop()
			return c.Nodes[3]
		},
	} {
		for _, hasDeltas := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/hasDeltas=%t", name, hasDeltas), func(t *testing.T) {
				Run(t, Options{NodeCount: 4}, func(t *testing.T, c *Cluster) {
					node := prepareNode(c)
					transferDuration := time.Duration(addUnhostedLogs(t, c, 20_000)) * time.Second / bytesPerSecond
					for _, other := range c.ListOthers(node) {
						if !hasDeltas {
							other.Terminate()
							other.Start()
							c.FindLeader(catalog.CatalogLogName)
						}
					}
					c.Network.SetInterface(node.Name, network.Conditions{}, network.Conditions{BytesPerSecond: bytesPerSecond})
					defer startChanges(t, c, time.Second, createNumberedLog)()
					node.Start()
					for startTime := time.Now(); !hasCurrentCatalog(t.Context(), node); {
						require.Less(t, time.Since(startTime), 3*transferDuration)
						for _, other := range c.ListOthers(node) {
							c.Network.ResetConnections(node.Name, other.Name)
						}
					}
				})
			})
		}
	}
}

// hasCurrentCatalog reports whether node confirms its catalog with the leader within 7 s.
func hasCurrentCatalog(ctx context.Context, node *Node) bool {
	return Retry(ctx, 7*time.Second, func(ctx context.Context) error {
		_, err := node.Admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
		return err
	}) == nil
}

func TestCreationWaitsNeitherForOtherNodesNorForKnownSilentOnes(t *testing.T) {
	Run(t, Options{NodeCount: 18, Zones: []string{"a", "b", "c"}}, func(t *testing.T, c *Cluster) {
		silent := c.ListOthers(append(c.FindReplicas(catalog.CatalogLogName), c.Nodes[0])...)[0]
		silent.LosePower()
		slowCount := 0
		for index := range 36 {
			startTime := time.Now()
			require.NoError(t, createNumberedLog(t.Context(), c.Nodes[0].Admin, index))
			// A probe times out after 500 ms. The first log of two nodes may wait 100 ms for their connection.
			if time.Since(startTime) >= 250*time.Millisecond {
				slowCount++
			}
			require.NotContains(t, c.FindReplicas(fmt.Sprint("tenant-", index)), silent)
		}
		require.LessOrEqual(t, slowCount, 1)

		silent.Start()
		c.WaitUntilHealthy()
		var hosts []string
		for index := 36; index < 42; index++ {
			require.NoError(t, createNumberedLog(t.Context(), c.Nodes[0].Admin, index))
			hosts = append(hosts, ListNames(c.FindReplicas(fmt.Sprint("tenant-", index))...)...)
		}
		require.Contains(t, hosts, silent.Name)
	})
}
