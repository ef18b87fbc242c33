package vfs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// ErrPowerLoss is the result of every operation on a FaultFS after PowerLoss.
var ErrPowerLoss = errors.New("injected power loss")

// Calls share a limited disk rate in units of 1/rateChunkDivisor s, so that a large call delays a small one by only
// one unit.
const (
	rateChunkDivisor = 500
	minBurstBytes    = 128 << 10
)

// Faults lists the disk faults that a FaultFS injects. The zero value injects none.
type Faults struct {
	// FsyncDelay is added to every Sync, SyncDirectory and SyncAll.
	FsyncDelay time.Duration
	// DiskRate limits the bytes read and written per second, over all files and as if there were no page cache.
	// Zero means no limit.
	DiskRate int64
	// DiskFull leaves no free space: extending a file fails with ErrNoSpace. Overwrites succeed, and space
	// that is freed afterwards can be used again.
	DiskFull bool
}

// faultSettings is one value of Faults with the state that belongs to it.
type faultSettings struct {
	Faults
	limiter    *rate.Limiter
	chunkBytes int
	// lifetime ends when the settings are replaced, which ends the delays in progress.
	lifetime context.Context
	cancel   context.CancelFunc
}

// FaultFS wraps an FS, injects Faults and can undo unsynced changes. With no faults set, an append or a
// write to a Recycled file costs no extra system call and no copy.
type FaultFS struct {
	inner    FS
	settings atomic.Pointer[faultSettings]
	// freeBytes is the space that was freed since DiskFull was set.
	freeBytes atomic.Int64
	// largeWriteFile is the Recycled file that last had a write above maxKeptWriteBytes.
	largeWriteFile atomic.Pointer[fileState]

	// powerMutex is held for reading by each change and for writing by PowerLoss.
	powerMutex   sync.RWMutex
	hasLostPower atomic.Bool
	unsynced     unsyncedChanges
}

// NewFaultFS returns a wrapper of inner with no faults set. Existing files count as durable.
func NewFaultFS(inner FS) *FaultFS {
	f := &FaultFS{inner: inner, unsynced: newUnsyncedChanges()}
	f.SetFaults(Faults{})
	return f
}

// SetFaults replaces the faults and ends the delays in progress.
func (f *FaultFS) SetFaults(faults Faults) {
	settings := &faultSettings{Faults: faults}
	settings.lifetime, settings.cancel = context.WithCancel(context.Background())
	if faults.DiskRate > 0 {
		// A burst of 20 ms compensates for sleeps that last too long.
		settings.limiter = rate.NewLimiter(rate.Limit(faults.DiskRate), max(minBurstBytes, int(faults.DiskRate/50)))
		settings.chunkBytes = max(int(faults.DiskRate/rateChunkDivisor), BlockBytes)
	}
	if previous := f.settings.Load(); previous == nil || !previous.DiskFull {
		f.freeBytes.Store(0)
	}
	if previous := f.settings.Swap(settings); previous != nil {
		previous.cancel()
	}
}

// Faults returns the faults in effect.
func (f *FaultFS) Faults() Faults { return f.settings.Load().Faults }

// PowerLoss undoes every unsynced write, extension and creation in the inner FS. Removals, renames and
// truncations stay, which is one of the outcomes that a real power loss permits. Every later operation, and
// every sync in progress, fails with ErrPowerLoss. The caller should then exit.
func (f *FaultFS) PowerLoss() error {
	f.powerMutex.Lock()
	defer f.powerMutex.Unlock()
	if f.hasLostPower.Swap(true) {
		return nil
	}
	f.settings.Load().cancel()
	return f.unsynced.undo(f.inner)
}

// runPowered runs action entirely before PowerLoss, or not at all.
func (f *FaultFS) runPowered(action func() error) error {
	f.powerMutex.RLock()
	defer f.powerMutex.RUnlock()
	if f.hasLostPower.Load() {
		return ErrPowerLoss
	}
	return action()
}

// runSync delays and runs syncInner, and then calls markSynced unless power was lost meanwhile.
func (f *FaultFS) runSync(syncInner func() error, markSynced func()) error {
	if settings := f.settings.Load(); settings.FsyncDelay > 0 {
		select {
		case <-time.After(settings.FsyncDelay):
		case <-settings.lifetime.Done():
		}
	}
	err := syncInner()
	return f.runPowered(func() error {
		if err == nil {
			markSynced()
		}
		return err
	})
}

func (f *FaultFS) waitForRate(sizeBytes int) {
	for sizeBytes > 0 {
		settings := f.settings.Load()
		if settings.limiter == nil {
			return
		}
		// The only error is the end of the settings' lifetime.
		_ = settings.limiter.WaitN(settings.lifetime, min(sizeBytes, settings.chunkBytes))
		sizeBytes -= settings.chunkBytes
	}
}

