package keyindex

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// Compact removes incomplete files and those that others cover, and performs at most one merge. window is the log's key window, which
// only guides the choice of files. Call it after adding a file, and again while isRepeatNeeded is true. After ErrCorrupt the
// damaged file is excluded, so the next call proceeds without it.
func (s *Set) Compact(ctx context.Context, class iosched.Class, window time.Duration) (isRepeatNeeded bool, err error) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	err = s.removeRedundantFiles(ctx, class)
	if err == nil {
		isRepeatNeeded, err = s.mergeNextFiles(ctx, class, window)
	}
	if errors.Is(err, ErrRemoved) {
		return true, nil
	}
	return isRepeatNeeded, err
}

// findRedundantFile returns a file whose range the files of cover have too, or nil. It prefers a damaged file, and then a short one.
// The replacement of a damaged file may lack the offsets below floor.
func findRedundantFile(files []*file, floor uint64) (redundant *file, cover []*file) {
	candidates := slices.Clone(files)
	slices.SortStableFunc(candidates, compareRangeLengths)
	for _, mustBeDamaged := range []bool{true, false} {
		for _, f := range candidates {
			if mustBeDamaged && !f.isDamaged() {
				continue
			}
			required := f.Range
			if mustBeDamaged {
				required.Start = max(f.Start, floor)
			}
			var end uint64
			cover, end = appendCover(cover[:0], files, required, f)
			if end >= f.End {
				return f, cover
			}
		}
	}
	return nil, nil
}

// removeRedundantFiles verifies the files that remain first. One of them may have damage that was known before a restart, and
// that the seemingly redundant file was imported to repair.
func (s *Set) removeRedundantFiles(ctx context.Context, class iosched.Class) error {
	isVerified := map[*file]bool{}
	for {
		redundant, cover := findRedundantFile(s.getFiles(), s.floor.Load())
		if redundant == nil {
			return s.removeGarbage(ctx, class)
		}
		if err := s.syncInheritedNames(ctx, class); err != nil {
			return err
		}
		for _, f := range cover {
			if !isVerified[f] {
				if err := s.verifyFile(ctx, class, f); err != nil {
					return err
				}
				isVerified[f] = true
			}
		}
		s.discardFile(redundant)
	}
}

func (s *Set) mergeNextFiles(ctx context.Context, class iosched.Class, window time.Duration) (isMerged bool, err error) {
	var candidates []mergeCandidate
	for _, f := range s.listUndamagedFiles() {
		stored, err := s.loadFooter(ctx, class, f)
		if err != nil {
			return false, err
		}
		candidates = append(candidates, mergeCandidate{f, stored})
	}
	inputs := planMerge(candidates, window)
	if inputs == nil {
		return false, nil
	}
	offsets := inputs[0].file.Range
	scanners := make([]*scanner, len(inputs))
	for index, input := range inputs {
		offsets.End = max(offsets.End, input.file.End)
		scanners[index] = &scanner{reader: s.newBulkReader(ctx, class, input.file), partitions: input.partitions}
		defer scanners[index].close()
	}
	if err := s.WriteFile(ctx, class, offsets, mergeKeys(scanners)); err != nil {
		return false, err
	}
	// WriteFile has verified the output and made it durable.
	for _, input := range inputs {
		s.discardFile(input.file)
	}
	if err := s.removeGarbage(ctx, class); err != nil {
		return false, err
	}
	// The budget may admit the output only now that the inputs have left it.
	_, err = s.LoadResidentSections(ctx, class)
	return err == nil, err
}

// mergeKeys yields the keys of all scanners in hash order. For so few of them, a linear search needs no heap.
func mergeKeys(scanners []*scanner) iter.Seq2[sequencer.Key, error] {
	return func(yield func(sequencer.Key, error) bool) {
		active := slices.Clone(scanners)
		advanceScanner := func(index int) bool {
			hasKey, err := active[index].readKey()
			if err != nil {
				yield(sequencer.Key{}, active[index].file.recordError(err))
			} else if !hasKey {
				active = slices.Delete(active, index, index+1)
			}
			return err == nil
		}
		for index := len(active) - 1; index >= 0; index-- {
			if !advanceScanner(index) {
				return
			}
		}
		for len(active) > 0 {
			lowest := 0
			for index := 1; index < len(active); index++ {
				if compareHashes(&active[index].key.Hash, &active[lowest].key.Hash) < 0 {
					lowest = index
				}
			}
			if !yield(active[lowest].key, nil) || !advanceScanner(lowest) {
				return
			}
		}
	}
}
