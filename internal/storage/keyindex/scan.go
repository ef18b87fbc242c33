package keyindex

import (
	"context"
	"iter"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// KeySequence yields keys in the order of CompareKeys, and may repeat a hash. It ends after an error.
type KeySequence = iter.Seq2[sequencer.Key, error]

// KeyWriter takes all unexpired keys of offsets.
type KeyWriter = func(offsets Range, keys KeySequence) error

// ScanKeys passes the keys of a prefix of offsets to write. The prefix is that of the fewest files that have minKeyCount keys, or of
// maxMergeFileCount files. The sequence fails if a merge or an expiry removes one of them before its first read.
func (s *Set) ScanKeys(ctx context.Context, class iosched.Class, offsets Range, minKeyCount uint64, write KeyWriter) error {
	files := s.getFiles()
	cover, _ := appendCover(nil, files, offsets, nil)
	if len(cover) == 0 {
		return newCoverageError(files, offsets, offsets.Start)
	}
	var scanners []*scanner
	for keyCount := uint64(0); keyCount < minKeyCount && len(scanners) < min(len(cover), maxMergeFileCount); {
		f := cover[len(scanners)]
		stored, err := s.loadFooter(ctx, class, f)
		if err != nil {
			return err
		}
		source := &scanner{reader: s.newBulkReader(ctx, class, f), partitions: stored.partitions}
		defer source.close()
		scanners = append(scanners, source)
		keyCount += stored.keyCount
	}
	offsets.End = min(offsets.End, cover[len(scanners)-1].End)
	return write(offsets, SelectKeys(mergeKeys(scanners), offsets))
}

// SelectKeys returns those of keys that belong to offsets.
func SelectKeys(keys KeySequence, offsets Range) KeySequence {
	return func(yield func(sequencer.Key, error) bool) {
		for key, err := range keys {
			if (err != nil || offsets.containsOffset(key.Offset)) && !yield(key, err) {
				return
			}
		}
	}
}

// SortKeys reorders keys, and returns them as a sequence.
func SortKeys(keys []sequencer.Key) KeySequence {
	slices.SortFunc(keys, CompareKeys)
	return func(yield func(sequencer.Key, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}
