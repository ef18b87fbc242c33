package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	defaultReadRecords = 1000
	defaultReadBytes   = 1 << 20
	maxReadBytes       = 4 << 20
)

// ReadRequest selects consecutive records of one log.
type ReadRequest struct {
	Log ids.LogID
	// From is the first offset, and FromTime the lowest timestamp in Unix nanoseconds. With neither, the read
	// starts at the oldest retained record.
	From     *uint64
	FromTime *int64
	// Limit is the most records (default 1,000), and MaxBytes about the most bytes (default 1 MiB, at most 4 MiB).
	Limit, MaxBytes int
	// Linearizable needs the leader. Otherwise the local replica returns what it knows to be committed.
	Linearizable bool
	// RecoveryGeneration, if not nil, is the one in which the caller obtained From.
	RecoveryGeneration *uint32
}

// ReadResult holds the records of a read. NextOffset continues it, and the log has [FirstOffset, EndOffset).
type ReadResult struct {
	Records                            []record.Stored
	NextOffset, EndOffset, FirstOffset uint64
	// RecoveryGeneration names the history that was read.
	RecoveryGeneration uint32
}

// logView is the committed state of a log at one instant: the store below AppliedOffset, and a part of the tail.
type logView struct {
	replica.Position
	log  ids.LogID
	tail []checkpoint.CommittedEntry
}

// readView calls read with a view whose tail is the result of selectTail, which runs on the shard. It repeats
// the call with a newer view if retention or a checkpoint removed data that read needed.
func (n *Node) readView(ctx context.Context, log ids.LogID, isLinearizable bool, selectTail func(r *replica.Replica) []checkpoint.CommittedEntry, read func(view *logView) error) error {
	for {
		view := &logView{log: log}
		err := n.inspectReplica(ctx, log, isLinearizable, func(r *replica.Replica) {
			view.Position, view.tail = r.Position(), selectTail(r)
		})
		if err == nil {
			err = read(view)
		}
		if isOutdated := errors.Is(err, wal.ErrUnavailable) || errors.Is(err, store.ErrTrimmed); !isOutdated {
			n.reportDamage(log, err)
			return convertReadError(err)
		}
	}
}

// readDisk runs read once the read budget has room for sizeBytes.
func (n *Node) readDisk(ctx context.Context, sizeBytes int, read func() error) error {
	if err := n.readBudget.Acquire(ctx, int64(sizeBytes)); err != nil {
		return err
	}
	defer n.readBudget.Release(int64(sizeBytes))
	return read()
}

// Read returns records in offset order. It merges the store with the committed, unapplied entries, so it does
// not wait for apply.
func (n *Node) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	recoveries := n.getRecoveryPoints(request.Log)
	if err := recoveries.checkOffset(request.From, request.RecoveryGeneration); err != nil {
		return ReadResult{}, err
	}
	result, err := n.readRecords(ctx, request)
	result.RecoveryGeneration = recoveries.getGeneration()
	if n.getRecoveryPoints(request.Log).getGeneration() != result.RecoveryGeneration {
		return ReadResult{}, &NotLeaderError{} // The records may be those of another replica.
	}
	return result, err
}

func (n *Node) readRecords(ctx context.Context, request ReadRequest) (ReadResult, error) {
	request.Limit = cmp.Or(request.Limit, defaultReadRecords)
	request.MaxBytes = min(cmp.Or(request.MaxBytes, defaultReadBytes), maxReadBytes)
	var from uint64
	switch {
	case request.FromTime != nil:
		offset, position, err := n.findOffsetByTime(ctx, request.Log, request.Linearizable, *request.FromTime)
		if err != nil {
			return ReadResult{}, err
		}
		// No record matches. Those of a later view need not match either.
		if from = offset; offset >= position.NextOffset {
			return ReadResult{NextOffset: position.NextOffset, EndOffset: position.NextOffset, FirstOffset: position.FirstOffset}, nil
		}
	case request.From != nil:
		from = *request.From
	}
	var result ReadResult
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry { return r.Tail(nil, from, request.MaxBytes) }
	err := n.readView(ctx, request.Log, request.Linearizable, selectTail, func(view *logView) error {
		if from < view.FirstOffset && request.From != nil {
			return newOutOfRangeError(from, view.Position)
		}
		result = ReadResult{NextOffset: max(from, view.FirstOffset), EndOffset: view.NextOffset, FirstOffset: view.FirstOffset}
		if from < view.FirstOffset && view.FirstOffset > view.AppliedOffset {
			from = view.FirstOffset
			return store.ErrTrimmed // The view's tail starts too early.
		}
		return n.collectRecords(ctx, view, &request, &result)
	})
	return result, err
}

