package transfer

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// The first maxDeepPipelines transfers of a node have pipelineDepth buffers each. Further ones have one, because
	// so many transfers keep the disk busy without overlap.
	maxDeepPipelines = 3
	pipelineDepth    = 4
	// The first maxLargePipelines may use chunks of LargeChunkBytes, and the others of ChunkBytes. One is too few,
	// because the catalog's short transfer begins together with that of a large log.
	maxLargePipelines = 2
	// alignmentBytes is the room in a receiver's buffer for the offset within a block, and for store.Store.Import.
	alignmentBytes = 2 * vfs.BlockBytes
)

// The sizes of chunks.
const (
	MinChunkBytes   = 128 << 10
	ChunkBytes      = 512 << 10
	LargeChunkBytes = 4 << 20
)

// chunkBuffers has a pool for each power of two up to LargeChunkBytes, by exponent.
var chunkBuffers = make([]sync.Pool, bits.Len(LargeChunkBytes))

// acquireBuffer returns sizeBytes with arbitrary content, fit for direct I/O up to LargeChunkBytes, and the function
// that releases them.
func acquireBuffer(sizeBytes int) (buffer []byte, release func()) {
	if sizeBytes > LargeChunkBytes {
		return make([]byte, sizeBytes), func() {}
	}
	exponent := bits.Len(uint(max(sizeBytes, MinChunkBytes) - 1))
	pooled, isFound := chunkBuffers[exponent].Get().(*[]byte)
	if !isFound {
		pooled = new(vfs.NewAlignedBuffer(1 << exponent))
	}
	return (*pooled)[:sizeBytes:sizeBytes], func() { chunkBuffers[exponent].Put(pooled) }
}

// pipeline lets one goroutine fill chunk buffers while another consumes them in order, so that the disk, the
// checksums and the socket of one transfer work at the same time.
type pipeline struct {
	endpoint *Endpoint
	// maxChunkBytes limits a chunk, unless it is a single frame.
	maxChunkBytes int
	// slots has one element for each buffer in use.
	slots chan struct{}
	tasks chan func()
	done  chan struct{}
	// err is the first error of a consumer. No later one runs.
	err atomic.Pointer[error]
}

func (e *Endpoint) startPipeline() *pipeline {
	depth := 1
	maxChunkBytes := ChunkBytes
	if count := e.pipelineCount.Add(1); count <= maxLargePipelines {
		depth = pipelineDepth
		maxChunkBytes = LargeChunkBytes
	} else if count <= maxDeepPipelines {
		depth = pipelineDepth
	}
	p := &pipeline{
		endpoint: e, maxChunkBytes: maxChunkBytes,
		slots: make(chan struct{}, depth), tasks: make(chan func(), depth), done: make(chan struct{}),
	}
	go func() {
		defer close(p.done)
		for task := range p.tasks {
			task()
		}
	}()
	return p
}

// limitChunkBytes returns the largest chunk that the buffers and the disk scheduler allow.
func (p *pipeline) limitChunkBytes() int {
	return min(p.endpoint.config.Scheduler.RequestBytes(), p.maxChunkBytes)
}

// submit waits for a buffer of sizeBytes and calls produce, and then schedules the consumer that produce returns.
// The buffer is valid until that has run. It returns the error of produce or of an earlier consumer.
func (p *pipeline) submit(sizeBytes int, produce func(buffer []byte) (consume func() error, err error)) error {
	p.slots <- struct{}{}
	buffer, releaseBuffer := acquireBuffer(sizeBytes)
	release := func() {
		releaseBuffer()
		<-p.slots
	}
	var consume func() error
	err := p.getError()
	if err == nil {
		consume, err = produce(buffer)
	}
	if err != nil {
		release()
		return err
	}
	p.tasks <- func() {
		defer release()
		if p.getError() == nil {
			if err := consume(); err != nil {
				p.err.Store(&err)
			}
		}
	}
	return nil
}

// offerTask schedules task after the earlier consumers, unless it would have to wait for room.
func (p *pipeline) offerTask(task func()) {
	select {
	case p.tasks <- task:
	default:
	}
}

func (p *pipeline) getError() error {
	if err := p.err.Load(); err != nil {
		return *err
	}
	return nil
}

// finish waits for the scheduled consumers and returns the first error of one.
func (p *pipeline) finish() error {
	close(p.tasks)
	<-p.done
	p.endpoint.pipelineCount.Add(-1)
	return p.getError()
}
