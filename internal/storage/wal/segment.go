package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	metadataFileName  = "metadata"
	segmentNameFormat = "segment-%06d"
	segmentFlags      = vfs.ReadWrite | vfs.Direct | vfs.Recycled | vfs.NoCopyOnWrite
)

// segment is one file of the WAL, either in use or spare.
type segment struct {
	file          vfs.File
	pageCache     pageCache
	path          string
	inode         uint64
	capacityBytes int64
	// blockChecksums has the known contents; see recordBlocks. It belongs to the goroutine that may write the file.
	blockChecksums []uint64
	// scannedBytes is the length of the prefix that has been read, in a file that Open found.
	scannedBytes int64
	// readerCount delays the reuse or removal of a retired segment. It increases only under index.mutex.
	readerCount atomic.Int32

	// index.mutex guards the remaining fields while the segment is in use.
	sequence  uint32
	usedBytes int64
	liveBytes int64
	spanCount int64
}

func formatSegmentPath(directory string, number int) string {
	return filepath.Join(directory, fmt.Sprintf(segmentNameFormat, number))
}

// parseSegmentName returns the number in a segment's file name, or false for any other name.
func parseSegmentName(name string) (int, bool) {
	var number int
	_, err := fmt.Sscanf(name, "segment-%d", &number)
	return number, err == nil && name == fmt.Sprintf(segmentNameFormat, number)
}

func openSegment(fileSystem vfs.FS, path string, flags vfs.Flags) (*segment, error) {
	file, err := fileSystem.Open(path, segmentFlags|flags)
	if err != nil {
		return nil, err
	}
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buffered, err := fileSystem.Open(path, vfs.ReadOnly|vfs.NoReadahead)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	capacityBytes := vfs.AlignDown(min(info.Size, 2*maxFrameBytes))
	return &segment{
		file: file, pageCache: pageCache{file: buffered}, path: path, inode: info.Inode, capacityBytes: capacityBytes,
	}, nil
}

func (s *segment) close() error { return errors.Join(s.file.Close(), s.pageCache.file.Close()) }

// readRange returns the aligned range [start, end) of the file, in buffer if it is large enough.
func (s *segment) readRange(buffer []byte, start, end int64) ([]byte, error) {
	if int64(cap(buffer)) < end-start {
		buffer = vfs.NewAlignedBuffer(int(end - start))
	}
	buffer = buffer[:end-start]
	count, err := s.file.ReadAt(buffer, start)
	if count == len(buffer) {
		return buffer, nil
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: segment is too short: path=%s expectedBytes=%d", ErrCorrupt, s.path, end)
	}
	return nil, markUnreadable(err)
}

// markUnreadable makes the error of a read match ErrCorrupt if the disk has lost the data.
func markUnreadable(err error) error {
	if vfs.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// notify wakes the goroutine that waits on channel, which has a capacity of 1.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
