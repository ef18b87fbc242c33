package server

// This file keeps a request that was delayed in the network from being executed late. A timeout alone cannot, because
// it starts again when the request arrives. The sender therefore states when it sent the request, on the receiver's
// own monotonic clock, from a reading that it received earlier. See journal/late-requests.md.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// nodeClock is the monotonic clock that a node shows to the senders of appends.
type nodeClock struct {
	id        uint64
	startTime time.Time
}

func newNodeClock() nodeClock {
	// No reading is 0, which means that a message has none. Its multiples of a batch period are those of the event loop.
	startTime := timer.AlignToWallClock(time.Now().Add(-time.Millisecond), weirv1.MaxBatchPeriod)
	return nodeClock{id: rand.Uint64() | 1, startTime: startTime}
}

func (c nodeClock) readElapsed() time.Duration { return time.Since(c.startTime) }

func (c nodeClock) readMilliseconds() uint64 { return uint64(c.readElapsed().Milliseconds()) }

func (c nodeClock) readTime() *weirv1.NodeTime {
	return &weirv1.NodeTime{ClockId: c.id, ElapsedMs: c.readMilliseconds()}
}

// convertSendTime returns the time at which the clock read sendTimeMs, or nowMs if that is earlier. The result is
// zero if sendTimeMs is. A forwarder sends 1 for any time before the clock's start, so a key may have expired since.
func (c nodeClock) convertSendTime(nowMs, sendTimeMs uint64) time.Time {
	switch sendTimeMs {
	case 0:
		return time.Time{}
	case 1:
		return c.startTime.Add(-sequencer.MinKeyWindow)
	}
	return c.startTime.Add(time.Duration(min(sendTimeMs, nowMs)) * time.Millisecond)
}

// computeTimeLeft returns what is left at nowMs of the timeout of an append that was sent at sendTimeMs. The result is
// negative if nothing is. keyedLog is the append's log if it has an idempotency key, and otherwise nil: a repeat of the
// key can be stored at any time after sendTimeMs, and the log may forget it one window later.
func computeTimeLeft(nowMs, sendTimeMs uint64, timeout time.Duration, keyedLog *catalog.Log) time.Duration {
	if keyedLog != nil {
		window := cmp.Or(keyedLog.Settings.IdempotencyWindow, replica.DefaultKeyWindow)
		timeout = min(timeout, max(window, time.Second)) // The log rounds its window up to seconds.
	}
	return cmp.Or(timeout-computeAge(nowMs, sendTimeMs), -time.Millisecond)
}

func computeAge(nowMs, sendTimeMs uint64) time.Duration {
	return time.Duration(nowMs-min(sendTimeMs, nowMs)) * time.Millisecond
}

// computeStreamTimeout returns the time left for request at nowMs. If it is negative, the log refuses the append.
func computeStreamTimeout(state *catalog.State, request *weirv1.StreamAppend, nowMs uint64) time.Duration {
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, weirv1.DefaultAppendTimeout)
	if request.SendTimeMs == 0 {
		return timeout
	}
	var keyedLog *catalog.Log
	if request.IdempotencyKey != "" {
		keyedLog = state.Log(ids.LogID(request.LogId))
	}
	return computeTimeLeft(nowMs, request.SendTimeMs, timeout, keyedLog)
}

// computeDeadline returns the time after which request, which has a send time, must not be proposed. ctx must have a deadline.
func (s *logService) computeDeadline(ctx context.Context, request *weirv1.AppendRequest) (time.Time, error) {
	deadline, _ := ctx.Deadline()
	var keyedLog *catalog.Log
	if request.IdempotencyKey != "" {
		keyedLog = s.cluster.Catalog().LogByName(request.Log)
	}
	now := time.Now()
	timeLeft, err := s.clock.checkSendTime(request.SendTime, deadline.Sub(now), keyedLog)
	return now.Add(timeLeft), err
}

// checkSendTimeHeader refuses a call whose sender may have given up: at its deadline, or on a broken connection.
func (c nodeClock) checkSendTimeHeader(ctx context.Context) error {
	values := metadata.ValueFromIncomingContext(ctx, weirv1.SendTimeHeader)
	if len(values) == 0 {
		return nil
	}
	var sendTime weirv1.NodeTime
	if err := sendTime.UnmarshalVT([]byte(values[0])); err != nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "header %s: %v", weirv1.SendTimeHeader, err)
	}
	timeout := weirv1.KeepaliveTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	_, err := c.checkSendTime(&sendTime, timeout, nil)
	return err
}

// checkSendTime is computeTimeLeft for a unary call. It fails if no time is left.
func (c nodeClock) checkSendTime(
	sendTime *weirv1.NodeTime, timeout time.Duration, keyedLog *catalog.Log,
) (time.Duration, error) {
	if sendTime.ClockId != c.id {
		return 0, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"send_time.clock_id=%d is that of another node or from before a restart", sendTime.ClockId)
	}
	timeLeft := computeTimeLeft(c.readMilliseconds(), sendTime.ElapsedMs, timeout, keyedLog)
	if timeLeft < 0 {
		return 0, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the request was delayed in the network, and arrived %v too late", -timeLeft)
	}
	return timeLeft, nil
}
