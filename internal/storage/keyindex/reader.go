package keyindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// requestRunner calls operation, which transfers sizeBytes, when it may start.
type requestRunner func(sizeBytes int64, operation func() error) error

func (s *Set) newScheduledRunner(ctx context.Context, class iosched.Class) requestRunner {
	return func(sizeBytes int64, operation func() error) error {
		return s.options.Scheduler.Run(ctx, class, sizeBytes, operation)
	}
}

// reader reads one file for one goroutine. It opens the file at its first read. The caller passes errors to file.recordError.
type reader struct {
	file       *file
	fileSystem vfs.FS
	flags      vfs.Flags
	runRequest requestRunner
	handle     vfs.File
	// buffer has the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
}

func newImmediateRunner(ctx context.Context) requestRunner {
	return func(_ int64, operation func() error) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return operation()
	}
}

// newLookupReader returns a reader for small reads, which do not pass through the disk scheduler.
func (s *Set) newLookupReader(ctx context.Context, f *file) *reader {
	return &reader{file: f, fileSystem: s.options.FS, flags: vfs.NoReadahead, runRequest: newImmediateRunner(ctx)}
}

// newBulkReader returns a reader that bypasses the page cache, so that it sees the disk's contents and evicts nothing.
func (s *Set) newBulkReader(ctx context.Context, class iosched.Class, f *file) *reader {
	return &reader{file: f, fileSystem: s.options.FS, flags: vfs.Direct, runRequest: s.newScheduledRunner(ctx, class)}
}

func (r *reader) openHandle() (err error) {
	if r.handle == nil {
		r.handle, err = r.fileSystem.Open(r.file.path, r.flags)
	}
	return err
}

func (r *reader) close() {
	if r.handle != nil {
		_ = r.handle.Close()
	}
}

// readRange returns the bytes [start, end), which are valid until the next read. If it has to read, it buffers the bytes up to
// readaheadEnd too.
func (r *reader) readRange(start, end, readaheadEnd int64) ([]byte, error) {
	if start < r.bufferOffset || end > r.bufferOffset+int64(len(r.buffer)) {
		if err := r.fillBuffer(vfs.AlignDown(start), vfs.AlignUp(max(end, readaheadEnd))); err != nil {
			return nil, err
		}
	}
	return r.buffer[start-r.bufferOffset : end-r.bufferOffset], nil
}

func (r *reader) fillBuffer(start, end int64) error {
	if err := r.openHandle(); err != nil {
		return err
	}
	if int64(cap(r.buffer)) < end-start {
		r.buffer = vfs.NewAlignedBuffer(int(end - start))
	}
	r.buffer = r.buffer[:0]
	r.bufferOffset = start
	for offset := start; offset < end; offset += transferBytes {
		request := r.buffer[offset-start : min(offset+transferBytes, end)-start]
		err := r.runRequest(int64(len(request)), func() error {
			count, err := r.handle.ReadAt(request, offset)
			if count == len(request) {
				return nil
			}
			return err
		})
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the file ends before fileOffset=%d", ErrCorrupt, end)
		} else if err != nil {
			return err
		}
	}
	r.buffer = r.buffer[:end-start]
	return nil
}

// readSection returns the verified contents of s, which are valid until the next read.
func (r *reader) readSection(s section, readaheadEnd int64) ([]byte, error) {
	data, err := r.readRange(s.fileOffset, s.getEnd(), readaheadEnd)
	if err != nil {
		return nil, err
	}
	return r.file.verifySection(data, s)
}

func (r *reader) readIndex(p partition) ([]byte, error) {
	index, err := r.readSection(p.locateIndex(), 0)
	return bytes.Clone(index), err
}

func (r *reader) readFilter(p partition) (filter, error) {
	encoded, err := r.readSection(p.locateFilter(), 0)
	if err != nil {
		return filter{}, err
	}
	return decodeFilter(encoded)
}

// loadFooter reads the footer unless it is in memory.
func (r *reader) loadFooter() (*footer, error) {
	if loaded := r.file.footer.Load(); loaded != nil {
		return loaded, nil
	}
	loaded, err := r.readFooter()
	if err == nil {
		r.file.footer.Store(loaded)
	}
	return loaded, err
}

func (r *reader) readFooter() (*footer, error) {
	if err := r.openHandle(); err != nil {
		return nil, err
	}
	fileBytes, err := r.handle.Size()
	if err != nil {
		return nil, err
	}
	if fileBytes == 0 || fileBytes%vfs.BlockBytes != 0 {
		return nil, fmt.Errorf("%w: fileBytes=%d is not a positive multiple of %d", ErrCorrupt, fileBytes, vfs.BlockBytes)
	}
	trailerSection := section{fileBytes - checksumBytes - trailerBytes, trailerBytes}
	decoded, err := r.readTrailer(trailerSection)
	if err != nil {
		return nil, err
	}
	tableBytes := int64(decoded.PartitionCount) * partitionEntryBytes
	table := section{trailerSection.fileOffset - checksumBytes - tableBytes, tableBytes}
	if table.fileOffset < int64(decoded.PartitionCount) {
		return nil, fmt.Errorf("%w: partitionCount=%d exceeds fileBytes=%d", ErrCorrupt, decoded.PartitionCount, fileBytes)
	}
	result := &footer{lastKey: decodeKey(decoded.LastKey[:], 0), fileBytes: fileBytes}
	result.partitions, err = r.readPartitionTable(table)
	if err != nil {
		return nil, err
	}
	for _, p := range result.partitions {
		result.keyCount += uint64(p.KeyCount)
	}
	return result, nil
}

func (r *reader) readTrailer(s section) (decoded trailer, err error) {
	data, err := r.readRange(s.fileOffset, s.getEnd(), 0)
	if err != nil {
		return decoded, err
	}
	if _, err := binary.Decode(data, byteOrder, &decoded); err != nil {
		return decoded, err
	}
	if decoded.Version != formatVersion || decoded.Identity != r.file.identity {
		return decoded, fmt.Errorf("%w: version=%d identity=%+v, expected version=%d identity=%+v",
			ErrCorrupt, decoded.Version, decoded.Identity, formatVersion, r.file.identity)
	}
	_, err = r.file.verifySection(data, s)
	return decoded, err
}

func (r *reader) readPartitionTable(s section) ([]partition, error) {
	data, err := r.readSection(s, 0)
	if err != nil {
		return nil, err
	}
	partitions := make([]partition, s.sizeBytes/partitionEntryBytes)
	if _, err := binary.Decode(data, byteOrder, partitions); err != nil {
		return nil, err
	}
	var expectedOffset int64
	for index, p := range partitions {
		if p.FileOffset != expectedOffset || p.KeyCount == 0 || p.KeyCount > maxPartitionKeyCount ||
			p.FilterBytes > maxFilterBytes || p.locateFilter().getEnd() > s.fileOffset {
			return nil, fmt.Errorf("%w: invalid partition: index=%d entry=%+v", ErrCorrupt, index, p)
		}
		expectedOffset = vfs.AlignUp(p.locateFilter().getEnd())
	}
	return partitions, nil
}

// loadFooter reads the footer of f unless it is in memory.
func (s *Set) loadFooter(ctx context.Context, class iosched.Class, f *file) (*footer, error) {
	source := s.newBulkReader(ctx, class, f)
	defer source.close()
	loaded, err := source.loadFooter()
	return loaded, f.recordError(err)
}
