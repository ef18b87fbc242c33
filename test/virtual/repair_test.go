package virtual

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// listPeerPairs returns the ordered pairs of nodes that share one of the load's logs.
func listPeerPairs(c *Cluster, load *loadgen.Config) map[[2]*Node]bool {
	pairs := map[[2]*Node]bool{}
	for index := range load.Logs {
		replicas := c.FindReplicas(load.FormatLogName(index))
		for _, node := range replicas {
			for _, peer := range replicas {
				pairs[[2]*Node{node, peer}] = true
			}
		}
	}
	return pairs
}

func newRepairOptions(nodeCount int) Options {
	return Options{
		NodeCount: nodeCount, Zones: []string{"a", "b", "c"},
		Configure: func(settings *config.Node) { settings.RepairAfter = shortRepairAfter },
	}
}

const shortRepairAfter = 2 * time.Second

// A group loses both its nodes in one zone, so their replacements are new peers. The first packets between each two
// nodes that were not peers take up to 9 s.
func TestRepairDelaysNoAppendWhileNewPeersAreSilent(t *testing.T) {
	const maxSilence = 9 * time.Second
	Run(t, newRepairOptions(12), func(t *testing.T, c *Cluster) {
		load := loadgen.Config{Logs: 24, Rate: 100, RecordBytes: 100, Duration: 16 * time.Second, Verify: true}
		waitForResult := c.StartLoad(load)
		werePeers := listPeerPairs(c, &load)
		controller := c.FindLeader(catalog.CatalogLogName)
		random := rand.New(rand.NewPCG(1, 2))
		others := c.ListOthers(controller)
		for index, node := range others {
			if node.Settings.Zone == "c" && werePeers[[2]*Node{controller, node}] {
				node.LosePower()
			}
			for _, peer := range others[:index] {
				if werePeers[[2]*Node{node, peer}] {
					continue
				}
				c.Network.SetLinks(ListNames(node), ListNames(peer), network.Conditions{IsHolding: true})
				time.AfterFunc(2*shortRepairAfter+time.Duration(random.Int64N(int64(maxSilence))), func() {
					c.Network.SetLinks(ListNames(node), ListNames(peer), network.Conditions{})
				})
			}
		}
		result := waitForResult()
		require.Zero(t, result.CountMissed())
		// The first second has the elections.
		for _, second := range result.Seconds[1:] {
			require.Less(t, second.MaxMs, 100.0, "second=%d", second.Second)
		}
		hasNewPeers := false
		for pair := range listPeerPairs(c, &load) {
			hasNewPeers = hasNewPeers || !werePeers[pair]
		}
		require.True(t, hasNewPeers)
	})
}

// The node with ID 16 relays the controller's calls to the 15 nodes before it.
func TestFailuresOfARelayReplaceNoOtherNode(t *testing.T) {
	Run(t, newRepairOptions(18), func(t *testing.T, c *Cluster) {
		load := loadgen.Config{Logs: 18}
		for index := range load.Logs {
			c.CreateLogs(3, load.FormatLogName(index))
		}
		relay := c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return readNodeID(t, node) == 16 })]
		werePeers := listPeerPairs(c, &load)
		require.True(t, werePeers[[2]*Node{relay, relay}])
		for _, node := range c.ListOthers(c.FindLeader(catalog.CatalogLogName)) {
			if !werePeers[[2]*Node{relay, node}] {
				c.Network.SetLinks(ListNames(relay), ListNames(node), network.Conditions{IsDropping: true})
			}
		}
		time.Sleep(3 * shortRepairAfter)
		require.Equal(t, werePeers, listPeerPairs(c, &load))

		relay.Kill()
		time.Sleep(3 * shortRepairAfter)
		arePeers := listPeerPairs(c, &load)
		for _, node := range c.Nodes {
			pair := [2]*Node{node, node}
			require.Equal(t, node != relay, arePeers[pair], "whether %s has a replica", node.Name)
		}
	})
}

func TestChangesOfTheControllerNeitherPostponeNorAdvanceARepair(t *testing.T) {
	const repairAfter = 10 * time.Second
	options := Options{NodeCount: 4, Configure: func(settings *config.Node) { settings.RepairAfter = repairAfter }}
	Run(t, options, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		victim := c.FindReplicas(testLog)[2]
		victim.Kill()
		lossTime := time.Now()
		for slices.Contains(c.FindReplicas(testLog), victim) {
			require.Less(t, time.Since(lossTime), 2*repairAfter)
			followers := c.FindReplicas(catalog.CatalogLogName)[1:]
			successor := followers[slices.IndexFunc(followers, (*Node).IsRunning)]
			request := &weirv1.TransferLeaderRequest{Log: catalog.CatalogLogName, ToNode: successor.Name}
			_, err := c.Admin().TransferLeader(t.Context(), request)
			// Afterwards the successor can be a learner.
			if time.Since(lossTime) < repairAfter {
				require.NoError(t, err)
			}
			time.Sleep(time.Second)
		}
		require.Greater(t, time.Since(lossTime), repairAfter)
	})
}

func readNodeID(t *testing.T, node *Node) uint32 {
	client := clusterv1.NewClusterServiceClient(node.Connect(OperatorHost))
	response, err := client.Identify(t.Context(), &clusterv1.IdentifyRequest{})
	require.NoError(t, err)
	return response.NodeId
}
