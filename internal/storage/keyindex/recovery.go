package keyindex

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// RemoveKeysFrom durably removes the keys from endOffset on, and with them each damaged file that has such offsets. No file may be
// added meanwhile that has them.
func (s *Set) RemoveKeysFrom(ctx context.Context, class iosched.Class, endOffset uint64) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	files := s.getFiles()
	for _, f := range files {
		if f.End <= endOffset {
			continue
		}
		if f.Start < endOffset && !f.isDamaged() {
			if err := s.copyKeysBefore(ctx, class, f, endOffset); err != nil && !f.isDamaged() {
				return err
			}
		}
		s.discardFile(f)
	}
	if err := s.removeGarbage(ctx, class); err != nil || len(files) == 0 {
		return err
	}
	return s.syncDirectory(s.newScheduledRunner(ctx, class))
}

// copyKeysBefore writes the keys of f below endOffset to a new file. An earlier key that a removed one has replaced had expired.
func (s *Set) copyKeysBefore(ctx context.Context, class iosched.Class, f *file, endOffset uint64) error {
	stored, err := s.loadFooter(ctx, class, f)
	if err != nil {
		return err
	}
	source := &scanner{reader: s.newBulkReader(ctx, class, f), partitions: stored.partitions}
	defer source.close()
	kept := Range{f.Start, endOffset}
	return s.WriteFile(ctx, class, kept, SelectKeys(mergeKeys([]*scanner{source}), kept))
}

// DescribeDirectory returns the nonce of the files in path, and the offsets from the start of the first to the end of the last. Both
// are zero if there is none.
func DescribeDirectory(fileSystem vfs.FS, path string) (nonce uint64, offsets Range, err error) {
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, offsets, nil
	}
	for _, name := range names {
		var fileNonce, number uint64
		var r Range
		_, scanErr := fmt.Sscanf(name, nameFormat, &fileNonce, &r.Start, &r.End, &number)
		if scanErr != nil || name != fmt.Sprintf(nameFormat, fileNonce, r.Start, r.End, number) {
			continue
		}
		// The names are sorted.
		if nonce == 0 {
			nonce, offsets = fileNonce, r
		} else if fileNonce == nonce {
			offsets.End = max(offsets.End, r.End)
		}
	}
	return nonce, offsets, err
}
