package admission

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// maxAllowedDelay leaves part of a 2 s deadline for errors in the capacity, and for the way to the node and back.
	maxAllowedDelay = 1400 * time.Millisecond
	// steadyQueueDelay is the queue that Startup and Steady allow.
	steadyQueueDelay = 700 * time.Millisecond
	// minQueueDelay is the queue of an overloaded node. A longer one only costs cache misses and garbage collection.
	minQueueDelay = 40 * time.Millisecond
	// longQueueDelay is the queue from which the measured capacity alone sets the limit.
	longQueueDelay = 200 * time.Millisecond
	// stateTimeout is the time without a refusal after which every state becomes Steady.
	stateTimeout = time.Second

	// initialBurstBytes is the limit before the first commit. Three such nodes give a disk of 3 MB/s 2 s of work.
	initialBurstBytes = 2 << 20
	// steadyBurstBytes lets a node whose load has always been low, and whose capacity is thus unknown, take a burst.
	steadyBurstBytes = 4 << 20
	// minLimitBytes is the lowest limit. Overloaded nodes add it to theirs, so that those that share a bottleneck
	// converge to equal shares.
	minLimitBytes = 64 << 10
	// appendOverheadBytes is reserved for each append, so that small ones are bounded too.
	appendOverheadBytes = 256
	// quietReserveDivisor is the inverse of the part of the limit in Steady that quiet logs may hold beyond any limit.
	quietReserveDivisor = 4

	// logThreshold divides the limit among the logs, and quietAppendThreshold the reserve among appends.
	logThreshold         budget.Threshold = 4
	quietAppendThreshold budget.Threshold = 0.25
)

// Request is an append that asks for admission.
type Request struct {
	Log ids.LogID
	// Producer is zero if the append has none.
	Producer  sequencer.Producer
	SizeBytes int
}

// Reservation is what an admitted append holds until Controller.Release. The zero value holds nothing.
type Reservation struct {
	sizeBytes int32
	bucket    uint16
	kind      reservationKind
	// IsDelayIgnored means that the append's delay says nothing about the node: it waited for its log's credit, or got
	// its result without a commit.
	IsDelayIgnored bool
}

type reservationKind uint8

const (
	withinLimit reservationKind = iota
	probeSample
	withinQuietReserve
)

// Pressure holds the inputs that lower the limit although commits are fast. The zero value is no pressure.
type Pressure struct {
	// MemoryPercent is how much of its memory budget the controller must give up.
	MemoryPercent int64
	// DiskPercent is how near apply is to reading its entries back from the WAL for lack of disk bandwidth. An
	// overloaded node lowers its limit by that share, because those reads would take the disk from further commits.
	DiskPercent int64
}

// Controller holds the admission state of one node.
type Controller struct {
	state State
	// steadyTime is when the state becomes Steady, unless an append is refused before.
	steadyTime time.Duration
	estimator  estimator
	demand     demandTable
	// refused keeps the successors of a refused append out, which would commit as sequence gaps.
	refused  sequencer.RefusalTable[struct{}]
	pressure Pressure

	budgetBytes int64
	// queueDelay falls from steadyQueueDelay to minQueueDelay during an overload.
	queueDelay time.Duration
	// burstBytes is the lowest limit while there is no queue. It is 0 once an overload has shown the capacity.
	burstBytes int64
	// limitBytes and quietReserveBytes follow from the fields above; see updateLimits.
	limitBytes, quietReserveBytes int64

	// heldBytes is the sum of logBytes, and includes quietBytes.
	heldBytes, quietBytes int64
	logBytes              [logBucketCount]int32
	lastCommitTime        time.Duration

	// probeNumber counts the probeIntervals of the wall clock.
	probeNumber int64
	probe       probe
}

// NewController returns a controller whose appends hold at most about budgetBytes.
func NewController(budgetBytes int64) *Controller {
	c := &Controller{budgetBytes: budgetBytes}
	c.restart(initialBurstBytes)
	return c
}

// LimitBytes returns the current limit.
func (c *Controller) LimitBytes() int64 { return c.limitBytes }

// State returns the state as of the last Update.
func (c *Controller) State() State { return c.state }

// IsRefusing reports whether an append was refused within stateTimeout.
func (c *Controller) IsRefusing(now time.Duration) bool { return now < c.steadyTime }

