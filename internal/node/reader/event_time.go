package reader

import (
	"context"
	"math"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
)

// eventTimeSearch searches a log from its start towards its end.
type eventTimeSearch struct {
	reader    *Reader
	eventTime int64
	// from is the first offset that is still to be searched. endOffset is the log's end in the first view.
	from, endOffset uint64
	match           *record.Stored
}

// FindEventTime returns the first retained record whose record.Stored.EventTime is at least eventTime, or nil. It is
// linearizable.
func (reader *Reader) FindEventTime(ctx context.Context, log ids.LogID, eventTime int64) (*record.Stored, error) {
	search := &eventTimeSearch{reader: reader, eventTime: eventTime}
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry {
		search.from = max(search.from, r.Position().FirstOffset)
		return r.Tail(nil, search.from, defaultReadBytes)
	}
	// Only the first page needs a read barrier: committed records never change.
	for isFirstPage := true; isFirstPage || (search.match == nil && search.from < search.endOffset); isFirstPage = false {
		err := reader.readView(ctx, log, isFirstPage, selectTail, func(view *shard.LogView) error {
			if isFirstPage {
				search.endOffset = view.NextOffset
			}
			return search.searchView(ctx, view)
		})
		if err != nil {
			return nil, err
		}
	}
	return search.match, nil
}

// searchView searches the store, and then the page of unapplied entries in view.
func (s *eventTimeSearch) searchView(ctx context.Context, view *shard.LogView) error {
	if s.from < view.AppliedOffset {
		answer, err := s.reader.ResolveQuery(ctx, view.Log, query.Query{
			Kind: query.SeekEventTime, From: s.from, Until: view.AppliedOffset, Time: s.eventTime,
		})
		if len(answer.Records) > 0 {
			s.match = &answer.Records[0]
		}
		if err != nil || s.match != nil {
			return err
		}
	}
	if len(view.Tail) == 0 {
		s.from = s.endOffset
	}
	return s.reader.scanTail(ctx, view, s.from, math.MaxInt32, maxReadBytes, func(stored *record.Stored) bool {
		if stored.EventTime() >= s.eventTime {
			s.match = new(*stored)
		}
		s.from = stored.Offset + 1
		return s.match == nil
	})
}
