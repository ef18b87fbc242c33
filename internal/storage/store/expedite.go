package store

// This file lets a SyncBatch pass the disk scheduler once a log's commits wait for it.

import (
	"sync"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// expediter holds what a SyncBatch may wait for.
type expediter struct {
	// mutex guards all fields.
	mutex                   sync.Mutex
	isExpedited, isReleased bool
	stores                  []*Store
	// request is that of the latest sync, or nil.
	request *iosched.Request
}

// Track makes Expedite cover all writes of s until Release. The batch may wait behind those of any goroutine.
func (b *SyncBatch) Track(s *Store) {
	e := &b.expediter
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stores = append(e.stores, s)
	if e.isExpedited {
		s.addExpeditedBatch()
	}
}

// Expedite lets the syncs of the batch and the writes of its tracked stores start without a wait for the disk scheduler.
func (b *SyncBatch) Expedite() {
	e := &b.expediter
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isExpedited || e.isReleased {
		return
	}
	e.isExpedited = true
	for _, s := range e.stores {
		s.addExpeditedBatch()
	}
	if e.request != nil {
		e.request.Expedite()
	}
}

// Release ends the effect of Track. It is called once, after the last use of the batch.
func (b *SyncBatch) Release() {
	e := &b.expediter
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isReleased = true
	if e.isExpedited {
		for _, s := range e.stores {
			s.writebackState.expeditedBatchCount.Add(-1)
		}
	}
}

func (e *expediter) setRequest(request *iosched.Request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.request = request
	if e.isExpedited {
		request.Expedite()
	}
}

func (s *Store) addExpeditedBatch() {
	s.writebackState.expeditedBatchCount.Add(1)
	s.expediteWrite()
}
