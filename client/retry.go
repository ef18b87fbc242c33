package client

// This file decides what a producer does after a failure. It rests on three rules of the log:
//
//  1. A repeated (epoch, sequence) returns the first result and stores nothing.
//  2. A sequence is stored only directly after the one before it.
//  3. A higher epoch fences every lower one.
//
// An append that may be stored keeps its number, so that rule 1 protects its retry. An append that cannot
// be stored gets a new number in a new epoch. No number is ever given to two appends, so by rule 2 an
// append that was refused in every attempt also proves that the later appends of its epoch are not stored.
//
// A log that has evicted any producer cannot tell a new one from an evicted one, and refuses both. After an
// uncertain attempt, that refusal would leave the outcome unknown. So a new or idle producer registers first: it
// sends an append in an epoch without a first sequence, which by rule 2 cannot be stored. The log either adds the
// producer and reports the gap, or returns a begin index that it will accept.

import (
	"context"
	"errors"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// handleResult requires p.mutex.
func (p *producer) handleResult(sent attempt, result *weirv1.AppendResult, now time.Duration) {
	pending := sent.pending
	failure := result.Error
	isCurrent := pending.inFlight && sent.number == pending.attemptCount
	if p.target.logID == 0 {
		// The route precedes the result of an append that names its log.
		if logID := p.route.getLogID(); !p.isOtherLog(logID) {
			p.target.logID = logID
		}
	}
	switch {
	case pending.reliesOnKey && mayOutliveKey(sent, result):
		p.handleUnnumberedFailure(sent, errExpiringKey, now)
	case pending.reliesOnKey && failure != nil:
		p.handleUnnumberedFailure(sent, failure, now)
	case failure == nil:
		p.roundTripTime = now - pending.sendTime
		if !pending.reliesOnKey {
			p.registeredUntil = now + weirv1.ProducerRegistrationInterval
		}
		p.decideAppend(pending, AppendResult{Offset: result.Offset, Duplicate: result.Duplicate}, nil, now)
	case weirv1.IsDecision(failure.Code):
		p.decideAppend(pending, AppendResult{}, convertFailure(failure), now)
	case p.isRegistering && sent.producerID == p.id && weirv1.IsRegistrationResult(failure):
		// A late result counts too, or a log that commits more slowly than the stall timeout would register nobody.
		p.nextBeginIndex = max(p.nextBeginIndex, failure.CommitIndex)
		p.registeredUntil = now + weirv1.ProducerRegistrationInterval
		if isCurrent {
			p.endAttempt(pending)
			p.finishRegistration(now)
		}
	case isCurrent:
		p.endAttempt(pending)
		p.handleFailure(pending, failure, now)
	}
	p.advance(now)
}

// finishRegistration starts the next round at once. The node that answered is the leader.
func (p *producer) finishRegistration(now time.Duration) {
	p.interrupted = true
	p.resumeTime = now
	p.probing = false
	p.failureCount = 0
	p.followedRedirect = false
}

func (p *producer) endAttempt(pending *pendingAppend) {
	if pending.inFlight {
		pending.inFlight = false
		p.inFlightCount--
	}
}

// decideAppend accepts the log's decision from any attempt, since by rule 1 all attempts get the same one.
func (p *producer) decideAppend(pending *pendingAppend, result AppendResult, err error, now time.Duration) {
	p.endAttempt(pending)
	p.forgetUnnumbered(pending) // Its other attempts would meet its key.
	p.completeAppend(pending, stateDecided, result, err)
	p.growWindow(now)
	if !p.interrupted {
		p.probing = false
		p.failureCount = 0
		p.followedRedirect = false
		if len(p.queue) <= p.sentCount {
			p.lastFailure = nil
		}
	}
}

// growWindow counts one decision. Only a large window that was recently halved grows by less than one.
func (p *producer) growWindow(now time.Duration) {
	p.successCount++
	isSlowGrowth := p.window >= largeWindow && now-p.resumeTime < windowRecoveryDelay
	if !isSlowGrowth || p.successCount >= largeWindowGrowthCount {
		p.window = min(p.window+1, maxWindow)
		p.successCount = 0
	}
}

func (p *producer) handleFailure(pending *pendingAppend, failure *weirv1.Error, now time.Duration) {
	retriesEnabled := p.client.config.retriesEnabled
	switch failure.Code {
	case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP, weirv1.ErrorCode_ERROR_CODE_PRODUCER_FENCED:
	case weirv1.ErrorCode_ERROR_CODE_NOT_FOUND:
		// The ID is gone, but the name may belong to a new log. The next lookup decides.
		p.route.discardLog(p.target.logID)
	case weirv1.ErrorCode_ERROR_CODE_BUSY:
		if !retriesEnabled {
			// With one append in flight until a success, the queue would grow until every append is sent too late.
			if !p.interrupted {
				p.probing = false
				p.lastFailure = failure
			}
			p.failAppend(pending, convertFailure(failure))
			return
		}
	case weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED:
		p.client.registrations.RecordEviction(now)
		p.nextBeginIndex = max(p.nextBeginIndex, failure.CommitIndex)
		if pending.uncertain {
			p.failAppend(pending, failure)
		}
	default:
		pending.uncertain = pending.uncertain || !isPermanent(failure)
		if isPermanent(failure) || !retriesEnabled {
			p.failAppend(pending, convertFailure(failure))
		}
	}
	p.interruptRound(failure, now)
}

// failAppend ends all retries of pending. The application gets err only if no attempt can be stored.
func (p *producer) failAppend(pending *pendingAppend, err error) {
	if pending.isSettled() {
		return
	}
	state := stateWithdrawn
	if pending.mayBeStored() {
		// stateDecided, unlike stateWithdrawn, proves nothing about the appends that follow.
		state = stateDecided
		err = fmt.Errorf("%w: an attempt may have been stored: %s", ErrTimeout, err.Error())
	}
	p.endAttempt(pending)
	p.completeAppend(pending, state, AppendResult{}, err)
}

// abandonAppend completes an active append whose caller has stopped waiting.
func (p *producer) abandonAppend(pending *pendingAppend, reason error, now time.Duration) {
	switch {
	case pending.mayBeStored() && pending.reliesOnKey && now >= pending.deadline:
		p.completeAppend(pending, stateDecided, AppendResult{}, p.route.newTimeoutError(reason, p.lastFailure))
		p.endAttempt(pending)
	case pending.mayBeStored():
		p.completeAppend(pending, stateOrphaned, AppendResult{}, p.route.newTimeoutError(reason, p.lastFailure))
	case errors.Is(reason, context.DeadlineExceeded) && p.lastFailure.GetCode() == weirv1.ErrorCode_ERROR_CODE_BUSY:
		p.completeAppend(pending, stateWithdrawn, AppendResult{}, convertFailure(p.lastFailure))
	default:
		p.completeAppend(pending, stateWithdrawn, AppendResult{}, p.route.newTimeoutError(reason, p.lastFailure))
	}
	// startRound must see an append that has a number but no attempt in flight.
	if pending.numbered && !pending.inFlight && !p.interrupted {
		p.interrupted = true
		p.resumeTime = now
	}
}

// handleStall gives up on the attempts that a node with a live heartbeat has not answered. A late
// acknowledgement is still accepted.
func (p *producer) handleStall(now time.Duration) {
	failure := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%s: no result for %v",
		p.target.session.node.address, p.getStallTimeout())
	p.abandonAttempts(failure, now)
}

