package keyindex

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// scanner reads the keys of consecutive partitions in hash order.
type scanner struct {
	*reader
	// partitions begins with the one whose block at blockIndex is the next to read.
	partitions []partition
	blockIndex int
	// block is the rest of the current block.
	block []byte
	key   sequencer.Key
}

// readKey sets s.key to the next key, if there is one.
func (s *scanner) readKey() (hasKey bool, err error) {
	if len(s.block) == 0 {
		if len(s.partitions) == 0 {
			return false, nil
		}
		current := s.partitions[0]
		block := current.locateBlock(s.blockIndex)
		s.block, err = s.readSection(block, min(block.fileOffset+transferBytes, current.locateIndex().fileOffset))
		if err != nil {
			return false, err
		}
		s.blockIndex++
		if s.blockIndex == current.countBlocks() {
			s.partitions = s.partitions[1:]
			s.blockIndex = 0
		}
	}
	s.key = decodeKey(s.block, 0)
	s.block = s.block[keyBytes:]
	return true, nil
}
