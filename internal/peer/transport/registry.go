package transport

import (
	"errors"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
)

var errDropped = errors.New("connection blocked by an injected fault")

// route says in which directions a connection carries traffic with a peer.
type route struct {
	peer            ids.NodeID
	sends, receives bool
}

// connectionRegistry tracks the open connections, so that a stop or an injected fault can close them.
// Faults act on whole connections, which keeps them off the per-frame path.
type connectionRegistry struct {
	mutex            sync.Mutex
	routes           map[*connection]route
	dropFrom, dropTo map[ids.NodeID]bool
	closed           bool
}

func newConnectionRegistry() *connectionRegistry {
	return &connectionRegistry{
		routes:   make(map[*connection]route),
		dropFrom: make(map[ids.NodeID]bool),
		dropTo:   make(map[ids.NodeID]bool),
	}
}

// checkRoute returns why traffic cannot take path, or nil. The caller holds the mutex.
func (r *connectionRegistry) checkRoute(path route) error {
	if r.closed {
		return ErrClosed
	}
	if (path.sends && r.dropTo[path.peer]) || (path.receives && r.dropFrom[path.peer]) {
		return errDropped
	}
	return nil
}

// isOpenBothWays reports whether no injected fault concerns peer.
func (r *connectionRegistry) isOpenBothWays(peer ids.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checkRoute(route{peer: peer, sends: true, receives: true}) == nil
}

func (r *connectionRegistry) register(c *connection, path route) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.checkRoute(path)
	if err == nil {
		r.routes[c] = path
	}
	return err
}

// release closes c, which need not be registered.
func (r *connectionRegistry) release(c *connection) {
	c.close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.routes, c)
}

// updateRules runs change under the mutex and closes the connections that the new rules forbid.
func (r *connectionRegistry) updateRules(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	for c, path := range r.routes {
		if r.checkRoute(path) != nil {
			c.close()
		}
	}
}

// DropFrom injects a one-way partition: nothing that peer sends reaches this node until ClearFaults.
func (t *Transport) DropFrom(peer ids.NodeID) {
	t.connections.updateRules(func() { t.connections.dropFrom[peer] = true })
}

// DropTo injects a one-way partition: nothing that this node sends reaches peer until ClearFaults.
func (t *Transport) DropTo(peer ids.NodeID) {
	t.connections.updateRules(func() { t.connections.dropTo[peer] = true })
}

// ClearFaults ends all injected partitions.
func (t *Transport) ClearFaults() {
	t.connections.updateRules(func() {
		clear(t.connections.dropFrom)
		clear(t.connections.dropTo)
	})
	for _, p := range *t.peers.Load() {
		p.requestDial()
	}
}
