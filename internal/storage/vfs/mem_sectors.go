package vfs

import (
	"maps"
	"math/rand/v2"
	"syscall"
)

// SetUnreadable makes the blocks that overlap a range of the file at path fail with EIO, as bad sectors do: in every
// read, and in a write of part of a block. A write of a whole block repairs it. The damage survives CrashClone.
func (m *MemFS) SetUnreadable(path string, offset, lengthBytes int64) error {
	return m.runOnNode("", path, func(node *memNode) error {
		if node.unreadableBlocks == nil {
			node.unreadableBlocks = map[int64]bool{}
		}
		end := min(offset+lengthBytes, int64(node.data.sizeBytes))
		for block := AlignDown(offset); block < end; block += BlockBytes {
			node.unreadableBlocks[block] = true
		}
		return nil
	})
}

func (n *memNode) checkReadable(start, end int64) error {
	for block := range n.unreadableBlocks {
		if block < end && start < min(block+BlockBytes, end) {
			return syscall.EIO
		}
	}
	return nil
}

// replaceUnreadableBlocks accounts for a write of [start, end).
func (n *memNode) replaceUnreadableBlocks(start, end int64) error {
	if n.unreadableBlocks[AlignDown(start)] && start%BlockBytes != 0 {
		return syscall.EIO
	}
	if n.unreadableBlocks[AlignDown(end)] && end%BlockBytes != 0 && end < int64(n.data.sizeBytes) {
		return syscall.EIO
	}
	maps.DeleteFunc(n.unreadableBlocks, func(block int64, _ bool) bool { return block >= start && block < end })
	return nil
}

// CrashCloneGarbled is CrashClone on a disk whose sector writes are not atomic: in each file with unsynced writes, one
// of the sectors that they touched holds random bytes, also where the writes left it unchanged.
func (m *MemFS) CrashCloneGarbled(random *rand.Rand) *MemFS {
	return m.cloneAfterCrash(random, func(original *memNode, data *memContent) {
		if len(original.unsyncedWrites) == 0 {
			return
		}
		write := original.unsyncedWrites[random.IntN(len(original.unsyncedWrites))]
		start := (write.start + random.IntN(write.end-write.start)) &^ (SectorBytes - 1)
		garbage := make([]byte, min(SectorBytes, max(data.sizeBytes-start, 0)))
		for i := range garbage {
			garbage[i] = byte(random.Uint32())
		}
		data.writeAt(garbage, start)
	})
}

// byteRange is [start, end), and not empty.
type byteRange struct{ start, end int }
