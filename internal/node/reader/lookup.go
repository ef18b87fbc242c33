package reader

import (
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
)

// LookupPageEntries is how many unapplied entries a key lookup takes from the shard at a time.
const LookupPageEntries = 128

// keyLookup searches a log from its end towards its start.
type keyLookup struct {
	reader *Reader
	key    []byte
	limit  int
	// beforeOffset is where the part of the log that is still to be searched ends.
	beforeOffset uint64
	matches      []record.Stored
	sizeBytes    int
	isDone       bool
}

// LookupKey returns at most limit records that have key and an offset below beforeOffset, newest first. It is
// linearizable. Fewer records than limit may also mean that the response has reached 4 MiB.
func (reader *Reader) LookupKey(
	ctx context.Context, log ids.LogID, key []byte, beforeOffset uint64, limit int,
) ([]record.Stored, error) {
	lookup := &keyLookup{reader: reader, key: key, limit: limit, beforeOffset: beforeOffset}
	selectTail := func(r *replica.Replica) []checkpoint.CommittedEntry {
		return r.TailByKey(key, lookup.beforeOffset, LookupPageEntries)
	}
	// Only the first page needs a read barrier: committed records never change.
	for isFirstPage := true; !lookup.isDone; isFirstPage = false {
		if err := reader.readView(ctx, log, isFirstPage, selectTail, func(view *shard.LogView) error { return lookup.searchView(ctx, view) }); err != nil {
			return nil, err
		}
	}
	return lookup.matches, nil
}

// searchView searches the view's tail, which is newest first, and the store if that was the tail's last page.
func (l *keyLookup) searchView(ctx context.Context, view *shard.LogView) error {
	for i := range view.Tail {
		found, err := l.searchEntry(ctx, view.Log, view.Tail[i:i+1])
		if err != nil {
			return fmt.Errorf("log=%d index=%d: %w", view.Log, view.Tail[i].Index, err)
		}
		slices.Reverse(found)
		l.beforeOffset = view.Tail[i].Result.Offset
		l.addMatches(found, view.FirstOffset)
		if l.isDone {
			return nil
		}
	}
	if len(view.Tail) == LookupPageEntries {
		return nil
	}
	answer, err := l.reader.ResolveQuery(ctx, view.Log, query.Query{
		Kind: query.LookupKey, Key: l.key, From: view.FirstOffset, Until: min(l.beforeOffset, view.AppliedOffset),
		MaxRecords: l.limit - len(l.matches), MaxBytes: maxReadBytes - l.sizeBytes,
	})
	if err == nil {
		l.addMatches(answer.Records, view.FirstOffset)
		l.isDone = true
	}
	return err
}

// searchEntry returns the matches in tail[0], oldest first.
func (l *keyLookup) searchEntry(ctx context.Context, log ids.LogID, tail []checkpoint.CommittedEntry) (found []record.Stored, err error) {
	batch, err := l.reader.takeBatch(ctx, log, tail)
	if err != nil {
		return nil, err
	}
	keyQuery := record.KeyQuery{Key: l.key, Until: l.beforeOffset, MaxRecords: max(l.limit-len(l.matches), 1)}
	if !batch.IsCompressed {
		return keyQuery.AppendMatches(nil, &batch)
	}
	err = l.reader.readDisk(ctx, defaultReadBytes, func() (err error) {
		found, err = keyQuery.AppendMatches(nil, &batch)
		return err
	})
	return found, err
}

// addMatches adds a prefix of records, which are newest first.
func (l *keyLookup) addMatches(records []record.Stored, firstOffset uint64) {
	for _, stored := range records {
		l.sizeBytes += stored.EncodedSize()
		if stored.Offset < firstOffset || (len(l.matches) > 0 && l.sizeBytes > maxReadBytes) {
			l.isDone = true
			return
		}
		l.matches = append(l.matches, stored)
		if len(l.matches) >= l.limit {
			l.isDone = true
			return
		}
	}
}
