package vfs

import "syscall"

// FlipBit inverts the lowest bit of the byte at offset, as a failing medium does. The file's times do not change.
func (m *MemFS) FlipBit(path string, offset int64) error {
	return m.runOnNode("", path, func(node *memNode) error {
		if offset < 0 || offset >= int64(len(node.data)) {
			return syscall.EINVAL
		}
		node.data[offset] ^= 1
		if offset < int64(len(node.durableData)) {
			node.durableData[offset] ^= 1
		}
		return nil
	})
}
