package objectsource

// This file has the forward searches.

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// RunQuery answers q, or its beginning.
func (s *Source) RunQuery(ctx context.Context, log ids.LogID, q query.Query) (answer query.Answer, err error) {
	err = s.useLog(ctx, log, func(objects stream) error {
		answer, err = objects.runQuery(ctx, q)
		return err
	})
	return answer, err
}

func (s stream) runQuery(ctx context.Context, q query.Query) (query.Answer, error) {
	if q.Kind == query.Read {
		return s.readRecords(ctx, q)
	} else if q.Until <= s.FirstOffset && q.Kind == query.LookupKey {
		return query.Answer{Offset: q.From}, nil
	}
	// The other searches pass the records that retention has removed.
	q.From = max(q.From, s.FirstOffset)
	switch q.Kind {
	case query.SeekTime:
		return s.seekTime(ctx, q)
	case query.SeekEventTime:
		return s.seekEventTime(ctx, q)
	case query.LookupKey:
		return s.lookUpKey(ctx, q)
	case query.FindBoundary:
		return s.findBoundary(ctx, q)
	default:
		return query.Answer{}, fmt.Errorf("query has the unknown kind=%d", q.Kind)
	}
}

// readRecords returns the records before a failure, which the next read then meets.
func (s stream) readRecords(ctx context.Context, q query.Query) (query.Answer, error) {
	var records []record.Stored
	var blocks store.Extent
	rest := store.Query{From: q.From, Until: min(q.Until, s.EndOffset), MaxRecords: q.MaxRecords, MaxBytes: q.MaxBytes}
	for isFull := false; !isFull && (len(records) == 0 || rest.From < rest.Until); {
		chunk, err := s.loadBlockAt(ctx, atOffset(rest.From))
		var found []record.Stored
		if err == nil {
			found, isFull, err = chunk.Read(rest)
		}
		if len(records) > 0 && (err != nil || len(found) == 0 || found[0].EncodedSize() > rest.MaxBytes) {
			break
		} else if err != nil {
			return query.Answer{}, err
		} else if len(found) == 0 {
			return query.Answer{Offset: rest.Until}, nil // The selected offsets are in a gap.
		} else if len(records) == 0 {
			blocks.Start = chunk.Start
		}
		records, blocks.End = append(records, found...), chunk.End
		rest.From, rest.MaxRecords = found[len(found)-1].Offset+1, rest.MaxRecords-len(found)
		for index := range found {
			rest.MaxBytes -= found[index].EncodedSize()
		}
	}
	s.readAhead(blocks)
	return query.Answer{IsFinal: true, Offset: rest.From, Records: records}, nil
}

// seekTime finds an earlier bound of the result by the timestamps in the names. The frames from there on prove it.
func (s stream) seekTime(ctx context.Context, q query.Query) (query.Answer, error) {
	isPast := func(r bucket.Range) bool {
		return r.End.Byte >= s.EndByte || (r.End.Timestamp >= q.Time && r.End.Offset > q.From)
	}
	ranges, err := s.listAround(ctx, isPast)
	if err != nil {
		return query.Answer{}, err
	}
	offset := q.From
	for _, r := range slices.Concat(ranges, s.Tails) {
		if r.End.Timestamp < q.Time && r.End.Byte <= s.EndByte {
			offset = max(offset, r.End.Offset)
		}
	}
	if len(ranges) > 0 && offset < ranges[0].Start.Offset && ranges[0].Start.Byte <= s.EndByte {
		// The previous object is in another group.
		if x, err := s.loadIndex(ctx, ranges[0]); err == nil && x.Start.Timestamp < q.Time {
			offset = x.Start.Offset
		}
	}
	if offset >= s.EndOffset && q.From < s.EndOffset {
		return query.Answer{Offset: s.EndOffset}, nil
	}
	var answer query.Answer
	err = s.useCopy(ctx, atOffset(offset), func(r bucket.Range, _ listing) error {
		x, err := s.loadIndex(ctx, r)
		if err != nil {
			return err
		}
		isMatch := func(end store.Position) bool { return end.Timestamp >= q.Time && end.Offset > offset }
		blockIndex := sort.Search(len(x.Blocks)-1, func(blockIndex int) bool { return isMatch(x.Blocks[blockIndex].End.Position) })
		chunk, err := s.loadBlock(ctx, x, blockIndex)
		if err != nil {
			return err
		}
		position, err := chunk.VisitFrames(func(frame store.FrameInfo) bool { return !isMatch(frame.End) })
		answer.Offset = min(max(position.Offset, q.From), s.EndOffset)
		answer.IsFinal = position != chunk.End && answer.Offset < q.Until
		return err
	})
	return answer, err
}

// seekEventTime passes the objects of one listing by their names, or searches one object.
func (s stream) seekEventTime(ctx context.Context, q query.Query) (answer query.Answer, err error) {
	err = s.useCopy(ctx, atOffset(q.From), func(r bucket.Range, ranges listing) error {
		answer.Offset = q.From
		for _, other := range ranges {
			if other.Start.Offset <= answer.Offset && !other.MayHaveEventTime(q.Time) {
				answer.Offset = min(max(answer.Offset, other.End.Offset), s.EndOffset)
			}
		}
		if answer.Offset == q.From {
			answer, err = s.searchEventTime(ctx, r, q)
			return err
		}
		return nil
	})
	return answer, err
}

func (s stream) searchEventTime(ctx context.Context, r bucket.Range, q query.Query) (query.Answer, error) {
	x, err := s.loadIndex(ctx, r)
	if err != nil {
		return query.Answer{}, err
	}
	for blockIndex := findBlock(x, atOffset(q.From)); blockIndex < len(x.Blocks); blockIndex++ {
		if x.Blocks[blockIndex].MaxEventTime < q.Time {
			continue
		}
		chunk, err := s.loadBlock(ctx, x, blockIndex)
		if err != nil {
			return query.Answer{}, err
		}
		offset, found, err := chunk.FindEventTime(q.Time, q.From)
		if err != nil || (found && offset >= q.Until) {
			return query.Answer{Offset: offset}, err
		} else if found {
			records, _, err := chunk.Read(store.Query{From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1})
			return query.Answer{IsFinal: true, Offset: offset, Records: records}, err
		}
	}
	return query.Answer{Offset: min(x.End.Offset, s.EndOffset)}, nil
}
