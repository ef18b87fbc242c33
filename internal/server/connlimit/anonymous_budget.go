package connlimit

// This file bounds the bytes of the connections that are not admitted. They are charged for all that they receive
// for a handshake or for their open calls, and never to the budget of admitted connections.

import (
	"net"
	"time"
)

const (
	// freeAnonymousBytes hold a TLS handshake, or the headers of a call, whatever other connections hold.
	freeAnonymousBytes = 4 << 10
	// maxAnonymousBytes hold a handshake, the largest headers and the rest of their TLS record.
	maxAnonymousBytes = 48 << 10
	// anonymousCallBytes is the charge for each call beside the first.
	anonymousCallBytes = 2 << 10
	// anonymousPollInterval is how often a paused connection checks whether others have released their bytes.
	anonymousPollInterval = 100 * time.Millisecond
)

// addAnonymousBytes requires c.mutex.
func (c *Connection) addAnonymousBytes(deltaBytes int64) {
	if deltaBytes == 0 || (deltaBytes > 0 && (c.isClosed || c.isAdmitted.Load())) {
		return
	}
	previousBytes := max(c.anonymousBytes, freeAnonymousBytes)
	c.anonymousBytes += deltaBytes
	c.limiter.anonymousBytes.Add(max(c.anonymousBytes, freeAnonymousBytes) - previousBytes)
	if c.anonymousBytes <= freeAnonymousBytes {
		c.chargedSweepCount = 0
	}
	if deltaBytes < 0 {
		select {
		case c.released <- struct{}{}:
		default:
		}
	}
}

// addAnonymousBytes requires the mutex of the call's connection.
func (call *Call) addAnonymousBytes(sizeBytes int64) {
	call.anonymousBytes += sizeBytes
	call.connection.addAnonymousBytes(sizeBytes)
}

// HasRoomForAnonymousCall reports whether one more call without a credential leaves the connection room to read a call
// that has one.
func (c *Connection) HasRoomForAnonymousCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.anonymousBytes < maxAnonymousBytes*2/3 && !c.exceedsSharedAnonymousBudget()
}

// ExceedsAnonymousBudget reports whether the connection is not admitted and has a part in an excess of such connections.
func (c *Connection) ExceedsAnonymousBudget() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.exceedsSharedAnonymousBudget()
}

// exceedsSharedAnonymousBudget requires c.mutex.
func (c *Connection) exceedsSharedAnonymousBudget() bool {
	return c.anonymousBytes > freeAnonymousBytes && c.limiter.anonymousBytes.Load() > c.limiter.AnonymousLimitBytes
}

// waitForAnonymousBudget returns once the connection may receive more. A sweep closes one that waits for long.
func (c *Connection) waitForAnonymousBudget() error {
	for !c.isAdmitted.Load() {
		c.mutex.Lock()
		isClosed := c.isClosed
		mustWait := c.anonymousBytes > maxAnonymousBytes || c.exceedsSharedAnonymousBudget()
		c.mutex.Unlock()
		if isClosed {
			return net.ErrClosed
		}
		if !mustWait {
			break
		}
		select {
		case <-c.released:
		case <-time.After(anonymousPollInterval):
		}
	}
	return nil
}

// readAnonymously is Read before the connection is admitted.
func (c *Connection) readAnonymously(buffer []byte) (int, error) {
	if err := c.waitForAnonymousBudget(); err != nil {
		return 0, err
	}
	count, err := c.readSocket(buffer[:min(len(buffer), freeAnonymousBytes)])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A gRPC connection reports the bytes of each call, by HoldStreamBytes.
	if c.expectsRequest || (len(c.calls) > 0 && c.Framing == nil) {
		c.addAnonymousBytes(int64(count))
	}
	return count, err
}

// MarkIdle reports that a connection has finished its handshake or its calls. expectsRequest says whether its next
// bytes are kept until BeginCall, as in HTTP/1.1. HTTP/2 keeps only one frame of them.
func (c *Connection) MarkIdle(expectsRequest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) == 0 {
		c.expectsRequest = expectsRequest
		c.addAnonymousBytes(-c.anonymousBytes)
	}
}
