package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

const (
	// maxWindow bounds the pipelined appends of one log. The log remembers the results of that many.
	maxWindow = 16384
	// From largeWindow on, halving the window is the whole backoff after a busy result, and the window grows by one
	// for each largeWindowGrowthCount successes. A pause would idle the node, which then admits even less.
	largeWindow, largeWindowGrowthCount = 256, 8
	// After windowRecoveryDelay without a failure the window doubles in each round trip, however long that is.
	windowRecoveryDelay = 500 * time.Millisecond
	// stallRoundTrips allows for the spread of commit delays, which take one to three fsyncs.
	stallRoundTrips = 4
	// A node that does not lead a log refuses its append at once. After probeTimeout without that, the appends that wait
	// for the result follow, and share a slow commit instead of waiting for the next.
	probeTimeout = 150 * time.Millisecond
	// timerResolution bounds how often a producer scans its queue for expired appends.
	timerResolution = 5 * time.Millisecond
	never           = time.Duration(math.MaxInt64)
)

var failureQueueTooLong = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY,
	"appends to the log arrive faster than it acknowledges them")

// producer sends the appends of one log in order, and retries them.
//
// It works in rounds. A round pipelines the queue to one node. At the first temporary failure the round
// is interrupted: the producer waits for the outstanding results and a backoff, and then starts the next
// round from the head of the queue. retry.go has the rules that make this safe.
type producer struct {
	client *Client
	route  route

	// submitMutex is taken before mutex, so that results compete with one submitting goroutine. Against many, they
	// would get mutex only once it starves, about every millisecond.
	submitMutex sync.Mutex
	mutex       sync.Mutex
	// queue is in submission order, and this round has passed its first sentCount elements.
	queue         []*pendingAppend
	sentCount     int
	inFlightCount int
	bufferedBytes int64
	// latestDeadline is the highest deadline since the queue was empty. No append in the queue has a deadline that is
	// more than deadlineDisorder before that of an earlier one.
	latestDeadline, deadlineDisorder time.Duration

	id           uint64
	epoch        uint32
	nextSequence uint64
	// withdrawnSequence is the lowest sequence of this epoch that will never be stored.
	withdrawnSequence uint64
	beginIndex        uint64
	// nextBeginIndex replaces beginIndex in the next epoch.
	nextBeginIndex uint64
	// epochEnded means that the next unnumbered append starts an epoch, once the numbered ones are settled.
	epochEnded bool
	// isRegistering means that the epoch skips its first sequence, so that it stores nothing; see retry.go.
	isRegistering bool
	// registeredUntil is the time after which the log may soon forget the producer.
	registeredUntil time.Duration

	// numberedUntil is the time before which no append relies on its key alone; see unnumbered.go.
	numberedUntil time.Duration
	// unnumbered, if not nil, is the append without a number of which an attempt may be stored until its deadline.
	unnumbered *pendingAppend

	// logIDLimit, if not 0, is above the ID of any log that the attempts by name can have reached.
	logIDLimit uint64
	// target.session is nil until the round has selected a node. target.logID outlives the round.
	target      target
	interrupted bool
	resumeTime  time.Duration
	// window limits inFlightCount. It halves when the log is busy and grows with successes.
	window int
	// successCount counts the successes that have not yet enlarged window.
	successCount int
	// roundTripTime is how long the latest acknowledged append was in flight.
	roundTripTime time.Duration
	// probing limits inFlightCount to one until a node has proved to be the leader.
	probing bool
	// followedRedirect means that the last failed round ended with a redirect, and this one began without a backoff.
	followedRedirect bool
	// awaitsRouteChange is true while the producer is in the resolver's waiting list.
	awaitsRouteChange bool
	// failureCount is the number of rounds since the last success, and lastFailure the reason.
	failureCount int
	lastFailure  *weirv1.Error

	timer     *time.Timer
	timerTime time.Duration
	// firstCompleted heads the list of appends whose callbacks unlock must run.
	firstCompleted, lastCompleted *pendingAppend
	// completedBytes is their size, which unlock returns to the client's buffer.
	completedBytes int64
}

func newProducer(c *Client, log string) *producer {
	return &producer{
		client: c, route: route{client: c, log: log}, epochEnded: true, window: maxWindow, timerTime: never,
	}
}

