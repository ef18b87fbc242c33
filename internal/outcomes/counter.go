package outcomes

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// ReportInterval is the time between two reports of a client.
	ReportInterval = time.Second
	// MinTimeout is the shortest timeout that a healthy cluster is expected to meet. The failure of an append with a
	// shorter one, such as that of a context which has almost expired, is no miss.
	MinTimeout = 100 * time.Millisecond
	// MaxLogs bounds AppendOutcomes.MissedCountsByLog.
	MaxLogs = 1000
	// BucketCount bounds AppendOutcomes.LatencyCounts. The last bucket ends at 67 s and takes all longer latencies too.
	BucketCount = 24 * bucketsPerDoubling

	precisionBits      = 3
	bucketsPerDoubling = 1 << precisionBits
)

func findBucket(latency time.Duration) int {
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	return min(shift*bucketsPerDoubling+int(microseconds>>shift), BucketCount-1)
}

func computeBucketEnd(index int) time.Duration {
	shift := max(index/bucketsPerDoubling-1, 0)
	return time.Duration(index-shift*bucketsPerDoubling+1) << shift * time.Microsecond
}

// Counter counts outcomes. It is safe for concurrent use, and an acknowledgement takes no lock. The zero value is
// ready.
type Counter struct {
	latencyCounts [BucketCount]atomic.Uint64

	mutex             sync.Mutex
	missedCount       uint64
	missedCountsByLog map[string]uint64
}

// AddAcknowledgement counts an append that was acknowledged latency after its submission.
func (c *Counter) AddAcknowledgement(latency time.Duration) {
	c.latencyCounts[findBucket(latency)].Add(1)
}

// AddMisses counts appends to log that ended as busy or timed out.
func (c *Counter) AddMisses(log string, count uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.missedCount += count
	c.missedCountsByLog = addLogMisses(c.missedCountsByLog, log, count)
}

func addLogMisses(counts map[string]uint64, log string, count uint64) map[string]uint64 {
	if counts == nil {
		counts = make(map[string]uint64)
	}
	if len(counts) < MaxLogs || counts[log] > 0 {
		counts[log] += count
	}
	return counts
}

// Take returns the counts and resets them.
func (c *Counter) Take() *weirv1.AppendOutcomes {
	c.mutex.Lock()
	taken := &weirv1.AppendOutcomes{MissedCount: c.missedCount, MissedCountsByLog: c.missedCountsByLog}
	c.missedCount = 0
	c.missedCountsByLog = nil
	c.mutex.Unlock()
	for index := range c.latencyCounts {
		count := c.latencyCounts[index].Swap(0)
		taken.AcknowledgedCount += count
		addToBucket(taken, index, count)
	}
	return taken
}

func addToBucket(target *weirv1.AppendOutcomes, index int, count uint64) {
	if count == 0 {
		return
	}
	if missingCount := index + 1 - len(target.LatencyCounts); missingCount > 0 {
		target.LatencyCounts = append(target.LatencyCounts, make([]uint64, missingCount)...)
	}
	target.LatencyCounts[index] += count
}

// Merge adds source, which may be nil, to target.
func Merge(target, source *weirv1.AppendOutcomes) {
	target.AcknowledgedCount += source.GetAcknowledgedCount()
	target.MissedCount += source.GetMissedCount()
	for index, count := range source.GetLatencyCounts() {
		addToBucket(target, index, count)
	}
	for log, count := range source.GetMissedCountsByLog() {
		target.MissedCountsByLog = addLogMisses(target.MissedCountsByLog, log, count)
	}
}

// ComputePercentile returns an upper bound, within an eighth, of a percentile of the latencies, or false without any.
func ComputePercentile(counts *weirv1.AppendOutcomes, percentile float64) (time.Duration, bool) {
	var totalCount, seenCount float64
	for _, count := range counts.GetLatencyCounts() {
		totalCount += float64(count)
	}
	for index, count := range counts.GetLatencyCounts() {
		seenCount += float64(count)
		if seenCount > 0 && 100*seenCount >= percentile*totalCount {
			return computeBucketEnd(index), true
		}
	}
	return 0, false
}
