package wakeup

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The runtime's monitor thread takes the processor from a goroutine that has not yielded for 10 ms, and then polls
	// every 20 µs again. The sum of these two stays below that.
	threadWaitTimeout = 6 * time.Millisecond
	yieldInterval     = 3 * time.Millisecond
	// minProcessorCount is the lowest GOMAXPROCS at which a waiting thread may hold a processor.
	minProcessorCount = 3
)

// Event wakes one goroutine that spends its time in blocking system calls. Several calls of Set may merge.
//
// Woken through a channel, such a goroutine takes over the waker's thread. The runtime then wakes another thread to
// poll the network, and its monitor thread. A goroutine that waits on its own thread costs one wake-up instead. See
// journal/low-rate-cpu.md.
type Event struct {
	pending chan struct{}
	// threadState is 1 while Set must wake the thread in WaitOnThread, and otherwise 0.
	threadState atomic.Uint32
	// yieldTime belongs to the waiting goroutine.
	yieldTime time.Time
}

// NewEvent returns an event that is not set.
func NewEvent() *Event { return &Event{pending: make(chan struct{}, 1)} }

// Pending returns the channel that has an element while the event is set. Receiving it clears the event.
func (e *Event) Pending() <-chan struct{} { return e.pending }

// Set never blocks, and is safe for concurrent use.
func (e *Event) Set() {
	select {
	case e.pending <- struct{}{}:
	default:
	}
	previousState := e.threadState.Swap(0)
	if previousState == 1 {
		wakeThread(&e.threadState)
	}
}

// WaitOnThread blocks the thread until the event is set, for a few milliseconds at most. It may return early, and does
// not clear the event. The caller then receives from Pending.
func (e *Event) WaitOnThread() {
	now := time.Now()
	if timer.IsVirtual(now) || runtime.GOMAXPROCS(0) < minProcessorCount {
		return
	}
	if len(e.pending) == 0 && now.Sub(e.yieldTime) >= yieldInterval {
		e.yieldTime = now
		runtime.Gosched()
	}
	e.threadState.Store(1)
	if len(e.pending) == 0 {
		blockThread(&e.threadState, 1, threadWaitTimeout)
	}
	e.threadState.Store(0)
}
