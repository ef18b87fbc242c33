package client

import (
	"sync/atomic"
	"time"
)

// clockReadingLifetime keeps the drift between the client's clock and a node's to about a millisecond.
const clockReadingLifetime = 10 * time.Second

// nodeClock converts the client's monotonic time to a lower bound of one node's. An append carries its send time on
// that clock, so that the node can refuse one that was delayed in the network. See journal/late-requests.md.
type nodeClock struct {
	// reading is nil until the node has reported its time, which a node of v0.1.0 never does.
	reading atomic.Pointer[clockReading]
}

type clockReading struct {
	nodeTimeMs  uint64
	receiveTime time.Duration
}

// addReading keeps the least delayed of the recent readings. It must not be called concurrently.
func (c *nodeClock) addReading(nodeTimeMs uint64, now time.Duration) {
	if nodeTimeMs == 0 {
		return
	}
	if nodeTimeMs > c.convertTime(now) || now-c.reading.Load().receiveTime >= clockReadingLifetime {
		c.reading.Store(&clockReading{nodeTimeMs: nodeTimeMs, receiveTime: now})
	}
}

// convertTime returns the node's time in milliseconds at clientTime, or 0 if there is no reading.
func (c *nodeClock) convertTime(clientTime time.Duration) uint64 {
	reading := c.reading.Load()
	if reading == nil {
		return 0
	}
	return uint64(max(int64(reading.nodeTimeMs)+(clientTime-reading.receiveTime).Milliseconds(), 1))
}

// roundUp returns the first time from clientTime on at which the node's clock is at a multiple of period, or clientTime
// if period is 0.
func (c *nodeClock) roundUp(clientTime, period time.Duration) time.Duration {
	reading := c.reading.Load()
	if reading == nil || period == 0 {
		return clientTime
	}
	nodeTime := time.Duration(reading.nodeTimeMs)*time.Millisecond + clientTime - reading.receiveTime
	return clientTime + (period-nodeTime%period)%period
}
