package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	viewRetryDelay     = time.Millisecond
	defaultReadRecords = 1000
	defaultReadBytes   = 1 << 20
	maxReadBytes       = 4 << 20
)

// ReadRequest selects consecutive records of one log. It passes a gap in the offsets, but cannot start inside one.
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
	// WaitsForRecord makes the leader wait until the record at From is committed. The read then returns only records
	// that are in the entry cache, which may be none.
	WaitsForRecord bool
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

// readView calls read with a view whose tail is the result of selectTail, which runs on the shard. It repeats
// the call with a newer view if retention or a checkpoint removed data that read needed. A store can remove records before
// its log has committed that trim, so each repeat after the first waits for viewRetryDelay.
func (reader *Reader) readView(
	ctx context.Context, log ids.LogID, isLinearizable bool,
	selectTail func(r *replica.Replica) []checkpoint.CommittedEntry, read func(view *shard.LogView) error,
) error {
	for attempt := 0; ; attempt++ {
		if attempt > 1 && !timer.Wait(ctx, viewRetryDelay) {
			return shard.ConvertReadError(ctx.Err())
		}
		view := &shard.LogView{Log: log}
		err := reader.config.Replicas.InspectReplica(ctx, log, isLinearizable, func(r *replica.Replica) {
			view.Position, view.Tail = r.Position(), selectTail(r)
		})
		if err == nil {
			err = read(view)
		}
		if !isViewOutdated(err) {
			return shard.ConvertReadError(err)
		}
	}
}

func isViewOutdated(err error) bool {
	return errors.Is(err, wal.ErrUnavailable) || errors.Is(err, store.ErrTrimmed)
}

// readDisk runs read once the read budget has room for sizeBytes. That also bounds the concurrent decompressions.
func (reader *Reader) readDisk(ctx context.Context, sizeBytes int, read func() error) error {
	// However little a read asks for, it allocates the whole append that holds its first record.
	sizeBytes = max(sizeBytes, defaultReadBytes)
	if err := reader.readBudget.Acquire(ctx, int64(sizeBytes)); err != nil {
		return err
	}
	defer reader.readBudget.Release(int64(sizeBytes))
	return read()
}

// Read returns records in offset order. It merges the store with the committed, unapplied entries, so it does
// not wait for apply.
func (reader *Reader) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	recoveries := reader.config.Replicas.GetRecoveryPoints(request.Log)
	if err := recoveries.CheckOffset(request.From, request.RecoveryGeneration); err != nil {
		return ReadResult{}, err
	}
	result, err := reader.readRecords(ctx, request)
	result.RecoveryGeneration = recoveries.GetGeneration()
	if reader.config.Replicas.GetRecoveryPoints(request.Log).GetGeneration() != result.RecoveryGeneration {
		return ReadResult{}, &shard.NotLeaderError{} // The records may be those of another replica.
	}
	return result, err
}

func (reader *Reader) readRecords(ctx context.Context, request ReadRequest) (ReadResult, error) {
	request.Limit = cmp.Or(request.Limit, defaultReadRecords)
	request.MaxBytes = min(cmp.Or(request.MaxBytes, defaultReadBytes), maxReadBytes)
	var from uint64
	switch {
	case request.WaitsForRecord:
		return reader.readNextCommit(ctx, request)
	case request.FromTime != nil:
		offset, position, err := reader.findOffsetByTime(ctx, request.Log, request.Linearizable, *request.FromTime)
		if err != nil {
			return ReadResult{}, err
		}
		// No record matches. Those of a later view need not match either.
		from = offset
		if offset >= position.NextOffset {
			return ReadResult{
				NextOffset: position.NextOffset, EndOffset: position.NextOffset, FirstOffset: position.FirstOffset,
			}, nil
		}
	case request.From != nil:
		from = *request.From
	}
	var result ReadResult
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry { return r.Tail(nil, from, request.MaxBytes) }
	err := reader.readView(ctx, request.Log, request.Linearizable, selectTail, func(view *shard.LogView) error {
		if request.From != nil {
			if err := reader.checkStart(view, from); err != nil {
				return err
			}
		}
		from = view.Gaps.Skip(from)
		result = ReadResult{
			NextOffset: max(from, view.FirstOffset), EndOffset: view.NextOffset, FirstOffset: view.FirstOffset,
		}
		if from < view.FirstOffset && view.FirstOffset > view.AppliedOffset {
			from = view.FirstOffset
			return store.ErrTrimmed // The view's tail starts too early.
		}
		return reader.collectRecords(ctx, view, &request, &result)
	})
	return result, err
}

// checkStart refuses a read from an offset that retention has removed, that is lost, or that follows a lost record.
func (reader *Reader) checkStart(view *shard.LogView, from uint64) error {
	isInsideGap := view.Gaps.IsInside(from)
	if isInsideGap || from > view.NextOffset {
		if err := reader.config.Replicas.GetRecoveryPoints(view.Log).ExplainAbsence(from); err != nil {
			return err
		}
	}
	if isInsideGap {
		return newOutOfRangeError("belongs to another history of the log", from, view.Position)
	}
	if view.Gaps.Skip(from) < view.FirstOffset {
		if reader.config.Replicas.GetRecoveryPoints(view.Log).IsInLostPrefix(from) {
			return newOutOfRangeError("was lost, and a forced recovery has continued the log without it", from, view.Position)
		}
		return newOutOfRangeError("was removed by retention", from, view.Position)
	}
	return nil
}

