package shard

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// inspection is a request to look at a replica on its shard.
type inspection struct {
	inspect func(r *replica.Replica)
	done    chan error
}

func (i *inspection) complete(r *replica.Replica, result replica.ReadResult) {
	err := convertCode(result.Code, result.Leader, replica.CauseNone)
	if result.Code == replica.CodeTimeout {
		// A read has no effect, so the caller may repeat it wherever the leader is.
		err = &NotLeaderError{Leader: result.Leader.Node()}
	}
	if err == nil {
		i.inspect(r)
	}
	i.done <- err
}

// InspectReplica runs inspect on the shard of log. If isLinearizable is set, the replica then has every append
// that was acknowledged before the call. After an error, inspect may still run later.
func (set *Set) InspectReplica(
	ctx context.Context, log ids.LogID, isLinearizable bool, inspect func(r *replica.Replica),
) error {
	s := set.findShard(log)
	deadline := set.computeDeadline(ctx)
	request := &inspection{inspect: inspect, done: make(chan error, 1)}
	if !s.inbox.addTask(func() { s.startInspection(log, isLinearizable, deadline, request) }) {
		return ErrClosed
	}
	select {
	case err := <-request.done:
		return err
	case <-ctx.Done():
		return ConvertReadError(ctx.Err())
	}
}

func (s *shard) startInspection(log ids.LogID, isLinearizable bool, deadline time.Duration, request *inspection) {
	switch hosted := s.replicas[log]; {
	case hosted == nil:
		request.done <- &NotLeaderError{}
	case isLinearizable:
		hosted.touch().ReadBarrier(deadline, replica.Token{Owner: request})
	default:
		request.complete(hosted.replica, replica.ReadResult{})
	}
}

// offsetWaiter is a tailing reader at the end of a log.
type offsetWaiter struct {
	offset uint64
	// inspect, if not nil, runs once the record at offset is committed.
	inspect func(r *replica.Replica)
	done    chan error
}

// WaitForOffset returns nil once the record at offset is committed on this node, a *NotLeaderError once the
// local replica does not lead, and the error of ctx if it ends first.
func (set *Set) WaitForOffset(ctx context.Context, log ids.LogID, offset uint64) error {
	return set.InspectAtOffset(ctx, log, offset, nil)
}

// InspectAtOffset is WaitForOffset that runs inspect on the shard at the commit. After an error, inspect may still run
// later. The caller must hold no lock.
func (set *Set) InspectAtOffset(
	ctx context.Context, log ids.LogID, offset uint64, inspect func(r *replica.Replica),
) error {
	s := set.findShard(log)
	waiter := &offsetWaiter{offset: offset, inspect: inspect, done: make(chan error, 1)}
	isQueued := s.inbox.addTargetedTask(nil, func() { s.addOffsetWaiter(log, waiter) })
	if !isQueued {
		return ErrClosed
	}
	set.loop.runInline()
	select {
	case err := <-waiter.done:
		return err
	case <-ctx.Done():
		s.inbox.addTask(func() { s.removeOffsetWaiter(log, waiter) })
		return ctx.Err()
	}
}

func (s *shard) addOffsetWaiter(log ids.LogID, waiter *offsetWaiter) {
	hosted := s.replicas[log]
	if hosted == nil {
		waiter.done <- &NotLeaderError{}
		return
	}
	if hosted.tryWake(waiter) {
		return
	}
	if hosted.offsetWaiters == nil {
		hosted.offsetWaiters = make(map[*offsetWaiter]struct{})
	}
	hosted.offsetWaiters[waiter] = struct{}{}
}

func (s *shard) removeOffsetWaiter(log ids.LogID, waiter *offsetWaiter) {
	if hosted := s.replicas[log]; hosted != nil {
		delete(hosted.offsetWaiters, waiter)
	}
}

func (h *HostedReplica) wakeOffsetWaiters() {
	for waiter := range h.offsetWaiters {
		if h.tryWake(waiter) {
			delete(h.offsetWaiters, waiter)
		}
	}
}

// tryWake answers waiter and returns true, unless it must keep waiting.
func (h *HostedReplica) tryWake(waiter *offsetWaiter) bool {
	switch {
	case h.replica == nil:
		waiter.done <- &NotLeaderError{}
	case h.replica.Position().NextOffset > waiter.offset:
		if waiter.inspect != nil {
			waiter.inspect(h.replica)
		}
		waiter.done <- nil
	case h.replica.Leader() != h.id:
		waiter.done <- &NotLeaderError{Leader: h.replica.Leader().Node()}
	default:
		return false
	}
	return true
}
