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
	rankCount      = 32
)

// demandTable ranks the logs by what they offer. What a log holds does not tell whether it is quiet, because a log that
// sends one large append at a time holds nothing when it asks.
type demandTable struct {
	// offeredBytes holds decaying counts.
	offeredBytes [logBucketCount]int32
	decayTime    time.Duration
}

// recordOffer counts an append, whether or not it will be admitted. The rank is the bit length of the log's count.
func (t *demandTable) recordOffer(now time.Duration, bucket uint16, sizeBytes int32) (rank uint8) {
	if now-t.decayTime >= demandInterval {
		t.decayTime = now
		for index, count := range &t.offeredBytes {
			t.offeredBytes[index] -= (count + demandDecayDivisor - 1) / demandDecayDivisor
		}
	}
	t.offeredBytes[bucket] = min(t.offeredBytes[bucket]+sizeBytes, maxDemandBytes)
	return uint8(bits.Len32(uint32(t.offeredBytes[bucket])))
}
