package store

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// minInPlaceBytes is the size from which frames are written from the caller's memory. Smaller ones share a write
// with the buffered frames before them.
const minInPlaceBytes = 64 << 10

// Import is WriteVerified followed by Flush, for frames that no WAL holds. Large chunks go to the disk without a
// copy if the address of chunk.Frames is congruent to their file offset modulo vfs.BlockBytes. Otherwise Import
// moves them by less than a block within cap(chunk.Frames), if that has room. It may change chunk.Frames.
func (s *Store) Import(chunk Chunk, end Position) error {
	s.unmarkedImportBytes.Add(uint64(len(chunk.Frames)))
	if isWritten, err := s.writeInPlace(chunk); isWritten || err != nil {
		return err
	}
	if err := s.WaitForSpace(); err != nil {
		return err
	}
	if err := s.WriteVerified(chunk, end); err != nil {
		return err
	}
	return s.Flush()
}

// SegmentBytes returns the size from which the next frame of version 1 begins a new segment.
func (d *Directory) SegmentBytes() uint64 { return d.options.SegmentBytes }

// SegmentStartByte returns the stream position of the active segment, from which file offsets count.
func (s *Store) SegmentStartByte() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getActive().start.Byte
}

// writeInPlace returns false, with chunk unchanged, unless its frames can be the next bytes of the file.
func (s *Store) writeInPlace(chunk Chunk) (isWritten bool, err error) {
	if len(chunk.Frames) < minInPlaceBytes || cap(chunk.Frames)-len(chunk.Frames) < vfs.BlockBytes {
		return false, nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed || chunk.Start != s.getActive().end || s.BufferedBytes() > 0 || len(s.unconnected) > 0 ||
		s.getActive().hasKeptBytes() {
		return false, nil
	}
	sizeBytes, isSealed := s.measureSegmentFrames(chunk.Frames)
	if sizeBytes < len(chunk.Frames) {
		return false, nil
	}
	if err := s.prepareSegment(getFirstFrame(chunk.Frames)); err != nil {
		return false, err
	}
	active := s.getActive()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	frames := vfs.AlignToOffset(chunk.Frames, int64(active.buffer.end))
	active.salt.toggleMasks(frames, chunk.Start.Byte)
	// Indexing takes a quarter of the time of the write, so the disk never waits for that goroutine to be scheduled.
	indexed := make(chan indexTail, 1)
	go func() { indexed <- s.extendIndex(frames, active.salt) }()
	err = active.appendInPlace(frames)
	tail := <-indexed
	if err != nil {
		return false, fmt.Errorf("write %s: %w", active.data.path, err)
	}
	s.mutex.Lock()
	active.buffer.start += uint64(len(frames))
	active.buffer.end = active.buffer.start
	active.writeCount++
	s.publishIndex(&tail)
	s.flushedEnd = active.end
	s.mutex.Unlock()
	s.maybeWriteBlock()
	if isSealed {
		s.beginSegment()
	}
	return true, nil
}

// appendInPlace writes frames after those of the file. Only their partial first and last blocks are copied. It
// requires flushMutex and an empty buffer.
func (s *segment) appendInPlace(frames []byte) error {
	start := s.buffer.start
	end := start + uint64(len(frames))
	prefixBytes := start - vfs.AlignDown(start)
	edges := vfs.NewAlignedBuffer(2 * vfs.BlockBytes)
	first := edges[:vfs.BlockBytes]
	last := edges[vfs.BlockBytes:]
	if err := s.loadLastBlock(first[:prefixBytes], vfs.AlignDown(start)); err != nil {
		return err
	}
	frames = frames[copy(first[prefixBytes:], frames):]
	wholeBytes := vfs.AlignDown(uint64(len(frames)))
	suffixBytes := uint64(copy(last, frames[wholeBytes:]))
	blocks := [][]byte{first, frames[:wholeBytes], last[:vfs.AlignUp(suffixBytes)]}
	return s.appendBlocks(blocks, start, end, last[:suffixBytes], true)
}
