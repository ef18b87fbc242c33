package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	// marksPerBlock makes a seek near the end, which tailing readers do constantly, scan little.
	marksPerBlock = 16
	// maxBlockIndexBytes bounds the memory of a log's incomplete block.
	maxBlockIndexBytes = 16 << 10
	// maxSegmentKeys bounds the block file that a key lookup in the active segment reads.
	maxSegmentKeys = 128 << 10
	// writebackBytes is the unit in which written pages are sent to the disk before Sync asks for them, so
	// that a checkpoint does not put a long burst ahead of the WAL's writes. See journal/store.md.
	writebackBytes = 256 << 10
)

// indexer builds the active segment's index.
type indexer struct {
	// block is the incomplete block.
	block index
	// marks becomes Store.marks. Its last fineMarkCount elements lie inside block.
	marks         []Position
	fineMarkCount int
	keyCount      int

	blockFileSize uint64
	// newBlockCount counts the blocks written since the last publishEnd.
	newBlockCount int
	hasFailed     bool
}

func (x *indexer) addFrame(active *segment, blockBytes uint64, start Position, f frame) {
	if len(x.block.starts) == 0 {
		x.marks = append(x.marks, start)
	} else if start.Byte-x.marks[len(x.marks)-1].Byte >= blockBytes/marksPerBlock {
		x.marks = append(x.marks, start)
		x.fineMarkCount++
	}
	x.block.addFrame(active.start.Byte, start, f)
	if x.block.end.Byte-x.block.starts[0].Byte >= blockBytes || 8*len(x.block.keys)+len(x.block.annotations) >= maxBlockIndexBytes {
		x.writeBlock(active)
	}
}

// writeBlock appends the incomplete block to the block file. A failure only costs time, because readers
// scan the frames that the block file does not cover.
func (x *indexer) writeBlock(active *segment) {
	if !x.hasFailed {
		encoded := appendBlock(nil, &x.block)
		x.hasFailed = active.blocks.writeAt(encoded, x.blockFileSize) != nil
		x.blockFileSize += uint64(len(encoded))
		x.newBlockCount++
	}
	x.keyCount += len(x.block.keys)
	x.block = index{}
	// Clip makes the next append copy, so that the marks which readers hold are never overwritten.
	x.marks, x.fineMarkCount = slices.Clip(x.marks[:len(x.marks)-x.fineMarkCount]), 0
}

// publishEnd shows readers the frames up to end.
func (s *Store) publishEnd(end Position, isDirty bool) {
	active := s.getActive()
	if isDirty && active.end == active.start {
		s.directory.isDirty.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active.end, active.isDirty = end, active.isDirty || isDirty
	s.marks = s.indexer.marks
	s.unsyncedBlocks += s.indexer.newBlockCount
	s.indexer.newBlockCount = 0
}

// beginSegment closes the active segment, which the next Sync seals.
func (s *Store) beginSegment() {
	s.indexer = indexer{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, s.directory.newSegment(s.name, s.getActive().end))
	s.marks, s.unsyncedBlocks = nil, 0
}

// Write adds the frames of chunk that the store lacks, and returns the chunk's end. It returns ErrCorrupt
// for an invalid chunk, and ErrDiverged if the chunk does not connect to the stream or contradicts it.
// After an error, such as vfs.ErrNoSpace, the stream is unchanged and the call may be repeated.
func (s *Store) Write(chunk Chunk) (Position, error) {
	end, err := chunk.Verify()
	if err != nil {
		return Position{}, err
	}
	return end, s.WriteVerified(chunk, end)
}

// WriteVerified is Write for a chunk that the caller has just built with AppendFrame, up to end.
func (s *Store) WriteVerified(chunk Chunk, end Position) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	start, frames, storeEnd := chunk.Start, chunk.Frames, s.getActive().end
	if end.Byte < storeEnd.Byte {
		return s.CheckPosition(end)
	}
	for start.Byte < storeEnd.Byte {
		size := getFrameSize(frames)
		start, frames = frame(frames[:size]).end(start), frames[size:]
	}
	if start != storeEnd {
		return fmt.Errorf("%w: log=%d chunk reaches position %+v, store ends at %+v", ErrDiverged, s.name.Log, start, storeEnd)
	}
	if len(frames) == 0 {
		return nil
	}
	return s.appendFrames(start, frames)
}

func (s *Store) appendFrames(start Position, frames []byte) error {
	options := &s.directory.options
	if start.Byte-s.getActive().start.Byte >= options.SegmentBytes || s.indexer.keyCount >= maxSegmentKeys {
		s.beginSegment()
	}
	active := s.getActive()
	fileOffset := int64(start.Byte - active.start.Byte)
	err := active.data.use(vfs.Create, func(handle vfs.File) error {
		if _, err := handle.WriteAt(frames, fileOffset); err != nil {
			return err
		}
		low, high := fileOffset/writebackBytes, (fileOffset+int64(len(frames)))/writebackBytes
		if high > low {
			handle.StartWriteback(low*writebackBytes, (high-low)*writebackBytes)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("write %s at %d: %w", active.data.path, fileOffset, err)
	}
	for len(frames) > 0 {
		f := frame(frames[:getFrameSize(frames)])
		s.indexer.addFrame(active, options.BlockBytes, start, f)
		start, frames = f.end(start), frames[len(f):]
	}
	s.publishEnd(start, true)
	return nil
}

// Truncate durably drops the frames after end, which must be a position on the stream. It is needed only
// when streams diverge, after a log was recovered from a minority.
func (s *Store) Truncate(end Position) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if end.Byte >= s.getActive().end.Byte {
		return nil
	}
	s.mutex.Lock()
	count := s.findSegment(func(p Position) bool { return p.Byte > end.Byte }) + 1
	dropped := s.segments[count:]
	s.segments, s.marks = slices.Clip(s.segments[:count]), nil
	active := s.getActive()
	active.end, active.isSealed, active.isDamaged = end, false, false
	s.mutex.Unlock()

	var err error
	for _, current := range slices.Backward(dropped) {
		err = errors.Join(err, current.remove())
	}
	err = errors.Join(err, active.data.shrink(end.Byte-active.start.Byte), s.recoverActive(end, end.Byte))
	s.directory.isDirty.Store(true)
	return errors.Join(err, active.data.sync(), active.blocks.sync(), active.sealed.sync(), s.directory.Sync())
}
