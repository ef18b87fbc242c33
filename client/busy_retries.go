package client

// This file limits the retries of the calls that a node has refused as busy. Without a limit, thousands of concurrent calls
// multiply a load that the node could serve, and keep it overloaded after any delay. See journal/client-overload.md.

import (
	"context"
	"time"
)

// A client has at most maxBusyRetries such retries in progress per node, and one that fails counts for failedRetryPause longer.
// They are thus few while the node refuses them, and as fast as its answers once it does not.
const maxBusyRetries, failedRetryPause = 16, 100 * time.Millisecond

// retrySlot is a call's element of node.busyRetries. The zero value holds none.
type retrySlot struct{ refuser *node }

// acquire returns false if ctx ends first. s must hold no element.
func (s *retrySlot) acquire(ctx context.Context, refuser *node) bool {
	select {
	case refuser.busyRetries <- struct{}{}:
		s.refuser = refuser
	case <-refuser.client.lifetime.Done():
	case <-ctx.Done():
		return false
	}
	return true
}

// release returns the element, if s holds one, after delay.
func (s *retrySlot) release(delay time.Duration) {
	if refuser := s.refuser; refuser != nil {
		s.refuser = nil
		time.AfterFunc(delay, func() { <-refuser.busyRetries })
	}
}
