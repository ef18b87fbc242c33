package keyindex

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

var (
	// ErrCorrupt means that a key file is damaged, missing, or of another log, history, range or version.
	ErrCorrupt = errors.New("key file is corrupt")
	// ErrNotCovered means that no undamaged file has a part of a range. Write or import that part.
	ErrNotCovered = errors.New("key files do not cover the range")
	// ErrInvalidArgument means that the call was refused and has changed nothing.
	ErrInvalidArgument = errors.New("invalid argument")
)

// Options configures a Set.
type Options struct {
	FS        vfs.FS
	Scheduler *iosched.Scheduler
	// MemoryBudget has the bytes for the block indexes and filters of all sets that share it. Nil means no limit.
	MemoryBudget *semaphore.Weighted
	// Path is the log's own directory. The first file creates it. Its parent must then exist and be durable.
	Path string
	// CreateParent, unless it is nil, ensures that.
	CreateParent func() error
	Log          ids.LogID
	// Nonce is sequencer.State.KeyFileNonce. Files with another in Path are neither used nor removed.
	Nonce uint64

	// partitionKeyCount is below maxPartitionKeyCount only in tests.
	partitionKeyCount int
}

// Set is the key files of one history of one log. Only one Set may use them at a time.
type Set struct {
	options    Options
	lastNumber atomic.Uint64
	residency  atomic.Int32
	// floor is the last argument of RemoveExpiredFiles.
	floor atomic.Uint64
	// isDirectoryDurable is false if the next file must create options.Path first.
	isDirectoryDurable atomic.Bool

	// mutex guards garbagePaths and the replacement of files. It is never held during I/O.
	mutex sync.Mutex
	// files is immutable, and sorted by start and number. The names of those that Open did not find are durable.
	files atomic.Pointer[[]*file]
	// garbagePaths has the incomplete files that Open found, and the files whose removal has failed.
	garbagePaths []string

	// directoryMutex is held during a sync of the directory, and guards syncErr.
	directoryMutex iolock.Mutex
	// syncErr is the first failure of such a sync, after which a second one proves nothing.
	syncErr error
	// areNamesDurable is false until the first sync, because the previous process may have ended just after a rename.
	areNamesDurable atomic.Bool

	compactionMutex iolock.Mutex

	// markerMutex guards markerName, which is empty until the directory has a marker. See range_marker.go.
	markerMutex iolock.Mutex
	markerName  string
}

// Open lists options.Path, and reads and changes no file.
func Open(options Options) (*Set, error) {
	options.Scheduler = cmp.Or(options.Scheduler, iosched.New())
	options.MemoryBudget = cmp.Or(options.MemoryBudget, semaphore.NewWeighted(math.MaxInt64))
	options.partitionKeyCount = cmp.Or(options.partitionKeyCount, maxPartitionKeyCount)
	names, err := options.FS.List(options.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &Set{options: options}
	s.markerName, _, _ = findMarker(names)
	var files []*file
	for _, name := range names {
		finalName, isTemporary := strings.CutSuffix(name, temporarySuffix)
		f := s.parseFileName(finalName)
		if f == nil {
			continue
		}
		s.lastNumber.Store(max(s.lastNumber.Load(), f.number))
		if isTemporary {
			s.garbagePaths = append(s.garbagePaths, filepath.Join(options.Path, name))
		} else {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, compareFiles)
	s.files.Store(&files)
	s.areNamesDurable.Store(len(files) == 0)
	// A directory with a file was made durable before that file was created.
	s.isDirectoryDurable.Store(len(files) > 0)
	return s, nil
}

func compareFiles(a, b *file) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.number, b.number))
}

func (s *Set) getFiles() []*file { return *s.files.Load() }

func (s *Set) listUndamagedFiles() []*file {
	return slices.DeleteFunc(slices.Clone(s.getFiles()), (*file).isDamaged)
}

func (s *Set) publishFile(f *file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := slices.Clone(s.getFiles())
	index, _ := slices.BinarySearchFunc(files, f, compareFiles)
	files = slices.Insert(files, index, f)
	s.files.Store(&files)
}

// discardFile takes f out of the set, and leaves its removal to removeGarbage.
func (s *Set) discardFile(f *file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := slices.DeleteFunc(slices.Clone(s.getFiles()), func(other *file) bool { return other == f })
	s.files.Store(&files)
	f.isRemoved.Store(true)
	s.releaseExcessMemory(f)
	s.garbagePaths = append(s.garbagePaths, f.path)
}

func (s *Set) addGarbage(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.garbagePaths = append(s.garbagePaths, path)
}

// removeGarbage does not sync the directory. A file that a power loss brings back is still correct, and is removed again.
func (s *Set) removeGarbage(ctx context.Context, class iosched.Class) error {
	s.mutex.Lock()
	paths := s.garbagePaths
	s.garbagePaths = nil
	s.mutex.Unlock()
	var errs []error
	for _, path := range paths {
		err := s.options.Scheduler.Run(ctx, class, vfs.BlockBytes, func() error { return s.options.FS.Remove(path) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.addGarbage(path)
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func (s *Set) syncDirectory(runRequest requestRunner) error {
	// The lock is taken inside the request, so that no class waits for the grant of another.
	return runRequest(vfs.BlockBytes, func() error {
		s.directoryMutex.Lock()
		defer s.directoryMutex.Unlock()
		if s.syncErr == nil {
			s.syncErr = s.options.FS.SyncDirectory(s.options.Path)
		}
		if s.syncErr == nil {
			s.areNamesDurable.Store(true)
		}
		return s.syncErr
	})
}

// syncInheritedNames makes the files that Open found durable.
func (s *Set) syncInheritedNames(ctx context.Context, class iosched.Class) error {
	if s.areNamesDurable.Load() {
		return nil
	}
	return s.syncDirectory(s.newScheduledRunner(ctx, class))
}
