package keyindex

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// WriteFile durably adds a file for offsets. keys has every unexpired key of that range, in the order of CompareKeys, and may
// repeat a hash. After an error the file may exist or not, but never in part.
func (s *Set) WriteFile(ctx context.Context, class iosched.Class, offsets Range, keys iter.Seq2[sequencer.Key, error]) error {
	return s.createFile(ctx, class, offsets, func(temporary *file, output *directWriter) error {
		contents := encoder{identity: temporary.identity, partitionKeyCount: s.options.partitionKeyCount, output: output}
		return contents.encodeFile(keys)
	})
}

// createFile adds the file whose bytes produce writes to output, if it verifies. The set may be about to hold the only copy.
func (s *Set) createFile(
	ctx context.Context, class iosched.Class, offsets Range, produce func(temporary *file, output *directWriter) error,
) error {
	if offsets.Start >= offsets.End {
		return fmt.Errorf("%w: range=%v is empty", ErrInvalidArgument, offsets)
	}
	runRequest := s.newScheduledRunner(ctx, class)
	if !s.isDirectoryDurable.Load() {
		if err := runRequest(vfs.BlockBytes, s.createDirectory); err != nil {
			return err
		}
		s.isDirectoryDurable.Store(true)
	}
	f := s.newFile(offsets, s.lastNumber.Add(1))
	temporary := &file{identity: f.identity, path: f.path + temporarySuffix}
	err := s.writeTemporaryFile(runRequest, temporary, produce)
	if err == nil {
		err = s.verifyFile(ctx, class, temporary)
	}
	if err == nil {
		err = s.options.FS.Rename(temporary.path, f.path)
	}
	if err != nil {
		s.addGarbage(temporary.path)
		return errors.Join(err, s.removeGarbage(ctx, class))
	}
	if err := s.syncDirectory(runRequest); err != nil {
		s.addGarbage(f.path)
		return err
	}
	// Lookups prefer a merged file to its inputs, so its filter is loaded first.
	_, err = s.loadFiles(ctx, class, []*file{f})
	s.publishFile(f)
	s.releaseExcessMemory(f)
	return err
}

// createDirectory leaves the parent to CreateParent: if the call failed midway, the next one would take that parent for durable.
func (s *Set) createDirectory() error {
	if s.options.CreateParent != nil {
		if err := s.options.CreateParent(); err != nil {
			return err
		}
	}
	if _, err := s.options.FS.Stat(filepath.Dir(filepath.Clean(s.options.Path))); err != nil {
		return err
	}
	return vfs.CreateDirectory(s.options.FS, s.options.Path)
}

func (s *Set) writeTemporaryFile(runRequest requestRunner, temporary *file, produce func(*file, *directWriter) error) error {
	handle, err := s.options.FS.Open(temporary.path, vfs.Create|vfs.Truncate|vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		s.isDirectoryDurable.Store(false) // Another program has removed the directory.
	}
	if err != nil {
		return err
	}
	output := &directWriter{handle: handle, runRequest: runRequest, buffer: vfs.NewAlignedBuffer(transferBytes)[:0]}
	err = produce(temporary, output)
	if err == nil {
		err = output.flushBuffer()
	}
	if err == nil {
		err = runRequest(vfs.BlockBytes, handle.Sync)
	}
	return errors.Join(err, handle.Close())
}

// directWriter turns sequential writes, whose total is a multiple of vfs.BlockBytes, into scheduled, aligned ones.
type directWriter struct {
	handle     vfs.File
	runRequest requestRunner
	// buffer has the bytes from fileOffset on.
	buffer     []byte
	fileOffset int64
}

func (w *directWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		count := min(len(data)-writtenBytes, transferBytes-len(w.buffer))
		w.buffer = append(w.buffer, data[writtenBytes:][:count]...)
		writtenBytes += count
		if len(w.buffer) == transferBytes {
			err = w.flushBuffer()
		}
	}
	return writtenBytes, err
}

func (w *directWriter) flushBuffer() error {
	if len(w.buffer) == 0 {
		return nil
	}
	err := w.runRequest(int64(len(w.buffer)), func() error {
		_, err := w.handle.WriteAt(w.buffer, w.fileOffset)
		return err
	})
	w.fileOffset += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return err
}
