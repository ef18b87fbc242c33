package node

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// LogRead is one log's part of ReadLogs or WaitForAnyOffset.
type LogRead struct {
	Log      ids.LogID
	From     uint64
	MaxBytes int
}

// storedRecordBytes is about the memory of a record.Stored.
const storedRecordBytes = 104

// ReadLogs reads committed records from logs that this node leads, with one task per shard instead of one per log. It
// calls visit for each of reads, in order. Once the records take about maxBytes of memory, the remaining results have
// only offsets. It is not linearizable.
func (n *Node) ReadLogs(
	ctx context.Context, reads []LogRead, maxBytes int, visit func(index int, result ReadResult, err error),
) {
	views, errs := n.captureViews(reads, maxBytes)
	for index := range reads {
		var result ReadResult
		err := errs[index]
		if err == nil {
			result, err = n.readFromView(ctx, &views[index], reads[index].From, min(reads[index].MaxBytes, maxBytes))
		}
		for recordIndex := range result.Records {
			maxBytes -= max(result.Records[recordIndex].EncodedSize(), storedRecordBytes)
		}
		visit(index, result, err)
	}
}

// captureViews returns a view or an error for each of reads. The tails of one shard hold about maxBytes.
func (n *Node) captureViews(reads []LogRead, maxBytes int) ([]logView, []error) {
	views := make([]logView, len(reads))
	errs := make([]error, len(reads))
	for s, indexes := range n.groupByShard(reads) {
		remainingBytes := maxBytes
		err := s.call(func() {
			for _, index := range indexes {
				views[index], errs[index] = s.captureLeaderView(reads[index], remainingBytes)
				for entryIndex := range views[index].tail {
					remainingBytes -= int(views[index].tail[entryIndex].Size)
				}
			}
		})
		if err != nil {
			return nil, slices.Repeat([]error{errClosed}, len(reads))
		}
	}
	return views, errs
}

// groupByShard returns the indexes of each shard's reads.
func (n *Node) groupByShard(reads []LogRead) map[*shard][]int {
	groups := make(map[*shard][]int, len(n.shards))
	for index := range reads {
		s := n.findShard(reads[index].Log)
		groups[s] = append(groups[s], index)
	}
	return groups
}

func (s *shard) captureLeaderView(read LogRead, maxBytes int) (logView, error) {
	hosted := s.replicas[read.Log]
	if hosted == nil {
		return logView{}, &NotLeaderError{}
	}
	if leader := hosted.replica.Leader(); leader != hosted.id {
		return logView{}, &NotLeaderError{Leader: leader.Node()}
	}
	view := logView{Position: hosted.replica.Position(), log: read.Log}
	if maxBytes > 0 && read.From >= view.AppliedOffset {
		view.tail = hosted.replica.Tail(nil, read.From, min(read.MaxBytes, maxBytes))
	}
	return view, nil
}

func (n *Node) readFromView(ctx context.Context, view *logView, from uint64, maxBytes int) (ReadResult, error) {
	if from < view.FirstOffset {
		return ReadResult{}, newOutOfRangeError(from, view.Position)
	}
	result := ReadResult{NextOffset: from, EndOffset: view.NextOffset, FirstOffset: view.FirstOffset}
	if from >= view.NextOffset || maxBytes <= 0 {
		return result, nil
	}
	maxBytes = min(maxBytes, maxReadBytes)
	request := ReadRequest{Log: view.log, From: new(from), Limit: maxBytes/storedRecordBytes + 1, MaxBytes: maxBytes}
	if err := n.collectRecords(ctx, view, &request, &result); err != nil {
		// Read replaces an outdated view, and reports damage.
		return n.Read(ctx, request)
	}
	return result, nil
}

// WaitForAnyOffset returns once WaitForOffset would return for the From of one of reads.
func (n *Node) WaitForAnyOffset(ctx context.Context, reads []LogRead) {
	reads = slices.Clone(reads) // The shards use it after the return.
	done := make(chan error, len(reads))
	waiters := make([]offsetWaiter, len(reads))
	for s, indexes := range n.groupByShard(reads) {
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
	case <-done:
	case <-ctx.Done():
	}
}