// unlock releases the mutex and runs the callbacks of the appends that completed while it was held.
func (p *producer) unlock() {
	completed := p.firstCompleted
	if completed != nil {
		p.client.bufferedBytes.Add(-p.completedBytes)
		p.firstCompleted = nil
		p.lastCompleted = nil
		p.completedBytes = 0
	}
	p.mutex.Unlock()
	p.client.countOutcomes(p.route.log, completed)
	for completed != nil {
		current := completed
		callback := completed.callback
		completed = current.nextCompleted
		current.nextCompleted = nil
		current.callback = nil
		callback(current.result, current.err)
	}
}

func (p *producer) submitAppend(pending *pendingAppend) {
	p.submitMutex.Lock()
	p.mutex.Lock()
	p.submitMutex.Unlock()
	defer p.unlock()
	limitBytes := p.client.config.bufferBytes
	logBytes := p.bufferedBytes
	p.bufferedBytes += pending.bufferBytes
	clientBytes := p.client.bufferedBytes.Add(pending.bufferBytes) - pending.bufferBytes
	switch {
	case p.client.closed.Load():
		p.completeAppend(pending, stateWithdrawn, AppendResult{}, ErrClosed)
	case clientBytes >= limitBytes || logBytes > limitBytes/2:
		err := &bufferFullError{log: p.route.log, limitBytes: limitBytes, clientBytes: clientBytes, logBytes: logBytes}
		p.completeAppend(pending, stateWithdrawn, AppendResult{}, err)
	default:
		p.enqueueAppend(pending)
		p.scheduleTimer(pending.deadline, pending.submitTime)
		p.advance(pending.submitTime)
	}
}

func (p *producer) enqueueAppend(pending *pendingAppend) {
	if len(p.queue) == 0 {
		p.latestDeadline = pending.deadline
		p.deadlineDisorder = 0
	}
	p.latestDeadline = max(p.latestDeadline, pending.deadline)
	p.deadlineDisorder = max(p.deadlineDisorder, p.latestDeadline-pending.deadline)
	// An overloaded node's latency makes appends overlap that are far apart. A registration for each of their logs would
	// double its load.
	if len(p.queue) > 1 || (len(p.queue) == 1 && !p.client.entries.isOverloaded()) {
		p.numberedUntil = max(p.numberedUntil, pending.submitTime+pipelineMemory)
	}
	p.queue = append(p.queue, pending)
}

// completeAppend moves pending to state, and reports the outcome if the application still waits for it.
func (p *producer) completeAppend(pending *pendingAppend, state appendState, result AppendResult, err error) {
	wasActive := pending.state == stateActive
	pending.state = state
	if state == stateWithdrawn && pending.numbered {
		p.withdrawnSequence = min(p.withdrawnSequence, pending.sequence)
	}
	pending.releaseBatch()
	if !wasActive {
		return
	}
	p.bufferedBytes -= pending.bufferBytes
	p.completedBytes += pending.bufferBytes
	pending.result = result
	pending.err = err
	if p.lastCompleted == nil {
		p.firstCompleted = pending
	} else {
		p.lastCompleted.nextCompleted = pending
	}
	p.lastCompleted = pending
}

// advance does whatever the state allows. Every event ends with it.
func (p *producer) advance(now time.Duration) {
	for {
		p.expireUnnumberedOrphan(now)
		p.dropSettledPrefix()
		if p.interrupted {
			if p.inFlightCount > 0 {
				return
			}
			if now < p.resumeTime {
				p.scheduleTimer(p.resumeTime, now)
				return
			}
			p.startRound()
		}
		p.sendQueue(now)
		if !p.interrupted {
			return
		}
	}
}

func (p *producer) dropSettledPrefix() {
	count := 0
	for count < len(p.queue) && p.queue[count].isSettled() {
		count++
	}
	clear(p.queue[:count])
	if count == len(p.queue) && cap(p.queue) <= maxWindow {
		p.queue = p.queue[:0]
	} else {
		p.queue = p.queue[count:]
	}
	p.sentCount = max(p.sentCount-count, 0)
}

