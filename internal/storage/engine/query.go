package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// maxLookupSegments ends one part of a lookup, so that its caller checks the deadline and lets other reads run.
const maxLookupSegments = 2048

// RunQuery answers q from the retained, applied records, or the part of q up to the first range that the replica lacks. It
// blocks on disk, and fails like Read.
func (e *Engine) RunQuery(ctx context.Context, id ids.LogID, q query.Query) (answer query.Answer, err error) {
	switch q.Kind {
	case query.Read:
		// The end precedes the read, so an empty result covers it.
		end, _ := e.GetAppliedEnd(id)
		answer.Records, err = e.Read(id, q.From, q.Until, q.MaxRecords, q.MaxBytes)
		answer.Offset, answer.IsFinal = end.Offset, len(answer.Records) > 0
	case query.SeekTime:
		answer.Offset, answer.IsFinal, err = e.seekTime(id, q.Time, q.From)
		answer.IsFinal = answer.IsFinal && answer.Offset < q.Until
	case query.FindBoundary, query.SeekEventTime, query.LookupKey:
		err = e.readView(id, func(v *view) (err error) {
			switch q.Kind {
			case query.FindBoundary:
				answer, err = v.searchTrim(ctx, q)
			case query.SeekEventTime:
				answer, err = v.seekEventTime(q)
			default:
				answer, err = v.lookUpKey(q)
				e.requestGroupFilters(id)
			}
			return err
		})
	default:
		err = fmt.Errorf("query has the unknown kind=%d", q.Kind)
	}
	return answer, err
}

// GetAppliedEnd returns the end of the log's applied stream. It does not block.
func (e *Engine) GetAppliedEnd(id ids.LogID) (store.Position, error) {
	v := e.findView(id)
	if v == nil {
		return store.Position{}, ErrUnknownLog
	}
	return v.extent.End, nil
}

// ContradictsPosition reports whether the applied stream shows that position is of another history.
func (e *Engine) ContradictsPosition(id ids.LogID, position store.Position) bool {
	v := e.findView(id)
	if v == nil || position.Byte > v.extent.End.Byte || position == v.extent.End {
		return false
	}
	err := v.store.CheckPosition(position)
	return errors.Is(err, store.ErrDiverged) && !errors.Is(err, store.ErrCorrupt)
}

// findLocalExtent returns the frames between missing ranges that cover offset.
func (v *view) findLocalExtent(offset uint64) (store.Extent, error) {
	for _, local := range v.store.ListLocalExtents(v.extent) {
		if local.Start.Offset <= offset && offset < local.End.Offset {
			return local, nil
		}
	}
	return store.Extent{}, fmt.Errorf("%w: offset=%d", ErrNotLocal, offset)
}

func (v *view) lookUpKey(q query.Query) (query.Answer, error) {
	if q.Until <= v.firstOffset {
		return query.Answer{Offset: q.From}, nil
	}
	local, err := v.findLocalExtent(q.Until - 1)
	if err != nil {
		return query.Answer{}, err
	}
	selection := store.Query{
		From: max(q.From, v.firstOffset, local.Start.Offset), Until: q.Until, MaxRecords: q.MaxRecords, MaxBytes: q.MaxBytes,
	}
	records, searchedOffset, err := v.store.LookupKeyInPart(q.Key, selection, local.End, maxLookupSegments)
	answer := query.Answer{Offset: max(searchedOffset, selection.From), Records: records}
	if len(records) > 0 && answer.Offset > q.From {
		// MaxBytes may have excluded the next match, which the search of earlier ranges must not pass.
		answer.Offset = records[len(records)-1].Offset
	}
	return answer, err
}

func (v *view) seekEventTime(q query.Query) (query.Answer, error) {
	if q.From < v.firstOffset {
		return query.Answer{Offset: v.firstOffset}, nil
	}
	local, err := v.findLocalExtent(q.From)
	if err != nil {
		return query.Answer{}, err
	}
	offset, err := v.store.FindEventTime(q.Time, q.From, local.End)
	if err != nil || offset >= min(local.End.Offset, q.Until) {
		return query.Answer{Offset: offset}, err
	}
	records, err := v.store.Read(store.Query{From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1}, local.End)
	return query.Answer{IsFinal: true, Offset: offset, Records: records}, err
}

func (v *view) searchTrim(ctx context.Context, q query.Query) (query.Answer, error) {
	isPast := func(b store.Boundary) bool { return q.Trim.MustKeep(convertBoundary(b)) }
	last, next, err := v.store.FindBoundary(ctx, iosched.Maintenance, v.extent.End, isPast)
	answer := query.Answer{IsFinal: next.Byte > 0, Offset: v.extent.End.Offset, Last: convertBoundary(last), Next: convertBoundary(next)}
	if evictionErr := v.checkLocal(q.From); last.Byte == 0 && evictionErr != nil {
		return query.Answer{}, evictionErr
	} else if !errors.Is(err, ErrNotLocal) {
		return answer, err
	} else if last.Offset > q.From {
		return query.Answer{Offset: last.Offset, Last: answer.Last}, nil
	}
	// Another source has searched the missing range, if q begins after it.
	if local, localErr := v.findLocalExtent(q.From); localErr == nil && local.Start.Byte < next.Byte && next.Byte <= local.End.Byte {
		return query.Answer{IsFinal: true, Next: answer.Next}, nil
	}
	return query.Answer{}, err
}

func convertBoundary(b store.Boundary) sequencer.Boundary {
	return sequencer.Boundary{Offset: b.Offset, TotalBytes: b.TotalBytes, LogTime: time.Duration(b.LogTime)}
}
