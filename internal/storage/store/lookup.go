package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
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
	pending []frameRun
}

// frameRun is the frames from a known position to the last of candidates. Only the hash chain from such a
// position tells a frame from a valid one of another stream, which a lost or misdirected write can leave.
type frameRun struct {
	view *view
	from Position
	// candidates has the stream bytes at which a frame with the key may start. It is sorted and not empty.
	candidates []uint64
}

// runPart is the matches in consecutive uncompressed frames, oldest first, or a copy of one compressed frame. The matches of
// the compressed frames of one run can have thousands of times its size.
type runPart struct {
	matches    []record.Stored
	compressed frame
}

// listCandidates returns, in ascending order, the stream bytes of v that the entries with keyHash can mean.
func (v view) listCandidates(keys []keyEntry, keyHash uint32) (candidates []uint64) {
	for _, entry := range keys {
		for at := v.start.Byte + entry.fileOffset(); entry.keyHash() == keyHash && at < v.limit; at += keyOffsetModulus {
			if len(candidates) == 0 || candidates[len(candidates)-1] != at {
				candidates = append(candidates, at)
			}
		}
	}
	slices.Sort(candidates)
	// A frame with several records of one key has several equal entries.
	return slices.Compact(candidates)
}

// searchSegment adds the frames of v that have the key's hash, newest first.
func (k *keySearch) searchSegment(v view) (needsMore bool, err error) {
	if err := v.checkLocal(); err != nil {
		return false, err
	}
	x, err := k.store.loadKeys(v, hashKey(k.key))
	if err != nil {
		return false, err
	}
	// The keys of a hole are unknown, so only the later matches are certain.
	last, hasHole := findLastHole(x.holes, k.From, v.limit)
	candidates := v.listCandidates(x.keys, hashKey(k.key))
	earlierCount, _ := slices.BinarySearch(candidates, last.End.Byte)
	needsMore, err = k.searchCandidates(v, candidates[earlierCount:])
	if needsMore && err == nil && hasHole {
		return false, v.newHoleError(last)
	}
	return needsMore, err
}

// searchCandidates is searchSegment for a result of listCandidates.
func (k *keySearch) searchCandidates(v view, candidates []uint64) (needsMore bool, err error) {
	if len(candidates) == 0 {
		return true, nil
	}
	matched := new(v)
	loadStarts := sync.OnceValue(func() []Position { return k.store.loadStarts(v) })
	if k.From > v.start.Offset {
		// Damage in the expired blocks must not fail the lookup.
		start := v.findScanStart(func(p Position) bool { return p.Offset > k.From }, loadStarts)
		expiredCount, _ := slices.BinarySearch(candidates, start.Byte)
		candidates = candidates[expiredCount:]
	}
	for len(candidates) > 0 && err == nil && !k.isFull {
		lastByte := candidates[len(candidates)-1]
		from := v.findScanStart(func(p Position) bool { return p.Byte > lastByte }, loadStarts)
		first, _ := slices.BinarySearch(candidates, from.Byte)
		k.pending = append(k.pending, frameRun{matched, from, candidates[first:]})
		candidates = candidates[:first]
		v.data.prefetch(from.Byte-v.start.Byte, lastByte-from.Byte+minReadBytes)
		if len(k.pending) >= min(k.MaxRecords-len(k.records), maxPrefetchedFrames) {
			err = k.readPending()
		}
	}
	return !k.isFull, err
}

// readPending reads the frames concurrently, because each may be a large batch that is verified as a whole.
func (k *keySearch) readPending() error {
	pending := k.pending
	k.pending = nil
	parts := make([][]runPart, len(pending))
	errs := make([]error, len(pending))
	for low := 0; low < len(pending) && !k.isFull; low += maxConcurrentFrames {
		high := min(low+maxConcurrentFrames, len(pending))
		query := k.buildKeyQuery()
		read := func(i int) { parts[i], errs[i] = pending[i].readParts(query) }
		var group sync.WaitGroup
		for i := low + 1; i < high; i++ {
			group.Go(func() { read(i) })
		}
		read(low)
		group.Wait()
		for i := low; i < high && !k.isFull; i++ {
			if errs[i] == nil {
				errs[i] = k.addParts(parts[i])
			}
			if errs[i] != nil {
				return k.store.explainError(errs[i], *pending[i].view)
			}
			parts[i] = nil
		}
	}
	return nil
}

func (k *keySearch) buildKeyQuery() record.KeyQuery {
	return record.KeyQuery{Key: k.key, Until: k.Until, MaxRecords: max(k.MaxRecords-len(k.records), 1)}
}

// addParts adds the matches of parts, newest first. It decompresses one frame at a time, and none once the result is full.
func (k *keySearch) addParts(parts []runPart) (err error) {
	for index := len(parts) - 1; index >= 0 && !k.isFull; index-- {
		part := parts[index]
		if part.compressed != nil {
			part.matches, err = k.buildKeyQuery().AppendMatches(nil, new(part.compressed.batch()))
			if err != nil {
				return part.compressed.explainDecodingError(err)
			}
		}
		for _, match := range slices.Backward(part.matches) {
			k.add(match)
		}
	}
	return nil
}

