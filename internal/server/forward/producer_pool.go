package forward

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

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
// Each use is a new epoch with one sequence number, so no use depends on the outcome of an earlier one.
// The first use of a new or idle producer skips FirstSequence. It stores nothing, and registers the producer with the
// log.
type producerPool struct {
	mutex         sync.Mutex
	logs          map[ids.LogID]*logProducers
	registrations weirv1.RegistrationPolicy
	// startTime is that of the first getTime.
	startTime time.Time
}

// getTime returns the pool's monotonic time. It requires p.mutex.
func (p *producerPool) getTime() time.Duration {
	if p.startTime.IsZero() {
		p.startTime = time.Now()
	}
	return time.Since(p.startTime)
}

type logProducers struct {
	idle       []*pooledProducer
	inUseCount int
	// beginIndex is the highest commit index that the log has reported.
	beginIndex uint64
}

type pooledProducer struct {
	owner *logProducers
	id    uint64
	epoch uint32
	// registeredUntil is the time after which the log may soon forget the producer.
	registeredUntil time.Duration
	isRegistering   bool
}

// acquire returns nil, nil if all producers of log are in use.
func (p *producerPool) acquire(log ids.LogID) (*pooledProducer, *weirv1.Producer) {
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
	if owner.inUseCount == maxProducersPerLog {
		return nil, nil
	}
	owner.inUseCount++
	pooled := &pooledProducer{owner: owner}
	if last := len(owner.idle) - 1; last >= 0 {
		pooled = owner.idle[last]
		owner.idle = owner.idle[:last]
	}
	if pooled.id == 0 || pooled.epoch == math.MaxUint32 {
		pooled.id = rand.Uint64() | 1
		pooled.epoch = 0
	}
	pooled.epoch++
	producer := &weirv1.Producer{
		Id: pooled.id, Epoch: pooled.epoch, Sequence: weirv1.FirstSequence, BeginIndex: owner.beginIndex,
		KeepsDuplicateFlag: true,
	}
	pooled.isRegistering = p.registrations.NeedsRegistration(p.getTime(), pooled.registeredUntil)
	if pooled.isRegistering {
		producer.Sequence++
		producer.FirstUnacknowledged = producer.Sequence
	}
	return pooled, producer
}

// release returns pooled, whose append ended with err. It reports whether that append stored nothing and needs a retry.
func (p *producerPool) release(pooled *pooledProducer, err error) (needsRetry bool) {
	failure := weirv1.ExtractError(err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner := pooled.owner
	owner.idle, owner.inUseCount, owner.beginIndex = append(owner.idle,
		pooled), owner.inUseCount-1, max(owner.beginIndex, failure.GetCommitIndex())
	// A call reports a gap or an expired producer only if none of its attempts can be stored.
	needsRetry = weirv1.IsRegistrationResult(failure)
	if needsRetry && !pooled.isRegistering {
		p.registrations.RecordEviction(p.getTime())
	}
	if err == nil || needsRetry {
		pooled.registeredUntil = p.getTime() + weirv1.ProducerRegistrationInterval
	}
	return needsRetry || (pooled.isRegistering && failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_TIMEOUT)
}
