package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxRoutesPerCall lets the one call in progress keep up with 16,000 new logs a second while a lookup takes 250 ms.
const maxRoutesPerCall = 4000

// lookupQueue fetches the routes of many logs in one call, and makes one call at a time.
type lookupQueue struct {
	client *Client
	// fallback, if not nil, takes the names that the node does not know, and the calls have weirv1.LocalRoutesHeader.
	fallback *lookupQueue
	wakeup   signal
	// nextNode rotates the lookups over the nodes, so that one stale catalog cannot hide a log.
	nextNode int
	// nextConnection rotates connectNextNode over the nodes.
	nextConnection int

	mutex  sync.Mutex
	routes []*route
}

func (q *lookupQueue) enqueueRoute(stale *route) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.routes = append(q.routes, stale)
	q.wakeup.notify()
}

func (q *lookupQueue) run() {
	for q.wakeup.wait(q.client.lifetime) {
		q.mutex.Lock()
		queue := q.routes
		q.routes = nil
		q.mutex.Unlock()
		for len(queue) > 0 {
			count := min(len(queue), maxRoutesPerCall)
			q.resolveRoutes(queue[:count])
			queue = queue[count:]
		}
	}
}

func (q *lookupQueue) resolveRoutes(routes []*route) {
	request := &weirv1.GetRoutesRequest{}
	for _, stale := range routes {
		request.Logs = append(request.Logs, stale.log)
	}
	lookupTime := q.client.getTime()
	results, failure := q.fetchRoutes(request)
	isIncomplete := false
	for index, stale := range routes {
		result := &weirv1.Route{Error: failure}
		if failure == nil {
			result = results[index]
		}
		if failure == nil && q.fallback != nil && result.Error.GetCode() == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE {
			q.fallback.enqueueRoute(stale)
			continue
		}
		isAnswered := stale.applyLookup(result, lookupTime)
		isIncomplete = isIncomplete || !isAnswered
	}
	isDecided := func(result *weirv1.Route) bool { return len(result.ReplicaAddresses) > 0 || isPermanent(result.Error) }
	if slices.ContainsFunc(results, isDecided) {
		q.client.resolver.reportChange()
	}
	if isIncomplete {
		q.connectNextNode()
	}
}

// connectNextNode starts to connect to one more known node, because those with a session may be cut off.
func (q *lookupQueue) connectNextNode() {
	if q.client.entries.getMode() != modeDirect {
		q.client.entries.reportFailure(q.client.entries.primary.Load())
		return
	}
	nodes := q.client.listNodes()
	for range nodes {
		q.nextConnection++
		if nodes[q.nextConnection%len(nodes)].getSession() == nil {
			return
		}
	}
}

func (q *lookupQueue) fetchRoutes(request *weirv1.GetRoutesRequest) ([]*weirv1.Route, *weirv1.Error) {
	live, failure := q.selectSession()
	if failure != nil {
		return nil, failure
	}
	ctx, cancel := context.WithTimeout(q.client.lifetime, 2*q.client.config.silenceTimeout)
	defer cancel()
	if q.fallback != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, weirv1.LocalRoutesHeader, "1")
	}
	// By then the watchdog has found out whether the node or the lookup is slow.
	lateTimer := time.AfterFunc(2*live.node.getLateness(), func() {
		if other := q.client.findBestSession(live.node); live.isLate.Load() && other != nil && other.isSound() {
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
func (q *lookupQueue) selectSession() (*session, *weirv1.Error) {
	if q.client.entries.getMode() != modeDirect {
		return q.client.entries.selectSession()
	}
	nodes := q.client.listNodes()
	for range nodes {
		q.nextNode++
		if live := nodes[q.nextNode%len(nodes)].session.Load(); live != nil && !live.isLate.Load() {
			return live, nil
		}
	}
	if late := q.client.findBestSession(nil); late != nil {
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
