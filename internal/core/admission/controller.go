package admission

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// MaxQueueDelay is the wait for the CPU from which a client's call is refused. A refusal is cheaper than the call, so that
// wait stops growing there.
const MaxQueueDelay = time.Second

const (
	// maxAllowedDelay leaves part of a 2 s deadline for errors in the capacity, and for the way to the node and back.
	maxAllowedDelay = 1400 * time.Millisecond
	// steadyQueueDelay is the queue that Startup and Steady allow.
	steadyQueueDelay = 700 * time.Millisecond
	// minQueueDelay is the queue of an overloaded node. A longer one only costs cache misses and garbage collection.
	minQueueDelay = 40 * time.Millisecond
	// longQueueDelay is the queue from which the measured capacity alone sets the limit.
	longQueueDelay = 200 * time.Millisecond
	// An overloaded node is idle while it holds at most 1/idleDivisor of its limit. Its queue then grows idleGain times
	// as fast as time passes, up to longQueueDelay. Against its decay, that leaves the node idle for about 5% of the time.
	idleDivisor, idleGain = 32, 10
	// Every state becomes Steady after stateTimeout and backoffDelayCount commit delays without a refusal. A client that
	// has backed off needs those to fill the limit again.
	stateTimeout, backoffDelayCount = time.Second, 3

	// initialBurstBytes is the limit before the first commit. Three such nodes give a disk of 3 MB/s 2 s of work.
	initialBurstBytes = 2 << 20
	// startupGain is the number of base delays whose commits bound the growth of that limit.
	startupGain = 3
	// steadyBurstBytes lets a node whose load has always been low, and whose capacity is thus unknown, take a burst.
	steadyBurstBytes = 4 << 20
	// minLimitBytes is the lowest limit. Overloaded nodes add it to theirs, so that those that share a bottleneck
	// converge to equal shares.
	minLimitBytes = 64 << 10
	// appendOverheadBytes is reserved for each append, so that small ones are bounded too.
	appendOverheadBytes = 256
	// quietReserveDivisor is the inverse of the part of the memory budget that only quiet logs may hold.
	quietReserveDivisor = 4

	// logThreshold divides the limit among the logs.
	logThreshold budget.Threshold = 4
)

// Origin describes how an append has reached the node.
type Origin struct {
	// Token is the name of the sender's token, or "".
	Token string
	// QueueDelay is how long the append has waited for the node to read it.
	QueueDelay time.Duration
	// ExceedsRateLimit means that the token has sent too much. Such a refusal is no sign of an overload.
	ExceedsRateLimit bool
}

// Request is an append that asks for admission.
type Request struct {
	Origin Origin
	Log    ids.LogID
	// Producer is zero if the append has none.
	Producer  sequencer.Producer
	SizeBytes int
}

// getProducerInLog returns r.Producer with an ID that differs between logs. A Kafka producer has one ID, and unrelated
// sequences in each of its partitions.
func (r *Request) getProducerInLog() sequencer.Producer {
	const oddMultiplier = 0x9e3779b97f4a7c15
	producer := r.Producer
	if producer.ID != 0 {
		producer.ID ^= uint64(r.Log) * oddMultiplier
	}
	return producer
}

// Reservation is what an admitted append holds until Controller.Release. The zero value holds nothing.
type Reservation struct {
	sizeBytes           int32
	bucket, tokenBucket uint16
	rank                uint8
	isProbeSample       bool
	// IsDelayIgnored means that the append's delay says nothing about the node: it waited for its log's credit, or got
	// its result without a commit.
	IsDelayIgnored bool
}

// Pressure holds what the commits themselves do not tell. The zero value is no pressure.
type Pressure struct {
	// MemoryPercent is how much of its memory budget the controller must give up.
	MemoryPercent int64
	// DiskPercent is how near apply is to reading its entries back from the WAL for lack of disk bandwidth. An
	// overloaded node lowers its limit by that share, because those reads would take the disk from further commits.
	DiskPercent int64
	// SyncLatency is the time that a group commit of any size takes on a quorum.
	SyncLatency time.Duration
}

