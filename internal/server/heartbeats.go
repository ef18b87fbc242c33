package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/cpusched"
)

// sweepInterval fits twice in the heartbeat interval, so the sweep that follows a response can be skipped.
const sweepInterval = weirv1.AppendHeartbeatInterval / 2

// manyStreamsSweepInterval replaces sweepInterval while the node has many clients, which then allow seconds of silence.
const manyStreamsSweepInterval = 10 * sweepInterval

// noticeDelay collects the elections of one failover into few responses.
const noticeDelay = 10 * time.Millisecond

const (
	// wakeCost estimates the CPU time of a response without results, and wakesPerGrant of them share a grant.
	wakeCost, wakesPerGrant = 25 * time.Microsecond, 16
	// wakeTenant is no token's name.
	wakeTenant = "(notices)"
	// manyStreamsPerThread is the number of clients that can connect again within a fraction of a second.
	manyStreamsPerThread = 200
)

// heartbeatSweeper finds the append streams that are due for a heartbeat. One timer serves all of them: a timer and
// ten heartbeats a second for each of 5,000 streams would take several cores.
type heartbeatSweeper struct {
	cpu         *cpusched.Scheduler
	threadCount int

	mutex sync.Mutex
	// silences holds the time since each stream's last response.
	silences map[*appendStream]*time.Duration
	cancel   context.CancelFunc
	// streamCount is the length of silences.
	streamCount atomic.Int64
	// isWakeScheduled is true while a call of wakeVersionedStreams is due or running.
	isWakeScheduled atomic.Bool
	// hasNewNotices means that a notice was added since the latest such call began.
	hasNewNotices atomic.Bool
}

func (h *heartbeatSweeper) addStream(stream *appendStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.silences) == 0 {
		var ctx context.Context
		ctx, h.cancel = context.WithCancel(context.Background())
		h.silences = make(map[*appendStream]*time.Duration)
		go h.run(ctx)
	}
	h.silences[stream] = new(time.Duration)
	h.streamCount.Add(1)
}

func (h *heartbeatSweeper) removeStream(stream *appendStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.silences, stream)
	h.streamCount.Add(-1)
	if len(h.silences) == 0 {
		h.cancel()
	}
}

func (h *heartbeatSweeper) hasManyStreams() bool {
	return h.streamCount.Load() > int64(manyStreamsPerThread*h.threadCount)
}

func (h *heartbeatSweeper) run(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for interval := sweepInterval; ; {
		select {
		case <-ticker.C:
			h.wakeStreams(h.listDueStreams(interval))
			if next := h.selectSweepInterval(); next != interval {
				interval = next
				ticker.Reset(interval)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (h *heartbeatSweeper) selectSweepInterval() time.Duration {
	if h.hasManyStreams() {
		return manyStreamsSweepInterval
	}
	return sweepInterval
}

// listDueStreams uses the short interval for a connection with unread or unprocessed bytes, because the client's request for a
// heartbeat may be waiting behind them. The heartbeat of a revoked token ends its stream.
func (h *heartbeatSweeper) listDueStreams(interval time.Duration) (due []*appendStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for stream, silence := range h.silences {
		if stream.hasResponded.Swap(false) {
			*silence = 0
		} else {
			*silence += interval
			if *silence >= weirv1.IdleHeartbeatInterval-interval || stream.connection.IsWaitingForCPU() ||
				stream.connection.GetHeldBytes() > 0 || stream.caller.CheckRevocation(stream.service.cluster.Catalog()) != nil {
				due = append(due, stream)
			}
		}
	}
	return due
}

// scheduleNotices makes the streams send their leader notices soon. It does not block.
func (h *heartbeatSweeper) scheduleNotices() {
	h.hasNewNotices.Store(true)
	wasScheduled := h.isWakeScheduled.Swap(true)
	if !wasScheduled {
		time.AfterFunc(noticeDelay, h.wakeVersionedStreams)
	}
}

// wakeVersionedStreams sends all notices that were added during one pass over the streams in the next one.
func (h *heartbeatSweeper) wakeVersionedStreams() {
	h.hasNewNotices.Store(false)
	h.wakeStreams(h.listVersionedStreams())
	h.isWakeScheduled.Store(false)
	if h.hasNewNotices.Load() {
		h.scheduleNotices()
	}
}

func (h *heartbeatSweeper) listVersionedStreams() (streams []*appendStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for stream := range h.silences {
		if stream.getsNotices() {
			streams = append(streams, stream)
		}
	}
	return streams
}

// wakeStreams causes a response on each of streams, as the CPU has time for them.
func (h *heartbeatSweeper) wakeStreams(streams []*appendStream) {
	for group := range slices.Chunk(streams, wakesPerGrant) {
		h.cpu.Acquire(cpusched.Work{Class: cpusched.Append, Tenant: wakeTenant, Cost: wakeCost * time.Duration(len(group))})
		for _, stream := range group {
			stream.wakeSender()
		}
	}
}
