package timer

import "time"

var alignmentOrigin = time.Now()

// AfterAligned is time.After for the next multiple of interval on a monotonic clock that the whole process shares.
// Periodic tasks whose intervals are multiples of each other then share one wake-up, which costs an idle process
// more than the tasks do.
func AfterAligned(interval time.Duration) <-chan time.Time {
	return time.After(interval - time.Duration(uint64(time.Since(alignmentOrigin))%uint64(interval)))
}

// AlignToWallClock returns the latest time up to instant at which the wall clock was at a multiple of period. Machines
// with synchronized clocks agree on those. Unlike Time.Truncate, it keeps the monotonic reading.
func AlignToWallClock(instant time.Time, period time.Duration) time.Time {
	return instant.Add(-time.Duration(uint64(instant.UnixNano()) % uint64(period)))
}
