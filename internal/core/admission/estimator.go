package admission

import "time"

const (
	// sampleInterval is the shortest period over which commits are averaged.
	sampleInterval = 20 * time.Millisecond
	// capacityDecayTime is the time constant with which an overloaded node forgets its highest commit rate.
	capacityDecayTime = time.Second
	// Outside an overload, the base delay rises by 1/driftDivisor of the time that passes: more slowly than the queue
	// at the onset of any overload above 3%.
	driftDivisor = 32
)

// delayMean is the mean of some commit delays.
type delayMean struct {
	sum   time.Duration
	count int64
}

func (m *delayMean) addDelay(delay time.Duration) {
	m.sum += delay
	m.count++
}

func (m *delayMean) computeMean() time.Duration { return m.sum / time.Duration(m.count) }

// estimator measures the path of an append from admission to commit.
type estimator struct {
	// sampleBytes and sampleDelays cover the commits since sampleTime.
	sampleTime   time.Duration
	sampleBytes  int64
	sampleDelays delayMean

	// commitRate is a moving average, and capacity its recent maximum, in bytes per second.
	commitRate, capacity float64
	// delay is a moving average of the commit delay. It is 0 before the first sample.
	delay time.Duration
	// baseDelay <= delay is the part that a lower limit would not shorten: slow fsyncs, a distant quorum, or the
	// scheduling of shared CPUs.
	baseDelay time.Duration
}

// hasSample is false during a stall, which says nothing about the capacity.
func (e *estimator) hasSample(now time.Duration) bool {
	return now-e.sampleTime >= sampleInterval && e.sampleDelays.count > 0
}

// takeSample requires hasSample. It returns the time that the sample covers, apart from a stall.
func (e *estimator) takeSample(now time.Duration) (step time.Duration) {
	delay := e.sampleDelays.computeMean()
	// A long idle period would hide the rate of the commits that end it.
	elapsed := min(now-e.sampleTime, max(delay, capacityDecayTime))
	step = min(elapsed, max(e.delay, capacityDecayTime/4), capacityDecayTime)
	if e.delay == 0 {
		e.delay = delay
		e.baseDelay = delay
	}
	// Commits come in groups, about one for each delay, so the averages span a few.
	weight := float64(elapsed) / float64(elapsed+2*sampleInterval+delay)
	e.commitRate += weight * (float64(e.sampleBytes)/elapsed.Seconds() - e.commitRate)
	e.capacity = max(e.capacity, e.commitRate)
	e.delay += time.Duration(weight * float64(delay-e.delay))
	e.baseDelay = min(e.baseDelay, e.delay)

	e.sampleTime = now
	e.sampleBytes = 0
	e.sampleDelays = delayMean{}
	return step
}

// decayCapacity moves the capacity toward the commit rate. That is valid only while the load exceeds the capacity.
func (e *estimator) decayCapacity(step time.Duration) {
	e.capacity = max(e.capacity*(1-float64(step)/float64(capacityDecayTime)), e.commitRate)
}

func (e *estimator) raiseBaseDelay(increase, limit time.Duration) {
	e.baseDelay = max(e.baseDelay, min(e.baseDelay+increase, limit))
}

// computeBytes returns what the node can commit in duration.
func (e *estimator) computeBytes(duration time.Duration) int64 {
	return int64(e.capacity * duration.Seconds())
}
