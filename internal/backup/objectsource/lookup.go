package objectsource

// This file searches for a key, from the newest object backward.

import (
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// A lookup requests at most maxIndexReadAhead indexes before it needs them, and no more than twice those that it has passed.
	maxIndexReadAhead = 64
	// blockReadAhead is the same for the blocks of an object whose filter accepts the key.
	blockReadAhead = 4
)

// lookUpKey searches the objects of one listing, up to the first block with a match.
func (s stream) lookUpKey(ctx context.Context, q query.Query) (answer query.Answer, err error) {
	s.lookupKey = q.Key
	err = s.useCopy(ctx, atOffset(q.Until-1), func(last bucket.Range, ranges listing) error {
		chain := []bucket.Range{last}
		for _, r := range slices.Backward(ranges) {
			if startOffset := chain[len(chain)-1].Start.Offset; startOffset > q.From && r.Start.Offset < startOffset && startOffset <= r.End.Offset {
				chain = append(chain, r)
			}
		}
		answer = query.Answer{Offset: q.Until}
		requestedCount := 1
		for index, r := range chain {
			for ; requestedCount < min(index+1+min(2*index, maxIndexReadAhead), len(chain)); requestedCount++ {
				_, _ = s.startIndexLoad(ctx, chain[requestedCount]) // searchObject reports a failure.
			}
			part := q
			part.Until = answer.Offset
			records, err := s.searchObject(ctx, r, part)
			if err == nil {
				err = s.checkOverlaps(ctx, r, ranges)
			}
			if err != nil && index > 0 {
				return nil // The next query begins with this object, and tries its other copies.
			} else if err != nil {
				return err
			} else if len(records) > 0 {
				answer = query.Answer{Offset: records[len(records)-1].Offset, Records: records}
				return nil
			}
			answer.Offset = max(r.Start.Offset, q.From)
		}
		return nil
	})
	return answer, err
}

// searchObject returns the newest matches in the last block of r that has one, newest first.
func (s stream) searchObject(ctx context.Context, r bucket.Range, q query.Query) ([]record.Stored, error) {
	x, err := s.loadIndex(ctx, r)
	if err != nil || !x.MayContainKey(q.Key) {
		return nil, err
	}
	firstIndex, lastIndex := findBlock(x, atOffset(q.From)), findBlock(x, atOffset(q.Until-1))
	for blockIndex := lastIndex; blockIndex >= firstIndex; blockIndex-- {
		for earlier := max(blockIndex-min(lastIndex-blockIndex, blockReadAhead), firstIndex); earlier < blockIndex; earlier++ {
			_, _ = s.startBlockLoad(ctx, x, earlier) // loadBlock reports a failure.
		}
		chunk, err := s.loadBlock(ctx, x, blockIndex)
		if err != nil {
			return nil, err
		}
		if records, err := searchBlock(chunk, q); err != nil || len(records) > 0 {
			return records, err
		}
	}
	return nil, nil
}

// searchBlock returns the newest matches in chunk, newest first, until they fill the result of q.
func searchBlock(chunk store.Chunk, q query.Query) (records []record.Stored, err error) {
	var batches []record.Batch
	keyHash := record.HashKey(q.Key)
	_, err = chunk.VisitFrames(func(frame store.FrameInfo) bool {
		hasKeyHash := false
		frame.Batch.Summarize(func(other uint32) { hasKeyHash = hasKeyHash || other == keyHash })
		if hasKeyHash {
			batches = append(batches, frame.Batch)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, batch := range slices.Backward(batches) {
		matches, err := record.KeyQuery{Key: q.Key, Until: q.Until, MaxRecords: max(q.MaxRecords-len(records), 1)}.AppendMatches(nil, &batch)
		if err != nil {
			return nil, fmt.Errorf("%w: frame at offset %d: %w", store.ErrCorrupt, batch.Offset, err)
		}
		for _, match := range slices.Backward(matches) {
			if match.Offset < q.From {
				return records, nil
			}
			records, q.MaxBytes = append(records, match), q.MaxBytes-match.EncodedSize()
			if len(records) >= q.MaxRecords || q.MaxBytes <= 0 {
				return records, nil
			}
		}
	}
	return records, nil
}
