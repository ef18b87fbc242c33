package kafka

// This file hands the batches of a Produce request to the node. A large request that the node has no room for waits, and its
// connection is not read meanwhile. After a refusal, the client would back off for up to a second and then send it again,
// together with all that followed it. See journal/large-batches.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/kafka/batch"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxSubmittedAppends is the number of appends that one call hands to the node.
	maxSubmittedAppends = 256
	// minWaitingRequestBytes is the smallest request that may wait. Socket buffers can hold so many smaller ones that their
	// waits would add up to the client's timeout.
	minWaitingRequestBytes = 256 << 10
	// maxAdmissionWait limits the wait of one request, as does half of its timeout. It exceeds the queue that a node allows
	// before it has found an overload, all of which may commit together.
	maxAdmissionWait = time.Second
	// admissionRetryInterval is a small part of the shortest queue that an overloaded node keeps.
	admissionRetryInterval = 4 * time.Millisecond
	// waitingBytesDivisor leaves most of the listener's memory to the connections that do not wait.
	waitingBytesDivisor = 3
)

// appendQueue collects the appends of one request, so that they reach the node together.
type appendQueue struct {
	batches [maxSubmittedAppends]batch.Batch
	appends [maxSubmittedAppends]node.Append
	appendQueueState
}

// appendQueueState is the part of an appendQueue that is reset for each request.
type appendQueueState struct {
	server *Server
	node   *node.Node
	call   *produceCall
	// count is the number of appends, and of the batches in use until an append is deferred.
	count int
	// isDue means that the queue must be submitted before it takes another batch.
	isDue bool
	// requestBytes is the size of the request if it may wait, and otherwise 0. It waits until waitDeadline at most.
	requestBytes int64
	waitDeadline time.Time
	// hasTimedOut means that an append was still deferred at waitDeadline.
	hasTimedOut bool
}

var appendQueues = sync.Pool{New: func() any { return new(appendQueue) }}

// newAppendQueue returns an empty queue. After a wait has timed out, the connection's requests do not wait until one fits at once,
// so that a stalled node answers all of them promptly.
func (c *connection) newAppendQueue(localNode *node.Node, call *produceCall, requestBytes int, timeout time.Duration) *appendQueue {
	queue := appendQueues.Get().(*appendQueue)
	queue.appendQueueState = appendQueueState{server: c.server, node: localNode, call: call, waitDeadline: call.startTime}
	if requestBytes >= minWaitingRequestBytes {
		queue.requestBytes = int64(requestBytes)
	}
	if !c.hasAdmissionTimedOut {
		queue.waitDeadline = call.startTime.Add(min(maxAdmissionWait, timeout/2))
	}
	return queue
}

func (c *connection) releaseAppendQueue(queue *appendQueue) {
	if queue.requestBytes > 0 {
		c.hasAdmissionTimedOut = queue.hasTimedOut
	}
	appendQueues.Put(queue)
}

// keepOrder precedes a batch for log, which must not overtake a deferred one.
func (q *appendQueue) keepOrder(ctx context.Context, log ids.LogID) {
	for index := 0; q.requestBytes > 0 && index < q.count; index++ {
		if q.appends[index].Log == log {
			q.submitAndWait(ctx)
		}
	}
}

// submit leaves only the deferred appends in the queue, of which there are none unless canWait is set.
func (q *appendQueue) submit(canWait bool) {
	if q.count == 0 {
		return
	}
	appends := q.appends[:q.count]
	for index := range appends {
		appends[index].CanWait = canWait
	}
	q.node.SubmitAppends(appends, q.call)
	q.count = len(slices.DeleteFunc(appends, func(submitted node.Append) bool {
		if !submitted.IsDeferred {
			*submitted.Batch.(*batch.Batch) = batch.Batch{} // It refers to the request's frame.
		}
		return !submitted.IsDeferred
	}))
}

// submitAndWait empties the queue. The node refuses what it has not admitted at q.waitDeadline.
func (q *appendQueue) submitAndWait(ctx context.Context) {
	q.isDue = false
	q.submit(q.requestBytes > 0)
	if q.count == 0 {
		return
	}
	if q.server.waitingBytes.TryAcquire(q.requestBytes) {
		defer q.server.waitingBytes.Release(q.requestBytes)
		for q.count > 0 && time.Now().Before(q.waitDeadline) && timer.Wait(ctx, admissionRetryInterval) {
			q.submit(true)
		}
		q.hasTimedOut = q.hasTimedOut || q.count > 0
	}
	q.submit(false)
}
