package server

import (
	"math"
	"math/rand/v2"
	"sync"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// maxProducersPerLog keeps a node from filling the log's producer table, which would evict those of clients.
	maxProducersPerLog = 64
	// maxPooledLogs is the size at which the pool starts again, which forgets deleted logs.
	maxPooledLogs = 1 << 14
)

// producerPool lends producers to forwarded appends that have none, so that the log recognises a second attempt.
// Each loan is a new epoch with one sequence number, so no loan depends on the outcome of an earlier one.
type producerPool struct {
	mutex sync.Mutex
	logs  map[ids.LogID]*logProducers
}

type logProducers struct {
	idle      []*producerLoan
	loanCount int
	// beginIndex is the highest commit index that the log has reported.
	beginIndex uint64
}

type producerLoan struct {
	owner *logProducers
	id    uint64
	epoch uint32
}

// acquire returns nil, nil if all producers of log are in use.
func (p *producerPool) acquire(log ids.LogID) (*producerLoan, *weirv1.Producer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner := p.logs[log]
	if owner == nil {
		if p.logs == nil || len(p.logs) >= maxPooledLogs {
			p.logs = make(map[ids.LogID]*logProducers)
		}
		owner = &logProducers{}
		p.logs[log] = owner
	}
	if owner.loanCount == maxProducersPerLog {
		return nil, nil
	}
	owner.loanCount++
	loan := &producerLoan{owner: owner}
	if last := len(owner.idle) - 1; last >= 0 {
		loan, owner.idle = owner.idle[last], owner.idle[:last]
	}
	if loan.id == 0 || loan.epoch == math.MaxUint32 {
		loan.id, loan.epoch = rand.Uint64()|1, 0
	}
	loan.epoch++
	return loan, &weirv1.Producer{Id: loan.id, Epoch: loan.epoch, Sequence: weirv1.FirstSequence, BeginIndex: owner.beginIndex}
}

// release ends a loan. commitIndex is that of the append's error, or 0.
func (p *producerPool) release(loan *producerLoan, commitIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner := loan.owner
	owner.idle, owner.loanCount, owner.beginIndex = append(owner.idle, loan), owner.loanCount-1, max(owner.beginIndex, commitIndex)
}
