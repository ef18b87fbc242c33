package kafka

// This file keeps an administrative request from being executed after its sender has given up. A Kafka request states no
// send time, so the node bounds each place where one can wait: the network by a TCP keepalive, and the socket's buffer by
// the intervals in which the node did not read. See journal/bug-broker-5-late-administration.md.

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxChangeDelay is the longest time from the arrival of an administrative request to its decision.
	maxChangeDelay = weirv1.KeepaliveTimeout
	// minChangeDelay replaces a shorter timeout in a request.
	minChangeDelay = time.Second

	pauseProbeInterval = 250 * time.Millisecond
	// minReadGap is the shortest interval without reading that is recorded.
	minReadGap = 2 * pauseProbeInterval
	// backlogDuration is the time after a gap in which a request counts as having arrived at the gap's start.
	backlogDuration = time.Second
)

// keepalive ends a connection whose packets are lost for maxChangeDelay, so that no retransmission arrives later.
var keepalive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2}

var errLateChange = fmt.Errorf("the request has waited too long at this node, and changed nothing: %w",
	kerr.RequestTimedOut)

// readGap is the latest interval in which a reader was not reading.
type readGap struct{ startTime, endTime time.Time }

// findEarliestArrival returns when a request that is read at readTime may have arrived.
func (g *readGap) findEarliestArrival(readTime time.Time) time.Time {
	if readTime.Sub(g.endTime) < backlogDuration {
		return g.startTime
	}
	return readTime
}

// recordInterval notes that nothing was read from startTime to endTime.
func (g *readGap) recordInterval(startTime, endTime time.Time) {
	if endTime.Sub(startTime) >= minReadGap {
		*g = readGap{startTime: g.findEarliestArrival(startTime), endTime: endTime}
	}
}

// pauseDetector finds the intervals in which the process did not run.
type pauseDetector struct {
	mutex     sync.Mutex
	probeTime time.Time
	gap       readGap
}

// findEarliestArrival is readGap.findEarliestArrival for the current time. It is also a probe, because a reader may
// resume before probeUntilDone does.
func (d *pauseDetector) findEarliestArrival() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.probeTime.IsZero() {
		d.gap.recordInterval(d.probeTime, now)
	}
	d.probeTime = now
	return d.gap.findEarliestArrival(now)
}

func (d *pauseDetector) probeUntilDone(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timer.Wait(ctx, pauseProbeInterval) {
		d.findEarliestArrival()
	}
}

// findEarliestArrival returns when the request that the reader has just read may have arrived.
func (c *connection) findEarliestArrival() time.Time {
	arrivalTime := c.server.pauses.findEarliestArrival()
	if queuedTime := c.readGap.findEarliestArrival(time.Now()); queuedTime.Before(arrivalTime) {
		return queuedTime
	}
	return arrivalTime
}

// computeMaxChangeDelay returns the time in which request must be decided. It has waited for queueDuration behind the
// earlier requests of its connection.
func computeMaxChangeDelay(request kmsg.Request, queueDuration time.Duration) time.Duration {
	if _, isCommit := request.(*kmsg.OffsetCommitRequest); isCommit {
		return maxChangeDelay + queueDuration // Some consumers send every commit behind a long poll.
	}
	if timed, hasTimeout := request.(kmsg.TimeoutRequest); hasTimeout && timed.Timeout() > 0 {
		return min(max(convertMilliseconds(timed.Timeout()), minChangeDelay), maxChangeDelay)
	}
	return maxChangeDelay
}
