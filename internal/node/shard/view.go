package shard

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// LogView is the committed state of a log at one instant: the store below AppliedOffset, and a part of the tail.
type LogView struct {
	replica.Position
	Log  ids.LogID
	Tail []checkpoint.CommittedEntry
}

// NeedsDisk reports whether a read of v from offset from begins in the store or the WAL.
func (v *LogView) NeedsDisk(from uint64) bool {
	return from < v.AppliedOffset || (len(v.Tail) > 0 && v.Tail[0].IsEvicted())
}

// LogRead is one log's part of CaptureViews or WaitForAnyOffset.
type LogRead struct {
	Log      ids.LogID
	From     uint64
	MaxBytes int
}

// CaptureViews returns a view or an error for each of reads. The tails of one shard hold about maxBytes.
func (set *Set) CaptureViews(reads []LogRead, maxBytes int) ([]LogView, []error) {
	views := make([]LogView, len(reads))
	errs := make([]error, len(reads))
	for s, indexes := range set.groupByShard(reads) {
		remainingBytes := maxBytes
		err := s.call(func() {
			for _, index := range indexes {
				views[index], errs[index] = s.captureLeaderView(reads[index], remainingBytes)
				for entryIndex := range views[index].Tail {
					remainingBytes -= int(views[index].Tail[entryIndex].Size)
				}
			}
		})
		if err != nil {
			for _, index := range indexes {
				errs[index] = err
			}
		}
	}
	return views, errs
}

// ConfirmLeaderships returns nil for each of reads whose later views include every append that was acknowledged before
// the call, and an error for the others.
func (set *Set) ConfirmLeaderships(ctx context.Context, reads []LogRead) []error {
	reads = slices.Clone(reads) // The shards may use it after the return.
	deadline := set.computeDeadline(ctx)
	requests := make([]inspection, len(reads))
	for index := range requests {
		requests[index] = inspection{inspect: func(*replica.Replica) {}, done: make(chan error, 1)}
	}
	for s, indexes := range set.groupByShard(reads) {
		isAdded := s.inbox.addTask(func() {
			for _, index := range indexes {
				s.startInspection(reads[index].Log, true, deadline, &requests[index])
			}
		})
		if !isAdded {
			return slices.Repeat([]error{ErrClosed}, len(reads))
		}
	}
	errs := make([]error, len(reads))
	for index := range requests {
		select {
		case errs[index] = <-requests[index].done:
		case <-ctx.Done():
			errs[index] = ConvertReadError(ctx.Err())
			if len(requests[index].done) > 0 {
				errs[index] = <-requests[index].done
			}
		}
	}
	return errs
}

// groupByShard returns the indexes of each shard's reads.
func (set *Set) groupByShard(reads []LogRead) map[*shard][]int {
	groups := make(map[*shard][]int, len(set.shards))
	for index := range reads {
		s := set.findShard(reads[index].Log)
		groups[s] = append(groups[s], index)
	}
	return groups
}

func (s *shard) captureLeaderView(read LogRead, maxBytes int) (LogView, error) {
	hosted := s.replicas[read.Log]
	if hosted == nil {
		return LogView{}, &NotLeaderError{}
	}
	if leader := hosted.replica.Leader(); leader != hosted.id {
		return LogView{}, &NotLeaderError{Leader: leader.Node()}
	}
	view := LogView{Position: hosted.replica.Position(), Log: read.Log}
	if maxBytes > 0 && read.From >= view.AppliedOffset {
		view.Tail = hosted.replica.Tail(nil, read.From, min(read.MaxBytes, maxBytes))
	}
	return view, nil
}

// WaitForAnyOffset returns once WaitForOffset would return for the From of one of reads.
func (set *Set) WaitForAnyOffset(ctx context.Context, reads []LogRead) {
	reads = slices.Clone(reads) // The shards use it after the return.
	done := make(chan error, len(reads))
	waiters := make([]offsetWaiter, len(reads))
	for s, indexes := range set.groupByShard(reads) {
		isAdded := s.inbox.addTask(func() {
			for _, index := range indexes {
				waiters[index] = offsetWaiter{offset: reads[index].From, done: done}
				s.addOffsetWaiter(reads[index].Log, &waiters[index])
			}
		})
		if !isAdded {
			return
		}
		defer s.inbox.addTask(func() {
			for _, index := range indexes {
				s.removeOffsetWaiter(reads[index].Log, &waiters[index])
			}
		})
	}
	select {
	case <-done: //nolint:errcheck // The next read reports the error.
	case <-ctx.Done():
	}
}