func (p *producer) sendQueue(now time.Duration) {
	if len(p.queue) > 0 && p.sentCount == 0 && p.inFlightCount == 0 && p.client.entries.getMode() == modeEntry {
		p.target.session = nil // The entry node may have changed.
	}
	for p.sentCount < min(len(p.queue), maxWindow) && p.inFlightCount < p.window &&
		(!p.probing || p.inFlightCount == 0) {
		pending := p.queue[p.sentCount]
		if ahead := p.sentCount + prefetchCount; ahead < len(p.queue) {
			prefetch.Object(p.queue[ahead])
		}
		switch {
		case pending.isSettled():
			p.sentCount++
			p.dropSettledPrefix()
		case pending.state == stateActive && now >= pending.deadline:
			p.abandonAppend(pending, context.DeadlineExceeded, now)
		case pending.isUnnumberedOrphan() && !p.hasActiveAppend():
			return
		case p.shouldShed(pending, now):
			p.shedAppend(pending, now)
		case p.target.session == nil:
			p.selectTarget(pending, now)
		case !p.assignSequence(pending, now):
			return
		default:
			p.sendAppend(pending, now)
		}
		if p.interrupted {
			return
		}
	}
}

// assignSequence returns false if pending must wait for the appends of the previous epoch, which the
// first append of a new epoch would fence.
func (p *producer) assignSequence(pending *pendingAppend, now time.Duration) bool {
	if pending.numbered || pending.reliesOnKey || !p.client.config.retriesEnabled {
		return true
	}
	if p.awaitsUnnumberedAttempt(now) {
		return false
	}
	pending.reliesOnKey = p.canRelyOnKey(pending, now)
	if pending.reliesOnKey {
		return true
	}
	needsRegistration := p.client.registrations.NeedsRegistration(now, p.registeredUntil)
	p.epochEnded = p.epochEnded || (needsRegistration && !p.isRegistering)
	if p.epochEnded {
		if p.sentCount > 0 {
			return false
		}
		if p.id == 0 || p.epoch == math.MaxUint32 {
			p.id = rand.Uint64() | 1
			p.epoch = 0
		}
		p.epoch++
		p.nextSequence = weirv1.FirstSequence
		p.withdrawnSequence = math.MaxUint64
		p.beginIndex = p.nextBeginIndex
		p.epochEnded = false
		p.isRegistering = needsRegistration
		if p.isRegistering {
			p.nextSequence = weirv1.FirstSequence + 1
			p.withdrawnSequence = weirv1.FirstSequence
			p.probing = true
		}
	}
	pending.numbered = true
	pending.sequence = p.nextSequence
	p.nextSequence++
	return true
}

func (p *producer) sendAppend(pending *pendingAppend, now time.Duration) {
	envelope := appendEnvelope{
		logID:               p.target.logID,
		recoveryGeneration:  p.target.recoveryGeneration,
		timeout:             pending.deadline - now,
		sendTimeMs:          p.target.session.clock.ConvertTime(now),
		producerID:          p.id,
		epoch:               p.epoch,
		sequence:            pending.sequence,
		firstUnacknowledged: p.queue[0].sequence,
		beginIndex:          p.beginIndex,
	}
	// After an outage the head of the queue is always about to expire. With only its remaining time, it would time out
	// at the server and interrupt every round before the younger appends are sent.
	isExpiringAfterFailure := p.lastFailure != nil && p.client.config.retriesEnabled &&
		pending.isNearDeadline(now+2*p.roundTripTime)
	if envelope.logID == 0 {
		p.logIDLimit = cmp.Or(p.logIDLimit, p.target.session.nextLogID.Load())
		envelope.log = p.route.log
		envelope.logIDLimit = p.logIDLimit
	}
	if pending.reliesOnKey {
		envelope.producerID = 0
		envelope.minKeyWindow = pending.deadline - pending.submitTime + keyWindowMargin
	} else if pending.state == stateOrphaned || isExpiringAfterFailure {
		envelope.timeout = max(envelope.timeout, p.client.config.appendTimeout)
	}
	sent := attempt{
		pending: pending, number: pending.attemptCount + 1, producerID: p.id,
		expiry: now + envelope.timeout + attemptRetention,
	}
	if failure := p.target.session.enqueueAttempt(sent, &envelope, now); failure != nil {
		p.handleFailure(pending, failure, now)
		return
	}
	if pending.attemptCount == 0 && p.client.entries.getMode() == modeEntry {
		p.client.entries.countAppend()
	}
	p.recordAttemptExpiry(pending, now+envelope.timeout)
	pending.attemptCount = sent.number
	pending.sendTime = now
	pending.inFlight = true
	p.sentCount++
	p.inFlightCount++
	p.scheduleTimer(now+p.getStallTimeout(), now)
	if p.canEndProbe() {
		p.scheduleTimer(now+probeTimeout, now)
	}
	if p.target.session.isEntry.Load() && p.mayBypassEntry() {
		if direct := p.route.findDirectSession(); direct != nil && direct != p.target.session {
			p.interrupted = true
			p.resumeTime = now
		}
	}
}

