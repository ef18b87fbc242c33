package client

// This file chooses between the entry node and a direct session for an append. While the client has an entry node, a
// direct session is only an optimization: no append waits for one, and its failure causes no probe of other nodes and
// no tunnel. A failure on either path updates the log's route, and a success through the entry node does not undo that.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// directConnectInterval is the time between two optional connections of a client.
	directConnectInterval = 100 * time.Millisecond
	// directPause is the longest time after the failure of an optional session before the next one with that node.
	directPause = 20 * time.Second
	// bypassPause is how long a log's appends stay with the entry node after its presumed leader has failed without naming
	// another. It covers an election and a lookup, and lets the queue drain before the next guess can delay it.
	bypassPause = time.Second
)

// selectAppendTarget is selectTarget, but prefers the client's entry node if it has one. The target's logID is 0 if the
// route is not known yet.
func (r *route) selectAppendTarget(
	startTime time.Duration, mayBypassEntry bool,
) (selected target, failure *weirv1.Error, validUntil time.Duration) {
	entries := r.client.entries
	r.mutex.Lock()
	// An entry node resolves only a name that has had no result yet.
	needsLookup := len(r.replicas) == 0 && (r.logID != 0 || r.isLogGone || isPermanent(r.lookupFailure))
	selected = target{logID: r.logID, recoveryGeneration: r.recoveryGeneration}
	r.mutex.Unlock()
	if entries.getMode() == modeDirect || needsLookup {
		return r.selectTarget(startTime)
	}
	if mayBypassEntry {
		selected.session = r.findDirectSession()
	}
	if selected.session == nil {
		selected.session, failure = entries.selectSession()
	}
	return selected, failure, r.client.getTime()
}

// findDirectSession returns the session with the presumed leader if appends should bypass the entry node, or else nil.
func (r *route) findDirectSession() *session {
	if !r.client.entries.fillsBatches.Load() {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil || r.client.getTime() < r.nextBypassTime {
		return nil
	}
	if shared := r.leader.findSharedSession(); shared != nil {
		return shared
	}
	live := r.leader.session.Load()
	if live == nil {
		r.leader.connectOptionally()
	}
	if live == nil || live.isLate.Load() {
		return nil
	}
	return live
}

// recordAppendFailure is recordFailure for an append on either path. It returns true if a retry would reach a named leader.
func (r *route) recordAppendFailure(carrier *session, failure *weirv1.Error, failureCount int) (isRedirected bool) {
	entries := r.client.entries
	if entries.getMode() == modeDirect {
		return r.recordFailure(carrier, failure.LeaderAddress, failureCount)
	}
	isRedirected = failure.LeaderAddress != ""
	if carrier.isEntry.Load() && !isRedirected {
		if failure.Code == weirv1.ErrorCode_ERROR_CODE_TIMEOUT && carrier.isOverloaded() {
			return false // The timeouts of an overload reach all publishers, whose handshakes and lookups would prolong it.
		}
		entries.reportFailure(carrier)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// failureCount says nothing about the route, because each success through the entry node resets it.
	if r.updateLeader(carrier, failure.LeaderAddress) == leaderGuessed && entries.fillsBatches.Load() {
		r.nextBypassTime = r.client.getTime() + bypassPause
		r.maybeRequestRefresh()
	}
	return isRedirected
}

// mayBypassEntry is false from a failure that suggests another leader until the next success.
func (p *producer) mayBypassEntry() bool { return !p.probing || p.failureCount == 0 }

// connectOptionally starts to connect, unless the client has just done so or the node has recently failed.
func (n *node) connectOptionally() {
	now := n.client.getTime()
	nextTime := &n.client.entries.nextDirectTime
	if int64(now) >= max(nextTime.Load(), n.nextOptionalTime.Load()) {
		nextTime.Store(int64(now + directConnectInterval))
		n.demand.notify()
	}
}

func (n *node) postponeOptionalSession() {
	n.nextOptionalTime.Store(int64(n.client.getTime() + addJitter(directPause)))
}
