//go:build !race

package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// newLoad returns 2 MB/s, which take 4.2 MB/s of a disk that has every log.
func newLoad(duration time.Duration) loadgen.Config {
	return loadgen.Config{Logs: 24, Zipf: 0.8, Rate: 250, RecordBytes: 8000, Duration: duration, Verify: true}
}

func limitDisk(node *virtual.Node, bytesPerSecond int64) {
	node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: bytesPerSecond})
}

func TestDiskThatIsTooSlowForApplyStaysASpare(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		waitForResult := c.StartLoad(newLoad(20 * time.Second))
		limitDisk(c.Nodes[0], 3e6)
		time.Sleep(12 * time.Second)
		c.Nodes[1].Kill()
		time.Sleep(9 * time.Second)
		c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
	})
}

func TestNeededSlowDiskRefusesTheExcess(t *testing.T) {
	for name, test := range map[string]struct {
		diskBytesPerSecond int
		backlogLimitBytes  config.ByteSize
	}{
		"too slow for the WAL":   {1.5e6, 64 * config.MiB},
		"apply can wait no more": {3e6, 4 * config.MiB},
	} {
		t.Run(name, func(t *testing.T) {
			const seconds, firstSecond = 40, 20
			options := virtual.Options{Configure: func(settings *config.Node) { settings.BacklogLimitBytes = test.backlogLimitBytes }}
			virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
				load := newLoad(seconds * time.Second)
				waitForResult := c.StartLoad(load)
				limitDisk(c.Nodes[0], int64(test.diskBytesPerSecond))
				time.Sleep(firstSecond / 2 * time.Second)
				c.Nodes[1].Kill()
				time.Sleep(load.Duration)
				c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
				later := sumFrom(waitForResult(), firstSecond)
				goodput := int(later.Acknowledged) / (seconds - firstSecond)
				t.Logf("goodput=%d busy=%d timedOut=%d", goodput, later.Busy, later.TimedOut)
				assert.GreaterOrEqual(t, goodput, computePeakRate(test.diskBytesPerSecond, load.RecordBytes)*90/100)
				assert.Less(t, 10*(later.TimedOut+later.Failed), later.Busy)
			})
		})
	}
}

// The disk cannot even write the WAL of all its replicas, but can that of the logs which have lost their third node.
func TestSlowDiskServesItsNeededReplicasFirst(t *testing.T) {
	// Each zone has one replica of a log, so the slow node has all logs, and each node of the third zone a quarter.
	options := virtual.Options{NodeCount: 6, Zones: []string{"a", "b", "c", "c", "c", "c"}}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		const firstSecond = 10
		load := newLoad(25 * time.Second)
		load.Zipf = 0
		waitForResult := c.StartLoad(load)
		limitDisk(c.Nodes[0], 1.8e6)
		time.Sleep(5 * time.Second)
		c.Nodes[2].Kill()
		time.Sleep(load.Duration)
		c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
		require.Zero(t, sumFrom(waitForResult(), firstSecond).CountMissed())
	})
}

func TestFollowerWithSlowApplyStaysInTheQuorum(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) {
		settings.FaultInjection = true
		settings.BacklogLimitBytes = 4 * config.MiB
	}}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		load := newLoad(20 * time.Second)
		load.Logs = 4
		waitForResult := c.StartLoad(load)
		slow := c.Nodes[0]
		limitApply := func(bytesPerSecond uint64) {
			faults := &weirv1.Faults{ApplyBytesPerSecond: &bytesPerSecond}
			_, err := slow.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: slow.Name, Faults: faults})
			require.NoError(t, err)
		}
		limitApply(10_000)
		time.Sleep(8 * time.Second)
		c.Nodes[1].Kill()
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
		c.Nodes[1].Start()
		limitApply(0)
		c.VerifyReplicas()
	})
}

// measureWaitAfterLostZone limits a disk to bytesPerSecond at slowdownTime, and kills another zone at lossTime for 9 s. It returns
// the longest wait of an append, in milliseconds.
func measureWaitAfterLostZone(c *virtual.Cluster, logCount int, bytesPerSecond int64, slowdownTime, lossTime time.Duration) float64 {
	load := newLoad(lossTime + 8*time.Second)
	load.Logs = logCount
	waitForResult := c.StartLoad(load)
	probe := load
	probe.Rate, probe.RecordBytes, probe.Deadline = 50, 100, time.Minute
	waitForProbe := c.StartLoadFrom(c.NewClient("probe", client.WithAppendTimeout(probe.Deadline)), probe)
	time.Sleep(slowdownTime)
	limitDisk(c.Nodes[0], bytesPerSecond)
	time.Sleep(lossTime - slowdownTime)
	c.Nodes[1].Kill()
	time.Sleep(9 * time.Second)
	c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
	waitForResult()
	return waitForProbe().MaxMs
}

func TestLostZoneBesideAVerySlowDiskStopsNoLogForFiveSeconds(t *testing.T) {
	virtual.Run(t, virtual.Options{Zones: []string{"a", "b", "c"}}, func(t *testing.T, c *virtual.Cluster) {
		require.Less(t, measureWaitAfterLostZone(c, 24, 1.2e6, 0, 9*time.Second), 5000.0)
	})
}

// The frames that were buffered while the disk was fast take it far longer than 5 s, and so do the entries that it lacks.
func TestLostZoneBesideASlowDiskWithFullBuffersStopsNoLogForFiveSeconds(t *testing.T) {
	virtual.Run(t, virtual.Options{Zones: []string{"a", "b", "c"}}, func(t *testing.T, c *virtual.Cluster) {
		longestWaitMs := measureWaitAfterLostZone(c, 100, 0.6e6, 6*time.Second, 10*time.Second)
		knownbug.ExpectFailure(t, "paused-slow-disk", func(t require.TestingT) { require.Less(t, longestWaitMs, 5000.0) })
	})
}
