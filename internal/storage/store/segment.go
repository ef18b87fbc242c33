package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	scanBufferSize = 64 << 10
	// scanPrefetchBytes is how far a long scan reads ahead.
	scanPrefetchBytes = 4 * scanBufferSize
)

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

// segment is one run of the stream. Store.mutex guards the fields that change, unless stated otherwise.
type segment struct {
	store *Store
	segmentName
	end Position
	// mayHaveFile is false for a segment that this process has begun, which has no file while it is empty. Store.writeMutex
	// guards it.
	mayHaveFile bool
	// isEndUnknown is true while Open searches for the end, and for a result of openSegmentFile.
	isEndUnknown bool
	// keptBytes is the size of a file that had bytes beyond the end of the stream. See beyond_end.go.
	keptBytes atomic.Uint64
	// data and direct are the same file. Frames are appended through direct, which bypasses the page cache.
	data, direct   *file
	blocks, sealed *file

	buffer writeBuffer
	// lastBlock is empty, or a copy of the frames' bytes in the file's last, incomplete block. Store.flushMutex guards
	// it.
	lastBlock []byte
	// expectedBytes selects a spare file. It is zero for a segment that must not get one. Store.flushMutex guards it.
	expectedBytes uint64
	// isReused means that the file still has the old content of a spare one.
	isReused atomic.Bool
	// recent indexes the frames from recentStart to end, which the block file does not cover.
	recent      index
	recentStart Position
	// sealedPrefix caches the beginning of the sealed index, and earlierStarts the block starts before Store.marks.
	sealedPrefix  atomic.Pointer[[]byte]
	earlierStarts atomic.Pointer[[]Position]
	// rebuilt is nil once a file covers its frames. rebuildMutex is held by the lookup that builds it.
	rebuilt      atomic.Pointer[rebuiltIndex]
	rebuildMutex iolock.Mutex
	// repairCount invalidates the holes of rebuilt.
	repairCount atomic.Uint64
	// replacement has the same frames in another file, and serves the readers that still have s.
	replacement atomic.Pointer[segment]
	// hasUnsyncedIndex means that blocks or sealed was written since the segment last joined a SyncBatch.
	hasUnsyncedIndex atomic.Bool

	// writeCount counts the writes to the file, and syncedCount those that are durable.
	writeCount, syncedCount uint64
	// isSealed is false if the sealed index is known to be absent or invalid.
	isSealed bool
	// sealedNameSyncNumber is the call of Directory.Sync that makes the name of the sealed index durable.
	sealedNameSyncNumber uint64
	// isDamaged means that sealing failed on a corrupt frame, and is pointless until a repair.
	isDamaged bool
}

func (s *Store) newSegment(name segmentName) *segment {
	path := s.directory.getSegmentPath(s.name, name)
	files := &s.directory.files
	writeback := &writebackResult{}
	return &segment{
		store: s, segmentName: name, end: name.start, recentStart: name.start,
		data:   &file{cache: files, path: path + dataSuffix, flags: vfs.NoReadahead, writeback: writeback},
		direct: &file{cache: files, path: path + dataSuffix, flags: vfs.Direct, writeback: writeback},
		blocks: &file{cache: files, path: path + blocksSuffix},
		sealed: &file{cache: files, path: path + sealedSuffix, writeback: &writebackResult{}},
	}
}

// setEnd declares that the file holds the frames up to end, and that none is buffered or indexed in memory.
func (s *segment) setEnd(end Position) {
	s.end = end
	s.recent = index{}
	s.recentStart = end
	s.buffer = writeBuffer{start: end.Byte - s.start.Byte, end: end.Byte - s.start.Byte}
}

