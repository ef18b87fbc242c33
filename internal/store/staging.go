package store

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	// stagingDivisor is the size of the write buffers relative to that of all staging buffers.
	stagingDivisor  = 8
	maxRequestBytes = 1 << 20
)

// stagingPool holds the aligned buffers from which segments are written, and so bounds the writes in flight.
// Copying a request into contiguous memory costs less than handing the device a list of scattered pages.
type stagingPool struct {
	free     chan []byte
	allocate func()
}

func newStagingPool(bufferBytes int64) stagingPool {
	requestBytes := int(min(max(bufferBytes/stagingDivisor/maxFlushers&^(vfs.BlockBytes-1), 2*vfs.BlockBytes), maxRequestBytes))
	free := make(chan []byte, maxFlushers)
	return stagingPool{free: free, allocate: sync.OnceFunc(func() {
		for buffer := range slices.Chunk(vfs.NewAlignedBuffer(maxFlushers*requestBytes), requestBytes) {
			free <- buffer
		}
	})}
}

func (p stagingPool) acquire() []byte {
	p.allocate()
	return <-p.free
}

func (p stagingPool) release(buffer []byte) { p.free <- buffer }
