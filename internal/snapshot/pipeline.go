package snapshot

import (
	"sync"
	"sync/atomic"
)

const (
	// The first maxDeepPipelines transfers of a node have pipelineDepth buffers each. Further ones have one, because
	// so many transfers keep the disk busy without overlap.
	maxDeepPipelines = 3
	pipelineDepth    = 4
)

type chunkBuffer = [chunkBytes]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

// pipeline lets one goroutine fill chunk buffers while another consumes them in order, so that the disk, the
// checksums and the socket of one transfer work at the same time.
type pipeline struct {
	manager *Manager
	// slots has one element for each buffer in use.
	slots chan struct{}
	tasks chan func()
	done  chan struct{}
	// err is the first error of a consumer. No later one runs.
	err atomic.Pointer[error]
}

func (m *Manager) startPipeline() *pipeline {
	depth := 1
	if m.pipelineCount.Add(1) <= maxDeepPipelines {
		depth = pipelineDepth
	}
	p := &pipeline{manager: m, slots: make(chan struct{}, depth), tasks: make(chan func(), depth), done: make(chan struct{})}
	go func() {
		defer close(p.done)
		for task := range p.tasks {
			task()
		}
	}()
	return p
}

// submit waits for a buffer and calls produce, and then schedules the consumer that produce returns. The buffer is
// valid until that has run. It returns the error of produce or of an earlier consumer.
func (p *pipeline) submit(produce func(buffer []byte) (consume func() error, err error)) error {
	p.slots <- struct{}{}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	release := func() {
		chunkBuffers.Put(buffer)
		<-p.slots
	}
	var consume func() error
	err := p.getError()
	if err == nil {
		consume, err = produce(buffer[:0])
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
	p.manager.pipelineCount.Add(-1)
	return p.getError()
}
