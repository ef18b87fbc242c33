// Package nodeclock estimates the clock of the node to which a client or another node sends appends.
package nodeclock

import (
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// clockReadingLifetime keeps the drift between the sender's clock and a node's to about a millisecond.
const clockReadingLifetime = 10 * time.Second

// Clock converts a sender's monotonic time to a lower bound of one node's. An append carries its send time on
// that clock, so that the node can refuse one that was delayed in the network. See journal/late-requests.md.
type Clock struct {
	// reading is nil until the node has reported its time.
	reading atomic.Pointer[clockReading]
}

type clockReading struct {
	nodeTimeMs  uint64
	receiveTime time.Duration
}

// AddReading keeps the least delayed of the recent readings. It must not be called concurrently.
func (c *Clock) AddReading(nodeTimeMs uint64, now time.Duration) {
	if nodeTimeMs == 0 {
		return
	}
	if nodeTimeMs > c.ConvertTime(now) || now-c.reading.Load().receiveTime >= clockReadingLifetime {
		c.reading.Store(&clockReading{nodeTimeMs: nodeTimeMs, receiveTime: now})
	}
}

// AddResponse is AddReading for the node's time in response.
func (c *Clock) AddResponse(response *weirv1.AppendStreamResponse, now time.Duration) {
	remainder := min(time.Duration(response.NodeTimeRemainderUs)*time.Microsecond, time.Millisecond)
	c.AddReading(response.NodeTimeMs, now-remainder)
}

// ConvertTime returns the node's time in milliseconds at senderTime, or 0 if there is no reading.
func (c *Clock) ConvertTime(senderTime time.Duration) uint64 {
	reading := c.reading.Load()
	if reading == nil {
		return 0
	}
	return uint64(max(int64(reading.nodeTimeMs)+(senderTime-reading.receiveTime).Milliseconds(), 1))
}

// RoundUp returns the first time from senderTime on at which the node's clock is at a multiple of period, or senderTime
// if period is 0.
func (c *Clock) RoundUp(senderTime, period time.Duration) time.Duration {
	reading := c.reading.Load()
	if reading == nil || period == 0 {
		return senderTime
	}
	nodeTime := time.Duration(reading.nodeTimeMs)*time.Millisecond + senderTime - reading.receiveTime
	return senderTime + (period-nodeTime%period)%period
}
