package vfs

import (
	"bytes"
	"errors"
	"io"
)

// maxKeptWriteBytes is the size above which only one file keeps its fileState.lastWrite. One large write for each
// segment of a WAL would fill the node's memory.
const maxKeptWriteBytes = 256 << 10

// faultFile is an open file of a FaultFS.
type faultFile struct {
	File
	fileSystem *FaultFS
	path       string
	flags      Flags
	state      *fileState
}

func (f *faultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.fileSystem.waitForRate(count)
	if f.fileSystem.hasLostPower.Load() {
		// The read may have seen a partly undone file.
		return 0, ErrPowerLoss
	}
	return count, err
}

// runChange runs action, the only change to this file in progress, after it has accounted for the space that
// the file needs at the size that computeSize returns.
func (f *faultFile) runChange(computeSize func(currentBytes int64) int64, action func() error) error {
	return f.fileSystem.runPowered(func() error {
		f.state.mutex.Lock()
		defer f.state.mutex.Unlock()
		sizeBytes := computeSize(f.state.sizeBytes)
		if err := f.fileSystem.takeSpace(f.path, sizeBytes-f.state.sizeBytes); err != nil {
			return err
		}
		err := action()
		if err != nil {
			if actualBytes, sizeErr := f.Size(); sizeErr == nil {
				sizeBytes = actualBytes
			}
		}
		f.state.setSize(sizeBytes)
		return err
	})
}

func (f *faultFile) WriteAt(buffer []byte, offset int64) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	f.fileSystem.waitForRate(len(buffer))
	if f.flags&Recycled != 0 && len(buffer) > maxKeptWriteBytes {
		f.dropOtherLargeWrite()
	}
	end := offset + int64(len(buffer))
	err = f.runChange(func(currentBytes int64) int64 { return max(currentBytes, end) }, func() error {
		if offset < f.state.sizeBytes {
			if err := f.recordOverwrite(offset, len(buffer)); err != nil {
				return err
			}
		}
		if f.flags&Recycled != 0 {
			f.state.lastWriteOffset = offset
			f.state.lastWrite = append(f.state.lastWrite[:0], buffer...)
		}
		count, err = f.File.WriteAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *faultFile) dropOtherLargeWrite() {
	previous := f.fileSystem.largeWriteFile.Swap(f.state)
	if previous != nil && previous != f.state {
		previous.mutex.Lock()
		defer previous.mutex.Unlock()
		previous.lastWrite = nil
	}
}

func (f *faultFile) AppendBlocks(buffers [][]byte, offset int64) error {
	end := AlignDown(offset)
	for _, buffer := range buffers {
		end += int64(len(buffer))
	}
	f.fileSystem.waitForRate(int(end - offset))
	return f.runChange(func(currentBytes int64) int64 { return max(currentBytes, end) }, func() error {
		if offset < f.state.sizeBytes {
			f.state.overwrites = append(f.state.overwrites, overwrite{
				offset: offset, sizeBytes: int(min(end, f.state.sizeBytes) - offset),
			})
		}
		return f.File.AppendBlocks(buffers, offset)
	})
}

func (f *faultFile) recordOverwrite(offset int64, sizeBytes int) error {
	change := overwrite{offset: offset, sizeBytes: sizeBytes}
	if f.flags&Recycled == 0 {
		if f.state.savedBytes+sizeBytes > maxSavedBytes {
			// This write survives a power loss, like one that the kernel has already written back.
			return nil
		}
		change.oldData = NewAlignedBuffer(sizeBytes)
		if _, err := f.File.ReadAt(change.oldData, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	} else if start := offset - f.state.lastWriteOffset; start >= 0 && start < int64(len(f.state.lastWrite)) {
		overlap := f.state.lastWrite[start:]
		change.oldData = bytes.Clone(overlap[:min(len(overlap), sizeBytes)])
	}
	f.state.savedBytes += len(change.oldData)
	f.state.overwrites = append(f.state.overwrites, change)
	return nil
}

func (f *faultFile) Truncate(sizeBytes int64) error {
	return f.runChange(func(int64) int64 { return sizeBytes }, func() error { return f.File.Truncate(sizeBytes) })
}

func (f *faultFile) Allocate(sizeBytes int64) error {
	return f.runChange(func(currentBytes int64) int64 { return max(currentBytes, sizeBytes) },
		func() error { return f.File.Allocate(sizeBytes) })
}

func (f *faultFile) Sync() error { return f.fileSystem.runSync(f.File.Sync, f.state.beginSync()) }

func (f *faultFile) Close() error {
	err := f.File.Close()
	if err == nil {
		f.fileSystem.unsynced.closeFile(f.state)
	}
	return err
}
