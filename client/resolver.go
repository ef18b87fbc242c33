package client

import (
	"context"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxRoutesPerCall lets the one call in progress keep up with 16,000 new logs a second while a lookup takes 250 ms.
const maxRoutesPerCall = 4000

// routeResolver fetches the routes of many logs in one call. Its queue holds each route at most once.
type routeResolver struct {
	client *Client
	wakeup signal
	// nextNode rotates the lookups over the nodes, so that one stale catalog cannot hide a log.
	nextNode int
	// nextConnection rotates connectNextNode over the nodes.
	nextConnection int

	mutex sync.Mutex
	queue []*route
	// changed is closed and replaced when a session begins or a lookup decides a route. Callers that have no target
	// then try again without waiting for their backoff. So do the producers in waiting.
	changed chan struct{}
	waiting []*producer
	// retryTimer runs while waiting is not empty.
	retryTimer *time.Timer
}

func newRouteResolver(c *Client) *routeResolver {
	r := &routeResolver{client: c, wakeup: newSignal(), changed: make(chan struct{})}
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

func (r *routeResolver) enqueueRoute(stale *route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = append(r.queue, stale)
	r.wakeup.notify()
}

func (r *routeResolver) run() {
	for r.wakeup.wait(r.client.lifetime) {
		r.mutex.Lock()
		queue := r.queue
		r.queue = nil
		r.mutex.Unlock()
		for len(queue) > 0 {
			count := min(len(queue), maxRoutesPerCall)
			r.resolveRoutes(queue[:count])
			queue = queue[count:]
		}
	}
}

func (r *routeResolver) resolveRoutes(routes []*route) {
	request := &weirv1.GetRoutesRequest{}
	for _, stale := range routes {
		request.Logs = append(request.Logs, stale.log)
	}
	lookupTime := r.client.getTime()
	results, failure := r.fetchRoutes(request)
	isIncomplete := false
	for index, stale := range routes {
		result := &weirv1.Route{Error: failure}
		if failure == nil {
			result = results[index]
		}
		isAnswered := stale.applyLookup(result, lookupTime)
		isIncomplete = isIncomplete || !isAnswered
	}
	isDecided := func(result *weirv1.Route) bool { return len(result.ReplicaAddresses) > 0 || isPermanent(result.Error) }
	if slices.ContainsFunc(results, isDecided) {
		r.reportChange()
	}
	if isIncomplete {
		r.connectNextNode()
	}
}

// connectNextNode starts to connect to one more known node, because those with a session may be cut off.
func (r *routeResolver) connectNextNode() {
	if r.client.entries.getMode() != modeDirect {
		r.client.entries.reportFailure(r.client.entries.primary.Load())
		return
	}
	nodes := r.client.listNodes()
	for range nodes {
		r.nextConnection++
		if nodes[r.nextConnection%len(nodes)].getSession() == nil {
			return
		}
	}
}

func (r *routeResolver) fetchRoutes(request *weirv1.GetRoutesRequest) ([]*weirv1.Route, *weirv1.Error) {
	live, failure := r.selectSession()
	if failure != nil {
		return nil, failure
	}
	ctx, cancel := context.WithTimeout(r.client.lifetime, 2*r.client.config.silenceTimeout)
	defer cancel()
	// By then the watchdog has found out whether the node or the lookup is slow.
	lateTimer := time.AfterFunc(2*live.node.getLateness(), func() {
		if other := r.client.findBestSession(live.node); live.isLate.Load() && other != nil && other.isSound() {
			cancel()
		}
	})
	defer lateTimer.Stop()
	live.beginCall()
	defer live.endCall()
	response, err := live.service.GetRoutes(ctx, request)
	if err != nil {
		return nil, classifyCallError(live.node.address, err)
	}
	if len(response.Routes) != len(request.Logs) {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INTERNAL, "%s: GetRoutes returned %d routes for %d logs",
			live.node.address, len(response.Routes), len(request.Logs))
	}
	return response.Routes, nil
}

// selectSession prefers the sessions that exist, and starts to connect only if there is none.
func (r *routeResolver) selectSession() (*session, *weirv1.Error) {
	if r.client.entries.getMode() != modeDirect {
		return r.client.entries.selectSession()
	}
	nodes := r.client.listNodes()
	for range nodes {
		r.nextNode++
		if live := nodes[r.nextNode%len(nodes)].session.Load(); live != nil && !live.isLate.Load() {
			return live, nil
		}
	}
	if late := r.client.findBestSession(nil); late != nil {
		return late, nil
	}
	var failure *weirv1.Error
	for _, candidate := range nodes {
		candidate.demand.notify()
		if outage := candidate.describeOutage(); failure == nil || isPermanent(outage) {
			failure = outage
		}
	}
	return nil, failure
}
