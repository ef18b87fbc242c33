package keyindex

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// Verify reads all files from the disk, and returns their errors. A file with ErrCorrupt stops counting as coverage, and one
// without an error counts again.
func (s *Set) Verify(ctx context.Context, class iosched.Class) error {
	var errs []error
	for _, f := range s.getFiles() {
		if err := s.verifyFile(ctx, class, f); !errors.Is(err, ErrRemoved) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func (s *Set) verifyFile(ctx context.Context, class iosched.Class, f *file) error {
	source := s.newBulkReader(ctx, class, f)
	defer source.close()
	if err := source.verifyContents(); err != nil {
		return f.recordError(err)
	}
	f.damage.Store(nil)
	return nil
}

// verifyContents checks every checksum, and that a lookup finds every key.
func (r *reader) verifyContents() error {
	stored, err := r.readFooter()
	if err != nil {
		return err
	}
	var previous, lastKey sequencer.Key
	for _, p := range stored.partitions {
		index, err := r.readIndex(p)
		if err != nil {
			return err
		}
		keyFilter, err := r.readFilter(p)
		if err != nil {
			return err
		}
		keys := scanner{reader: r, partitions: []partition{p}}
		for keyIndex := range int(p.KeyCount) {
			if _, err := keys.readKey(); err != nil {
				return err
			}
			key := &keys.key
			isIndexed := (keyIndex != 0 || key.Hash == p.FirstHash) &&
				(keyIndex%blockKeyCount != 0 || key.Hash == *getIndexEntry(index, keyIndex/blockKeyCount))
			if !isIndexed || !keyFilter.admitsHash(&key.Hash) || CompareKeys(previous, *key) >= 0 || !r.file.containsOffset(key.Offset) {
				return fmt.Errorf("%w: key is unindexed, unsorted or out of range: hash=%x offset=%d", ErrCorrupt, key.Hash, key.Offset)
			}
			previous = *key
			if key.Offset >= lastKey.Offset {
				lastKey = *key
			}
		}
	}
	if lastKey != stored.lastKey {
		return fmt.Errorf("%w: the footer has lastKey=%+v, expected %+v", ErrCorrupt, stored.lastKey, lastKey)
	}
	return nil
}
