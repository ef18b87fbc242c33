package store

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/record"
)

const (
	// maxPrefetchedFrames bounds the disk reads that one lookup has in flight.
	maxPrefetchedFrames = 32
	// maxConcurrentFrames bounds the frames that it holds in memory.
	maxConcurrentFrames = 5
)

// keySearch gathers the records with one key. It prefetches the frames that the indexes name and reads them later,
// so that the disk works on them while the search goes through the indexes of older segments.
type keySearch struct {
	collector
	store   *Store
	key     []byte
	pending []frameLocation
}

type frameLocation struct {
	view       *view
	fileOffset uint64
}

// searchSegment adds the frames of v that have the key's hash, newest first.
func (k *keySearch) searchSegment(v view) (needsMore bool, err error) {
	keyHash := hashKey(k.key)
	keys, err := k.store.loadKeys(v, keyHash)
	if err != nil {
		return false, err
	}
	keys = slices.DeleteFunc(keys, func(entry keyEntry) bool {
		return entry.keyHash() != keyHash || v.start.Byte+entry.fileOffset() >= v.limit
	})
	if len(keys) == 0 {
		return true, nil
	}
	matched := new(v)
	// A frame with several records of one key has several equal entries.
	for _, entry := range slices.Backward(slices.Compact(keys)) {
		if err != nil || k.isFull {
			break
		}
		k.pending = append(k.pending, frameLocation{matched, entry.fileOffset()})
		if len(k.pending) >= min(k.MaxRecords-len(k.records), maxPrefetchedFrames) {
			err = k.readPending()
			continue
		}
		v.data.prefetch(entry.fileOffset(), minReadBytes)
	}
	return !k.isFull, err
}

// readPending reads the frames concurrently, because each may be a large batch that is verified as a whole.
func (k *keySearch) readPending() error {
	pending := k.pending
	k.pending = nil
	matches, errs := make([][]record.Stored, len(pending)), make([]error, len(pending))
	for low := 0; low < len(pending) && !k.isFull; low += maxConcurrentFrames {
		high := min(low+maxConcurrentFrames, len(pending))
		read := func(i int) { matches[i], errs[i] = pending[i].view.readMatches(k.key, pending[i].fileOffset) }
		var group sync.WaitGroup
		for i := low + 1; i < high; i++ {
			group.Go(func() { read(i) })
		}
		read(low)
		group.Wait()
		for i := low; i < high && !k.isFull; i++ {
			if errs[i] != nil {
				return k.store.explainError(errs[i], *pending[i].view)
			}
			for _, match := range slices.Backward(matches[i]) {
				k.add(match)
			}
		}
	}
	return nil
}

// LookupKey returns the records below limit that have key, newest first.
func (s *Store) LookupKey(key []byte, query Query, limit Position) ([]record.Stored, error) {
	if len(key) == 0 || query.Until <= query.From {
		return nil, nil
	}
	if query.Until < limit.Offset {
		// Start at the end of the frame that holds the last selected offset.
		start, err := s.SeekOffset(query.Until-1, limit)
		if err != nil {
			return nil, err
		}
		if limit, err = s.findFrameEnd(start, limit); err != nil {
			return nil, err
		}
	}
	search := keySearch{collector: collector{Query: query}, store: s, key: key}
	searchErr := s.visitSegments(query.From, limit, search.searchSegment)
	// The pending frames may fill the result before the segment at which the search failed.
	if err := search.readPending(); err != nil {
		return nil, err
	} else if searchErr != nil && !search.isFull {
		return nil, searchErr
	}
	return search.records, nil
}

// loadKeys returns key entries of v in stream order, among them all that have keyHash.
func (s *Store) loadKeys(v view, keyHash uint32) ([]keyEntry, error) {
	if v.isSealed {
		if keys, err := v.findKeys(v.end, keyHash); err == nil {
			return keys, nil
		}
	}
	x, err := s.loadIndex(v, getBucket(keyHash))
	return x.keys, err
}

func (s *Store) findFrameEnd(start, limit Position) (Position, error) {
	v, err := s.getViewAt(start, limit)
	if err != nil {
		return start, err
	}
	end, err := v.scan(start, v.limit, func(p Position, _ frame) bool { return p == start })
	return end, s.explainError(err, v)
}

// matchesIndex reports whether f can be the frame of v to which an entry with keyHash refers. A lookup does not
// follow the hash chain, and a write that the disk has lost leaves a valid frame of a reused file's former segment.
// hasKey says that f is known to hold a key with that hash.
func (v view) matchesIndex(f frame, keyHash uint32, hasKey bool) bool {
	if f.offset() < v.start.Offset || f.offset() >= v.end.Offset || f.timestamp() < v.start.Timestamp || f.timestamp() > v.end.Timestamp {
		return false
	}
	for records := record.NewIterator(f.records()); !hasKey && records.Next(); {
		hasKey = hashKey(records.Key()) == keyHash
	}
	return hasKey
}

// readMatches returns the records with key in the frame at fileOffset.
func (v view) readMatches(key []byte, fileOffset uint64) ([]record.Stored, error) {
	available := v.limit - v.start.Byte - fileOffset
	buffer := acquireScratchBuffer()
	defer buffer.release()
	data, err := v.readAt(buffer.resize(min(minReadBytes, available)), fileOffset)
	size := getFrameSize(data)
	if err == nil && size > uint64(len(data)) && size <= available {
		data, err = v.readAt(buffer.resize(size), fileOffset)
	}
	if err != nil {
		return nil, err
	}
	f := frame(data[:min(size, uint64(len(data)))])
	matches := collector{Query: Query{Until: math.MaxUint64, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}}
	if uint64(len(f)) < size || f.verifyChecksum() != nil || matches.addFrame(f, key) != nil || !v.matchesIndex(f, hashKey(key), len(matches.records) > 0) {
		return nil, fmt.Errorf("%s: %w: invalid frame at file offset %d", v.data.path, ErrCorrupt, fileOffset)
	}
	for index := range matches.records {
		// The copy outlives buffer.
		decoded, _ := record.DecodeBatch(record.Append(nil, matches.records[index].Record))
		matches.records[index].Record = decoded[0]
	}
	return matches.records, nil
}
