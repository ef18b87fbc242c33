package kafka

// This file keeps an administrative request from being executed after its sender has given up. A Kafka request states no
// send time, so the node bounds its wait in the network by a TCP keepalive, and counts the time in which the node was
// paused or lacked the catalog. The wait behind earlier requests has a wider bound.
// See journal/bug-broker-5-late-administration.md.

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
	// maxChangeStall is how long an administrative request may wait for a paused node, or for the catalog.
	maxChangeStall = weirv1.KeepaliveTimeout
	// defaultChangeTimeout applies to a request without a timeout, and minChangeTimeout replaces a shorter one.
	defaultChangeTimeout = time.Minute
	minChangeTimeout     = time.Second

	pauseProbeInterval = 250 * time.Millisecond
	// minReadGap is the shortest interval without reading that is recorded.
	minReadGap = 2 * pauseProbeInterval
	// backlogDuration is the time after a gap in which a request counts as having arrived at the gap's start.
	backlogDuration = time.Second
)

// keepalive ends a connection whose packets are lost for 6 s, so that no retransmission arrives later. With fewer
// probes, random loss would end idle connections.
var keepalive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}

var errLateChange = fmt.Errorf("the request has waited too long at this node, and changed nothing: %w",
	kerr.RequestTimedOut)

// readGap is the latest interval in which no request was read, or none was served.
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

// measureSince returns how much of g is after startTime.
func (g *readGap) measureSince(startTime time.Time) time.Duration {
	return max(min(g.endTime.Sub(g.startTime), g.endTime.Sub(startTime)), 0)
}

// pauseDetector finds the intervals in which the process did not run.
type pauseDetector struct {
	mutex     sync.Mutex
	probeTime time.Time
	gap       readGap
}

// findLatestPause is also a probe, because a request may resume before probeUntilDone does.
func (d *pauseDetector) findLatestPause() *readGap {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.probeTime.IsZero() {
		d.gap.recordInterval(d.probeTime, now)
	}
	d.probeTime = now
	return new(d.gap)
}

func (d *pauseDetector) probeUntilDone(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timer.Wait(ctx, pauseProbeInterval) {
		d.findLatestPause()
	}
}

// requestAge tells whether the sender of an administrative request may have given up.
type requestAge struct {
	// arrivalTime is the earliest time at which the request may have arrived.
	arrivalTime time.Time
	timeout     time.Duration
	pauses      *pauseDetector
	// catalogOutage is the latest vain wait for the catalog on the request's connection. It belongs to the writer.
	catalogOutage *readGap
}

// newRequestAge describes the request that the reader has just read.
func (c *connection) newRequestAge() requestAge {
	now := time.Now()
	arrivalTime := c.server.pauses.findLatestPause().findEarliestArrival(now)
	if queuedTime := c.readGap.findEarliestArrival(now); queuedTime.Before(arrivalTime) {
		arrivalTime = queuedTime
	}
	arrivalTime = arrivalTime.Add(-c.socket.QueueDelay())
	return requestAge{arrivalTime: arrivalTime, pauses: &c.server.pauses, catalogOutage: &c.catalogOutage}
}

func selectChangeTimeout(request kmsg.Request) time.Duration {
	if timed, hasTimeout := request.(kmsg.TimeoutRequest); hasTimeout && timed.Timeout() > 0 {
		return max(convertMilliseconds(timed.Timeout()), minChangeTimeout)
	}
	return defaultChangeTimeout
}

// computeTimeLeft returns the time in which a change that begins now must be decided.
func (a requestAge) computeTimeLeft() time.Duration {
	stall := a.pauses.findLatestPause().measureSince(a.arrivalTime) + a.catalogOutage.measureSince(a.arrivalTime)
	return min(maxChangeStall-stall, a.timeout-time.Since(a.arrivalTime))
}

func (a requestAge) isLate() bool { return a.computeTimeLeft() <= 0 }