// SetPressure takes effect with the next Update.
func (c *Controller) SetPressure(pressure Pressure) { c.pressure = pressure }

// Admit decides on request. If it is admitted, the caller later passes reservation to Release.
func (c *Controller) Admit(now time.Duration, request *Request) (reservation Reservation, isAdmitted bool) {
	// The catalog must commit under overload too. Only the cluster's controller writes to it.
	if request.Log == ids.CatalogLog {
		return Reservation{}, true
	}
	reservation.bucket = uint16(request.Log % logBucketCount)
	reservation.sizeBytes = int32(min(request.SizeBytes, steadyBurstBytes) + appendOverheadBytes)
	c.demand.recordOffer(now, reservation.bucket, reservation.sizeBytes)
	if _, followsRefusal := c.refused.Find(now, &request.Producer); followsRefusal {
		return Reservation{}, false
	}
	switch {
	case int64(c.logBytes[reservation.bucket]) < logThreshold.ComputeLimit(c.limitBytes-c.heldBytes):
		if c.state == Probing && now >= c.probe.sampleTime {
			reservation.kind = probeSample
			c.probe.hasSample = true
		}
	case c.fitsQuietReserve(reservation):
		reservation.kind = withinQuietReserve
		c.quietBytes += int64(reservation.sizeBytes)
	default:
		c.steadyTime = now + stateTimeout
		c.refused.Add(now, &request.Producer, struct{}{})
		return Reservation{}, false
	}
	c.refused.Remove(&request.Producer)
	c.demand.admittedBytes += int64(reservation.sizeBytes)
	c.heldBytes += int64(reservation.sizeBytes)
	c.logBytes[reservation.bucket] += reservation.sizeBytes
	return reservation, true
}

// fitsQuietReserve lets ever fewer logs count as quiet while the second half of the reserve fills.
func (c *Controller) fitsQuietReserve(reservation Reservation) bool {
	freeBytes := c.quietReserveBytes - c.quietBytes
	return int64(reservation.sizeBytes) <= quietAppendThreshold.ComputeLimit(freeBytes) &&
		c.demand.isQuiet(reservation.bucket, min(2*float64(freeBytes)/float64(c.quietReserveBytes), 1))
}

// Completion is the end of an admitted append.
type Completion struct {
	Reservation Reservation
	// AdmitTime is the argument now of Admit.
	AdmitTime   time.Duration
	IsCommitted bool
}

// Release returns the reservation of an append. The caller follows a batch of these with Update.
func (c *Controller) Release(now time.Duration, completion Completion) {
	reservation := completion.Reservation
	sizeBytes := int64(reservation.sizeBytes)
	c.heldBytes -= sizeBytes
	c.logBytes[reservation.bucket] -= reservation.sizeBytes
	if reservation.kind == withinQuietReserve {
		c.quietBytes -= sizeBytes
	}
	switch {
	case sizeBytes == 0:
	case completion.IsCommitted:
		c.recordCommit(now, now-completion.AdmitTime, reservation)
	case now-max(completion.AdmitTime, c.lastCommitTime) > maxAllowedDelay:
		// The entry of an append that timed out is still queued, so replacing it would let the queue grow for good.
		c.restart(0)
	}
}

func (c *Controller) recordCommit(now, delay time.Duration, reservation Reservation) {
	c.lastCommitTime = now
	c.estimator.sampleBytes += int64(reservation.sizeBytes)
	if c.state == Startup {
		c.burstBytes += 2 * int64(reservation.sizeBytes)
	}
	if reservation.IsDelayIgnored {
		return
	}
	c.estimator.sampleDelays.addDelay(delay)
	if reservation.kind == probeSample {
		c.probe.delays.addDelay(delay)
		c.estimator.baseDelay = c.probe.computeBaseDelay()
	}
}

func (c *Controller) restart(burstBytes int64) {
	c.state = Startup
	c.estimator = estimator{sampleTime: c.estimator.sampleTime}
	c.burstBytes = burstBytes
	c.updateLimits()
}

// Update adapts the state and the limit to the released appends. wallClock is in Unix nanoseconds.
func (c *Controller) Update(now time.Duration, wallClock int64) {
	if c.estimator.hasSample(now) {
		c.applySample(now, c.estimator.takeSample(now))
	}
	probeNumber := wallClock / int64(probeInterval)
	if next := c.selectState(now, probeNumber); next != c.state {
		c.enterState(now, next)
	}
	c.probeNumber = probeNumber
	c.updateLimits()
}

