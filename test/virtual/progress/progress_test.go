package progress

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

var (
	seedCount = flag.Uint64("seeds", 24, "number of seeds")
	firstSeed = flag.Uint64("first-seed", 1, "lowest seed")
)

// resumeTimeout is the bound of P5.
const resumeTimeout = 5 * time.Second

func setFaults(t *testing.T, victim *virtual.Node, faults *weirv1.Faults) {
	_, err := victim.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: victim.Name, Faults: faults})
	require.NoError(t, err)
}

var faults = map[string]func(*testing.T, *virtual.Cluster, *virtual.Node){
	"hung fsync": func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		victim.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
	},
	"hung disk": func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		victim.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour, BytesPerSecond: 1})
	},
	"full disk": func(t *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		setFaults(t, victim, &weirv1.Faults{DiskFull: new(true)})
	},
	"stopped apply": func(t *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
		setFaults(t, victim, &weirv1.Faults{ApplyBytesPerSecond: new(uint64(1))})
	},
	"freeze":    func(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) { victim.SetFrozen(true) },
	"isolation": func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) { c.Isolate(victim) },
}

func TestHealthyMajorityResumesWhileAFaultLasts(t *testing.T) {
	machine.SkipLongTest(t)
	faultNames := slices.Sorted(maps.Keys(faults))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		faultName := faultNames[seed%uint64(len(faultNames))]
		t.Run(fmt.Sprintf("seed=%d,%s", seed, faultName), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, faultName)
		})
	}
}

func runSeed(t *testing.T, seed uint64, faultName string) {
	random := rand.New(rand.NewPCG(seed, 0))
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	backlogLimitEntries := []int{32, 100_000}[random.IntN(2)]
	options := virtual.Options{Seed: seed, Configure: func(settings *config.Node) {
		settings.FaultInjection = true
		settings.BacklogLimitEntries = backlogLimitEntries
	}}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 9, Replicas: 3, Rate: 200, RecordBytes: 256, Duration: 5 * time.Second}
		waitForLoad := c.StartLoad(load)
		victim := c.Nodes[random.IntN(len(c.Nodes))]
		majority := c.ListOthers(victim)
		// The fault begins before one of these steps, or after the last.
		steps := []func(){majority[0].Kill, majority[0].Start}
		if random.IntN(3) == 0 {
			steps = []func(){majority[0].Kill, majority[1].Kill, majority[0].Start, majority[1].Start}
		}
		steps = slices.Insert(steps, random.IntN(len(steps)+1), func() { faults[faultName](t, c, victim) })
		for _, step := range steps {
			sleepUpTo(time.Second)
			step()
		}
		time.Sleep(resumeTimeout)

		var probes sync.WaitGroup
		for index := range load.Logs {
			probes.Go(func() { checkLog(t, c, majority[0], victim, load.FormatLogName(index)) })
		}
		probes.Wait()
		waitForLoad()
	})
}

func appendProbe(t *testing.T, c *virtual.Cluster, log string) error {
	_, err := c.Client.AppendBatch(t.Context(), log, client.Batch{Records: []client.Record{{Value: []byte("probe")}}})
	return err
}

// checkLog requires that log takes an append, or that the status says why safety needs victim.
func checkLog(t *testing.T, c *virtual.Cluster, observer, victim *virtual.Node, log string) {
	appendErr := appendProbe(t, c, log)
	response, err := observer.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{LogSearch: log})
	if !assert.NoError(t, err) {
		return
	}
	status := response.Logs[0]
	assert.Equal(t, appendErr != nil, status.Health == "unavailable", "appendErr=%v status=%v", appendErr, status)
	if appendErr != nil {
		// The description only explains a failure.
		description, _ := observer.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: log})
		assert.Contains(t, status.Problem, "waiting for "+victim.Name, "appendErr=%v log=%v", appendErr, description)
	}
}

// startWithHungDisk starts victim, whose disk hangs once it has opened its WAL and before it runs a log.
func startWithHungDisk(t *testing.T, victim *virtual.Node) {
	victim.Disk.SetSpeed(disk.Speed{OperationsPerSecond: 20})
	victim.Start()
	var response *weirv1.GetNodeStatusResponse
	for deadline := time.Now().Add(time.Minute); response == nil; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the node has not opened its WAL")
		response, _ = victim.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
	}
	victim.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour, BytesPerSecond: 1})
	require.Zero(t, response.Status.Node.ReplicaCount)
}

func TestRestartedMajorityResumesWhileTheStartOfANodeHangs(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 9, Replicas: 3, Rate: 200, RecordBytes: 256, Duration: time.Second}
		c.StartLoad(load)()
		time.Sleep(time.Minute)
		for _, node := range c.Nodes {
			node.Kill()
		}
		startWithHungDisk(t, c.Nodes[2])

		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(resumeTimeout)
		for index := range load.Logs {
			require.NoError(t, appendProbe(t, c, load.FormatLogName(index)))
		}
	})
}

// restartBehindHungVoter creates log and restarts its nodes. It returns the one whose disk hangs and whose log is ahead.
func restartBehindHungVoter(t *testing.T, c *virtual.Cluster, log string) *virtual.Node {
	c.CreateLogs(3, log)
	require.NoError(t, appendProbe(t, c, log))
	c.VerifyReplicas()
	nodes := c.FindReplicas(log)
	// The leader stores an append before it notices that its followers are gone.
	nodes[1].SetFrozen(true)
	nodes[2].SetFrozen(true)
	require.Error(t, appendProbe(t, c, log))
	for _, node := range nodes {
		node.Kill()
	}
	startWithHungDisk(t, nodes[0])

	nodes[1].Start()
	nodes[2].Start()
	time.Sleep(resumeTimeout)
	return nodes[0]
}

func TestRestartedMajorityResumesBesideAHungVoterThatIsAhead(t *testing.T) {
	t.Parallel()
	const log = "payments"
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		restartBehindHungVoter(t, c, log)
		err := appendProbe(t, c, log)
		knownbug.ExpectFailure(t, "history-1", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestRestartedMajorityWaitsForAnUnstartedReplicaThatIsAhead(t *testing.T) {
	t.Parallel()
	const log = "payments"
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		hung := restartBehindHungVoter(t, c, log)
		require.Error(t, appendProbe(t, c, log))
		hung.Kill()
		time.Sleep(resumeTimeout)
		require.NoError(t, appendProbe(t, c, log))
	})
}
