package store

import (
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

const (
	// marksPerBlock makes a seek near the end, which tailing readers do constantly, scan little.
	marksPerBlock = 16
	// maxRecentBlocks and maxRecentIndexBytes bound the index that is only in memory. After a restart, its frames
	// are scanned when they are first needed.
	maxRecentBlocks     = 16
	maxRecentIndexBytes = 16 << 10
	// maxRecentAnnotatedBlocks is lower, because a replica reads its annotations before it starts.
	maxRecentAnnotatedBlocks = 1
	// maxSegmentKeys bounds the block file that a key lookup in the active segment reads.
	maxSegmentKeys = 128 << 10
)

// indexer holds the state of the active segment's index that only writers need.
type indexer struct {
	// fineMarkCount is the number of elements of Store.marks after the last block start.
	fineMarkCount int
	// keyCount counts the keys in the block file.
	keyCount int
	// blockFileSize is zero until this process has written a block.
	blockFileSize uint64
	hasFailed     bool
	// hasAnnotations is true once this process has written a frame with an annotation.
	hasAnnotations bool
}

// indexTail is the part of the active segment's index that new frames extend.
type indexTail struct {
	recent        index
	marks         []Position
	fineMarkCount int
	// firstFrameHash is 0 unless the new frames begin the stream.
	firstFrameHash uint64
}

// extendIndex returns the active segment's index with frames at its end, and leaves the store unchanged. frames have
// the masks of fileSalt. It requires writeMutex.
func (s *Store) extendIndex(frames []byte, fileSalt salt) indexTail {
	active := s.getActive()
	blockBytes := s.directory.options.BlockBytes
	t := indexTail{recent: active.recent, marks: s.marks, fineMarkCount: s.indexer.fineMarkCount}
	for start := active.end; len(frames) > 0; start = t.recent.end {
		f := getFirstFrame(frames)
		isBlockStart := t.recent.addFrame(active.start.Byte, blockBytes, start, f)
		t.recent.end.Hash ^= fileSalt.computeMask(start.Byte)
		if start.Byte == 0 {
			t.firstFrameHash = t.recent.end.Hash
		}
		if isBlockStart {
			// Clip makes append copy, so that the marks which readers hold are never overwritten.
			t.marks = append(slices.Clip(t.marks[:len(t.marks)-t.fineMarkCount]), start)
			t.fineMarkCount = 0
		} else if start.Byte-t.marks[len(t.marks)-1].Byte >= blockBytes/marksPerBlock {
			t.marks = append(t.marks, start)
			t.fineMarkCount++
		}
		frames = frames[len(f):]
	}
	return t
}

// publishIndex makes the frames of tail part of the stream. It requires writeMutex and mutex.
func (s *Store) publishIndex(tail *indexTail) {
	active := s.getActive()
	active.recent, active.end, s.marks, s.indexer.fineMarkCount = tail.recent, tail.recent.end, tail.marks, tail.fineMarkCount
	if tail.firstFrameHash != 0 {
		s.firstFrameHash.Store(tail.firstFrameHash)
	}
}

// maybeWriteBlock moves the recent index to the block file once it is large. A failure only costs time, because
// readers scan the frames that the block file does not cover. It requires writeMutex.
func (s *Store) maybeWriteBlock() {
	active := s.getActive()
	s.indexer.hasAnnotations = s.indexer.hasAnnotations || len(active.recent.annotations) > 0
	maxBlocks := maxRecentBlocks
	if s.indexer.hasAnnotations {
		maxBlocks = maxRecentAnnotatedBlocks
	}
	if len(active.recent.starts) <= maxBlocks &&
		8*len(active.recent.keys)+len(active.recent.annotations) < maxRecentIndexBytes {
		return
	}
	s.indexer.hasFailed = s.indexer.hasFailed || s.writeBlock(active) != nil
	s.indexer.keyCount += len(active.recent.keys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active.recent = index{}
	active.recentStart = active.end
}

// writeBlock appends the recent index to the block file. The first call after Open keeps the file's valid blocks, which a
// torn write must not destroy, and adds one for the frames between them and the recent index.
func (s *Store) writeBlock(active *segment) error {
	var encoded []byte
	if s.indexer.blockFileSize == 0 && active.recentStart != active.start {
		earlier := active.readBlocks(active.recentStart.Byte, nil)
		if earlier.end != active.recentStart {
			rebuilt, err := active.loadRebuiltIndex(iosched.WAL, earlier.end, active.recentStart)
			if err != nil {
				return err
			} else if len(rebuilt.holes) > 0 {
				return active.newHoleError(rebuilt.holes[0])
			}
			if rebuilt.start != earlier.end {
				earlier = &index{end: active.start}
			}
			encoded = slices.Clip(rebuilt.block)
		}
		s.indexer.blockFileSize = earlier.decodedBytes
		earlier.addBlock(encoded, active.recentStart.Byte)
		s.indexer.keyCount = len(earlier.keys)
	}
	encoded = appendBlock(encoded, &active.recent)
	err := active.blocks.writeAt(encoded, s.indexer.blockFileSize)
	if s.indexer.blockFileSize == 0 {
		s.directory.isDirty.Store(true)
	}
	s.indexer.blockFileSize += uint64(len(encoded))
	active.hasUnsyncedIndex.Store(true)
	active.rebuilt.Store(nil)
	return err
}

// readBlocks returns the valid blocks that end at or before stream byte limit.
func (s *segment) readBlocks(limit uint64, isNeeded func(section int) bool) *index {
	x := newFilteredIndex(s.start, isNeeded)
	if limit == s.start.Byte {
		return x
	}
	// A read error leaves the index empty, and the caller scans the frames instead.
	size, _ := s.blocks.getSize()
	buffer := acquireScratchBuffer()
	defer buffer.release()
	data, _ := s.blocks.readAt(buffer.resize(size), 0)
	x.addBlocks(data, limit)
	return x
}

// buildIndex returns the index of an unsealed segment. On an error it lacks frames before recentStart.
func (v view) buildIndex(class iosched.Class, isNeeded func(section int) bool) (*index, error) {
	x, err := v.loadBlocks(class, v.recentStart, isNeeded)
	v.addRecentIndex(x)
	return x, err
}

func (v view) addRecentIndex(x *index) {
	for i, start := range v.recent.starts {
		x.addStart(start, v.recent.getSummary(i))
	}
	x.hasVersion2 = x.hasVersion2 || v.recent.hasVersion2
	x.end = v.end
	for _, key := range v.recent.keys {
		x.addKey(key)
	}
	if !x.isSkipped[annotationSection] {
		x.annotations = append(x.annotations, v.recent.annotations...)
	}
}
