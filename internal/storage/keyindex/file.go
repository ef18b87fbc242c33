package keyindex

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// nameFormat has the nonce, the range's start and end, and the file's number.
	nameFormat      = "%016x-%016x-%016x-%x.keyindex"
	temporarySuffix = ".tmp"
)

// ErrRemoved means that a file has left its Set during the call, which must choose its files again. Only ScanKeys returns it.
var ErrRemoved = errors.New("key file was removed")

// file is one key file of a Set.
type file struct {
	identity
	// number is local to the replica. It tells a replacement from the file of the same range that it replaces.
	number uint64
	path   string

	// footer is nil until the first read.
	footer atomic.Pointer[footer]
	// damage is nil unless a read has returned ErrCorrupt.
	damage    atomic.Pointer[error]
	isRemoved atomic.Bool

	indexes residentSections[[]byte]
	filters residentSections[filter]
}

func (s *Set) newFile(offsets Range, number uint64) *file {
	name := fmt.Sprintf(nameFormat, s.options.Nonce, offsets.Start, offsets.End, number)
	return &file{identity: identity{s.options.Log, s.options.Nonce, offsets}, number: number, path: filepath.Join(s.options.Path, name)}
}

// parseFileName returns nil unless name is that of a key file of the history of s.
func (s *Set) parseFileName(name string) *file {
	var nonce, number uint64
	var offsets Range
	if _, err := fmt.Sscanf(name, nameFormat, &nonce, &offsets.Start, &offsets.End, &number); err != nil {
		return nil
	}
	if parsed := s.newFile(offsets, number); filepath.Base(parsed.path) == name && offsets.Start < offsets.End {
		return parsed
	}
	return nil
}

func (f *file) isDamaged() bool { return f.damage.Load() != nil }

// recordError marks f as damaged if err, from reading it, means that data is lost. It returns the error for the caller.
func (f *file) recordError(err error) error {
	switch {
	case err == nil:
		return nil
	case f.isRemoved.Load():
		return ErrRemoved
	case errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	wrapped := fmt.Errorf("%s: %w", f.path, err)
	if errors.Is(err, ErrCorrupt) {
		f.damage.Store(&wrapped)
	}
	return wrapped
}