// canEndProbe reports whether probeTimeout applies. Without retries, a silent node would fail every append that it gets.
func (p *producer) canEndProbe() bool {
	return p.probing && !p.interrupted && !p.isRegistering && p.client.config.retriesEnabled &&
		p.lastFailure.GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_LEADER
}

// getStallTimeout returns how long an attempt may stay unanswered. Without retries, giving up before the
// deadline would gain nothing. Nor would it in a log that commits slowly, where a retry only doubles the load.
func (p *producer) getStallTimeout() time.Duration {
	if !p.client.config.retriesEnabled {
		return p.client.config.appendTimeout
	}
	return max(2*p.client.config.silenceTimeout, stallRoundTrips*p.roundTripTime)
}

// scheduleTimer makes handleTimer run no later than wakeTime. The timer is never cancelled, so a
// healthy log resets it about once per stall timeout, not once per append.
func (p *producer) scheduleTimer(wakeTime, now time.Duration) {
	if wakeTime >= p.timerTime {
		return
	}
	p.timerTime = wakeTime
	if p.timer == nil {
		p.timer = time.AfterFunc(wakeTime-now, p.handleTimer)
	} else {
		p.timer.Reset(wakeTime - now)
	}
}

func (p *producer) handleTimer() {
	p.mutex.Lock()
	defer p.unlock()
	now := p.client.getTime()
	p.timerTime = never
	wakeTime := never
	stalled := false
	for index, pending := range p.queue {
		// An overloaded log queues a second of appends, which would take longer to scan than timerResolution.
		if earliestDeadline := pending.deadline - p.deadlineDisorder; index >= p.sentCount && earliestDeadline > now {
			wakeTime = min(wakeTime, earliestDeadline)
			break
		}
		if pending.state == stateActive {
			if now >= pending.deadline {
				p.abandonAppend(pending, context.DeadlineExceeded, now)
			} else {
				wakeTime = min(wakeTime, pending.deadline)
			}
		}
		if pending.inFlight && p.canEndProbe() {
			p.probing = now < pending.sendTime+probeTimeout
			wakeTime = min(wakeTime, pending.sendTime+probeTimeout)
		}
		if pending.inFlight {
			// A retry would only queue behind an attempt that a slow link or an overloaded node still carries.
			stallTime := max(pending.sendTime, time.Duration(p.target.session.transmitTime.Load())) + p.getStallTimeout()
			stalled = stalled || now >= stallTime
			wakeTime = min(wakeTime, stallTime)
		}
	}
	if stalled {
		p.handleStall(now)
	}
	p.scheduleTimer(max(wakeTime, now+timerResolution), now)
	p.advance(now)
}

// handleRouteChange ends the wait of a round that found no node.
func (p *producer) handleRouteChange() {
	p.mutex.Lock()
	defer p.unlock()
	p.awaitsRouteChange = false
	if p.interrupted && p.target.session == nil {
		p.resumeTime = 0
		p.advance(p.client.getTime())
	}
}

func (p *producer) cancelAppend(pending *pendingAppend, reason error) {
	p.mutex.Lock()
	defer p.unlock()
	if pending.state == stateActive {
		now := p.client.getTime()
		p.abandonAppend(pending, reason, now)
		p.advance(now)
	}
}

func (p *producer) close() {
	p.mutex.Lock()
	defer p.unlock()
	for _, pending := range p.queue {
		p.failAppend(pending, ErrClosed)
	}
	p.dropSettledPrefix()
	if p.timer != nil {
		p.timer.Stop()
	}
}
