package vfs

import "slices"

type sector [SectorBytes]byte

// memContent is the bytes of a MemFS file. Most of a WAL segment is zeros, which take no memory here, and a copy shares
// the sectors of its original.
type memContent struct {
	// A sector is never modified, and nil stands for zeros. The bytes from sizeBytes on are zero.
	sectors   []*sector
	sizeBytes int
}

func countSectors(sizeBytes int) int { return (sizeBytes + SectorBytes - 1) / SectorBytes }

func (c *memContent) clone() memContent { return memContent{slices.Clone(c.sectors), c.sizeBytes} }

func (c *memContent) resize(sizeBytes int) {
	sectorCount := countSectors(sizeBytes)
	if sizeBytes < c.sizeBytes {
		c.writeAt(make([]byte, sectorCount*SectorBytes-sizeBytes), sizeBytes)
		c.sectors = c.sectors[:sectorCount]
	}
	c.sectors = append(c.sectors, make([]*sector, sectorCount-len(c.sectors))...)
	c.sizeBytes = sizeBytes
}

// readAt returns the number of bytes that it has copied.
func (c *memContent) readAt(buffer []byte, offset int) int {
	buffer = buffer[:min(len(buffer), max(c.sizeBytes-offset, 0))]
	clear(buffer)
	for position := offset; position < offset+len(buffer); position += SectorBytes - position%SectorBytes {
		if source := c.sectors[position/SectorBytes]; source != nil {
			copy(buffer[position-offset:], source[position%SectorBytes:])
		}
	}
	return len(buffer)
}

// writeAt does not extend the content.
func (c *memContent) writeAt(data []byte, offset int) {
	for position := offset; position < offset+len(data); position += SectorBytes - position%SectorBytes {
		index := position / SectorBytes
		var updated sector
		if c.sectors[index] != nil {
			updated = *c.sectors[index]
		}
		copy(updated[position%SectorBytes:], data[position-offset:])
		c.sectors[index] = nil
		if updated != (sector{}) {
			c.sectors[index] = new(updated)
		}
	}
}
