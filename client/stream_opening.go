package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// streamOpening finds the leader of a reader's log and waits for its first response. It runs in the background, because
// it can take longer than each call to Next.
type streamOpening struct {
	lastFailure atomic.Pointer[weirv1.Error]
	// done is closed once the fields below are set. request is that of the last attempt.
	done      chan struct{}
	request   *weirv1.TailRequest
	stream    *tailStream
	responses tailResponses
	err       error
}

func (o *streamOpening) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

func (o *streamOpening) isAnsweredByLog() bool {
	return o.err == nil || errors.Is(o.err, ErrOffsetOutOfRange)
}

// waitForStream sets r.stream and returns its first responses.
func (r *Reader) waitForStream(ctx context.Context) (tailResponses, error) {
	// A failure from before this call may no longer hold. It is returned only if there is no time to check that.
	var earlierErr error
	if r.opening != nil && r.opening.isDone() && r.opening.err != nil {
		_, earlierErr = r.finishOpening()
	}
	if r.opening == nil {
		r.opening = r.startOpening()
	}
	select {
	case <-r.opening.done:
	case <-ctx.Done():
	}
	if !r.opening.isDone() {
		return tailResponses{}, cmp.Or(earlierErr, r.route.newTimeoutError(ctx.Err(), r.opening.lastFailure.Load()))
	}
	return r.finishOpening()
}

func (r *Reader) startOpening() *streamOpening {
	request := &weirv1.TailRequest{Log: r.route.log, From: r.start.offset, FromTimeUnixNanos: r.start.unixNanos}
	generation := r.start.generation
	var pinnedLogID uint64
	if position := r.position; position != nil {
		pinnedLogID, generation = position.logID, position.generation
		if position.nextOffset != nil {
			request.From, request.FromTimeUnixNanos = position.nextOffset, nil
		}
	}
	if r.ReuseRecords {
		request.MaxBytes = reusedResponseBytes
	}
	opening := &streamOpening{done: make(chan struct{}), request: request}
	go func() {
		defer close(opening.done)
		opening.err = r.client.callLeader(r.lifetime, request.Log, &opening.lastFailure, func(selected target) (err error) {
			request.LogId = cmp.Or(pinnedLogID, selected.logID)
			if err := r.route.checkCluster(request.LogId, request.From); err != nil {
				return err
			}
			request.RecoveryGeneration = r.route.selectReadGeneration(request.LogId, generation)
			opening.stream, err = openTailStream(r.lifetime, selected.session, request)
			if err == nil {
				opening.responses, err = opening.stream.takeResponses(r.lifetime)
			}
			return checkRoute(r.route, selected, pinnedLogID, err)
		})
	}()
	return opening
}

// finishOpening takes the result of r.opening, which is done. Only an answer of the log's leader binds the reader to
// the log: the route may be that of a deleted one.
func (r *Reader) finishOpening() (tailResponses, error) {
	opening := r.opening
	r.opening = nil
	request := opening.request
	if r.position == nil && opening.isAnsweredByLog() {
		r.position = &readerPosition{logID: request.LogId, nextOffset: request.From, generation: request.RecoveryGeneration}
	}
	if opening.err == nil {
		r.stream = opening.stream
		r.route.recordGeneration(request.LogId, opening.responses.generation)
	}
	return opening.responses, opening.err
}
