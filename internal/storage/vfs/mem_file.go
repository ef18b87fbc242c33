package vfs

import (
	"io"
	"io/fs"
	"syscall"
	"unsafe"
)

// memFile is an open file of a MemFS, whose mutex guards it.
type memFile struct {
	fileSystem *MemFS
	node       *memNode
	path       string
	flags      Flags
	isClosed   bool
	holdsLock  bool
}

func (f *memFile) run(operation Operation, action func() error) error {
	return f.fileSystem.run(operation, f.path, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		if (operation == OpWrite || operation == OpTruncate) && !f.flags.isWritable() {
			return syscall.EBADF
		}
		return action()
	})
}

func (f *memFile) isValidRange(buffer []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	isAligned := (address|uintptr(len(buffer))|uintptr(offset))%BlockBytes == 0
	return offset >= 0 && (isAligned || len(buffer) == 0 || f.flags&Direct == 0)
}

func (f *memFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.run(OpRead, func() error {
		if !f.isValidRange(buffer, offset) {
			return syscall.EINVAL
		}
		if err := f.node.checkReadable(offset, offset+int64(len(buffer))); err != nil {
			return err
		}
		count = f.node.data.readAt(buffer, int(offset))
		if count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *memFile) WriteAt(buffer []byte, offset int64) (count int, err error) {
	err = f.run(OpWrite, func() error {
		if !f.isValidRange(buffer, offset) {
			return syscall.EINVAL
		}
		if len(buffer) == 0 {
			return nil
		}
		end := int(offset) + len(buffer)
		if err := f.node.replaceUnreadableBlocks(offset, int64(end)); err != nil {
			return err
		}
		f.node.unsyncedWrites = append(f.node.unsyncedWrites, byteRange{int(offset), end})
		if end > f.node.data.sizeBytes {
			f.node.resize(end)
		}
		f.node.markDirty(int(offset), end)
		f.node.data.writeAt(buffer, int(offset))
		count = len(buffer)
		return nil
	})
	return count, err
}

func (f *memFile) Size() (sizeBytes int64, err error) {
	err = f.run("", func() error {
		sizeBytes = int64(f.node.data.sizeBytes)
		return nil
	})
	return sizeBytes, err
}

func (f *memFile) Truncate(sizeBytes int64) error {
	return f.run(OpTruncate, func() error {
		f.node.resize(int(sizeBytes))
		return nil
	})
}

func (f *memFile) Allocate(sizeBytes int64) error {
	return f.run(OpWrite, func() error {
		f.node.resize(max(int(sizeBytes), f.node.data.sizeBytes))
		return nil
	})
}

func (f *memFile) FindUnwrittenOffset(int64) (int64, bool) { return 0, false }

func (f *memFile) Sync() error {
	return f.run(OpSync, func() error {
		f.node.sync(false)
		return nil
	})
}

func (f *memFile) CheckWriteback() error { return f.run(OpRead, func() error { return nil }) }

func (f *memFile) AppendBlocks(buffers [][]byte, offset int64) error {
	offset = AlignDown(offset)
	for _, buffer := range buffers {
		if _, err := f.WriteAt(buffer, offset); err != nil {
			return err
		}
		offset += int64(len(buffer))
	}
	return nil
}

func (f *memFile) Prefetch(_, _ int64) {}

func (f *memFile) SetProcessorRelease(bool) {}

func (f *memFile) Close() error {
	return f.run("", func() error {
		f.isClosed = true
		if f.holdsLock {
			f.node.isLocked = false
		}
		return nil
	})
}
