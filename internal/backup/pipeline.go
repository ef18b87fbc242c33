package backup

// This file encodes and puts the objects of one goroutine concurrently, within the memory of budget.Backup.

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// maxObjectBytes is the content at which an object ends, if the memory limit allows it.
	maxObjectBytes = 16 << 20
	// minObjectCount is the number of full objects that always fit into the memory.
	minObjectCount = 3
)

// objectMemory bounds the content of the objects that are being built or uploaded. Each takes as much again for its encoding.
type objectMemory struct {
	objectBytes int64
	// A segment object takes from both, so a third is always left for tail objects.
	total, segments *semaphore.Weighted
}

func newObjectMemory(budgetBytes int64) objectMemory {
	objectBytes := min(budgetBytes/(2*minObjectCount), maxObjectBytes)
	shareBytes := max(budgetBytes/(2*minObjectCount), objectBytes)
	return objectMemory{
		objectBytes: objectBytes, total: semaphore.NewWeighted(minObjectCount * shareBytes), segments: semaphore.NewWeighted((minObjectCount - 1) * shareBytes),
	}
}

// objectPipeline acknowledges objects in the order of their starts, and none after a failed one. One goroutine calls its methods, and
// ends with finish.
type objectPipeline struct {
	shares []*semaphore.Weighted
	// reservedBytes belongs to the object that is being built.
	reservedBytes int64
	// last is nil, or the result of the last object that has started.
	last      *putResult
	hasFailed atomic.Bool
}

// putResult has the first error of an object and of those before it, once done is closed.
type putResult struct {
	done chan struct{}
	err  error
}

func (r *putResult) wait() error {
	if r == nil {
		return nil
	}
	<-r.done
	return r.err
}

func newObjectPipeline(shares ...*semaphore.Weighted) *objectPipeline {
	return &objectPipeline{shares: shares}
}

// reserveMemory waits until the next object may have sizeBytes, unless it has its memory. It fails after the failure of any object.
func (p *objectPipeline) reserveMemory(ctx context.Context, sizeBytes int64) error {
	if p.reservedBytes == 0 {
		for index, share := range p.shares {
			if err := share.Acquire(ctx, sizeBytes); err != nil {
				releaseShares(p.shares[:index], sizeBytes)
				return err
			}
		}
		p.reservedBytes = sizeBytes
	}
	if p.hasFailed.Load() {
		return p.waitForPuts()
	}
	return nil
}

func releaseShares(shares []*semaphore.Weighted, sizeBytes int64) {
	for _, share := range shares {
		share.Release(sizeBytes)
	}
}

// startPut runs put with the reserved memory, and then acknowledge, both in another goroutine.
func (p *objectPipeline) startPut(put func() error, acknowledge func()) {
	previous, result, sizeBytes := p.last, &putResult{done: make(chan struct{})}, p.reservedBytes
	p.last, p.reservedBytes = result, 0
	go func() {
		defer close(result.done)
		result.err = put()
		if result.err != nil {
			p.hasFailed.Store(true)
		}
		releaseShares(p.shares, sizeBytes)
		if err := previous.wait(); err != nil {
			result.err = err
		} else if result.err == nil {
			acknowledge()
		}
	}()
}

// waitForPuts returns the first error of the objects that have started.
func (p *objectPipeline) waitForPuts() error { return p.last.wait() }

// finish is waitForPuts, and releases the memory of an object that has not started.
func (p *objectPipeline) finish() error {
	releaseShares(p.shares, p.reservedBytes)
	p.reservedBytes = 0
	return p.waitForPuts()
}
