package client

// This file sends a keyed append without a sequence number while it is alone in its log's queue. Its key makes its
// retries safe, and no other append can overtake it. That saves the round trip of a registration, and an entry in the
// log's table of producers: thousands of publishers on thousands of logs would need millions.
//
// Without numbers, the log fences nothing. So the order rests on the deadlines, after which a node proposes no attempt:
// an append without a number is sent only once no earlier attempt can be stored, and so is the append that follows it.
// A cancelled append would thus delay its successors until its deadline. So the producer keeps a copy, and repeats it while
// a successor waits: once the log has decided it, all its other attempts meet its key.

import (
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// pipelineMemory is how long a log's appends keep their numbers after two have overlapped, so that the next burst
	// need not wait for its first result.
	pipelineMemory = time.Minute
	// keyWindowMargin covers the rounding of a log's window to seconds.
	keyWindowMargin = time.Second
	// deadlineMargin covers the rounding of a deadline to milliseconds on each hop.
	deadlineMargin = 5 * time.Millisecond
)

var errExpiringKey = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
	"the idempotency key is in use, but expires before the deadline of an unanswered attempt")

// canRelyOnKey reports whether pending needs no number. The log does not remember a failed condition by its key.
func (p *producer) canRelyOnKey(pending *pendingAppend, now time.Duration) bool {
	return len(p.queue) == 1 && now >= p.numberedUntil && pending.batch.IdempotencyKey != "" &&
		pending.batch.ExpectedOffset == nil && p.target.session.hasClusterVersion4.Load()
}

// recordAttemptExpiry notes that an attempt of pending may be proposed until expiry.
func (p *producer) recordAttemptExpiry(pending *pendingAppend, expiry time.Duration) {
	if pending.reliesOnKey {
		p.unnumbered = pending
	} else {
		p.numberedUntil = max(p.numberedUntil, expiry)
	}
}

func (p *producer) forgetUnnumbered(pending *pendingAppend) {
	if p.unnumbered == pending {
		p.unnumbered = nil
	}
}

// awaitsUnnumberedAttempt reports whether an earlier append without a number may still be proposed.
func (p *producer) awaitsUnnumberedAttempt(now time.Duration) bool {
	if p.unnumbered == nil || now >= p.unnumbered.deadline+deadlineMargin {
		p.unnumbered = nil
		return false
	}
	p.scheduleTimer(p.unnumbered.deadline+deadlineMargin, now)
	return true
}

// expireUnnumberedOrphan ends a cancelled append at its deadline. It was alone in the queue, so it is the first.
func (p *producer) expireUnnumberedOrphan(now time.Duration) {
	if len(p.queue) == 0 || !p.queue[0].isUnnumberedOrphan() {
		return
	}
	orphan := p.queue[0]
	if now < orphan.deadline {
		p.scheduleTimer(orphan.deadline, now)
		return
	}
	p.endAttempt(orphan)
	p.completeAppend(orphan, stateDecided, AppendResult{}, nil)
}

func (p *producer) hasActiveAppend() bool {
	return slices.ContainsFunc(p.queue, func(pending *pendingAppend) bool { return pending.state == stateActive })
}

// mayOutliveKey reports whether result rests on a key that can expire before another attempt arrives, which would then be
// stored. That key is from an earlier append, because the append's own lasts beyond its deadline.
func mayOutliveKey(sent attempt, result *weirv1.AppendResult) bool {
	pending := sent.pending
	hasMetKey := result.Duplicate || result.Error.GetCode() == weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT
	if !hasMetKey || !pending.uncertain || pending.attemptCount == 1 {
		return false
	}
	earliestProposalTime := pending.submitTime
	if sent.number == pending.attemptCount {
		earliestProposalTime = pending.sendTime
	}
	return earliestProposalTime+time.Duration(result.KeyLifetimeMs)*time.Millisecond < pending.deadline+deadlineMargin
}

// handleUnnumberedFailure is handleResult for the failure of an append that relies on its key.
func (p *producer) handleUnnumberedFailure(sent attempt, failure *weirv1.Error, now time.Duration) {
	pending := sent.pending
	isRefusal := failure.Code != weirv1.ErrorCode_ERROR_CODE_TIMEOUT && failure.Code != weirv1.ErrorCode_ERROR_CODE_INTERNAL
	isLatest := sent.number == pending.attemptCount
	if isLatest && isRefusal && !pending.uncertain {
		p.forgetUnnumbered(pending)
	}
	if !isLatest || !pending.inFlight {
		return
	}
	p.endAttempt(pending)
	switch {
	case failure.Code == weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION && !pending.uncertain:
		// The log's window is too short for the append's timeout.
		pending.reliesOnKey = false
		p.numberedUntil = now + weirv1.ProducerRegistrationInterval
		p.interrupted = true
		p.resumeTime = now
	case failure.Code == weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT:
		p.decideAppend(pending, AppendResult{}, convertFailure(failure), now)
	default:
		p.handleFailure(pending, failure, now)
	}
}
