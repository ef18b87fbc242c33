package client

import (
	"sync"
	"time"
)

// routeResolver fetches routes, and wakes the callers that wait for one. Its queues hold each route at most once.
type routeResolver struct {
	// local takes each route first, and asks for what a node knows already. synchronizing takes the names that the node did
	// not know. Its calls wait for the catalog's majority, so they must not delay the routes of existing logs.
	local, synchronizing *lookupQueue

	mutex sync.Mutex
	// changed is closed and replaced when a session begins or a lookup decides a route. Callers that have no target
	// then try again without waiting for their backoff. So do the producers in waiting.
	changed chan struct{}
	waiting []*producer
	// retryTimer runs while waiting is not empty.
	retryTimer *time.Timer
}

func newRouteResolver(c *Client) *routeResolver {
	r := &routeResolver{changed: make(chan struct{})}
	r.synchronizing = &lookupQueue{client: c, wakeup: newSignal()}
	r.local = &lookupQueue{client: c, wakeup: newSignal(), fallback: r.synchronizing}
	r.retryTimer = time.AfterFunc(never, r.resumeProducers)
	r.retryTimer.Stop()
	return r
}

func (r *routeResolver) getChangeChannel() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changed
}

// addWaitingProducer calls waiter back within maxBackoff, so that it can repeat a failed connection or lookup. One
// timer serves all logs, because a new client waits for thousands at once.
func (r *routeResolver) addWaitingProducer(waiter *producer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.waiting) == 0 {
		r.retryTimer.Reset(addJitter(maxBackoff))
	}
	r.waiting = append(r.waiting, waiter)
}

// reportChange must be called with no lock held.
func (r *routeResolver) reportChange() {
	r.mutex.Lock()
	close(r.changed)
	r.changed = make(chan struct{})
	r.mutex.Unlock()
	r.resumeProducers()
}

func (r *routeResolver) resumeProducers() {
	r.mutex.Lock()
	waiting := r.waiting
	r.waiting = nil
	r.mutex.Unlock()
	for _, waiter := range waiting {
		waiter.handleRouteChange()
	}
}
