package paths

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
)

// maxResumeDelay is that of promise P5.
const maxResumeDelay = 5 * time.Second

// describeRegions returns a cluster whose nodes are in the zones a, b and c, which are roundTrip apart.
func describeRegions(nodeCount int, roundTrip time.Duration) virtual.Options {
	return virtual.Options{
		NodeCount: nodeCount, Zones: []string{"a", "b", "c"},
		GetZoneRoundTrip: func(string, string) time.Duration { return roundTrip },
	}
}

func listZoneNodes(c *virtual.Cluster, zone string) []*virtual.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtual.Node) bool { return node.Settings.Zone != zone })
}

func TestLogsResumeAfterTheLossOfARegion(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 70 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond} {
		for _, shape := range []struct{ nodeCount, replicaCount int }{{3, 3}, {5, 5}, {9, 3}} {
			t.Run(fmt.Sprintf("roundTrip=%v %+v", roundTrip, shape), func(t *testing.T) {
				t.Parallel()
				virtual.Run(t, describeRegions(shape.nodeCount, roundTrip), func(t *testing.T, c *virtual.Cluster) {
					deadline := maxResumeDelay
					if roundTrip <= 70*time.Millisecond {
						deadline = 2 * time.Second
					}
					waitForResult := c.StartLoadFrom(c.NewClient(virtual.ClientHost, client.WithAppendTimeout(deadline)), loadgen.Config{
						Logs: 30, Replicas: shape.replicaCount, Rate: 150, Duration: 8 * time.Second, Deadline: deadline,
						RecordBytes: 100, IdempotencyKeys: true, Verify: true,
					})
					time.Sleep(3 * time.Second)
					for _, node := range listZoneNodes(c, "b") {
						node.LosePower()
					}
					result := waitForResult()
					t.Logf("maxMs=%.0f", result.MaxMs)
					assert.Equal(t, result.Offered, result.Acknowledged, result.FirstError)
				})
			})
		}
	}
}

// The distances are those of two regions on one continent and a third on another.
func TestUnequallyDistantRegionsAreHealthyAndForwardCalls(t *testing.T) {
	t.Parallel()
	options := describeRegions(9, 0)
	options.GetZoneRoundTrip = func(zone, otherZone string) time.Duration {
		if zone == "c" || otherZone == "c" {
			return 300 * time.Millisecond
		}
		return 30 * time.Millisecond
	}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		time.Sleep(5 * time.Second)
		status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, "healthy", status.Health, status.Problems)
		for _, zone := range options.Zones {
			replicas := c.FindReplicas(testLog)
			leader := replicas[slices.IndexFunc(replicas, func(node *virtual.Node) bool { return node.Settings.Zone == zone })]
			_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: testLog, ToNode: leader.Name})
			require.NoError(t, err)
			for _, node := range c.Nodes {
				ctx, cancel := context.WithTimeout(t.Context(), maxResumeDelay)
				_, err := node.Logs.Append(ctx, &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
				cancel()
				assert.NoError(t, err, "node=%s leader=%s", node.Name, leader.Name)
			}
		}
	})
}
