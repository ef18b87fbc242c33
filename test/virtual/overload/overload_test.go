// The race detector would take many minutes over the gigabytes that these tests copy.
//go:build !race

package overload

import (
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestMain(m *testing.M) {
	// The simulated disks hold about 2 GB, which the default heap goal would double.
	debug.SetGCPercent(25)
	os.Exit(machine.RunShared(m.Run))
}

// startupSeconds is the time that a new cluster has to find its capacity.
const startupSeconds = 3

// computePeakRate returns the appends per second that a disk allows. It writes each record to the WAL and to a segment,
// and headers, padding and checkpoints take at least a tenth of it.
func computePeakRate(diskBytesPerSecond, recordBytes int) int {
	return diskBytesPerSecond * 9 / 10 / 2 / recordBytes
}

type scenario struct {
	speed disk.Speed
	load  loadgen.Config
	// Without retries, the whole load reaches the servers, and every refusal is a miss.
	hasRetries bool
	// fastDuration is how long the load runs before the disks become slow.
	fastDuration time.Duration
}

// runScenario starts a new cluster of three nodes, and offers the load beside 2 appends/s to each of 10 quiet logs.
func runScenario(t *testing.T, s scenario) (busy, quiet *loadgen.Result) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		// The logs are created before the disks become slow.
		const setupDuration = 5 * time.Second
		time.AfterFunc(setupDuration+s.fastDuration-100*time.Millisecond, func() {
			for _, node := range c.Nodes {
				node.Disk.SetSpeed(s.speed)
			}
		})
		quietLoad := loadgen.Config{
			Logs: 10, LogPrefix: "quiet-", Rate: 20, RecordBytes: 1024, Duration: s.load.Duration, Verify: true,
		}
		for index := range quietLoad.Logs {
			c.CreateLogs(3, quietLoad.FormatLogName(index))
		}
		options := []client.Option{client.WithBufferBytes(1 << 30)}
		if !s.hasRetries {
			options = append(options, client.WithoutRetries())
		}
		s.load.StartTime = time.Now().Add(setupDuration)
		waitForBusy := c.StartLoadFrom(c.NewClient("busy", options...), s.load)
		quiet = c.StartLoadFrom(c.NewClient("quiet", client.WithoutRetries()), quietLoad)()
		busy = waitForBusy()
	})
	return busy, quiet
}

// sumFrom adds up the counts of the appends that were due from firstSecond on.
func sumFrom(result *loadgen.Result, firstSecond int) (sum loadgen.Statistics) {
	for _, second := range result.Seconds[firstSecond:] {
		sum.Offered += second.Offered
		sum.Acknowledged += second.Acknowledged
		sum.Busy += second.Busy
		sum.TimedOut += second.TimedOut
		sum.Failed += second.Failed
	}
	return sum
}

func TestThreeTimesTheDisksRateKeepsGoodputAndQuietLogs(t *testing.T) {
	machine.SkipLongTest(t)
	for name, test := range map[string]struct {
		diskBytesPerSecond, recordBytes, seconds int
	}{
		"small appends":   {10e6, 8192, 23},
		"appends of 1 MB": {60e6, 1e6, 13},
	} {
		t.Run(name, func(t *testing.T) {
			peakRate := computePeakRate(test.diskBytesPerSecond, test.recordBytes)
			busy, quiet := runScenario(t, scenario{
				speed: disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: int64(test.diskBytesPerSecond)},
				load: loadgen.Config{
					Logs: 30, Rate: 3 * peakRate, RecordBytes: test.recordBytes,
					Duration: time.Duration(test.seconds) * time.Second,
				},
			})
			later := sumFrom(busy, startupSeconds)
			goodput := int(later.Acknowledged) / (test.seconds - startupSeconds)
			t.Logf("goodput=%d peakRate=%d timedOut=%d p50=%.0fms quietMissed=%d/%d",
				goodput, peakRate, later.TimedOut, busy.P50Ms, quiet.CountMissed(), quiet.Offered)
			assert.GreaterOrEqual(t, goodput, peakRate*90/100)
			assert.LessOrEqual(t, 100*(later.TimedOut+later.Failed), later.Busy)
			assert.Less(t, 100*quiet.CountMissed(), quiet.Offered)
		})
	}
}

