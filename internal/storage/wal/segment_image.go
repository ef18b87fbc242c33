package wal

import "github.com/saltmarsh/weir/internal/storage/vfs"

// imageChunkBytes is the size of one read, behind which a group commit may have to wait.
const imageChunkBytes = 64 << 10

// segmentImage is a copy in memory of the parts of a sealed segment that were asked for. Usually only a few small
// records of an old segment are live, and one read of all of it stalled group commits for 20 ms and more.
type segmentImage struct {
	segment  *segment
	buffer   []byte
	isLoaded []bool
}

// reset selects source, and invalidates the records that readRecord has returned.
func (i *segmentImage) reset(source *segment) {
	if int64(len(i.buffer)) < source.usedBytes {
		i.buffer = vfs.NewAlignedBuffer(int(source.usedBytes))
	}
	i.segment = source
	i.isLoaded = make([]bool, source.usedBytes/imageChunkBytes+1)
}

// readRecord returns the bytes of the record at l.
func (i *segmentImage) readRecord(l location) ([]byte, error) {
	start := int64(l.offset)
	end := int64(l.offset) + int64(l.sizeBytes)
	for chunk := start / imageChunkBytes; chunk*imageChunkBytes < end; chunk++ {
		if i.isLoaded[chunk] {
			continue
		}
		chunkStart := chunk * imageChunkBytes
		if _, err := i.segment.readRange(i.buffer[chunkStart:], chunkStart, min(chunkStart+imageChunkBytes, i.segment.usedBytes)); err != nil {
			return nil, err
		}
		i.isLoaded[chunk] = true
	}
	return i.buffer[start:end], nil
}