// collectRecords adds the records from result.NextOffset on to result.
func (n *Node) collectRecords(ctx context.Context, view *logView, request *ReadRequest, result *ReadResult) error {
	sizeBytes := 0
	if result.NextOffset < view.AppliedOffset {
		if err := n.readDisk(ctx, request.MaxBytes, func() (err error) {
			result.Records, err = n.engine.Read(view.log, result.NextOffset, view.AppliedOffset, request.Limit, request.MaxBytes)
			return err
		}); err != nil {
			return err
		}
		if result.NextOffset += uint64(len(result.Records)); result.NextOffset < view.AppliedOffset {
			return nil
		}
		for i := range result.Records {
			sizeBytes += result.Records[i].EncodedSize()
		}
	}
	return n.scanTail(ctx, view, func(stored record.Stored) bool {
		if stored.Offset != result.NextOffset {
			return stored.Offset < result.NextOffset
		}
		sizeBytes += stored.EncodedSize()
		if count := len(result.Records); count >= request.Limit || count > 0 && sizeBytes > request.MaxBytes {
			return false
		}
		result.Records = append(result.Records, stored)
		result.NextOffset++
		return true
	})
}

// scanTail calls visit for each record of view.tail, in order, until it returns false. It reads evicted
// payloads from the WAL, one chunk at a time.
func (n *Node) scanTail(ctx context.Context, view *logView, visit func(stored record.Stored) bool) error {
	for i := range view.tail {
		if view.tail[i].IsEvicted() {
			if err := n.readDisk(ctx, defaultReadBytes, func() error { return n.loadPayloads(view.log, view.tail[i:]) }); err != nil {
				return err
			}
		}
		entry := view.tail[i]
		view.tail[i].Data = nil
		var payload sequencer.Payload
		if err := payload.Decode(entry.Data); err != nil {
			return fmt.Errorf("log=%d index=%d: %w", view.log, entry.Index, err)
		}
		iterator := record.NewIterator(payload.Body)
		for offset := entry.Result.Offset; iterator.Next(); offset++ {
			if !visit(record.Stored{Record: iterator.Record(), Offset: offset, Timestamp: entry.Result.Timestamp}) {
				return nil
			}
		}
		if err := iterator.Err(); err != nil {
			return fmt.Errorf("log=%d index=%d: %w", view.log, entry.Index, err)
		}
	}
	return nil
}

// loadPayloads fills in the payloads of a non-empty prefix of tail.
func (n *Node) loadPayloads(log ids.LogID, tail []checkpoint.CommittedEntry) error {
	entries, err := n.wal.ReadEntries(log, tail[0].Index, tail[len(tail)-1].Index+1, defaultReadBytes)
	if err != nil {
		return err
	}
	for i := range tail {
		if position := tail[i].Index - tail[0].Index; position < uint64(len(entries)) {
			tail[i].Data = entries[position].Data
		} else {
			break
		}
	}
	return nil
}

// findOffsetByTime returns the first offset whose timestamp is at least timestamp, or position.NextOffset.
func (n *Node) findOffsetByTime(ctx context.Context, log ids.LogID, isLinearizable bool, timestamp int64) (offset uint64, position replica.Position, err error) {
	var unappliedOffset uint64
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry {
		unappliedOffset = r.FindUnappliedOffset(timestamp)
		return nil
	}
	err = n.readView(ctx, log, isLinearizable, selectTail, func(view *logView) error {
		position = view.Position
		return n.readDisk(ctx, defaultReadBytes, func() (err error) {
			var found bool
			if offset, found, err = n.engine.FindOffsetByTime(log, timestamp); found || err != nil {
				return err
			}
			offset = unappliedOffset
			return nil
		})
	})
	return offset, position, err
}
