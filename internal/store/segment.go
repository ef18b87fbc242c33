package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

const scanBufferSize = 64 << 10

var scanBuffers = sync.Pool{New: func() any { return new([scanBufferSize]byte) }}

// scratchBuffer is reusable memory for a read whose result is copied before release.
type scratchBuffer struct{ data []byte }

var scratchBuffers = sync.Pool{New: func() any { return new(scratchBuffer) }}

func acquireScratchBuffer() *scratchBuffer { return scratchBuffers.Get().(*scratchBuffer) }

// resize returns size bytes with arbitrary content.
func (b *scratchBuffer) resize(size uint64) []byte {
	b.data = slices.Grow(b.data[:0], int(size))[:size]
	return b.data
}

func (b *scratchBuffer) release() {
	if cap(b.data) <= maxReadBytes {
		scratchBuffers.Put(b)
	}
}

// segment is one run of the stream. Store.mutex guards the fields that change.
type segment struct {
	start, end Position
	data       *file
	blocks     *file
	sealed     *file

	// isSealed is false if the sealed index is known to be absent or invalid.
	isSealed bool
	// isDirty means that data has writes which no Sync has begun to cover.
	isDirty bool
	// isDamaged means that sealing failed on a corrupt frame, and is pointless until a repair.
	isDamaged bool
}

func (d *Directory) newSegment(name Name, start Position) *segment {
	return &segment{
		start: start, end: start,
		data:   d.newFile(name, start, dataSuffix),
		blocks: d.newFile(name, start, blocksSuffix),
		sealed: d.newFile(name, start, sealedSuffix),
	}
}

func (s *segment) remove() error {
	s.close()
	return errors.Join(s.sealed.unlink(), s.blocks.unlink(), s.data.unlink())
}

func (s *segment) close() {
	s.sealed.close()
	s.blocks.close()
	s.data.close()
}

// readFrames reads once from position from into buffer, or into a larger one if the first frame needs
// it, and visits the frames that end at or before stream byte limit. It returns the accepted frames and
// their end. Unless it is stopped, it accepts at least one frame or returns an error.
func (s *segment) readFrames(from Position, limit uint64, buffer []byte, visit frameVisitor) (frames []byte, end Position, stopped bool, err error) {
	available := limit - from.Byte
	for buffer = buffer[:min(uint64(len(buffer)), available)]; ; {
		data, err := s.data.readAt(buffer, from.Byte-s.start.Byte)
		if err != nil {
			return nil, from, false, err
		}
		size := getFrameSize(data)
		if size <= uint64(len(data)) {
			if end, stopped, err = visitFrames(data, from, visit); err != nil {
				err = fmt.Errorf("%s: %w", s.data.path, err)
			}
			return data[:end.Byte-from.Byte], end, stopped, err
		}
		if size > available || len(data) < len(buffer) {
			return nil, from, false, fmt.Errorf("%s: %w: incomplete frame at stream byte %d", s.data.path, ErrCorrupt, from.Byte)
		}
		buffer = make([]byte, size)
	}
}

// scan visits the frames from position from to stream byte limit, and returns the position of the first
// frame that it did not accept. The frames are valid only during visit.
func (s *segment) scan(from Position, limit uint64, visit frameVisitor) (Position, error) {
	buffer := scanBuffers.Get().(*[scanBufferSize]byte)
	defer scanBuffers.Put(buffer)
	var stopped bool
	var err error
	for from.Byte < limit && !stopped && err == nil {
		_, from, stopped, err = s.readFrames(from, limit, buffer[:], visit)
	}
	return from, err
}

// readBlocks returns the valid blocks that end at or before stream byte limit, and their size in the file.
func (s *segment) readBlocks(limit uint64, isNeeded func(section int) bool) (x *index, fileSize uint64) {
	x = &index{end: s.start, isSkipped: new([sectionCount]bool)}
	for section := range x.isSkipped {
		x.isSkipped[section] = isNeeded != nil && !isNeeded(section)
	}
	// A read error leaves the index empty, and the caller scans the frames instead.
	size, _ := s.blocks.getSize()
	buffer := acquireScratchBuffer()
	defer buffer.release()
	data, _ := s.blocks.readAt(buffer.resize(size), 0)
	for {
		blockSize := x.addBlock(data[fileSize:], limit)
		if blockSize == 0 {
			return x, fileSize
		}
		fileSize += uint64(blockSize)
	}
}

// buildIndex returns the index up to stream byte limit, from the block file as far as that is valid and
// from the frames after it. On an error the index covers the frames before the damage.
func (s *segment) buildIndex(limit, blockBytes uint64, isNeeded func(section int) bool) (*index, error) {
	x, _ := s.readBlocks(limit, isNeeded)
	nextBlock := x.end.Byte
	_, err := s.scan(x.end, limit, func(start Position, f frame) bool {
		if start.Byte >= nextBlock {
			x.starts, nextBlock = append(x.starts, start), start.Byte+blockBytes
		}
		x.addFrame(s.start.Byte, start, f)
		return true
	})
	return x, err
}
