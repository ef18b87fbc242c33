package connlimit

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	// excessCallBytes is the charge for a call that begins while the listener has more than MaxCalls.
	excessCallBytes = 4 << 10
	// messagePrefixBytes precede each gRPC message.
	messagePrefixBytes = 5
)

// Call is a gRPC stream or an HTTP request, from its headers until the socket has taken the end of its response, which
// may be long after its handler has returned. A connection of the Kafka listener is one Call.
type Call struct {
	connection *Connection
	streamID   uint32
	cancel     context.CancelCauseFunc
	// excessBytes is 0 or excessCallBytes.
	excessBytes int64
	queueDelay  time.Duration

	// The mutex of connection guards these fields.
	hasEnded bool
	// isAdmitted is set with caller, once the call has proved to be that of a client or a node.
	isAdmitted bool
	caller     security.Caller
	// receivedBytes have arrived for the call, and its handler has not taken them.
	receivedBytes int64
	// anonymousBytes is the call's part of the same field of connection.
	anonymousBytes int64
	writes         []*PendingWrite
	// sweepCount is the number of sweeps that found the call without a valid credential.
	sweepCount int
}

type callKey struct{}

// FindCall returns the call whose handler was given ctx, or nil.
func FindCall(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

// BeginCall registers a call, and returns its context. On a gRPC connection, the call is the stream whose headers were
// read last, and it ends with that stream. On any other, the caller calls End.
func (c *Connection) BeginCall(ctx context.Context) (context.Context, *Call) {
	ctx, cancel := context.WithCancelCause(ctx)
	call := &Call{connection: c, cancel: cancel, queueDelay: c.QueueDelay()}
	c.ChargeCall()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Framing == nil {
		c.lastStreamID++
	}
	call.streamID = c.lastStreamID
	call.hasEnded = c.isClosed
	if !call.hasEnded {
		c.calls[call.streamID] = call
		c.expectsRequest = false
		if len(c.calls) > 1 {
			call.addAnonymousBytes(anonymousCallBytes)
		}
		callCount := c.limiter.callCount.Add(1)
		if c.limiter.MaxCalls > 0 && callCount > c.limiter.MaxCalls {
			call.excessBytes = excessCallBytes
			c.addHeldBytesLocked(excessCallBytes)
		}
	}
	return context.WithValue(ctx, callKey{}, call), call
}

// Admit records the class and the credential of the call, unless Connection.AdmitCaller refuses it. call may be nil.
func (call *Call) Admit(class security.Class, caller security.Caller) error {
	if call == nil || class == security.ClassAnonymous {
		return nil
	}
	c := call.connection
	if err := c.AdmitCaller(class); err != nil {
		return err
	}
	if class == security.ClassNode {
		c.cpu.readStreak.Store(0)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !call.isAdmitted {
		call.isAdmitted, call.caller, call.sweepCount = true, caller, 0
		c.lastCaller, c.revokedSweepCount = caller, 0
		c.isOfNode = c.isOfNode || class == security.ClassNode
	}
	return nil
}

// End releases what the call holds. It may be repeated.
func (call *Call) End() {
	c := call.connection
	c.mutex.Lock()
	if call.hasEnded {
		c.mutex.Unlock()
		return
	}
	call.hasEnded = true
	delete(c.calls, call.streamID)
	c.limiter.callCount.Add(-1)
	c.addHeldBytesLocked(-call.receivedBytes - call.excessBytes)
	call.receivedBytes = 0
	if len(c.calls) == 0 {
		c.addAnonymousBytes(-c.anonymousBytes)
	} else {
		c.addAnonymousBytes(-min(call.anonymousBytes, c.anonymousBytes))
	}
	writes := call.writes
	call.writes = nil
	c.mutex.Unlock()
	for _, write := range writes {
		if write.OnDiscard != nil {
			write.OnDiscard()
		}
	}
}

// TakeMessage moves the charge for a gRPC message of sizeBytes from the call to its handler, which passes the result
// to Connection.ReleaseMessage. call may be nil.
func (call *Call) TakeMessage(sizeBytes int) (takenBytes int) {
	if call == nil {
		return 0
	}
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	takenBytes = min(sizeBytes+messagePrefixBytes, int(call.receivedBytes))
	call.receivedBytes -= int64(takenBytes)
	return takenBytes
}

// QueueDelay estimates the time for which the call's headers have waited for the CPU. call may be nil.
func (call *Call) QueueDelay() time.Duration {
	if call == nil {
		return 0
	}
	return call.queueDelay
}

// RecordAppend is that of the call's connection. call may be nil.
func (call *Call) RecordAppend() {
	if call != nil {
		call.connection.RecordAppend()
	}
}

// IsExcess reports whether the call began while the listener had more than MaxCalls.
func (call *Call) IsExcess() bool { return call.excessBytes > 0 }

// BeginStream implements framing.Observer.
func (c *Connection) BeginStream(streamID uint32) error {
	c.YieldCPU()
	c.mutex.Lock()
	c.lastStreamID = streamID
	c.mutex.Unlock()
	return c.waitForAnonymousBudget()
}

// EndStream implements framing.Observer.
func (c *Connection) EndStream(streamID uint32) {
	c.mutex.Lock()
	call := c.calls[streamID]
	c.mutex.Unlock()
	if call != nil {
		call.End()
	}
}

// HoldStreamBytes implements framing.Observer. gRPC discards the data of a stream that has ended.
func (c *Connection) HoldStreamBytes(streamID uint32, sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call := c.calls[streamID]; call != nil {
		call.receivedBytes += int64(sizeBytes)
		c.addHeldBytesLocked(int64(sizeBytes))
		call.addAnonymousBytes(int64(sizeBytes))
	}
}