func (p *producer) abandonAttempts(failure *weirv1.Error, now time.Duration) {
	for _, pending := range p.queue {
		if pending.inFlight {
			p.endAttempt(pending)
			p.handleFailure(pending, failure, now)
		}
	}
}

// interruptRound stops sending. The first failure of a round selects the backoff and the next node, because
// the later ones are usually its consequences.
func (p *producer) interruptRound(failure *weirv1.Error, now time.Duration) {
	if p.interrupted {
		return
	}
	p.interrupted = true
	p.resumeTime = now
	p.failureCount++
	if failure.Code != weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP || p.lastFailure == nil {
		p.lastFailure = failure
	}
	// Two rounds may follow at once, since a redirect normally leads straight to the leader.
	if p.failureCount > 2 {
		p.resumeTime += computeBackoff(p.failureCount - 1)
	}
	switch failure.Code {
	case weirv1.ErrorCode_ERROR_CODE_BUSY:
		p.window = max(min(p.window, p.inFlightCount+1)/2, 1)
		p.resumeTime = now
		if p.window < largeWindow {
			p.resumeTime += getRetryDelay(failure) + computeBackoff(p.failureCount)
		}
		p.shedAppends(now)
	case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		weirv1.ErrorCode_ERROR_CODE_TIMEOUT, weirv1.ErrorCode_ERROR_CODE_INTERNAL:
		p.probing = true
		isRedirected := p.route.recordAppendFailure(p.target.session, failure, p.failureCount)
		// The redirect that ends a long election needs no backoff. Two nodes that name each other do.
		p.followedRedirect = isRedirected && !p.followedRedirect
		if p.followedRedirect {
			p.resumeTime = now
		}
	}
}

