package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// sweepInterval fits twice in the heartbeat interval, so the sweep that follows a response can be skipped.
const sweepInterval = weirv1.AppendHeartbeatInterval / 2

// noticeDelay collects the elections of one failover into few responses.
const noticeDelay = 10 * time.Millisecond

// noticeWakesPerThread bounds the streams that are woken for notices in each noticeDelay. A response to each of 3,000
// streams takes a small node 300 ms, which a series of elections would otherwise repeat without a pause.
const noticeWakesPerThread = 12

// heartbeatSweeper finds the append streams that are due for a heartbeat. One timer serves all of them: a timer and
// ten heartbeats a second for each of 5,000 streams would take several cores.
type heartbeatSweeper struct {
	threadCount int

	mutex sync.Mutex
	// silences holds the time since each stream's last response.
	silences map[*appendStream]*time.Duration
	cancel   context.CancelFunc
	// streamCount is the length of silences.
	streamCount atomic.Int64
	// isWakeScheduled is true while a call of wakeVersionedStreams is due.
	isWakeScheduled atomic.Bool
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
	return h.streamCount.Load() > int64(handshakesPerThread*h.threadCount)
}

func (h *heartbeatSweeper) run(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.sweepStreams()
		case <-ctx.Done():
			return
		}
	}
}

// sweepStreams uses the short interval for a connection with unprocessed bytes, because the client's request for a
// heartbeat may be waiting behind them. The heartbeat of a revoked token ends its stream.
func (h *heartbeatSweeper) sweepStreams() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for stream, silence := range h.silences {
		if stream.hasResponded.Swap(false) {
			*silence = 0
		} else {
			*silence += sweepInterval
			if *silence >= weirv1.IdleHeartbeatInterval-sweepInterval ||
				stream.connection.GetHeldBytes() > 0 || stream.caller.CheckRevocation(stream.service.cluster.Catalog()) != nil {
				stream.wakeSender()
			}
		}
	}
}

// scheduleNotices makes the streams send their leader notices soon. It does not block.
func (h *heartbeatSweeper) scheduleNotices() {
	wasScheduled := h.isWakeScheduled.Swap(true)
	if !wasScheduled {
		time.AfterFunc(noticeDelay, h.wakeVersionedStreams)
	}
}

func (h *heartbeatSweeper) wakeVersionedStreams() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isWakeScheduled.Store(false)
	remainingCount := noticeWakesPerThread * h.threadCount
	for stream := range h.silences {
		endIndex := stream.service.notices.endIndex.Load()
		if !stream.isVersioned || stream.wokenNoticeIndex == endIndex {
			continue
		}
		if remainingCount == 0 {
			h.scheduleNotices()
			return
		}
		remainingCount--
		stream.wokenNoticeIndex = endIndex
		stream.wakeSender()
	}
}
