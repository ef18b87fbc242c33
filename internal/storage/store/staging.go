package store

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// stagingDivisor is the size of the write buffers relative to that of all staging buffers.
	stagingDivisor  = 8
	maxStagingBytes = minRequestBytes
	// maxRequestBuffers is the most staging buffers in one write. A file system runs the writes that extend one
	// file in turn, so only a large write gives a busy log its share of a saturated disk.
	maxRequestBuffers = maxFlushers / 2
)

// stagingPool holds the aligned buffers from which segments are written, and so bounds the writes in flight.
// Copying a request into contiguous memory costs less than handing the device a list of scattered pages.
type stagingPool struct {
	free     chan []byte
	allocate func()
}

func newStagingPool(bufferBytes int64) stagingPool {
	stagingBytes := int(min(max(bufferBytes/stagingDivisor/maxFlushers&^(vfs.BlockBytes-1), 2*vfs.BlockBytes),
		maxStagingBytes))
	free := make(chan []byte, maxFlushers)
	return stagingPool{free: free, allocate: sync.OnceFunc(func() {
		for buffer := range slices.Chunk(vfs.NewAlignedBuffer(maxFlushers*stagingBytes), stagingBytes) {
			free <- buffer
		}
	})}
}

// acquire returns buffers of at most sizeBytes in all, which is aligned and positive. It waits only for the first.
func (p stagingPool) acquire(sizeBytes uint64) (buffers [][]byte) {
	p.allocate()
	for buffer := <-p.free; ; {
		buffer = buffer[:min(uint64(len(buffer)), sizeBytes)]
		buffers = append(buffers, buffer)
		sizeBytes = sizeBytes - uint64(len(buffer))
		if sizeBytes == 0 || len(buffers) == maxRequestBuffers {
			return buffers
		}
		select {
		case buffer = <-p.free:
		default:
			return buffers
		}
	}
}

func (p stagingPool) release(buffers [][]byte) {
	for _, buffer := range buffers {
		p.free <- buffer[:cap(buffer)]
	}
}
