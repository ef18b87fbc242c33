package record

import (
	"sync"
	"weak"
)

// decompressors relies on the callers to bound the number in use.
var decompressors decompressorPool

// decompressorPool never has more elements than were in use at once, and loses the idle ones at a garbage collection. A
// sync.Pool would keep a buffer of several times the append limit for each processor.
type decompressorPool struct {
	mutex sync.Mutex
	idle  []weak.Pointer[Decompressor]
}

func (p *decompressorPool) Get() *Decompressor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		decompressor := p.idle[len(p.idle)-1].Value()
		p.idle = p.idle[:len(p.idle)-1]
		if decompressor != nil {
			return decompressor
		}
	}
	return new(Decompressor)
}

func (p *decompressorPool) Put(decompressor *Decompressor) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, weak.Make(decompressor))
}
