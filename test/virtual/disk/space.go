package disk

import (
	"io/fs"
	"math"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// SetFull limits the capacity to the current size of the files, or removes that limit. Overwrites succeed on a full
// disk, and freed space can be used again. Unlike vfs.Faults.DiskFull, the limit outlasts the process.
func (d *Disk) SetFull(isFull bool) {
	var capacityBytes *int64
	if isFull {
		capacityBytes = new(d.measureFiles())
	}
	d.capacityBytes.Store(capacityBytes)
}

func (d *Disk) measureFiles() (sizeBytes int64) {
	for _, path := range d.ListFiles("/") {
		info, _ := d.Files().Stat(path) // A file that has just been removed has size 0.
		sizeBytes += info.Size
	}
	return sizeBytes
}

func (d *Disk) computeFreeBytes() int64 {
	capacityBytes := d.capacityBytes.Load()
	if capacityBytes == nil {
		return math.MaxInt64
	}
	return max(*capacityBytes-d.measureFiles(), 0)
}

// runExtension runs change, which makes the file at least endBytes long, if the disk has space for that.
func (f *file) runExtension(endBytes int64, change func() error) error {
	return f.mount.runChange(func() error {
		sizeBytes, err := f.Size()
		if err == nil && endBytes > sizeBytes && endBytes-sizeBytes > f.mount.disk.computeFreeBytes() {
			return &fs.PathError{Op: "write", Path: f.path, Err: vfs.ErrNoSpace}
		}
		return change()
	})
}