func TestColdStartOnDisksOfThreeMegabytesPerSecond(t *testing.T) {
	machine.SkipLongTest(t)
	const diskBytesPerSecond, recordBytes, measuredSeconds = 3e6, 1024, 20
	peakRate := computePeakRate(diskBytesPerSecond, recordBytes)
	offerLoad := func(t *testing.T, rate int) loadgen.Statistics {
		busy, quiet := runScenario(t, scenario{
			speed: disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: diskBytesPerSecond},
			load: loadgen.Config{
				Logs: 30, Rate: rate, RecordBytes: recordBytes, Duration: (startupSeconds + measuredSeconds) * time.Second,
			},
		})
		later := sumFrom(busy, startupSeconds)
		t.Logf("rate=%d goodput=%d timedOut=%d", rate, later.Acknowledged/measuredSeconds, later.TimedOut)
		assert.LessOrEqual(t, 100*(later.TimedOut+later.Failed), later.Busy)
		laterQuiet := sumFrom(quiet, startupSeconds)
		assert.Less(t, 100*laterQuiet.CountMissed(), laterQuiet.Offered)
		return later
	}
	t.Run("below the peak", func(t *testing.T) {
		assert.Zero(t, offerLoad(t, peakRate*9/10).CountMissed())
	})
	t.Run("three times the peak", func(t *testing.T) {
		assert.GreaterOrEqual(t, int(offerLoad(t, 3*peakRate).Acknowledged)/measuredSeconds, peakRate*90/100)
	})
}

func TestColdStartWithSlowFsyncsMissesNothingAfterThreeSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		syncLatency       time.Duration
		rate, recordBytes int
		hasRetries        bool
	}{
		"200 ms at 20 MB per second with retries": {200 * time.Millisecond, 2500, 8192, true},
		"400 ms at 10 MB per second":              {400 * time.Millisecond, 2500, 4096, false},
		"400 ms at 2 MB per second with retries":  {400 * time.Millisecond, 2000, 1024, true},
	} {
		t.Run(name, func(t *testing.T) {
			busy, quiet := runScenario(t, scenario{
				speed: disk.Speed{SyncLatency: test.syncLatency},
				load: loadgen.Config{
					Logs: 60, Zipf: 0.8, Rate: test.rate, RecordBytes: test.recordBytes, Duration: 7 * time.Second,
				},
				hasRetries: test.hasRetries,
			})
			later := sumFrom(busy, startupSeconds)
			t.Logf("offered=%d busy=%d timedOut=%d", later.Offered, later.Busy, later.TimedOut)
			assert.Zero(t, later.CountMissed())
			assert.Zero(t, sumFrom(quiet, startupSeconds).CountMissed())
		})
	}
}

func TestFsyncsThatBecomeSlowUnderLoadCauseNoRefusal(t *testing.T) {
	busy, quiet := runScenario(t, scenario{
		speed:        disk.Speed{SyncLatency: 400 * time.Millisecond},
		load:         loadgen.Config{Logs: 30, Rate: 1000, RecordBytes: 1024, Duration: 8 * time.Second},
		fastDuration: 2 * time.Second,
	})
	assert.Zero(t, busy.CountMissed()+quiet.CountMissed())
}

func TestColdStartOnDisksWithSlowFsyncsAndLittleBandwidthTimesNothingOut(t *testing.T) {
	const diskBytesPerSecond, recordBytes = 10e6, 8192
	busy, quiet := runScenario(t, scenario{
		speed: disk.Speed{SyncLatency: 100 * time.Millisecond, BytesPerSecond: diskBytesPerSecond},
		load: loadgen.Config{
			Logs: 30, Rate: 3 * computePeakRate(diskBytesPerSecond, recordBytes), RecordBytes: recordBytes,
			Duration: 8 * time.Second,
		},
	})
	assert.Zero(t, busy.TimedOut+quiet.CountMissed())
}
