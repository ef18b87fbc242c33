package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// rebuiltIndex indexes the frames in [start, end) that neither the block file nor the recent index covers. A restart
// leaves a few MiB of those in each active segment, and damage to an index leaves a whole segment.
type rebuiltIndex struct {
	start, end Position
	// block is the result of appendBlock.
	block []byte
	// holes is valid while segment.repairCount equals repairCount.
	holes       []hole
	repairCount uint64
}

// loadBlocks returns the index up to limit, from the block file as far as that is valid and from the frames after
// it, which it reads in class. On an error the index ends early.
func (s *segment) loadBlocks(class iosched.Class, limit Position, isNeeded func(section int) bool) (*index, error) {
	x := s.readBlocks(limit.Byte, isNeeded)
	if x.end == limit {
		return x, nil
	}
	rebuilt, err := s.loadRebuiltIndex(class, x.end, limit)
	if rebuilt.start != x.end {
		x = s.readBlocks(s.start.Byte, isNeeded)
	}
	x.addBlock(rebuilt.block, rebuilt.end.Byte)
	x.holes = rebuilt.holes
	return x, err
}

// loadRebuiltIndex returns an index up to limit that starts at blocksEnd or at the start of the segment. It keeps
// the result, so that the frames are scanned once.
func (s *segment) loadRebuiltIndex(class iosched.Class, blocksEnd, limit Position) (*rebuiltIndex, error) {
	// Concurrent lookups share one scan. Apply must not wait for it, because its class may get little of the disk.
	if class != iosched.WAL {
		s.rebuildMutex.Lock()
		defer s.rebuildMutex.Unlock()
	}
	rebuilt := s.rebuilt.Load()
	if rebuilt != nil && rebuilt.repairCount == s.repairCount.Load() && rebuilt.end == limit &&
		(rebuilt.start == blocksEnd || rebuilt.start == s.start) {
		return rebuilt, nil
	}
	rebuilt, err := s.indexFrames(class, blocksEnd, limit)
	hasNoFrameAtBlocksEnd := func(h hole) bool { return Extent(h).Contains(blocksEnd) || h.Start == blocksEnd }
	if err == nil && blocksEnd != s.start && slices.ContainsFunc(rebuilt.holes, hasNoFrameAtBlocksEnd) {
		// The blocks may describe frames of another history that a crash has lost.
		var whole *rebuiltIndex
		whole, err = s.indexFrames(class, s.start, limit)
		if !slices.ContainsFunc(whole.holes, hasNoFrameAtBlocksEnd) {
			rebuilt = whole
		}
	}
	if err == nil {
		s.rebuilt.Store(rebuilt)
	}
	return rebuilt, err
}

// indexFrames scans the frames in [from, limit). The error wraps ErrDiverged if valid frames pass limit.
func (s *segment) indexFrames(class iosched.Class, from, limit Position) (*rebuiltIndex, error) {
	directory := s.store.directory
	x := &index{end: from, hasVersion2: s.salt.hasVersion2()}
	repairCount := s.repairCount.Load()
	var err error
	for err == nil && x.end.Byte < limit.Byte {
		stepEndByte := min(x.end.Byte+scanPrefetchBytes, limit.Byte)
		err = directory.runScheduled(class, int(stepEndByte-x.end.Byte), func() error {
			_, err := s.scan(x.end, limit.Byte, func(start Position, f frame) bool {
				x.addFrame(s.start.Byte, directory.options.BlockBytes, start, f)
				return x.end.Byte < stepEndByte
			})
			if errors.Is(err, ErrCorrupt) {
				var h hole
				h, err = s.findHoleBefore(x.end, limit)
				if err == nil {
					x.addHole(h)
				}
			}
			return err
		})
	}
	if err == nil && x.end != limit {
		err = fmt.Errorf("%s: %w: frames end at %+v, expected %+v",
			s.data.path, errors.Join(ErrCorrupt, ErrDiverged), x.end, limit)
	}
	return &rebuiltIndex{start: from, end: x.end, block: appendBlock(nil, x), holes: x.holes, repairCount: repairCount}, err
}
