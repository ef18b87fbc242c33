package store

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	// stagingDivisor is the size of the write buffers relative to that of all staging buffers.
	stagingDivisor  = 8
	maxStagingBytes = minRequestBytes
	// maxRequestBuffers is the most staging buffers in one write. A file system runs the writes that extend one
	// file in turn, so only a large write gives a busy log its share of a saturated disk.
	maxRequestBuffers = maxFlushers / 2
	// minBufferLimit is enough writes in flight to keep a disk busy beside the WAL.
	minBufferLimit = 6
)

// stagingPool holds the aligned buffers from which segments are written, and so bounds the writes in flight.
// Copying a request into contiguous memory costs less than handing the device a list of scattered pages.
type stagingPool struct {
	free     chan []byte
	allocate func()

	mutex sync.Mutex
	// withheld has the buffers beyond bufferLimit, once their writes have ended.
	withheld    [][]byte
	bufferLimit int
}

func newStagingPool(bufferBytes int64) *stagingPool {
	stagingBytes := int(min(max(bufferBytes/stagingDivisor/maxFlushers&^(vfs.BlockBytes-1), 2*vfs.BlockBytes), maxStagingBytes))
	p := &stagingPool{free: make(chan []byte, maxFlushers), bufferLimit: maxFlushers}
	p.allocate = sync.OnceFunc(func() {
		p.release(slices.Collect(slices.Chunk(vfs.NewAlignedBuffer(maxFlushers*stagingBytes), stagingBytes)))
	})
	return p
}

// acquire returns buffers of at most sizeBytes in all, which is aligned and positive. It waits only for the first.
func (p *stagingPool) acquire(sizeBytes uint64) (buffers [][]byte) {
	p.allocate()
	for buffer := <-p.free; ; {
		buffer = buffer[:min(uint64(len(buffer)), sizeBytes)]
		buffers, sizeBytes = append(buffers, buffer), sizeBytes-uint64(len(buffer))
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

func (p *stagingPool) release(buffers [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, buffer := range buffers {
		p.withheld = append(p.withheld, buffer[:cap(buffer)])
	}
	p.enforceLimit()
}

// enforceLimit moves buffers between free and withheld. It requires mutex.
func (p *stagingPool) enforceLimit() {
	for lastIndex := len(p.withheld) - 1; lastIndex >= maxFlushers-p.bufferLimit; lastIndex-- {
		p.free <- p.withheld[lastIndex]
		p.withheld = p.withheld[:lastIndex]
	}
	for len(p.withheld) < maxFlushers-p.bufferLimit {
		select {
		case buffer := <-p.free:
			p.withheld = append(p.withheld, buffer)
		default:
			return
		}
	}
}

// AdjustWriteLimit halves the bytes that segment writes may have in flight if shouldYield is true, down to
// minBufferLimit requests, and otherwise raises them by an eighth. It does not block.
func (d *Directory) AdjustWriteLimit(shouldYield bool) {
	p := d.staging
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if shouldYield {
		p.bufferLimit = max(p.bufferLimit/2, minBufferLimit)
	} else {
		p.bufferLimit = min(p.bufferLimit+1+p.bufferLimit/8, maxFlushers)
	}
	p.enforceLimit()
}