// Controller holds the admission state of one node.
type Controller struct {
	state State
	// steadyTime is when the state becomes Steady, unless an append is refused before.
	steadyTime time.Duration
	// lateTime is when an append was last refused for its Origin.QueueDelay, or 0.
	lateTime  time.Duration
	estimator estimator
	demand    demandTable
	// refused keeps the successors of a refused append out, which would commit as sequence gaps.
	refused  sequencer.RefusalTable[struct{}]
	pressure Pressure

	budgetBytes int64
	// queueDelay falls from steadyQueueDelay to minQueueDelay during an overload, unless the node becomes idle.
	queueDelay time.Duration
	// idleDuration is the idle time from the estimator's last sample to heldTime, when heldBytes last changed.
	idleDuration, heldTime time.Duration
	// burstBytes is the lowest limit while there is no queue. It is 0 once an overload has shown the capacity.
	burstBytes int64
	// limitBytes follows from the fields above; see updateLimit.
	limitBytes int64

	// heldBytes is the sum of logBytes, and of rankBytes.
	heldBytes      int64
	logBytes       [logBucketCount]int32
	rankBytes      [rankCount]int64
	tokens         tokenTable
	lastCommitTime time.Duration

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

// IsRefusing reports whether an append was refused recently; see stateTimeout.
func (c *Controller) IsRefusing(now time.Duration) bool { return now < c.steadyTime }

// SetPressure takes effect with the next Update.
func (c *Controller) SetPressure(pressure Pressure) { c.pressure = pressure }

// Admit decides on request. If it is admitted, the caller later passes reservation to Release.
func (c *Controller) Admit(now time.Duration, request *Request) (reservation Reservation, isAdmitted bool) {
	// The catalog must commit under overload too. Only the cluster's controller writes to it.
	if request.Log == ids.CatalogLog {
		return Reservation{}, true
	}
	producer := request.getProducerInLog()
	if request.Origin.ExceedsRateLimit {
		c.refused.Add(now, &producer, struct{}{})
		return Reservation{}, false
	}
	reservation.bucket = uint16(request.Log % logBucketCount)
	reservation.tokenBucket = findTokenBucket(request.Origin.Token)
	reservation.sizeBytes = int32(min(request.SizeBytes, steadyBurstBytes) + appendOverheadBytes)
	reservation.rank = c.demand.recordOffer(now, reservation.bucket, reservation.sizeBytes)
	if _, followsRefusal := c.refused.Find(now, &producer); followsRefusal {
		return Reservation{}, false
	}
	switch {
	case request.Origin.QueueDelay >= MaxQueueDelay:
		c.lateTime = now
		c.refuseRequest(now, &producer)
		return Reservation{}, false
	case int64(c.logBytes[reservation.bucket]) < logThreshold.ComputeLimit(c.limitBytes-c.heldBytes):
		if c.state == Probing && now >= c.probe.sampleTime {
			reservation.isProbeSample = true
			c.probe.hasSample = true
		}
	case c.isQuiet(reservation), c.isWithinTokenShare(reservation):
	default:
		c.refuseRequest(now, &producer)
		return Reservation{}, false
	}
	c.refused.Remove(&producer)
	c.rankBytes[reservation.rank] += int64(reservation.sizeBytes)
	c.addHeldBytes(now, int64(reservation.sizeBytes))
	c.tokens.addBytes(reservation.tokenBucket, int64(reservation.sizeBytes))
	c.logBytes[reservation.bucket] += reservation.sizeBytes
	return reservation, true
}

func (c *Controller) addHeldBytes(now time.Duration, deltaBytes int64) {
	// The times of concurrent callers can be slightly out of order.
	if now > c.heldTime {
		if c.state == Overloaded && c.heldBytes <= c.limitBytes/idleDivisor {
			c.idleDuration += now - c.heldTime
		}
		c.heldTime = now
	}
	c.heldBytes += deltaBytes
}

func (c *Controller) refuseRequest(now time.Duration, producer *sequencer.Producer) {
	c.steadyTime = now + stateTimeout + backoffDelayCount*min(c.estimator.delay, maxAllowedDelay)
	c.refused.Add(now, producer, struct{}{})
}

// isQuiet reports whether reservation and those of the same or a lower rank hold at most half of the admitted bytes, or
// a third while the queue is kept short. Busier logs thus never use up the share of a quieter one.
func (c *Controller) isQuiet(reservation Reservation) bool {
	quietBytes := int64(reservation.sizeBytes)
	for _, sizeBytes := range c.rankBytes[:reservation.rank+1] {
		quietBytes += sizeBytes
	}
	shareBytes := c.heldBytes / 2
	if c.state.IsOverloaded() {
		shareBytes = c.heldBytes / 3
	}
	return quietBytes <= max(shareBytes, minLimitBytes) && c.heldBytes < c.computeBudgetBytes()+minLimitBytes
}

// isWithinTokenShare applies the rule of the whole limit to an equal part of it for each token. A token that has filled the
// limit thus takes nothing from another, however many logs it writes to.
func (c *Controller) isWithinTokenShare(reservation Reservation) bool {
	unusedBytes := c.tokens.computeUnusedShare(reservation.tokenBucket, c.limitBytes)
	return int64(c.logBytes[reservation.bucket]) < logThreshold.ComputeLimit(unusedBytes) && c.heldBytes < c.computeBudgetBytes()
}

func (c *Controller) computeBudgetBytes() int64 {
	return c.budgetBytes * (100 - c.pressure.MemoryPercent) / 100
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
	c.addHeldBytes(now, -sizeBytes)
	c.tokens.addBytes(reservation.tokenBucket, -sizeBytes)
	c.rankBytes[reservation.rank] -= sizeBytes
	c.logBytes[reservation.bucket] -= reservation.sizeBytes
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
	if reservation.isProbeSample {
		c.probe.delays.addDelay(delay)
		c.estimator.baseDelay = c.probe.computeBaseDelay()
	}
}

func (c *Controller) restart(burstBytes int64) {
	c.state = Startup
	c.estimator = estimator{sampleTime: c.estimator.sampleTime}
	c.burstBytes = burstBytes
	c.queueDelay = steadyQueueDelay
	c.updateLimit()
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
	c.updateLimit()
}

func (c *Controller) enterState(now time.Duration, state State) {
	switch state {
	case Steady:
		c.burstBytes = min(c.burstBytes, steadyBurstBytes)
		c.queueDelay = steadyQueueDelay
	case Overloaded:
		c.burstBytes = 0
	case Probing:
		c.probe = newProbe(now, min(c.estimator.delay, maxAllowedDelay), c.estimator.baseDelay)
	default:
	}
	c.state = state
}

// selectState holds every transition but that of restart.
func (c *Controller) selectState(now time.Duration, probeNumber int64) State {
	isRefusing := c.IsRefusing(now)
	switch {
	case c.state == Startup && isRefusing && !c.hasQueue(),
		c.state == Startup && !isRefusing && c.burstBytes < steadyBurstBytes:
		return Startup
	case !isRefusing:
		return Steady
	case c.state == Overloaded && probeNumber != c.probeNumber:
		return Probing
	case c.state == Probing && !c.probe.isFinished(now):
		return Probing
	case c.state.IsOverloaded() || c.hasQueue() || (c.lateTime > 0 && now-c.lateTime < stateTimeout):
		return Overloaded
	default:
		return Steady
	}
}

// getBaseDelay is at least the mean wait for the group commit in progress and the next one.
func (c *Controller) getBaseDelay() time.Duration {
	return max(c.estimator.baseDelay, c.pressure.SyncLatency*3/2)
}

// hasQueue reports whether appends wait for more than the group commit in progress and their own.
func (c *Controller) hasQueue() bool {
	return c.estimator.delay > 2*c.getBaseDelay()+minQueueDelay || c.hasLongQueue()
}

// hasLongQueue also allows for a third fsync, which a new WAL segment takes.
func (c *Controller) hasLongQueue() bool {
	return c.estimator.delay > min(3*c.getBaseDelay()+longQueueDelay, maxAllowedDelay)
}

// computeAllowedDelay returns the commit delay with a queue of queueDelay. The margin on the base delay lets the commit
// rate rise when the capacity does.
func (c *Controller) computeAllowedDelay(queueDelay time.Duration) time.Duration {
	baseDelay := min(c.getBaseDelay(), maxAllowedDelay-steadyQueueDelay)
	return baseDelay + max(queueDelay, baseDelay/4+minQueueDelay)
}

// applySample uses the sample that the estimator has just taken, which covers step.
func (c *Controller) applySample(now, step time.Duration) {
	if !c.state.IsOverloaded() {
		// A base delay that followed the whole delay would let the allowed queue grow on top of itself.
		c.estimator.raiseBaseDelay(step/driftDivisor, c.estimator.delay/3)
	} else if c.estimator.delay > 2*c.computeAllowedDelay(c.queueDelay) {
		// A fall of the capacity looks the same, but only for a few samples.
		c.estimator.raiseBaseDelay(min(step/4, sampleInterval), c.estimator.delay)
	}
	if c.state == Overloaded {
		// While the queue shrinks, half of the capacity remains for new appends.
		c.queueDelay = max(c.queueDelay-step/2, minQueueDelay)
		// Publishers that pause after a refusal need a queue that outlasts the pause. Without one the commit rate never
		// shows a higher capacity, and their refusals keep the state.
		c.queueDelay = max(c.queueDelay, min(c.queueDelay+idleGain*c.idleDuration, longQueueDelay))
	}
	c.idleDuration = 0
	if c.isSaturated(now) {
		c.estimator.decayCapacity(step)
	}
}

// isSaturated reports whether the appends that commit now have used the whole capacity. Those of a probe have not.
func (c *Controller) isSaturated(now time.Duration) bool {
	if !c.state.IsOverloaded() {
		return c.hasLongQueue()
	}
	hasQueued := c.estimator.delay > c.getBaseDelay()+minQueueDelay/2
	return (hasQueued || c.pressure.DiskPercent > 0) && now-c.estimator.delay >= c.probe.endTime
}

func (c *Controller) updateLimit() {
	limitBytes := c.estimator.computeBytes(c.computeAllowedDelay(c.queueDelay))
	switch {
	case c.state == Probing:
		limitBytes = minLimitBytes + limitBytes*(100-c.pressure.DiskPercent)/100/probeDivisor
	case c.state == Overloaded:
		limitBytes = minLimitBytes + limitBytes*(100-c.pressure.DiskPercent)/100
	case c.hasLongQueue():
	case c.state == Startup:
		maxBurstBytes := initialBurstBytes + c.estimator.computeBytes(startupGain*c.getBaseDelay())
		limitBytes = max(limitBytes, min(c.burstBytes, maxBurstBytes))
	default:
		limitBytes = max(limitBytes, c.burstBytes)
	}
	maxBytes := c.computeBudgetBytes()
	c.limitBytes = max(min(limitBytes, maxBytes-maxBytes/quietReserveDivisor), minLimitBytes)
}
