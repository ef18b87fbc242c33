package virtual_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The fault of a slow-node test lasts from faultOnsetSecond to the end of the load.
const (
	faultOnsetSecond = 2
	faultEndSecond   = 8
	// victimBytesPerSecond is about what the busiest leader sends under newSlowNodeLoad.
	victimBytesPerSecond = 250_000
)

var slowNodeOptions = virtual.Options{
	NodeCount: 5, Configure: func(settings *config.Node) { settings.FaultInjection = true },
}

func newSlowNodeLoad(replicaCount int) loadgen.Config {
	return loadgen.Config{
		Logs: 20, Replicas: replicaCount, Rate: 400, Zipf: 0.8, RecordBytes: 1024,
		Duration: faultEndSecond * time.Second, Verify: true, Histograms: true,
	}
}

// nodeFault starts a fault of victim, and returns at once.
type nodeFault func(t *testing.T, c *virtual.Cluster, victim *virtual.Node)

func degradeEgress(conditions network.Conditions) nodeFault {
	return func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
		c.Network.SetInterface(victim.Name, conditions, network.Conditions{BytesPerSecond: conditions.BytesPerSecond})
	}
}

func alternateDelay(delay time.Duration) nodeFault {
	return func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
		for second := range faultEndSecond - faultOnsetSecond {
			egress := network.Conditions{Delay: time.Duration(1-second%2) * delay}
			time.AfterFunc(time.Duration(second)*time.Second, func() {
				c.Network.SetInterface(victim.Name, egress, network.Conditions{})
			})
		}
	}
}

var slowNodeFaults = map[string]nodeFault{
	"delay=20ms":        degradeEgress(network.Conditions{Delay: 20 * time.Millisecond}),
	"delay=200ms":       degradeEgress(network.Conditions{Delay: 200 * time.Millisecond}),
	"delay=400ms":       degradeEgress(network.Conditions{Delay: 400 * time.Millisecond}),
	"delay=550ms":       degradeEgress(network.Conditions{Delay: 550 * time.Millisecond}),
	"bandwidth=50%":     degradeEgress(network.Conditions{BytesPerSecond: victimBytesPerSecond / 2}),
	"bandwidth=10%":     degradeEgress(network.Conditions{BytesPerSecond: victimBytesPerSecond / 10}),
	"loss=5%":           degradeEgress(network.Conditions{LossPercent: 5}),
	"loss=20%":          degradeEgress(network.Conditions{LossPercent: 20}),
	"alternating=50ms":  alternateDelay(50 * time.Millisecond),
	"alternating=400ms": alternateDelay(400 * time.Millisecond),
	"fsync=200ms": func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		victim.Disk.SetSpeed(disk.Speed{SyncLatency: 200 * time.Millisecond})
	},
	"apply": func(t *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		faults := &weirv1.Faults{ApplyBytesPerSecond: new(uint64(10_000))}
		_, err := victim.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: victim.Name, Faults: faults})
		require.NoError(t, err)
	},
}

// faultOutcome is what publishers and an operator saw of one fault.
type faultOutcome struct {
	*loadgen.Result
	// before and after cover the logs that the victim led, before the onset and from 2 s after it.
	before, after loadgen.Statistics
	// isNamed means that the status named the victim 4 s after the onset.
	isNamed bool
	// movedCount is the number of logs that another node led at the onset, and that changed their leader.
	movedCount int
}

func findLeaders(c *virtual.Cluster, load *loadgen.Config) (leaders []*virtual.Node) {
	for index := range load.Logs {
		leaders = append(leaders, c.FindLeader(load.FormatLogName(index)))
	}
	return leaders
}

// runNodeFault injects fault into the node of one replica of the busiest log. replicaIndex 0 is its leader.
func runNodeFault(
	t *testing.T, c *virtual.Cluster, load loadgen.Config, replicaIndex int, fault nodeFault,
) faultOutcome {
	waitForResult := c.StartLoad(load)
	onset := time.After(faultOnsetSecond*time.Second + 20*time.Millisecond)
	time.Sleep(faultOnsetSecond*time.Second - 200*time.Millisecond)
	leaders := findLeaders(c, &load)
	victim := c.FindReplicas(load.FormatLogName(0))[replicaIndex]
	<-onset
	fault(t, c, victim)
	time.Sleep(4 * time.Second)
	status, err := c.ListOthers(victim)[0].Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)

	outcome := faultOutcome{Result: waitForResult()}
	outcome.isNamed = slices.ContainsFunc(status.Problems, func(p *weirv1.Problem) bool { return p.Node == victim.Name })
	c.Network.Heal()
	victim.SetFrozen(false)
	var ledLogs []string
	for index, leader := range findLeaders(c, &load) {
		if leaders[index] == victim {
			ledLogs = append(ledLogs, load.FormatLogName(index))
		} else if leader != leaders[index] {
			outcome.movedCount++
		}
	}
	outcome.before = mergeSeconds(t, outcome.Seconds[:faultOnsetSecond], ledLogs)
	outcome.after = mergeSeconds(t, outcome.Seconds[faultOnsetSecond+2:], ledLogs)
	t.Logf("missed=%d longestWaitMs=%.0f p99BeforeMs=%.1f p99AfterMs=%.1f",
		outcome.CountMissed(), outcome.MaxMs, outcome.before.P99Ms, outcome.after.P99Ms)
	return outcome
}

