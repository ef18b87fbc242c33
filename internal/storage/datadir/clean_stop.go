package datadir

import (
	"fmt"
	"hash/crc32"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	cleanStopFormatVersion = 1
	cleanStopLayout        = "v%d disk=%s position=%d inode=%d btime=%d"
)

// cleanStop is the content of the file clean-stop.
type cleanStop struct {
	diskID      string
	walPosition uint64
	// inode and birthTimeNanos are those of the file itself.
	inode          uint64
	birthTimeNanos int64
}

func (c cleanStop) encode() string {
	fields := fmt.Sprintf(cleanStopLayout, cleanStopFormatVersion, c.diskID, c.walPosition, c.inode, c.birthTimeNanos)
	return fmt.Sprintf("%s checksum=%d\n", fields, crc32.ChecksumIEEE([]byte(fields)))
}

// SaveCleanStop records that the WAL of diskID was closed at walPosition.
func (d *Directory) SaveCleanStop(diskID string, walPosition uint64) error {
	return d.replaceSelfDescribingFile(cleanStopFileName, func(self vfs.FileInfo) string {
		return cleanStop{diskID, walPosition, self.Inode, self.BirthTimeNanos}.encode()
	})
}

// RemoveCleanStop must succeed before the node acknowledges a write. It needs no free space.
func (d *Directory) RemoveCleanStop() error { return d.removeFile(cleanStopFileName) }

// loadCleanStop reports false if the file is missing or damaged.
func (d *Directory) loadCleanStop() (stop cleanStop, isValid bool) {
	data, err := d.readFile(cleanStopFileName)
	if err != nil {
		return stop, false
	}
	_, err = fmt.Sscanf(string(data), cleanStopLayout,
		new(int), &stop.diskID, &stop.walPosition, &stop.inode, &stop.birthTimeNanos)
	return stop, err == nil && stop.encode() == string(data)
}