// readAt reads from the file and the write buffer, and returns the part of destination that it filled.
func (s *segment) readAt(destination []byte, fileOffset uint64) ([]byte, error) {
	s.store.mutex.RLock()
	destination = destination[:min(uint64(len(destination)), max(s.buffer.end, fileOffset)-fileOffset)]
	writtenCount := min(uint64(len(destination)), max(s.buffer.start, fileOffset)-fileOffset)
	s.buffer.copyTo(destination[writtenCount:], fileOffset+writtenCount)
	s.store.mutex.RUnlock()
	if writtenCount > 0 {
		if data, err := s.data.readAt(destination[:writtenCount], fileOffset); uint64(len(data)) < writtenCount {
			return data, err
		}
	}
	return destination, nil
}

func (s *segment) remove() error {
	s.close()
	return errors.Join(s.sealed.unlink(), s.blocks.unlink(), s.data.unlink())
}

func (s *segment) listFiles() [4]*file { return [...]*file{s.sealed, s.blocks, s.data, s.direct} }

func (s *segment) close() {
	for _, f := range s.listFiles() {
		f.close()
	}
}

// readFrames reads once from position from into buffer, or into a larger one if the first frame needs
// it, and visits the frames that end at or before stream byte limit. It returns the accepted frames and
// their end. Unless it is stopped, it accepts at least one frame or returns an error.
func (s *segment) readFrames(
	from Position, limit uint64, buffer []byte, visit frameVisitor,
) (frames []byte, end Position, stopped bool, err error) {
	available := limit - from.Byte
	for buffer = buffer[:min(uint64(len(buffer)), available)]; ; {
		data, err := s.readAt(buffer, from.Byte-s.start.Byte)
		if replacement := s.replacement.Load(); replacement != nil {
			return replacement.readFrames(from, limit, buffer, visit)
		} else if err != nil {
			return nil, from, false, err
		}
		size := getFrameSize(data)
		if size <= uint64(len(data)) {
			end, stopped, err = s.visitStoredFrames(data, from, visit)
			return data[:end.Byte-from.Byte], end, stopped, err
		}
		// The last condition avoids a large read for the size field of garbage.
		if size > available || len(data) < len(buffer) ||
			(len(data) >= frameHeaderSize && frame(data).previousHash() != from.Hash) {
			return nil, from, false, fmt.Errorf("%s: %w: incomplete frame at stream byte %d",
				s.data.path, ErrCorrupt, from.Byte)
		}
		buffer = make([]byte, size)
	}
}

// visitStoredFrames is visitFrames for data that was read from s and holds at least one whole frame.
func (s *segment) visitStoredFrames(data []byte, from Position, visit frameVisitor) (end Position, stopped bool, err error) {
	if s.salt == noSalt && from.Byte == 0 {
		if err := s.checkFirstFrame(getFirstFrame(data)); err != nil {
			return from, false, fmt.Errorf("%s: %w", s.data.path, err)
		}
	}
	// An older history may have continued the segment where this one has its seal, with the same salt and predecessor.
	maxOffset := uint64(math.MaxUint64)
	if s.salt.hasVersion2() && !s.isEndUnknown {
		s.store.mutex.RLock()
		maxOffset = s.end.Offset
		s.store.mutex.RUnlock()
	}
	end, stopped, err = visitFrames(data, from, s.salt, maxOffset, visit)
	if err != nil {
		err = fmt.Errorf("%s: %w", s.data.path, err)
	}
	return end, stopped, err
}

// scan visits the frames from position from to stream byte limit, and returns the position of the first
// frame that it did not accept. The frames are valid only during visit.
func (s *segment) scan(from Position, limit uint64, visit frameVisitor) (Position, error) {
	buffer := scanBuffers.Get().(*[scanBufferSize]byte)
	defer scanBuffers.Put(buffer)
	var stopped bool
	var err error
	for start := from; from.Byte < limit && !stopped && err == nil; {
		if from != start {
			s.data.prefetch(from.Byte-s.start.Byte, min(limit-from.Byte, scanPrefetchBytes))
		}
		_, from, stopped, err = s.readFrames(from, limit, buffer[:], visit)
	}
	return from, err
}