func mergeSeconds(t *testing.T, seconds []loadgen.Interval, logs []string) loadgen.Statistics {
	var parts []loadgen.Statistics
	for _, second := range seconds {
		for _, log := range logs {
			parts = append(parts, second.Groups[log])
		}
	}
	merged, err := loadgen.MergeStatistics(parts...)
	require.NoError(t, err)
	return merged
}

func TestSlowLeaderIsReplacedAndNamed(t *testing.T) {
	t.Parallel()
	for name, fault := range slowNodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
				outcome := runNodeFault(t, c, newSlowNodeLoad(3), 0, fault)
				assert.Zero(t, outcome.CountMissed(), "missed appends")
				assert.LessOrEqual(t, outcome.after.P99Ms, 1.5*outcome.before.P99Ms, "p99 of the victim's logs")
				assert.True(t, outcome.isNamed, "the status names the victim")
				assert.Zero(t, outcome.movedCount, "leader changes of other logs")
			})
		})
	}
}

func TestSlowFollowerCausesNoMiss(t *testing.T) {
	t.Parallel()
	for name, fault := range slowNodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
				// With one log, the victim leads nothing.
				load := newSlowNodeLoad(3)
				load.Logs = 1
				outcome := runNodeFault(t, c, load, 1, fault)
				assert.Zero(t, outcome.CountMissed(), "missed appends")
				assert.Zero(t, outcome.movedCount, "leader changes")
			})
		})
	}
}

func TestTwoSlowReplicasOfFiveCauseNoMiss(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	for name, fault := range slowNodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
				outcome := runNodeFault(t, c, newSlowNodeLoad(5), 0, func(t *testing.T, c *virtual.Cluster, victim *virtual.Node) {
					fault(t, c, victim)
					fault(t, c, c.ListOthers(victim)[1])
				})
				assert.Zero(t, outcome.CountMissed(), "missed appends")
			})
		})
	}
}

func TestOneSlowLinkOfALeaderCausesNoMiss(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	for name, conditions := range map[string]network.Conditions{
		"delay=550ms":   {Delay: 550 * time.Millisecond},
		"bandwidth=10%": {BytesPerSecond: victimBytesPerSecond / 20},
		"loss=20%":      {LossPercent: 20},
	} {
		for _, otherEnd := range []string{"follower", virtual.ClientHost} {
			t.Run(otherEnd+","+name, func(t *testing.T) {
				t.Parallel()
				virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
					load := newSlowNodeLoad(3)
					outcome := runNodeFault(t, c, load, 0, func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
						host := virtual.ClientHost
						if otherEnd != host {
							host = c.FindReplicas(load.FormatLogName(0))[1].Name
						}
						c.Network.SetLinks([]string{victim.Name}, []string{host}, conditions)
						time.AfterFunc((faultEndSecond-faultOnsetSecond)*time.Second, c.Network.Heal)
					})
					assert.Zero(t, outcome.CountMissed(), "missed appends")
				})
			})
		}
	}
}

func TestSilentLeaderCostsAtMost400Milliseconds(t *testing.T) {
	t.Parallel()
	dropping := network.Conditions{IsDropping: true}
	for name, fault := range map[string]nodeFault{
		"frozen":     func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) { victim.SetFrozen(true) },
		"power loss": func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) { victim.LosePower() },
		"no peers":   func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) { c.Isolate(victim) },
		"no network": func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
			c.Network.SetInterface(victim.Name, dropping, dropping)
		},
		"no ingress": func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
			c.Network.SetInterface(victim.Name, network.Conditions{}, dropping)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
				outcome := runNodeFault(t, c, newSlowNodeLoad(3), 0, fault)
				assert.Zero(t, outcome.CountMissed(), "missed appends")
				assert.LessOrEqual(t, outcome.MaxMs, 400.0, "longest wait")
				assert.True(t, outcome.isNamed, "the status names the victim")
			})
		})
	}
}

func TestEquallySlowNodesKeepTheirLeaders(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	for name, fault := range map[string]nodeFault{
		"delay=20ms":  slowNodeFaults["delay=20ms"],
		"delay=200ms": slowNodeFaults["delay=200ms"],
		"fsync=200ms": slowNodeFaults["fsync=200ms"],
		"apply":       slowNodeFaults["apply"],
		"zones 30 ms apart": func(_ *testing.T, c *virtual.Cluster, node *virtual.Node) {
			for index, peer := range c.Nodes {
				if index%3 != slices.Index(c.Nodes, node)%3 {
					c.Network.SetLink(node.Name, peer.Name, network.Conditions{Delay: 15 * time.Millisecond})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
				load := newSlowNodeLoad(3)
				// An even load gives the balancer no reason of its own.
				load.Zipf = 0
				waitForResult := c.StartLoad(load)
				time.Sleep(faultOnsetSecond * time.Second)
				expected := virtual.ListNames(findLeaders(c, &load)...)
				for _, node := range c.Nodes {
					fault(t, c, node)
				}
				assert.Zero(t, waitForResult().CountMissed(), "missed appends")
				assert.Equal(t, expected, virtual.ListNames(findLeaders(c, &load)...), "leaders")
			})
		})
	}
}
