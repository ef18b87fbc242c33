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
	"github.com/saltmarsh/weir/internal/app/config"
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
					// A new leader refuses a keyed append that is older than the shortest window, so only the default
					// timeout is tested with keys.
					deadline, hasKeys := maxResumeDelay, roundTrip <= 70*time.Millisecond
					if hasKeys {
						deadline = weirv1.DefaultAppendTimeout
					}
					waitForResult := c.StartLoadFrom(c.NewClient(virtual.ClientHost, client.WithAppendTimeout(deadline)), loadgen.Config{
						Logs: 30, Replicas: shape.replicaCount, Rate: 150, Duration: 8 * time.Second, Deadline: deadline,
						RecordBytes: 100, IdempotencyKeys: hasKeys, Verify: true,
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
		var status *weirv1.GetStatusResponse
		for endTime := time.Now().Add(30 * time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
			var err error
			status, err = c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
			require.NoError(t, err)
			// The first balancing moves may be in progress, but no node may be at fault.
			for _, problem := range status.Problems {
				require.NotContains(t, []string{"network", "unreachable", "unavailable"}, problem.Cause, problem.Message)
			}
		}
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

func TestLeadersStayInTheirZoneWhileItIsHealthy(t *testing.T) {
	t.Parallel()
	const roundTrip = 150 * time.Millisecond
	virtual.Run(t, describeRegions(6, roundTrip), func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{
			Logs: 10, Replicas: 5, Rate: 100, Duration: 10 * time.Second, RecordBytes: 100, IdempotencyKeys: true, Verify: true,
			LogSettings: &weirv1.LogSettings{LeaderZone: "A"},
		}
		requireLocalLeaders := func() {
			c.StartLoad(load)() // The leaders spread within their zone under this load.
			result := c.StartLoad(load)()
			require.Equal(t, result.Offered, result.Acknowledged, result.FirstError)
			require.Less(t, result.P99Ms, 1.3*float64(roundTrip.Milliseconds())+10)
		}
		waitForLeaders := func(zone string, logCount int) {
			c.WaitUntil("the leaders are in zone "+zone, func(context.Context) error {
				for index := range logCount {
					if leader := c.FindLeader(load.FormatLogName(index)); leader.Settings.Zone != zone {
						return fmt.Errorf("node=%s leads log %d", leader.Name, index)
					}
				}
				return nil
			})
		}
		requireLocalLeaders()

		for _, node := range listZoneNodes(c, "a") {
			node.Kill()
		}
		time.Sleep(maxResumeDelay)
		for _, node := range listZoneNodes(c, "a") {
			node.Start()
		}
		c.WaitUntilHealthy()
		waitForLeaders("a", load.Logs)
		requireLocalLeaders()

		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: load.FormatLogName(0), LeaderZone: new("d")})
		require.ErrorContains(t, err, `leader_zone="d" is the zone of no node`)
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: load.FormatLogName(0), LeaderZone: new("c")})
		require.NoError(t, err)
		waitForLeaders("c", 1)
	})
}

// The backoff of balancing doubles with each transfer, up to an hour, and must not apply.
func TestEarlierTransfersDoNotDelayTheMoveToTheLeaderZone(t *testing.T) {
	t.Parallel()
	virtual.Run(t, describeRegions(3, 30*time.Millisecond), func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		for index, zone := range slices.Repeat([]string{"a", "b", "c"}, 2) {
			_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: testLog, LeaderZone: &zone})
			require.NoError(t, err)
			time.Sleep(30 * time.Second)
			require.Equal(t, zone, c.FindLeader(testLog).Settings.Zone, "index=%d", index)
		}
	})
}

func TestNodeWithTwiceTheRoundTripOfItsZoneIsDegraded(t *testing.T) {
	t.Parallel()
	options := describeRegions(6, 70*time.Millisecond)
	options.Configure = func(settings *config.Node) { settings.FaultInjection = true }
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(5, testLog)
		slow := c.FindLeader(testLog)
		faults := &weirv1.Faults{NetworkDelayNanos: new(int64(100 * time.Millisecond))}
		_, err := slow.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: slow.Name, Faults: faults})
		require.NoError(t, err)
		time.Sleep(maxResumeDelay)
		leader := c.FindLeader(testLog)
		require.NotEqual(t, slow.Name, leader.Name)
	})
}
