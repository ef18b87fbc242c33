package vfs

import "syscall"

// FlipBit inverts the lowest bit of the byte at offset, as a failing medium does. The file's times do not change.
func (m *MemFS) FlipBit(path string, offset int64) error {
	return m.runOnNode("", path, func(node *memNode) error {
		if offset < 0 || offset >= int64(node.data.sizeBytes) {
			return syscall.EINVAL
		}
		for _, content := range []*memContent{&node.data, &node.durableData} {
			var value [1]byte
			count := content.readAt(value[:], int(offset))
			value[0] ^= 1
			content.writeAt(value[:count], int(offset))
		}
		return nil
	})
}
