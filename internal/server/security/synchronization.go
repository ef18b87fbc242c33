package security

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// synchronizationsPerSecond keeps callers without a valid token from loading the catalog's leader.
	synchronizationsPerSecond = 20
	synchronizationTimeout    = 500 * time.Millisecond
	// maxWaitingCalls bounds the memory of the calls that wait for a synchronization, which no other limit counts.
	maxWaitingCalls = 1024
)

// synchronizer lets the calls with an unknown token, which may be newer than the local catalog, share the
// synchronizations of that catalog.
type synchronizer struct {
	source       CatalogSource
	limiter      *rate.Limiter
	waitingCount atomic.Int32

	mutex sync.Mutex
	// next is the synchronization that has not begun yet, or nil.
	next *synchronization
}

type synchronization struct {
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// synchronize reports whether a synchronization that began after its call has succeeded.
func (s *synchronizer) synchronize(ctx context.Context) bool {
	defer s.waitingCount.Add(-1)
	if s.waitingCount.Add(1) > maxWaitingCalls {
		return false
	}
	s.mutex.Lock()
	if s.next == nil {
		s.next = &synchronization{done: make(chan struct{})}
		go s.run(s.next)
	}
	shared := s.next
	s.mutex.Unlock()
	select {
	case <-shared.done:
		return shared.err == nil
	case <-ctx.Done():
		return false
	}
}

func (s *synchronizer) run(shared *synchronization) {
	time.Sleep(s.limiter.Reserve().Delay())
	s.mutex.Lock()
	s.next = nil
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), synchronizationTimeout)
	defer cancel()
	_, shared.err = s.source.SyncCatalog(ctx)
	close(shared.done)
}
