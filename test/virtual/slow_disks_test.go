package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// expectMissedAppends requires correct histories of runCase, and marks missed appends as the bug with bugID. The order
// of goroutines can spare one run, so the bug counts as fixed only if maxRunCount runs miss nothing.
func expectMissedAppends(t *testing.T, bugID string, options Options, runCase func(*testing.T, *Cluster) *loadgen.Result) {
	const maxRunCount = 6
	hasMissed := false
	for runIndex := 0; runIndex < maxRunCount && !hasMissed && !t.Failed(); runIndex++ {
		Run(t, options, func(t *testing.T, c *Cluster) {
			result := runCase(t, c)
			require.NoError(t, result.CheckCorrectness())
			hasMissed = result.CountMissed() > 0
		})
	}
	knownbug.ExpectFailure(t, bugID, func(t require.TestingT) { require.False(t, hasMissed, "appends were missed") })
}

func moveLeaderOnSlowDisks(t *testing.T, c *Cluster) *loadgen.Result {
	load := loadgen.Config{Logs: 1, Rate: 100, RecordBytes: 100, Duration: 20 * time.Second, Verify: true}
	waitForResult := c.StartLoad(load)
	replicas := c.FindReplicas(load.FormatLogName(0))
	for _, node := range c.Nodes {
		node.Disk.SetSpeed(disk.Speed{SyncLatency: 400 * time.Millisecond})
	}
	time.Sleep(3 * time.Second)
	_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{
		Log: load.FormatLogName(0), FromNode: replicas[0].Name, ToNode: c.ListOthers(replicas...)[0].Name,
	})
	require.NoError(t, err)
	return waitForResult()
}

func hangLeaderBesideSlowFollowers(_ *testing.T, c *Cluster) *loadgen.Result {
	waitForResult := c.StartLoad(loadgen.Config{
		Logs: 12, Rate: 500, RecordBytes: 100, Duration: 18 * time.Second, Verify: true,
	})
	time.Sleep(2 * time.Second)
	c.Nodes[1].Disk.SetSpeed(disk.Speed{SyncLatency: 300 * time.Millisecond})
	time.Sleep(2 * time.Second)
	c.Network.SetInterface(c.Nodes[2].Name, network.Conditions{Delay: 100 * time.Millisecond}, network.Conditions{})
	time.Sleep(4 * time.Second) // The first node now leads every log.
	c.Nodes[0].Disk.SetSpeed(disk.Speed{SyncLatency: time.Minute})
	time.Sleep(12 * time.Second)
	c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
	return waitForResult()
}

func TestMovingALeaderOnEquallySlowDisksMissesNoAppend(t *testing.T) {
	t.Parallel()
	expectMissedAppends(t, "journal-15", Options{NodeCount: 4}, moveLeaderOnSlowDisks)
}

func TestHandoverToSlowFollowersMissesNoAppend(t *testing.T) {
	t.Parallel()
	expectMissedAppends(t, "handover-1", Options{}, hangLeaderBesideSlowFollowers)
}

// The disk hangs in second 8, and the hand-over starts in second 9.
func TestAppendsAfterAHandoverToSlowFollowersDoNotMiss(t *testing.T) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, interval := range hangLeaderBesideSlowFollowers(t, c).Seconds[11:] {
			require.Zero(t, interval.CountMissed(), "second=%d", interval.Second)
		}
	})
}

func TestSlowDiskDuringAnotherNodesCatchUpMissesNoAppend(t *testing.T) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		restarted, slow := c.Nodes[0], c.Nodes[1]
		waitForResult := c.StartLoad(loadgen.Config{
			Logs: 12, Rate: 100, RecordBytes: 4096, Duration: 18 * time.Second, Verify: true,
		})
		time.Sleep(time.Second)
		restarted.Kill()
		time.Sleep(6 * time.Second)
		restarted.Start()
		time.Sleep(60 * time.Millisecond) // The node opens its WAL at full speed.
		restarted.Disk.SetSpeed(disk.Speed{BytesPerSecond: 1e6})
		slow.Disk.SetSpeed(disk.Speed{SyncLatency: 400 * time.Millisecond})
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
	})
}

func TestStalledLeaderWithACutLinkIsReplaced(t *testing.T) {
	t.Parallel()
	for _, syncLatency := range []time.Duration{2500 * time.Millisecond, time.Minute} {
		Run(t, Options{}, func(t *testing.T, c *Cluster) {
			load := loadgen.Config{Logs: 1, Rate: 50, RecordBytes: 100, Duration: 14 * time.Second, Verify: true}
			waitForResult := c.StartLoad(load)
			replicas := c.FindReplicas(load.FormatLogName(0))
			c.Network.SetLinks(ListNames(replicas[0]), ListNames(replicas[2]), network.Conditions{IsDropping: true})
			time.Sleep(4 * time.Second)
			replicas[0].Disk.SetSpeed(disk.Speed{SyncLatency: syncLatency})
			time.Sleep(12 * time.Second)
			replicas[0].Disk.SetSpeed(disk.DefaultSpeed)
			c.Network.Heal()
			for _, interval := range waitForResult().Seconds[7:] {
				require.Zero(t, interval.CountMissed(), "syncLatency=%v second=%d", syncLatency, interval.Second)
			}
		})
	}
}

func killLeaderOnSlowDisks(t *testing.T, syncLatency time.Duration) (result *loadgen.Result) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		load := loadgen.Config{
			Logs: 12, Rate: 100, RecordBytes: 100, Duration: 20 * time.Second, Deadline: 15 * time.Second, Verify: true,
		}
		waitForResult := c.StartLoadFrom(c.NewClient("publisher", client.WithAppendTimeout(load.Deadline)), load)
		leader := c.FindReplicas(load.FormatLogName(0))[0]
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: syncLatency})
		}
		time.Sleep(8 * time.Second)
		leader.Kill()
		result = waitForResult()
	})
	return result
}

// requireFailoverBound checks the 5 s of promise P5.
func requireFailoverBound(t require.TestingT, result *loadgen.Result) {
	require.LessOrEqual(t, result.MaxMs, 5000.0)
	require.Zero(t, result.CountMissed())
}

func TestFailoverOnSlowDisksDoesNotThrottleTheClient(t *testing.T) {
	t.Parallel()
	requireFailoverBound(t, killLeaderOnSlowDisks(t, 400*time.Millisecond))
}

// The appends behind a client's first one to the new leader must share its commit.
func TestFailoverWithFsyncsOfHalfASecondTakesAtMostFiveSeconds(t *testing.T) {
	t.Parallel()
	requireFailoverBound(t, killLeaderOnSlowDisks(t, 500*time.Millisecond))
}

func TestFailoverOnVerySlowDisksTakesAtMostFiveSeconds(t *testing.T) {
	t.Parallel()
	result := killLeaderOnSlowDisks(t, 700*time.Millisecond)
	knownbug.ExpectFailure(t, "transfers-3", func(t require.TestingT) { requireFailoverBound(t, result) })
}
