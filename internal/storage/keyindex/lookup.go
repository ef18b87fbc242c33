package keyindex

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// typicalCoverLength is the number of files for which a lookup needs no allocation.
const typicalCoverLength = 32

// ProveAbsent is Lookup for one hash from memory alone, and does not block. If isAbsent is true, no key with hash has an offset in
// [required.Start, searchedEnd), and searchedEnd is at least required.End. Otherwise only Lookup can tell.
func (s *Set) ProveAbsent(required Range, hash sequencer.KeyHash) (searchedEnd uint64, isAbsent bool) {
	cover, searchedEnd := appendCover(make([]*file, 0, typicalCoverLength), s.getFiles(), Range{required.Start, math.MaxUint64}, nil)
	if searchedEnd < required.End {
		return 0, false
	}
	// Without the searches between them, the cache misses of the filters overlap.
	filters := make([]filter, 0, typicalCoverLength)
	for _, f := range cover {
		if keyFilter, isCandidate := f.findFilter(&hash); isCandidate {
			filters = append(filters, keyFilter)
		}
	}
	for _, keyFilter := range filters {
		if keyFilter.admitsHash(&hash) {
			return 0, false
		}
	}
	return searchedEnd, true
}

// Lookup returns for each of hashes the key with the highest offset in [required.Start, searchedEnd), or the zero Key if there is
// none. searchedEnd is GetCoveredEnd(required.Start). If that is below required.End, the error is ErrNotCovered, and also ErrCorrupt
// if damage is the cause. The caller decides whether a key has expired. No block is read twice.
func (s *Set) Lookup(ctx context.Context, required Range, hashes []sequencer.KeyHash) (keys []sequencer.Key, searchedEnd uint64, err error) {
	order := make([]int, len(hashes))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return compareHashes(&hashes[a], &hashes[b]) })
	// Each further iteration has lost a file to a merge, expiry or damage. Other files may cover its range.
	for {
		files := s.getFiles()
		cover, searchedEnd := appendCover(make([]*file, 0, typicalCoverLength), files, Range{required.Start, math.MaxUint64}, nil)
		if searchedEnd < required.End {
			return nil, 0, newCoverageError(files, required, searchedEnd)
		}
		search := batchSearch{hashes: hashes, order: order, keys: make([]sequencer.Key, len(hashes))}
		err := s.searchCover(ctx, cover, &search)
		if errors.Is(err, ErrRemoved) || errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, 0, err
		}
		for index, key := range search.keys {
			if key.Offset < required.Start {
				search.keys[index] = sequencer.Key{}
			}
		}
		return search.keys, searchedEnd, nil
	}
}

// batchSearch is the state of one Lookup.
type batchSearch struct {
	hashes []sequencer.KeyHash
	// order has the indexes of hashes in hash order.
	order []int
	keys  []sequencer.Key
	// probes is reused for each file.
	probes []probe
}

// probe is the search for hashes[hashIndex] in one block.
type probe struct {
	hashIndex int
	block     section
}

// searchCover begins with the last file. A key that it finds is the newest, because that file has every later offset that an
// earlier file has.
func (s *Set) searchCover(ctx context.Context, cover []*file, search *batchSearch) error {
	for _, f := range slices.Backward(cover) {
		search.probes = search.probes[:0]
		for _, hashIndex := range search.order {
			if search.keys[hashIndex].Hash == (sequencer.KeyHash{}) && f.admitsHash(&search.hashes[hashIndex]) {
				search.probes = append(search.probes, probe{hashIndex: hashIndex})
			}
		}
		if len(search.probes) == 0 {
			continue
		}
		source := s.newLookupReader(ctx, f)
		err := search.searchFile(source)
		source.close()
		if err != nil {
			return f.recordError(err)
		}
	}
	return nil
}

func (b *batchSearch) searchFile(source *reader) error {
	if err := b.locateBlocks(source); err != nil || len(b.probes) == 0 {
		return err
	}
	if err := source.openHandle(); err != nil {
		return err
	}
	// The disk serves the later blocks while the first read waits.
	for index := 1; index < len(b.probes); index++ {
		if block := b.probes[index].block; block != b.probes[index-1].block {
			source.handle.Prefetch(block.fileOffset, vfs.BlockBytes)
		}
	}
	for _, current := range b.probes {
		block, err := source.readSection(current.block, 0)
		if err != nil {
			return err
		}
		hash := &b.hashes[current.hashIndex]
		keyIndex, isFound := sort.Find(len(block)/keyBytes, func(index int) int {
			return compareHashes(hash, (*sequencer.KeyHash)(block[index*keyBytes:]))
		})
		if isFound {
			b.keys[current.hashIndex] = decodeKey(block, keyIndex)
		}
	}
	return nil
}

// locateBlocks sets the block of each probe, and removes those whose hash is below the file's first.
func (b *batchSearch) locateBlocks(source *reader) error {
	stored, err := source.loadFooter()
	if err != nil {
		return err
	}
	resident := source.file.indexes.Load()
	located := b.probes[:0]
	var index []byte
	indexedPartition := -1
	for _, current := range b.probes {
		hash := &b.hashes[current.hashIndex]
		partitionIndex := stored.findPartition(hash)
		if partitionIndex < 0 {
			continue
		}
		p := stored.partitions[partitionIndex]
		if resident != nil {
			index = resident.partitions[partitionIndex]
		} else if partitionIndex != indexedPartition {
			index, err = source.readIndex(p)
			if err != nil {
				return err
			}
			indexedPartition = partitionIndex
		}
		// The first block begins with p.FirstHash, so the search is among the others.
		current.block = p.locateBlock(sort.Search(p.countBlocks()-1, func(blockIndex int) bool {
			return compareHashes(getIndexEntry(index, blockIndex+1), hash) > 0
		}))
		located = append(located, current)
	}
	b.probes = located
	return nil
}

func getIndexEntry(index []byte, blockIndex int) *sequencer.KeyHash {
	return (*sequencer.KeyHash)(index[blockIndex*hashBytes:])
}

// findPartition returns the index of the only partition that can have hash, or -1.
func (f *footer) findPartition(hash *sequencer.KeyHash) int {
	return sort.Search(len(f.partitions), func(index int) bool { return compareHashes(&f.partitions[index].FirstHash, hash) > 0 }) - 1
}

// findFilter returns the filter that decides whether f may have hash, which admits all if it is not in memory. isCandidate is false
// if the footer proves that f lacks hash.
func (f *file) findFilter(hash *sequencer.KeyHash) (_ filter, isCandidate bool) {
	stored := f.footer.Load()
	if stored == nil {
		return filter{}, true
	}
	partitionIndex := stored.findPartition(hash)
	filters := f.filters.Load()
	if partitionIndex < 0 || filters == nil {
		return filter{}, partitionIndex >= 0
	}
	return filters.partitions[partitionIndex], true
}

// admitsHash returns false only if the sections in memory prove that f lacks hash.
func (f *file) admitsHash(hash *sequencer.KeyHash) bool {
	keyFilter, isCandidate := f.findFilter(hash)
	return isCandidate && keyFilter.admitsHash(hash)
}
