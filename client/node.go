package client

import (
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
	// session is set from a session's first heartbeat to its end. Appends are sent only on such a
	// session, so a node that is dead or frozen cannot make their outcome unknown.
	session     atomic.Pointer[session]
	lastFailure atomic.Pointer[weirv1.Error]
}

// getSession returns the live session. If there is none, it returns nil and starts to connect.
func (n *node) getSession() *session {
	live := n.session.Load()
	if live == nil {
		n.demand.notify()
	}
	return live
}

// describeOutage says why getSession returned nil. Only a refusal of the credentials is permanent.
func (n *node) describeOutage() *weirv1.Error {
	failure := n.lastFailure.Load()
	if failure == nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s: no answer yet", n.address)
	}
	if isPermanent(failure) {
		return failure
	}
	return &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: failure.Message}
}

// getCertificateFailure returns why the node has no session if the reason is its certificate, and otherwise nil.
func (n *node) getCertificateFailure() *weirv1.Error {
	if failure := n.lastFailure.Load(); n.session.Load() == nil && isCertificateFailure(failure) {
		return failure
	}
	return nil
}

func (n *node) run() {
	for n.demand.wait(n.client.lifetime) {
		current := newSession(n)
		failure := current.run()
		n.lastFailure.Store(failure)
		n.session.Store(nil)
		current.failAttempts(failure)
		if !waitForDelay(n.client.lifetime, reconnectDelay, nil) {
			return
		}
	}
}
