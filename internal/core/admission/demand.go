package admission

import (
	"math/bits"
	"time"
)

const (
	// logBucketCount is the number of logs that a Controller tells apart. Log IDs are consecutive.
	logBucketCount = 1 << 14
	// Every count loses 1/demandDecayDivisor in each demandInterval, which halves it in about a second.
	demandInterval, demandDecayDivisor = 100 * time.Millisecond, 16
	// maxDemandBytes keeps a count from overflowing.
	maxDemandBytes = 1 << 30
)

// demandTable finds the quiet logs: those with the lowest demand, up to a sum of half of the admitted bytes. What a log
// holds does not tell, because a log that sends one large append at a time holds nothing when it asks.
type demandTable struct {
	// offeredBytes and admittedBytes are decaying counts.
	offeredBytes  [logBucketCount]int32
	admittedBytes int64
	// A log is quiet while its offeredBytes is below quietLimitBytes.
	quietLimitBytes int32
	updateTime      time.Duration
}

// recordOffer counts an append, whether or not it will be admitted.
func (t *demandTable) recordOffer(now time.Duration, bucket uint16, sizeBytes int32) {
	if now-t.updateTime >= demandInterval {
		t.updateTime = now
		t.updateQuietLimit()
	}
	t.offeredBytes[bucket] = min(t.offeredBytes[bucket]+sizeBytes, maxDemandBytes)
}

// isQuiet reports whether the demand of a log is below fraction of the limit for quiet logs.
func (t *demandTable) isQuiet(bucket uint16, fraction float64) bool {
	return float64(t.offeredBytes[bucket]) < fraction*float64(t.quietLimitBytes)
}

// updateQuietLimit sets quietLimitBytes to a power of two, and decays the counts.
func (t *demandTable) updateQuietLimit() {
	// classBytes[i] is the sum of the counts from 1<<i to 2<<i.
	var classBytes [32]int64
	for bucket, offeredBytes := range &t.offeredBytes {
		if offeredBytes > 0 {
			classBytes[bits.Len32(uint32(offeredBytes))-1] += int64(offeredBytes)
			t.offeredBytes[bucket] -= offeredBytes/demandDecayDivisor + 1
		}
	}
	remainingBytes := t.admittedBytes / 2
	for class, sumBytes := range classBytes {
		if sumBytes > 0 && remainingBytes >= 0 {
			t.quietLimitBytes = 1 << class
			remainingBytes -= sumBytes
		}
	}
	t.admittedBytes -= t.admittedBytes / demandDecayDivisor
}