// readNextCommit takes its view at the commit, which saves a tailing reader a second task on the shard.
func (reader *Reader) readNextCommit(ctx context.Context, request ReadRequest) (ReadResult, error) {
	from := *request.From
	view := &shard.LogView{Log: request.Log}
	err := reader.config.Replicas.InspectAtOffset(ctx, request.Log, from, func(r *replica.Replica) {
		view.Position = r.Position()
		view.Tail = r.Tail(nil, from, request.MaxBytes)
	})
	if err != nil {
		return ReadResult{}, err
	}
	result := ReadResult{NextOffset: from, EndOffset: view.NextOffset, FirstOffset: view.FirstOffset}
	isEvicted := func(entry checkpoint.CommittedEntry) bool { return entry.IsEvicted() }
	if from >= max(view.AppliedOffset, view.FirstOffset) && !view.Gaps.IsInside(from) && !slices.ContainsFunc(view.Tail, isEvicted) {
		err = reader.collectRecords(ctx, view, &request, &result)
	}
	return result, err
}

// collectRecords adds the records from result.NextOffset on to result.
func (reader *Reader) collectRecords(
	ctx context.Context, view *shard.LogView, request *ReadRequest, result *ReadResult,
) error {
	sizeBytes := 0
	result.NextOffset = view.Gaps.Skip(result.NextOffset)
	if result.NextOffset < view.AppliedOffset {
		answer, err := reader.ResolveQuery(ctx, view.Log, query.Query{
			Kind: query.Read, From: result.NextOffset, Until: view.AppliedOffset, MaxRecords: request.Limit, MaxBytes: request.MaxBytes,
		})
		if err != nil {
			return err
		}
		result.Records = answer.Records
		if count := len(result.Records); count > 0 {
			result.NextOffset = result.Records[count-1].Offset + 1
		}
		if result.NextOffset < view.AppliedOffset {
			return nil
		}
		for i := range result.Records {
			sizeBytes += result.Records[i].EncodedSize()
		}
	}
	return reader.scanTail(ctx, view, result.NextOffset, request.Limit, request.MaxBytes, func(stored *record.Stored) bool {
		if stored.Offset != view.Gaps.Skip(result.NextOffset) {
			return false
		}
		sizeBytes += stored.EncodedSize()
		if count := len(result.Records); count >= request.Limit || (count > 0 && sizeBytes > request.MaxBytes) {
			return false
		}
		result.Records = append(result.Records, *stored)
		result.NextOffset = stored.Offset + 1
		return len(result.Records) < request.Limit
	})
}

// scanTail calls visit for each record of view.Tail from offset from on, in order, until it returns false. It reads evicted
// payloads from the WAL, one chunk at a time, and decompresses about maxRecords and maxBytes at a time.
func (reader *Reader) scanTail(
	ctx context.Context, view *shard.LogView, from uint64, maxRecords, maxBytes int, visit func(stored *record.Stored) bool,
) error {
	needsMore := true
	for i := 0; i < len(view.Tail) && needsMore; i++ {
		batch, err := reader.takeBatch(ctx, view.Log, view.Tail[i:])
		for err == nil && needsMore && from < batch.EndOffset() {
			part := batch
			if batch.IsCompressed {
				err = reader.readDisk(ctx, maxBytes, func() (err error) {
					part, err = batch.CopyRecords(from, maxRecords, maxBytes)
					return err
				})
			}
			if err == nil {
				err = part.VisitRecords(func(stored *record.Stored) bool {
					needsMore = stored.Offset < from || visit(stored)
					return needsMore
				})
			}
			from = part.EndOffset()
		}
		if err != nil {
			return fmt.Errorf("log=%d index=%d: %w", view.Log, view.Tail[i].Index, err)
		}
	}
	return nil
}

// takeBatch returns the records of tail[0], and drops the reference of tail to them. If they are evicted, it also loads
// the payloads of some later entries.
func (reader *Reader) takeBatch(ctx context.Context, log ids.LogID, tail []checkpoint.CommittedEntry) (record.Batch, error) {
	if tail[0].IsEvicted() {
		if err := reader.readDisk(ctx, defaultReadBytes, func() error { return reader.loadPayloads(log, tail) }); err != nil {
			return record.Batch{}, err
		}
	}
	var payload sequencer.Payload
	err := payload.Decode(tail[0].Data)
	tail[0].Data = nil
	return payload.GetBatch(tail[0].Result), err
}

// loadPayloads fills in the payloads of a non-empty prefix of tail.
func (reader *Reader) loadPayloads(log ids.LogID, tail []checkpoint.CommittedEntry) error {
	entries, err := reader.config.WAL.ReadEntries(log, tail[0].Index, tail[len(tail)-1].Index+1, defaultReadBytes)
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
func (reader *Reader) findOffsetByTime(
	ctx context.Context, log ids.LogID, isLinearizable bool, timestamp int64,
) (offset uint64, position replica.Position, err error) {
	var unappliedOffset uint64
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry {
		unappliedOffset = r.FindUnappliedOffset(timestamp)
		return nil
	}
	err = reader.readView(ctx, log, isLinearizable, selectTail, func(view *shard.LogView) error {
		position = view.Position
		answer, err := reader.ResolveQuery(ctx, log, query.Query{
			Kind: query.SeekTime, From: view.FirstOffset, Until: math.MaxUint64, Time: timestamp,
		})
		offset = unappliedOffset
		if answer.IsFinal {
			offset = max(answer.Offset, view.FirstOffset)
		}
		return err
	})
	return offset, position, err
}

func newOutOfRangeError(reason string, offset uint64, position replica.Position) error {
	err := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
		"offset=%d %s: first_offset=%d", offset, reason, position.FirstOffset)
	err.FirstOffset = position.FirstOffset
	err.NextOffset = position.NextOffset
	return err
}
