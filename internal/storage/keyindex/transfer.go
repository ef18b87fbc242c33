package keyindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// Export is the bytes of one key file. It stays readable if the file is merged or expires, and is for one goroutine.
type Export struct {
	source                *reader
	fileOffset, sizeBytes int64
}

// ExportFile opens the file with exactly this range, which ListRanges has returned, or returns ErrNotCovered if that is gone.
// The caller schedules the reads of the result, and must close it.
// Only the receiver verifies the blocks, so call Verify if it reports ErrCorrupt.
func (s *Set) ExportFile(ctx context.Context, class iosched.Class, offsets Range) (*Export, error) {
	for _, f := range slices.Backward(s.listUndamagedFiles()) {
		if f.Range != offsets {
			continue
		}
		source := s.newBulkReader(ctx, class, f)
		stored, err := source.readFooter()
		if err == nil {
			source.runRequest = newImmediateRunner(ctx)
			return &Export{source: source, sizeBytes: stored.fileBytes}, nil
		}
		source.close()
		if err := f.recordError(err); !errors.Is(err, ErrRemoved) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: no file has range=%v", ErrNotCovered, offsets)
}

// SizeBytes returns the size of the file.
func (e *Export) SizeBytes() int64 { return e.sizeBytes }

// SkipBytes makes the first Read begin at the file offset byteCount, or at the end.
func (e *Export) SkipBytes(byteCount int64) { e.fileOffset = min(max(byteCount, 0), e.sizeBytes) }

// Read implements io.Reader.
func (e *Export) Read(buffer []byte) (int, error) {
	if e.fileOffset == e.sizeBytes {
		return 0, io.EOF
	}
	chunkEnd := min((e.fileOffset/transferBytes+1)*transferBytes, e.sizeBytes)
	data, err := e.source.readRange(e.fileOffset, chunkEnd, 0)
	count := copy(buffer, data)
	e.fileOffset += int64(count)
	return count, e.source.file.recordError(err)
}

// Close releases the file.
func (e *Export) Close() error {
	e.source.close()
	return nil
}

// ImportFile durably adds the Export of another replica, which receive writes to output. The range may overlap those of other files.
// It returns ErrCorrupt and adds nothing unless the bytes are a valid file of this log, history and range. receive schedules the
// writes, and class is for the verification.
func (s *Set) ImportFile(ctx context.Context, class iosched.Class, offsets Range, receive func(output io.Writer) error) error {
	return s.createFile(ctx, class, offsets, func(_ *file, output *directWriter) error {
		scheduledRunner := output.runRequest
		output.runRequest = newImmediateRunner(ctx)
		err := receive(output)
		output.runRequest = scheduledRunner
		if sizeBytes := output.fileOffset + int64(len(output.buffer)); err == nil && (sizeBytes == 0 || sizeBytes%vfs.BlockBytes != 0) {
			return fmt.Errorf("%w: sizeBytes=%d is not a positive multiple of %d", ErrCorrupt, sizeBytes, vfs.BlockBytes)
		}
		return err
	})
}
