package bounds

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
)

// requireStableBalance adds each log's share of load to the nodes that findNodes returns for it. The sums must be within
// 15% of their mean, and the nodes must stay the same for duration.
func requireStableBalance(
	t *testing.T, c *virtual.Cluster, load *loadgen.Config, duration time.Duration, findNodes func(log string) []*virtual.Node,
) {
	fetchPlacement := func() (placement [][]string) {
		for index := range load.Logs {
			names := virtual.ListNames(findNodes(load.FormatLogName(index))...)
			placement = append(placement, slices.Sorted(slices.Values(names)))
		}
		return placement
	}
	placement := fetchPlacement()
	sums := map[string]float64{}
	mean := 0.0
	for index, names := range placement {
		share := math.Pow(float64(index+1), -load.Zipf)
		for _, name := range names {
			sums[name] += share
			mean += share / float64(len(c.Nodes))
		}
	}
	t.Logf("mean=%.2f sums=%v", mean, sums)
	for _, node := range c.Nodes {
		require.InEpsilon(t, mean, sums[node.Name], 0.15, "node=%s", node.Name)
	}
	for range 10 {
		time.Sleep(duration / 10)
		require.Equal(t, placement, fetchPlacement())
	}
}

func TestGrownClusterBalancesItsReplicasWithoutAMiss(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 120, Rate: 30, RecordBytes: 16, Duration: 125 * time.Second, Verify: true}
		requireNoMiss(t, c, load, func() {
			for range 3 {
				c.AddNode().Start()
			}
			time.Sleep(time.Minute)
			requireStableBalance(t, c, &load, time.Minute, c.FindReplicas)
		})
	})
}

func TestLeadersAreBalancedByLoad(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 30, Rate: 1800, Zipf: 0.8, RecordBytes: 16, Duration: 27 * time.Second}
		requireNoMiss(t, c, load, func() {
			// The counts are even, but the first node has twice its share of the load.
			for index := range load.Logs {
				request := &weirv1.TransferLeaderRequest{Log: load.FormatLogName(index), ToNode: c.Nodes[index/10].Name}
				_, err := c.Admin().TransferLeader(t.Context(), request)
				require.NoError(t, err)
			}
			time.Sleep(15 * time.Second)
			requireStableBalance(t, c, &load, 8*time.Second, func(log string) []*virtual.Node { return c.FindReplicas(log)[:1] })
		})
	})
}
