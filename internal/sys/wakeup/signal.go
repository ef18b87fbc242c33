// Package wakeup has a condition variable whose waits can be cancelled, and an event for a thread.
package wakeup

import (
	"context"
	"sync"
)

// Signal wakes every goroutine that waits for a change. The zero value is ready for use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Next returns a channel that the next broadcast closes.
func (s *Signal) Next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes the current waiters.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil returns once condition holds, checking it after each broadcast.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := s.Next()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
