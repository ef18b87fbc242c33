package iosched

import (
	"context"
	"slices"
	"time"
)

type requestState uint8

const (
	stateQueued requestState = iota
	stateOnMinShare
	stateInWindow
	stateBesideSync
	stateFinished
)

// Request is the permission for one read, write or sync.
type Request struct {
	scheduler  *Scheduler
	class      Class
	sizeBytes  int64
	submitTime time.Time
	granted    chan struct{}
	isRead     bool
	// Scheduler.mutex guards state and grantTime.
	state     requestState
	grantTime time.Time
}

// Submit queues a request and does not block. The caller waits for Granted, does the I/O and must call Finish.
func (s *Scheduler) Submit(class Class, sizeBytes int64) *Request {
	return s.submit(class, sizeBytes, false)
}

// SubmitRead is Submit for a read that bypasses the page cache. It may also start beside a stalled sync.
func (s *Scheduler) SubmitRead(class Class, sizeBytes int64) *Request {
	return s.submit(class, sizeBytes, true)
}

func (s *Scheduler) submit(class Class, sizeBytes int64, isRead bool) *Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.advanceClock()
	request := &Request{
		scheduler: s, class: class, sizeBytes: sizeBytes, isRead: isRead, submitTime: now, granted: make(chan struct{}),
	}
	state := &s.classes[class]
	if len(state.queue) == 0 {
		// A class saves up nothing while it is idle.
		state.virtualTime = max(state.virtualTime, s.virtualTime)
	}
	state.queue = append(state.queue, request)
	s.dispatchRequests()
	return request
}

// Granted is closed once the I/O may start.
func (r *Request) Granted() <-chan struct{} { return r.granted }

// IsGranted reports whether the I/O may start.
func (r *Request) IsGranted() bool {
	select {
	case <-r.granted:
		return true
	default:
		return false
	}
}

// Expedite grants a request that still waits, and charges its class's minimum share.
func (r *Request) Expedite() {
	s := r.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[r.class]
	if position := slices.Index(state.queue, r); position >= 0 {
		s.advanceClock()
		state.creditBytes -= float64(r.sizeBytes)
		s.grantRequest(state, position, stateOnMinShare)
	}
}

// Finish reports the end of the I/O, or withdraws a request that still waits. Further calls do nothing.
func (r *Request) Finish() {
	s := r.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	state := &s.classes[r.class]
	switch r.state {
	case stateQueued:
		state.queue = slices.DeleteFunc(state.queue, func(other *Request) bool { return other == r })
	case stateInWindow:
		state.inFlightBytes -= r.sizeBytes
		s.inFlightBytes -= r.sizeBytes
	case stateBesideSync:
		s.hasReadBesideSync = false
	}
	if r.state != stateQueued && r.state != stateFinished {
		state.unfinishedBytes -= r.sizeBytes
		if r.isRead {
			s.readDuration = s.now.Sub(r.grantTime)
		}
	}
	r.state = stateFinished
	s.dispatchRequests()
}

// Run calls operation once a request is granted and returns its error, or that of ctx if it ends first.
func (s *Scheduler) Run(ctx context.Context, class Class, sizeBytes int64, operation func() error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	request := s.Submit(class, sizeBytes)
	defer request.Finish()
	select {
	case <-request.granted:
		return operation()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