// shouldShed is the client's rule on delay: pending is not sent in the second half of its timeout. It would race with
// its deadline, which turns a certain ErrBusy into an uncertain ErrTimeout, and so would every append behind it. A
// retry after an outage is exempt, because the log can then commit the whole queue at once.
func (p *producer) shouldShed(pending *pendingAppend, sendTime time.Duration) bool {
	if pending.state != stateActive || pending.mayBeStored() || !pending.isNearDeadline(sendTime) {
		return false
	}
	switch p.lastFailure.GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_BUSY:
		return true
	case weirv1.ErrorCode_ERROR_CODE_TIMEOUT:
		return !p.client.config.retriesEnabled
	default:
		return p.lastFailure == nil && len(p.queue) > p.window
	}
}

// shedAppend fails pending, for which shouldShed is true.
func (p *producer) shedAppend(pending *pendingAppend, now time.Duration) {
	if p.lastFailure == nil {
		p.lastFailure = failureQueueTooLong
	}
	p.abandonAppend(pending, context.DeadlineExceeded, now)
}

// shedAppends fails, without waiting for it, the oldest appends that the next round would shed.
func (p *producer) shedAppends(now time.Duration) {
	for _, pending := range p.queue {
		if p.shouldShed(pending, p.resumeTime) {
			p.shedAppend(pending, now)
		} else if pending.state == stateActive && !pending.mayBeStored() {
			return
		}
	}
}

// startRound ends the epoch, except for the leading appends that may be stored. No attempt is in flight.
func (p *producer) startRound() {
	keptCount := 0
	for index, pending := range p.queue {
		if !pending.numbered && pending.isSettled() {
			continue // It expired before it had a number, so it leaves no gap.
		}
		if !pending.numbered || pending.sequence >= p.withdrawnSequence ||
			(pending.state != stateDecided && !pending.uncertain) {
			break
		}
		if pending.state == stateActive {
			keptCount = index + 1
		}
	}
	p.releaseSequences(keptCount)
	p.interrupted = false
	p.sentCount = 0
	p.target.session = nil
}

// releaseSequences takes the numbers from the appends after the first keptCount, and drops those that
// nobody waits for.
func (p *producer) releaseSequences(keptCount int) {
	released := p.queue[keptCount:min(len(p.queue), maxWindow)]
	for _, pending := range released {
		pending.numbered = false
		pending.uncertain = pending.uncertain && pending.reliesOnKey
		if pending.state == stateOrphaned && !pending.uncertain {
			p.completeAppend(pending, stateWithdrawn, AppendResult{}, nil)
		}
	}
	p.epochEnded = true
	p.dropSettledPrefix()
}

// selectTarget sets p.target, or fails appends, or interrupts the round. first is the next append to send.
func (p *producer) selectTarget(first *pendingAppend, now time.Duration) {
	selected, failure, validUntil := p.route.selectAppendTarget(first.submitTime, p.mayBypassEntry())
	switch {
	case isPermanent(failure):
		p.failAppends(convertFailure(failure), func(pending *pendingAppend) bool { return pending.submitTime <= validUntil })
		p.interrupted = true
		p.resumeTime = now
	case failure != nil:
		p.awaitRouteChange(failure)
	case p.isOtherLog(selected.logID):
		// The name belongs to a new log, in which old sequence numbers and indexes mean nothing.
		p.failAppends(fmt.Errorf("log %q was deleted", p.route.log), (*pendingAppend).mayBeStored)
		p.releaseSequences(0)
		p.unnumbered = nil // No attempt of it can reach the new log.
		p.id = 0
		p.nextBeginIndex = 0
		p.registeredUntil = 0
		p.target = selected
	default:
		p.target = selected
	}
}

// isOtherLog reports whether logID is not that of the log to which the producer's attempts have gone.
func (p *producer) isOtherLog(logID uint64) bool {
	if p.target.logID == 0 {
		return p.logIDLimit != 0 && logID >= p.logIDLimit
	}
	return logID != p.target.logID
}

// awaitRouteChange interrupts a round that found no node, until handleRouteChange.
func (p *producer) awaitRouteChange(failure *weirv1.Error) {
	p.interrupted = true
	p.resumeTime = never
	p.lastFailure = failure
	p.probing = true
	if !p.awaitsRouteChange {
		p.awaitsRouteChange = true
		p.client.resolver.addWaitingProducer(p)
	}
}

func (p *producer) failAppends(err error, matches func(*pendingAppend) bool) {
	for _, pending := range p.queue {
		if matches(pending) {
			p.failAppend(pending, err)
		}
	}
}
