package disk

import "github.com/saltmarsh/weir/internal/storage/vfs"

// file is an open file of a Mount.
type file struct {
	vfs.File
	mount *Mount
	path  string
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mount.waitForDisk(len(buffer), false)
	return runQuery(f.mount, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.mount.waitForDisk(len(data), false)
	count := 0
	err := f.runExtension(offset+int64(len(data)), func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	if err == nil && f.mount.hooks.AfterWrite != nil {
		f.mount.hooks.AfterWrite(Write{Path: f.path, Offset: offset, Data: data})
	}
	return count, err
}

func (f *file) AppendBlocks(buffers [][]byte, offset int64) error {
	sizeBytes := 0
	for _, buffer := range buffers {
		sizeBytes += len(buffer)
	}
	f.mount.waitForDisk(sizeBytes, false)
	return f.runExtension(vfs.AlignDown(offset)+int64(sizeBytes), func() error { return f.File.AppendBlocks(buffers, offset) })
}

func (f *file) Truncate(sizeBytes int64) error {
	return f.runExtension(sizeBytes, func() error { return f.File.Truncate(sizeBytes) })
}

func (f *file) Allocate(sizeBytes int64) error {
	return f.runExtension(sizeBytes, func() error { return f.File.Allocate(sizeBytes) })
}

func (f *file) Sync() error { return f.mount.runSync(f.File.Sync) }