func (c *Controller) enterState(now time.Duration, state State) {
	switch state {
	case Steady:
		c.burstBytes = min(c.burstBytes, steadyBurstBytes)
	case Overloaded:
		c.burstBytes = 0
	case Probing:
		c.probe = newProbe(now, min(c.estimator.delay, maxAllowedDelay), c.estimator.baseDelay)
	default:
	}
	if !c.state.IsOverloaded() {
		c.queueDelay = steadyQueueDelay
	}
	c.state = state
}

// selectState holds every transition but that of restart.
func (c *Controller) selectState(now time.Duration, probeNumber int64) State {
	isRefusing := c.IsRefusing(now)
	switch {
	case c.state == Startup && !c.hasLongQueue() && (isRefusing || c.burstBytes < steadyBurstBytes):
		return Startup
	case !isRefusing:
		return Steady
	case c.state == Overloaded && probeNumber != c.probeNumber:
		return Probing
	case c.state == Probing && !c.probe.isFinished(now):
		return Probing
	case c.state.IsOverloaded() || c.hasQueue():
		return Overloaded
	default:
		return Steady
	}
}

// hasQueue reports whether appends wait for more than the group commit in progress and their own.
func (c *Controller) hasQueue() bool {
	return c.estimator.delay > 2*c.estimator.baseDelay+minQueueDelay || c.hasLongQueue()
}

// hasLongQueue also allows for a third fsync, which a new WAL segment takes.
func (c *Controller) hasLongQueue() bool {
	return c.estimator.delay > min(3*c.estimator.baseDelay, maxAllowedDelay-longQueueDelay)+longQueueDelay
}

// computeAllowedDelay returns the commit delay with a queue of queueDelay. The margin on the base delay lets the commit
// rate rise when the capacity does.
func (c *Controller) computeAllowedDelay(queueDelay time.Duration) time.Duration {
	baseDelay := min(c.estimator.baseDelay, maxAllowedDelay-steadyQueueDelay)
	return baseDelay + max(queueDelay, baseDelay/4+minQueueDelay)
}

// applySample uses the sample that the estimator has just taken, which covers step.
func (c *Controller) applySample(now, step time.Duration) {
	if !c.state.IsOverloaded() {
		c.estimator.raiseBaseDelay(step / driftDivisor)
	} else if c.estimator.delay > 2*c.computeAllowedDelay(c.queueDelay) {
		// A fall of the capacity looks the same, but only for a few samples.
		c.estimator.raiseBaseDelay(min(step/4, sampleInterval))
	}
	if c.state == Overloaded {
		// While the queue shrinks, half of the capacity remains for new appends.
		c.queueDelay = max(c.queueDelay-step/2, minQueueDelay)
	}
	if c.isSaturated(now) {
		c.estimator.decayCapacity(step)
	}
}

// isSaturated reports whether the appends that commit now have used the whole capacity. Those of a probe have not.
func (c *Controller) isSaturated(now time.Duration) bool {
	if !c.state.IsOverloaded() {
		return c.hasLongQueue()
	}
	hasQueued := c.estimator.delay > c.estimator.baseDelay+minQueueDelay/2
	return (hasQueued || c.pressure.DiskPercent > 0) && now-c.estimator.delay >= c.probe.endTime
}

func (c *Controller) updateLimits() {
	steadyBytes := c.estimator.computeBytes(c.computeAllowedDelay(steadyQueueDelay))
	if !c.hasLongQueue() {
		steadyBytes = max(steadyBytes, c.burstBytes)
	}
	// With the reserve of quiet logs, the controller still refuses before the budget is used up.
	maxBytes := c.budgetBytes * (100 - c.pressure.MemoryPercent) / 100
	maxBytes -= maxBytes / quietReserveDivisor
	limitBytes := steadyBytes
	if c.state.IsOverloaded() {
		limitBytes = c.estimator.computeBytes(c.computeAllowedDelay(c.queueDelay))
		limitBytes = minLimitBytes + limitBytes*(100-c.pressure.DiskPercent)/100
	}
	c.quietReserveBytes = minLimitBytes + min(steadyBytes, maxBytes)/quietReserveDivisor
	c.limitBytes = max(min(limitBytes, maxBytes), minLimitBytes)
	if c.state == Probing {
		c.limitBytes /= probeDivisor
	}
}
