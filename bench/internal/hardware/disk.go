//go:build linux

package hardware

import (
	"crypto/rand"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// writePattern is how a file is written. An overwrite changes no metadata, so its fdatasync is cheaper.
type writePattern struct {
	isDirect, isOverwrite bool
	// wrapBytes, if not 0, is the size at which a growing file is overwritten from its start.
	wrapBytes int64
}

func (p writePattern) String() string {
	mode := "buffered"
	extent := "growing"
	if p.isDirect {
		mode = "O_DIRECT"
	}
	if p.isOverwrite {
		extent = "pre-written"
	}
	return mode + " " + extent
}

// writeTest has writerCount goroutines, each with one file for each of patterns. An operation writes
// writeBytes to each of the goroutine's files in turn, and syncs it.
type writeTest struct {
	patterns                []writePattern
	writerCount, writeBytes int
	duration                time.Duration
}

// getWriteBuffer returns the same kind of memory that weir writes from, which some disks take twice as fast
// as ordinary pages. Random contents defeat compression and zero detection.
var getWriteBuffer = sync.OnceValue(func() []byte {
	buffer := vfs.NewAlignedBuffer(LargeWriteBytes)
	_, _ = rand.Read(buffer) // It never fails.
	return buffer
})

// measureWrites counts writeBytes for each operation, whatever the number of patterns.
func measureWrites(options Options, test writeTest) (Measurement, error) {
	directory, err := os.MkdirTemp(options.Directory, "roofline-")
	if err != nil {
		return Measurement{}, err
	}
	defer os.RemoveAll(directory)
	buffer := getWriteBuffer()

	fileBytes := options.FileBytes / LargeWriteBytes * LargeWriteBytes
	var operations []func() error
	for writerIndex := range test.writerCount {
		files := make([]*os.File, len(test.patterns))
		for index, pattern := range test.patterns {
			files[index], err = createFile(fmt.Sprintf("%s/%d-%d", directory, writerIndex, index), pattern, buffer,
				fileBytes)
			if err != nil {
				return Measurement{}, err
			}
			defer files[index].Close()
		}
		var writtenBytes int64
		operations = append(operations, func() error {
			for index, file := range files {
				position := writtenBytes
				if pattern := test.patterns[index]; pattern.isOverwrite {
					position %= fileBytes
				} else if pattern.wrapBytes > 0 {
					position %= pattern.wrapBytes
				}
				if _, err := file.WriteAt(buffer[:test.writeBytes], position); err != nil {
					return err
				}
				if err := syscall.Fdatasync(int(file.Fd())); err != nil {
					return err
				}
			}
			writtenBytes += int64(test.writeBytes)
			return nil
		})
	}
	return measureOperations(test.duration, test.writeBytes, operations...)
}

// createFile fills the file with fileBytes, in units of buffer, if pattern overwrites.
func createFile(path string, pattern writePattern, buffer []byte, fileBytes int64) (*os.File, error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if pattern.isDirect {
		flags |= syscall.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	for position := int64(0); pattern.isOverwrite && position < fileBytes && err == nil; position += int64(len(buffer)) {
		_, err = file.WriteAt(buffer, position)
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("prepare %s: %w", path, err)
	}
	return file, nil
}

// MeasureFreeBytes returns the space that is available in directory.
func MeasureFreeBytes(directory string) (float64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(directory, &disk)
	return float64(disk.Bavail) * float64(disk.Bsize), err
}
