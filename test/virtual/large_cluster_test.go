package virtual

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

var (
	largeNodeCount   = flag.Int("large-nodes", 21, "number of nodes in TestLossInALargeClusterDelaysNoLogWithAMajority")
	largeLogsPerNode = flag.Int("large-logs-per-node", 10, "its logs for each node")
	largeRatePerNode = flag.Int("large-rate-per-node", 10, "its appends per second for each node")
)

// The lost nodes freeze, and are killed later. A node joins during the repair. See journal/large-catalog.md for runs with
// 1,000 nodes.
func TestLossInALargeClusterDelaysNoLogWithAMajority(t *testing.T) {
	machine.SkipLongTest(t)
	const repairAfter, maxWait = 4 * time.Second, 2 * time.Second
	for name, selectLostNodes := range map[string]func(*Cluster) []*Node{
		"zone": func(c *Cluster) []*Node {
			zone := c.FindLeader(catalog.CatalogLogName).Settings.Zone
			return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Settings.Zone != zone })
		},
		"twentieth": func(c *Cluster) []*Node {
			catalogNodes := c.FindReplicas(catalog.CatalogLogName)
			others := c.ListOthers(catalogNodes...)
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			return append(others[:len(c.Nodes)/20], catalogNodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{NodeCount: *largeNodeCount, Zones: []string{"a", "b", "c"}, Configure: func(settings *config.Node) {
				settings.RepairAfter, settings.MemoryLimit = repairAfter, 256*config.MiB
			}}
			Run(t, options, func(t *testing.T, c *Cluster) {
				load := loadgen.Config{
					Logs: *largeLogsPerNode * len(c.Nodes), Rate: *largeRatePerNode * len(c.Nodes), Zipf: 0.5, RecordBytes: 1024,
					Duration: 5 * repairAfter, Deadline: maxWait,
				}
				for _, node := range c.Nodes {
					node.Disk.SetSpeed(disk.Speed{SyncLatency: 3 * time.Millisecond, BytesPerSecond: 50 << 20})
				}
				lost := selectLostNodes(c)
				load.GroupByNodes = ListNames(lost...)
				load.Verify = name == "zone" // Otherwise some logs have no majority.
				waitForResult := c.StartLoad(load)
				time.Sleep(2 * time.Second)
				for _, node := range lost {
					node.SetFrozen(true)
				}
				time.Sleep(repairAfter / 2)
				for _, node := range lost {
					node.Kill()
				}
				time.Sleep(repairAfter)
				joined := c.AddNode()
				joined.Start()
				require.True(t, hasCurrentCatalog(t.Context(), joined))
				for groupName, group := range waitForResult().Groups {
					t.Logf("%s: offered=%d missed=%d maxMs=%.0f", groupName, group.Offered, group.CountMissed(), group.MaxMs)
					if groupName != "no-majority" {
						assert.Zero(t, group.CountMissed(), groupName)
					}
				}
			})
		})
	}
}
