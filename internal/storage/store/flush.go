package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// Flush writes the frames that were buffered before the call to the files, where they survive the process but
// not a power loss. After an error, such as vfs.ErrNoSpace, they stay buffered and the call may be repeated.
func (s *Store) Flush() error {
	limit := s.Extent().End
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	return s.flushUpTo(limit)
}

// SetUrgent makes the store's writes and syncs start without a wait for the disk scheduler, or ends that.
func (s *Store) SetUrgent(isUrgent bool) {
	s.writebackState.isUrgent.Store(isUrgent)
	if isUrgent {
		s.expediteWrite()
	}
}

func (s *Store) expediteWrite() {
	if request := s.writebackState.request.Load(); request != nil {
		request.Expedite()
	}
}

// runWrite calls write, which has sizeBytes, once the disk scheduler allows it or the store is urgent. It requires flushMutex.
func (s *Store) runWrite(sizeBytes uint64, write func() error) error {
	request := s.directory.options.Scheduler.Submit(s.getWriteClass(), int64(sizeBytes))
	defer request.Finish()
	s.writebackState.request.Store(request)
	defer s.writebackState.request.Store(nil)
	if s.writebackState.isUrgent.Load() || s.writebackState.expeditedBatchCount.Load() > 0 {
		request.Expedite()
	}
	<-request.Granted()
	return write()
}

func (s *Store) getWriteClass() iosched.Class {
	if s.writebackState.isUrgent.Load() {
		return iosched.WAL
	}
	return iosched.Apply
}

// flushUpTo requires flushMutex.
func (s *Store) flushUpTo(limit Position) error {
	for {
		s.mutex.RLock()
		isClosed := s.isClosed
		pending := s.findBufferedSegment()
		isDone := pending == nil || pending.start.Byte+pending.buffer.start >= limit.Byte
		s.mutex.RUnlock()
		if isClosed {
			return ErrClosed
		} else if isDone {
			return nil
		}
		if err := s.writeRequest(pending); err != nil {
			return fmt.Errorf("write %s: %w", pending.data.path, err)
		}
	}
}

// findBufferedSegment returns the oldest segment with buffered frames, or nil. It requires mutex.
func (s *Store) findBufferedSegment() (oldest *segment) {
	for _, current := range slices.Backward(s.segments) {
		if !current.buffer.isEmpty() {
			oldest = current
		} else if current != s.getActive() {
			break
		}
	}
	return oldest
}

// writeRequest writes the beginning of the buffer of pending with one system call. It requires flushMutex.
func (s *Store) writeRequest(pending *segment) error {
	// Write only adds to the buffer, so a copy of it stays valid.
	s.mutex.RLock()
	buffer := pending.buffer
	end := pending.end
	s.mutex.RUnlock()
	low := vfs.AlignDown(buffer.start)
	high := buffer.end
	if !s.directory.writeback.isBehind(s) {
		high = min(high, low+minRequestBytes)
	}
	high = low + s.directory.options.Scheduler.LimitWriteBytes(high-low)
	staging := s.directory.staging.acquire(vfs.AlignUp(high - low))
	defer s.directory.staging.release(staging)
	if err := pending.loadLastBlock(staging[0][:buffer.start-low], low); err != nil {
		return err
	}
	high = buffer.fillBlocks(staging)
	last := staging[len(staging)-1]
	err := s.runWrite(vfs.AlignUp(high)-low, func() error {
		lastBlock := last[len(last)-vfs.BlockBytes:][:high-vfs.AlignDown(high)]
		return pending.appendBlocks(staging, buffer.start, high, lastBlock, high == buffer.end)
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending != s.getActive() && high == pending.buffer.end {
		pending.lastBlock = nil
	}
	pending.writeCount++
	if high == buffer.end {
		s.flushedEnd = end
	}
	s.directory.writeback.addPages(s, -pending.buffer.releaseBefore(high))
	return nil
}

// appendBlocks writes blocks, whose new bytes are those from fileOffset to endOffset and end with the incomplete lastBlock.
// It requires flushMutex.
func (s *segment) appendBlocks(blocks [][]byte, fileOffset, endOffset uint64, lastBlock []byte, isFrameEnd bool) error {
	directory := s.store.directory
	if s.expectedBytes > 0 {
		// Only the first attempt may replace the file, because even a failed write leaves a handle open.
		if directory.spares.reuse(s.store.name.Log, s.data.path, s.expectedBytes) {
			s.isReused.Store(true)
			time.AfterFunc(oldContentLifetime, s.truncateOldContent)
		}
		s.expectedBytes = 0
	}
	blocks, err := s.fillPadding(blocks, endOffset, isFrameEnd)
	if err != nil {
		return err
	}
	if err := s.direct.write(func(handle vfs.File) error { return handle.AppendBlocks(blocks, int64(fileOffset)) }); err != nil {
		return err
	}
	s.lastBlock = append(s.lastBlock[:0], lastBlock...)
	if fileOffset == 0 {
		directory.isDirty.Store(true)
	}
	return nil
}

// loadLastBlock fills prefix with the file's bytes at offset, which a direct write of that block must repeat.
func (s *segment) loadLastBlock(prefix []byte, offset uint64) error {
	if len(s.lastBlock) == len(prefix) {
		copy(prefix, s.lastBlock)
		return nil
	}
	data, err := s.data.readAt(prefix, offset)
	clear(prefix[len(data):])
	return err
}

// discardSegments closes segments, which Flush no longer selects, and drops their unwritten frames.
func (s *Store) discardSegments(segments []*segment) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	for _, current := range segments {
		current.close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range segments {
		s.directory.writeback.addPages(s, -current.buffer.releaseBefore(current.buffer.end))
	}
}
