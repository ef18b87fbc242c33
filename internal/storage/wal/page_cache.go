package wal

import (
	"sync"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// chunkBytes is the unit in which a segment enters the page cache. It is at most maxExtentBytes.
const chunkBytes = 256 << 10

// pageCache reads a segment through the kernel's page cache. The entries of thousands of logs are interleaved, and
// after a restart or under slow apply each log reads its own. With direct I/O that is one disk request per entry,
// which is slower than the entries arrive. Loading whole chunks makes it one request per chunk, in memory that the
// kernel can reclaim. See journal/wal-reads.md.
type pageCache struct {
	file vfs.File

	mutex sync.Mutex
	// loadedChunks has the chunks that were read while the segment had the number sequence.
	sequence     uint32
	loadedChunks map[int64]bool
}

// markLoaded returns true for the first call with each chunk and sequence.
func (c *pageCache) markLoaded(sequence uint32, chunk int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loadedChunks == nil || c.sequence != sequence {
		c.sequence = sequence
		c.loadedChunks = map[int64]bool{}
	}
	wasLoaded := c.loadedChunks[chunk]
	c.loadedChunks[chunk] = true
	return !wasLoaded
}

// isCacheable is false for an oversized extent, and for one with a chunk that may still be written.
func (e *extent) isCacheable() bool {
	return ((e.end-1)/chunkBytes+1)*chunkBytes <= e.durableBytes && e.end-e.start <= maxExtentBytes
}

// estimateDiskBytes returns the size of the chunks that a read of e loads, and of e, whose pages the kernel may have
// dropped.
func (e *extent) estimateDiskBytes() int64 {
	diskBytes := e.end - e.start
	if !e.isCacheable() {
		return diskBytes
	}
	cache := &e.segment.pageCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for chunk := e.start / chunkBytes; chunk*chunkBytes < e.end; chunk++ {
		if cache.sequence != e.spans[0].sequence || !cache.loadedChunks[chunk] {
			diskBytes += chunkBytes
		}
	}
	return diskBytes
}

// readCached returns the bytes of e in buffer, which has maxExtentBytes. It returns false if the caller must use
// direct I/O: after an error, or if e is not cacheable.
func (e *extent) readCached(buffer []byte) ([]byte, bool) {
	cache := &e.segment.pageCache
	lastChunk := (e.end - 1) / chunkBytes
	if !e.isCacheable() {
		return nil, false
	}
	for chunk := e.start / chunkBytes; chunk <= lastChunk; chunk++ {
		if cache.markLoaded(e.spans[0].sequence, chunk) {
			if _, err := cache.file.ReadAt(buffer[:chunkBytes], chunk*chunkBytes); err != nil {
				return nil, false
			}
		}
	}
	data := buffer[:e.end-e.start]
	_, err := cache.file.ReadAt(data, e.start)
	return data, err == nil
}