// takeSpace accounts for a file that grows by growthBytes, or shrinks if that is negative.
func (f *FaultFS) takeSpace(path string, growthBytes int64) error {
	if f.Faults().DiskFull && f.freeBytes.Add(-growthBytes) < 0 && growthBytes > 0 {
		f.freeBytes.Add(growthBytes)
		return &fs.PathError{Op: "write", Path: path, Err: ErrNoSpace}
	}
	return nil
}

// measureTree returns the size of the files at and under path.
func (f *FaultFS) measureTree(path string) int64 {
	info, _ := f.inner.Stat(path)
	if !info.IsDirectory {
		return info.Size
	}
	var sizeBytes int64
	names, _ := f.inner.List(path)
	for _, name := range names {
		sizeBytes += f.measureTree(filepath.Join(path, name))
	}
	return sizeBytes
}

// runRemoval runs an action that removes or replaces whatever is at path.
func (f *FaultFS) runRemoval(path string, action func() error) error {
	return f.runPowered(func() error {
		var sizeBytes int64
		if f.Faults().DiskFull {
			sizeBytes = f.measureTree(path)
		}
		if err := action(); err != nil {
			return err
		}
		return f.takeSpace(path, -sizeBytes)
	})
}

// Open implements FS.
func (f *FaultFS) Open(path string, flags Flags) (File, error) {
	file := &faultFile{fileSystem: f, path: filepath.Clean(path), flags: flags}
	err := f.runPowered(func() (err error) {
		info, statErr := f.inner.Stat(path)
		file.File, err = f.inner.Open(path, flags&^Truncate|writeFlag(flags))
		if err != nil {
			return err
		}
		if statErr != nil {
			f.unsynced.addCreation(file.path)
		}
		file.state = f.unsynced.openFile(file.path, info.Size)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if flags&Truncate != 0 {
		if err := file.Truncate(0); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func writeFlag(flags Flags) Flags {
	if flags.isWritable() {
		return ReadWrite
	}
	return ReadOnly
}

// MkdirAll implements FS.
func (f *FaultFS) MkdirAll(directory string) error {
	return f.runPowered(func() error {
		for path := filepath.Clean(directory); path != filepath.Dir(path); path = filepath.Dir(path) {
			if _, err := f.inner.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				break
			}
			f.unsynced.addCreation(path)
		}
		return f.inner.MkdirAll(directory)
	})
}

// Rename implements FS.
func (f *FaultFS) Rename(oldPath, newPath string) error {
	return f.runRemoval(newPath, func() error {
		info, _ := f.inner.Stat(oldPath)
		err := f.inner.Rename(oldPath, newPath)
		if err == nil {
			f.unsynced.movePaths(filepath.Clean(newPath), "", info.IsDirectory)
			f.unsynced.movePaths(filepath.Clean(oldPath), filepath.Clean(newPath), info.IsDirectory)
		}
		return err
	})
}

// Link implements FS.
func (f *FaultFS) Link(oldPath, newPath string) error {
	return f.runPowered(func() error {
		err := f.inner.Link(oldPath, newPath)
		if err == nil {
			f.unsynced.addCreation(filepath.Clean(newPath))
		}
		return err
	})
}

// Remove implements FS.
func (f *FaultFS) Remove(path string) error { return f.removePath(path, f.inner.Remove) }

// RemoveAll implements FS.
func (f *FaultFS) RemoveAll(path string) error { return f.removePath(path, f.inner.RemoveAll) }

func (f *FaultFS) removePath(path string, remove func(string) error) error {
	return f.runRemoval(path, func() error {
		info, _ := f.inner.Stat(path)
		err := remove(path)
		if err == nil {
			f.unsynced.movePaths(filepath.Clean(path), "", info.IsDirectory)
		}
		return err
	})
}

// SyncDirectory implements FS.
func (f *FaultFS) SyncDirectory(directory string) error {
	markSynced := f.unsynced.beginDirectorySync(filepath.Clean(directory))
	return f.runSync(func() error { return f.inner.SyncDirectory(directory) }, markSynced)
}

// SyncAll implements FS.
func (f *FaultFS) SyncAll(directory string) error {
	return f.runSync(func() error { return f.inner.SyncAll(directory) }, f.unsynced.beginFullSync())
}

// List implements FS.
func (f *FaultFS) List(directory string) (names []string, err error) {
	err = f.runPowered(func() error {
		names, err = f.inner.List(directory)
		return err
	})
	return names, err
}

// Stat implements FS.
func (f *FaultFS) Stat(path string) (info FileInfo, err error) {
	err = f.runPowered(func() error {
		info, err = f.inner.Stat(path)
		return err
	})
	return info, err
}

// Lock implements FS.
func (f *FaultFS) Lock(path string) (io.Closer, error) { return f.inner.Lock(path) }

// Usage implements FS.
func (f *FaultFS) Usage(directory string) (Usage, error) {
	usage, err := f.inner.Usage(directory)
	if f.Faults().DiskFull {
		usage.FreeBytes = min(usage.FreeBytes, max(f.freeBytes.Load(), 0))
	}
	return usage, err
}
