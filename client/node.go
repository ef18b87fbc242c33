package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	connectTimeout = 3 * time.Second
	reconnectDelay = 100 * time.Millisecond
)

// node maintains the session with one server. It connects only on demand, so a server that has left the
// cluster costs nothing.
type node struct {
	client  *Client
	address string
	demand  signal
	// isRequired means that a call waits for a session, so that a tunnel must replace one that fails.
	isRequired atomic.Bool
	// nextOptionalTime is the time.Duration before which connectOptionally does nothing.
	nextOptionalTime atomic.Int64
	// session is set from a session's first heartbeat to its end. Appends are sent only on such a
	// session, so a node that is dead or frozen cannot make their outcome unknown.
	session atomic.Pointer[session]
	// entrySession is the session of the entrySet with this node, if there is one.
	entrySession atomic.Pointer[session]
	// lastFailure ended the latest direct session that run opened.
	lastFailure atomic.Pointer[sessionFailure]
	// alternatives has a *node key for each node that shares with this one a log that the client uses.
	alternatives sync.Map
	needsTrial   signal
	// toleranceShift doubles the time after which a probe is late. It grows when a relayed session is late too, since
	// the path was then not the cause. Without it, changes of path could interrupt a long transfer for ever.
	toleranceShift atomic.Int32
	// busyRetries has an element for each retrySlot that is held.
	busyRetries chan struct{}
}

// sessionFailure is the end of a session that had token.
type sessionFailure struct {
	cause *weirv1.Error
	token string
}

// getSession returns the live session. If there is none, it returns nil and starts to connect.
func (n *node) getSession() *session {
	live := n.session.Load()
	if live == nil {
		n.isRequired.Store(true)
		n.demand.notify()
	}
	return live
}

// findSharedSession returns the timely entry session that takes the place of a direct one, or nil. A second connection
// would count against the node's limit.
func (n *node) findSharedSession() *session {
	if n.session.Load() != nil {
		return nil
	}
	return n.findTimelyEntrySession()
}

func (n *node) findTimelyEntrySession() *session {
	entry := n.entrySession.Load()
	if entry == nil || entry.lifetime.Err() != nil || entry.isLate.Load() {
		return nil
	}
	return entry
}

// adoptEntrySession makes entry take the place of the direct session.
func (n *node) adoptEntrySession(entry *session) {
	n.entrySession.Store(entry)
	if direct := n.session.Swap(nil); direct != nil {
		direct.retire()
	}
}

// getLeaderSession is getSession, but prefers findSharedSession.
func (n *node) getLeaderSession() *session {
	if shared := n.findSharedSession(); shared != nil {
		return shared
	}
	return n.getSession()
}

func (n *node) isLate() bool {
	live := n.session.Load()
	return live != nil && live.isLate.Load()
}

// describeOutage says why getSession returned nil. Only a refusal of the present credentials is permanent.
func (n *node) describeOutage() *weirv1.Error {
	last := n.lastFailure.Load()
	if last == nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s: no answer yet", n.address)
	}
	failure := n.client.config.token.convertRefusal(last.cause, last.token)
	if isPermanent(failure) {
		return failure
	}
	return &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: failure.Message}
}

// getCertificateFailure returns why the node has no session if the reason is its certificate, and otherwise nil.
func (n *node) getCertificateFailure() *weirv1.Error {
	if last := n.lastFailure.Load(); last != nil && n.session.Load() == nil && isCertificateFailure(last.cause) {
		return last.cause
	}
	return nil
}

// connectAlternatives starts to connect to the nodes that may take over from this one or relay to it.
func (n *node) connectAlternatives() {
	hasAlternative := false
	for alternative := range n.alternatives.Range {
		alternative.(*node).getSession()
		hasAlternative = true
	}
	if !hasAlternative {
		nodes := n.client.listNodes()
		nodes[rand.N(len(nodes))].getSession()
	}
}

// run opens a direct session whenever one is demanded, and there is neither one nor a shared one.
func (n *node) run() {
	for n.demand.wait(n.client.lifetime) {
		if n.session.Load() != nil {
			continue
		}
		if n.findSharedSession() != nil {
			n.isRequired.Store(false)
			continue
		}
		direct := newSession(n, nil)
		direct.onConnect = func() {
			n.isRequired.Store(false)
			isPublished := n.publishSession(nil, direct)
			if !isPublished {
				direct.end(errPathChanged)
			}
		}
		failure := n.runSession(direct)
		n.postponeOptionalSession()
		isRequired := n.isRequired.Swap(false) || n.client.entries.getMode() == modeDirect
		if isRequired && !isPermanent(failure) && !isCertificateFailure(failure) {
			n.needsTrial.notify()
		}
		if !waitForDelay(n.client.lifetime, reconnectDelay, nil) {
			return
		}
	}
}

// runSession runs s to its end, and then withdraws it.
func (n *node) runSession(s *session) *weirv1.Error {
	failure := s.run()
	if s.onConnect != nil {
		n.lastFailure.Store(&sessionFailure{cause: failure, token: s.token})
	}
	n.session.CompareAndSwap(s, nil)
	isAbandoned := errors.Is(context.Cause(s.lifetime), errPathChanged)
	if s.onConnect != nil && !isAbandoned && !s.hasNamedCluster.Load() && n.session.Load() == nil {
		n.client.binding.recordUnreachable(n)
	}
	n.withdrawSession(s)
	s.failAttempts(failure)
	return failure
}

// withdrawSession keeps further calls from selecting s.
func (n *node) withdrawSession(s *session) {
	n.session.CompareAndSwap(s, nil)
	n.entrySession.CompareAndSwap(s, nil)
	if s.onEnd != nil {
		s.onEnd()
	}
}

// publishSession makes next the node's session if that is still previous.
func (n *node) publishSession(previous, next *session) bool {
	isSwapped := n.session.CompareAndSwap(previous, next)
	if isSwapped && previous == nil && n.findTimelyEntrySession() != nil {
		// The entry session has connected or recovered during the handshake of next.
		n.session.CompareAndSwap(next, nil)
		return false
	}
	if isSwapped && next.lifetime.Err() != nil {
		// runSession may have tried to withdraw it before the swap.
		n.session.CompareAndSwap(next, nil)
	}
	if isSwapped {
		n.client.resolver.reportChange()
	}
	return isSwapped
}
