package sequencer

import (
	"cmp"
	"time"
)

// futureProducers describes the forgotten producers with CountsRecords whose timestamps may be far in the future. In a
// bound for all evicted producers, such a timestamp would make the others' new records look like retries until that time.
type futureProducers struct {
	isEnabled bool
	// minID, maxID and maxTimestamp bound the evicted ones. They are zero without any.
	minID, maxID, maxTimestamp uint64
	// salvagedID is the highest ID from before the loss of the log's checkpoints, which had their timestamps.
	salvagedID uint64
}

// addIfAhead reports whether evicted had a timestamp more than MaxTimestampLead after its last append.
func (f *futureProducers) addIfAhead(evicted *recordProducerState) bool {
	history := &evicted.history
	appendTime := time.Duration(history.batches[0].timestamp)
	if !f.isEnabled || appendTime == 0 || history.maxTimestamp <= uint64((appendTime+MaxTimestampLead).Milliseconds()) {
		return false
	}
	f.minID = min(cmp.Or(f.minID, evicted.id), evicted.id)
	f.maxID = max(f.maxID, evicted.id)
	f.maxTimestamp = max(f.maxTimestamp, history.maxTimestamp)
	return true
}

// mayHaveStored reports whether the producer id, which the log does not know, may have stored a record with timestamp.
func (f *futureProducers) mayHaveStored(id, timestamp uint64) bool {
	return id <= f.salvagedID || (f.minID <= id && id <= f.maxID && timestamp <= f.maxTimestamp)
}