// LookupKey returns the records below limit that have key, newest first.
func (s *Store) LookupKey(key []byte, query Query, limit Position) ([]record.Stored, error) {
	records, _, err := s.LookupKeyInPart(key, query, limit, math.MaxInt)
	return records, err
}

// LookupKeyInPart is LookupKey for about the last maxSegments. Unless the result is full, it covers the offsets from searchedOffset on.
func (s *Store) LookupKeyInPart(key []byte, query Query, limit Position, maxSegments int) (_ []record.Stored, searchedOffset uint64, _ error) {
	if len(key) == 0 || query.Until <= query.From {
		return nil, query.From, nil
	}
	if query.Until < limit.Offset {
		// Start at the end of the frame that holds the last selected offset.
		start, err := s.SeekOffset(query.Until-1, limit)
		if err != nil {
			return nil, 0, err
		}
		for start.Offset < query.Until && err == nil {
			start, err = s.findFrameEnd(start, limit)
		}
		if err != nil {
			return nil, 0, err
		}
		limit = start
	}
	search := keySearch{collector: collector{Query: query}, store: s, key: key}
	searchedOffset, searchErr := search.searchSegments(limit, maxSegments)
	// The pending frames may fill the result before the segment at which the search failed.
	if err := search.readPending(); err != nil {
		return nil, 0, err
	} else if searchErr != nil && !search.isFull {
		return nil, 0, searchErr
	}
	return search.records, searchedOffset, nil
}

// loadKeys returns an index of v whose key entries include all that have keyHash.
func (s *Store) loadKeys(v view, keyHash uint32) (*index, error) {
	if v.isSealed {
		if keys, err := v.findKeys(v.end, keyHash); err == nil {
			return &index{keys: keys}, nil
		}
		v = s.unsealSegment(v)
	}
	return s.loadIndex(iosched.ClientRead, v, getBucket(keyHash))
}

// findFrameEnd returns the end of the frame at start, or of a hole there that has no records.
func (s *Store) findFrameEnd(start, limit Position) (Position, error) {
	v, err := s.getViewAt(start, limit)
	if err != nil {
		return start, err
	}
	end, err := v.scan(start, v.limit, func(p Position, _ frame) bool { return p == start })
	if end != start {
		return end, nil // Any error is that of the next frame.
	} else if errors.Is(err, ErrCorrupt) {
		if h, holeErr := v.findHole(start); holeErr == nil && !h.hasRecordsFrom(0) && h.End.Byte > start.Byte {
			return h.End, nil
		}
	}
	return end, s.explainError(err, v)
}

// scanFrames visits frames from the start of the run. Unlike segment.scan, it does not read ahead of the last candidate.
func (r frameRun) scanFrames(visit frameVisitor) error {
	buffer := scanBuffers.Get().(*[scanBufferSize]byte)
	defer scanBuffers.Put(buffer)
	lastByte := r.candidates[len(r.candidates)-1]
	for from := r.from; from.Byte < r.view.limit; {
		readBytes := min(max(lastByte, from.Byte)-from.Byte+minReadBytes, scanBufferSize)
		_, end, isStopped, err := r.view.readFrames(from, r.view.limit, buffer[:readBytes], visit)
		if errors.Is(err, ErrCorrupt) {
			// Damage to frames without the key does not affect the result.
			nextIndex, _ := slices.BinarySearch(r.candidates, end.Byte)
			h, holeErr := r.view.findHole(end)
			if holeErr == nil && nextIndex < len(r.candidates) && h.End.Byte <= r.candidates[nextIndex] {
				end, err = h.End, nil
			}
		}
		if isStopped || err != nil {
			return err
		}
		from = end
	}
	return nil
}

// readParts returns the run's parts, oldest first. Each has at most query.MaxRecords matches.
func (r frameRun) readParts(query record.KeyQuery) (parts []runPart, err error) {
	lastByte := r.candidates[len(r.candidates)-1]
	var recordErr error
	err = r.scanFrames(func(start Position, f frame) bool {
		if _, isCandidate := slices.BinarySearch(r.candidates, start.Byte); !isCandidate {
			return start.Byte < lastByte
		}
		if f.kind() == kindCompressedRecords {
			parts = append(parts, runPart{compressed: bytes.Clone(f)})
			return start.Byte < lastByte
		}
		if len(parts) == 0 || parts[len(parts)-1].compressed != nil {
			parts = append(parts, runPart{})
		}
		part := &parts[len(parts)-1]
		part.matches, recordErr = query.AppendMatches(part.matches, new(f.batch()))
		recordErr = f.explainDecodingError(recordErr)
		part.matches = part.matches[max(len(part.matches)-query.MaxRecords, 0):]
		return recordErr == nil && start.Byte < lastByte
	})
	return parts, errors.Join(recordErr, err)
}
