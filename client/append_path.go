package client

// This file chooses between the entry node and a direct session for an append. While the client has an entry node, a
// direct session is only an optimization: no append waits for one, and its failure causes no probe of other nodes, no
// lookup and no tunnel.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// directConnectInterval is the time between two optional connections of a client.
	directConnectInterval = 100 * time.Millisecond
	// directPause is the longest time after the failure of an optional session before the next one with that node.
	directPause = 20 * time.Second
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
	if r.leader == nil {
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
