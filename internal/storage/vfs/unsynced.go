package vfs

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// maxSavedBytes bounds the old contents that are kept for one file between syncs.
const maxSavedBytes = 16 << 20

// unsyncedChanges is the undo log of a FaultFS. Each begin...Sync method returns a function that marks as
// durable exactly the changes that were complete when the sync began.
type unsyncedChanges struct {
	// mutex is acquired before any fileState.mutex.
	mutex iolock.Mutex
	// files holds the files that are open or have unsynced changes.
	files map[string]*fileState
	// creations holds, by parent directory, the paths whose directory entry is not durable.
	creations map[string]map[string]struct{}
}

type fileState struct {
	// path and handleCount are guarded by unsyncedChanges.mutex.
	path        string
	handleCount int

	// mutex is held during a write.
	mutex                  iolock.Mutex
	sizeBytes, syncedBytes int64
	// shrinkCount tells a sync that the file was truncated since it began.
	shrinkCount int
	overwrites  []overwrite
	// syncedCount is the number of overwrites that have been removed from the front of overwrites.
	syncedCount int
	savedBytes  int
	// lastWrite is the data of the last write to a Recycled file, at lastWriteOffset.
	lastWrite       []byte
	lastWriteOffset int64
}

// overwrite is a write to existing bytes. Zeros follow oldData up to sizeBytes.
type overwrite struct {
	offset    int64
	sizeBytes int
	oldData   []byte
}

func newUnsyncedChanges() unsyncedChanges {
	return unsyncedChanges{files: map[string]*fileState{}, creations: map[string]map[string]struct{}{}}
}

// setSize requires s.mutex.
func (s *fileState) setSize(sizeBytes int64) {
	if sizeBytes < s.sizeBytes {
		s.shrinkCount++
	}
	s.sizeBytes = sizeBytes
	s.syncedBytes = min(s.syncedBytes, sizeBytes)
}

func (s *fileState) isDirty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sizeBytes != s.syncedBytes || len(s.overwrites) > 0
}

func (s *fileState) beginSync() (markSynced func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizeBytes := s.sizeBytes
	shrinkCount := s.shrinkCount
	overwriteCount := s.syncedCount + len(s.overwrites)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if shrinkCount != s.shrinkCount {
			sizeBytes = min(sizeBytes, s.sizeBytes)
		}
		s.syncedBytes = max(s.syncedBytes, sizeBytes)
		count := max(overwriteCount-s.syncedCount, 0)
		for _, change := range s.overwrites[:count] {
			s.savedBytes -= len(change.oldData)
		}
		s.overwrites = slices.Delete(s.overwrites, 0, count)
		s.syncedCount += count
	}
}

func (u *unsyncedChanges) openFile(path string, sizeBytes int64) *fileState {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	state := u.files[path]
	if state == nil {
		state = &fileState{path: path, sizeBytes: sizeBytes, syncedBytes: sizeBytes}
		u.files[path] = state
	}
	state.handleCount++
	return state
}

func (u *unsyncedChanges) closeFile(state *fileState) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	state.handleCount--
	u.maybeForgetFile(state)
}

func (u *unsyncedChanges) maybeForgetFile(state *fileState) {
	if state.handleCount == 0 && u.files[state.path] == state && !state.isDirty() {
		delete(u.files, state.path)
	}
}

func (u *unsyncedChanges) addCreation(path string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	directory := filepath.Dir(path)
	if u.creations[directory] == nil {
		u.creations[directory] = map[string]struct{}{}
	}
	u.creations[directory][path] = struct{}{}
}

// movePaths follows a rename of oldPath, or its removal if newPath is empty. Either makes the directory
// entries at and under oldPath durable.
func (u *unsyncedChanges) movePaths(oldPath, newPath string, isDirectory bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	prefix := oldPath + string(filepath.Separator)
	isMoved := func(path string) bool { return path == oldPath || strings.HasPrefix(path, prefix) }
	delete(u.creations[filepath.Dir(oldPath)], oldPath)
	if !isDirectory {
		u.moveFile(oldPath, newPath)
		return
	}
	maps.DeleteFunc(u.creations, func(directory string, _ map[string]struct{}) bool { return isMoved(directory) })
	for path := range u.files {
		if isMoved(path) && newPath == "" {
			u.moveFile(path, "")
		} else if isMoved(path) {
			u.moveFile(path, newPath+path[len(oldPath):])
		}
	}
}

// moveFile requires u.mutex.
func (u *unsyncedChanges) moveFile(oldPath, newPath string) {
	state := u.files[oldPath]
	delete(u.files, oldPath)
	if state != nil && newPath != "" {
		state.path, u.files[newPath] = newPath, state
	}
}

func (u *unsyncedChanges) beginDirectorySync(directory string) (markSynced func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	paths := slices.Collect(maps.Keys(u.creations[directory]))
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, path := range paths {
			delete(u.creations[directory], path)
		}
		if len(u.creations[directory]) == 0 {
			delete(u.creations, directory)
		}
	}
}

func (u *unsyncedChanges) beginFullSync() (markSynced func()) {
	u.mutex.Lock()
	states := slices.Collect(maps.Values(u.files))
	directories := slices.Collect(maps.Keys(u.creations))
	u.mutex.Unlock()
	states = slices.DeleteFunc(states, func(state *fileState) bool { return !state.isDirty() })
	var marks []func()
	for _, state := range states {
		marks = append(marks, state.beginSync())
	}
	for _, directory := range directories {
		marks = append(marks, u.beginDirectorySync(directory))
	}
	return func() {
		for _, mark := range marks {
			mark()
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, state := range states {
			u.maybeForgetFile(state)
		}
	}
}

// undo reverts the changes in inner. No change may be in progress.
func (u *unsyncedChanges) undo(inner FS) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var errs []error
	for _, state := range u.files {
		if state.isDirty() {
			errs = append(errs, state.undo(inner))
		}
	}
	for _, paths := range u.creations {
		for path := range paths {
			errs = append(errs, inner.RemoveAll(path))
		}
	}
	return errors.Join(errs...)
}

func (s *fileState) undo(inner FS) error {
	file, err := inner.Open(s.path, ReadWrite)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var errs []error
	for _, change := range slices.Backward(s.overwrites) {
		change.oldData = append(change.oldData, make([]byte, change.sizeBytes-len(change.oldData))...)
		_, err := file.WriteAt(change.oldData, change.offset)
		errs = append(errs, err)
	}
	return errors.Join(append(errs, file.Truncate(s.syncedBytes), file.Close())...)
}
