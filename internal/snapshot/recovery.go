package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/apply"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/replica"
	"github.com/saltmarsh/weir/internal/store"
)

const (
	// turnDuration is how long a recovery keeps its slot and its source before it queues again.
	turnDuration  = 4 * time.Second
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// installOverheadBytes is charged for each waiting installation beside its checkpoint.
	installOverheadBytes = 4 << 10
)

var errNoSource = errors.New("every source is suspected")

// recovery is the receiver's side of one log. It outlives a cancellation until its goroutine has returned,
// so a new request for the same log continues on that goroutine.
type recovery struct {
	manager *Manager

	// Guarded by Manager.mutex.
	request      Request
	requested    bool
	requestCount uint64
	interrupt    context.CancelCauseFunc // ends the current turn
	activeSource ids.NodeID
	meter        progressMeter

	// Owned by the recovery's goroutine.
	failureCounts map[ids.NodeID]int
	retryDelay    time.Duration
}

func (r *recovery) run() {
	r.failureCounts = make(map[ids.NodeID]int)
	for {
		ctx, cancel := context.WithCancelCause(r.manager.ctx)
		request, requestCount, requested := r.beginTurn(cancel)
		if !requested {
			cancel(nil)
			return
		}
		switch err := r.runTurn(ctx, request); {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, apply.ErrUnknownLog):
			r.finish(func() bool { return r.requestCount != requestCount })
		default:
			r.recordFailure(request.Log, err)
			r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
			_ = sleepFor(ctx, r.retryDelay) // An interruption only shortens the delay.
		}
		cancel(nil)
	}
}

// beginTurn returns the current request, or removes the recovery if there is none.
func (r *recovery) beginTurn(interrupt context.CancelCauseFunc) (request Request, requestCount uint64, requested bool) {
	m := r.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !r.requested || m.ctx.Err() != nil {
		delete(m.recoveries, r.request.Log)
		return Request{}, 0, false
	}
	r.interrupt = interrupt
	return r.request, r.requestCount, true
}

// finish ends the recovery unless isStillNeeded, which runs under the mutex, returns true.
func (r *recovery) finish(isStillNeeded func() bool) {
	r.manager.mutex.Lock()
	defer r.manager.mutex.Unlock()
	r.requested = r.requested && isStillNeeded()
}

func (r *recovery) recordFailure(log ids.LogID, err error) {
	m := r.manager
	m.mutex.Lock()
	r.meter.lastError = err.Error()
	m.mutex.Unlock()
	if r.retryDelay == maxRetryDelay {
		m.warnings.Do(func() { m.config.Logger.Warn("snapshot transfer keeps failing", "log", log, "error", err) })
	}
}

// runTurn waits for a slot, transfers for at most about turnDuration, and installs the checkpoint if the
// transfer reached one.
func (r *recovery) runTurn(ctx context.Context, request Request) error {
	m := r.manager
	slots := m.slots
	if request.Urgent {
		slots = m.urgentSlots
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	encoded, err := r.transferFromBestSource(ctx)
	weight := min(int64(len(encoded))+installOverheadBytes, installLimitBytes)
	if encoded != nil {
		err = m.installBytes.Acquire(ctx, weight)
	}
	slots.Release(1)
	if encoded == nil || err != nil {
		return err
	}
	defer m.installBytes.Release(weight)
	return r.installCheckpoint(request.Log, encoded)
}

// transferFromBestSource returns an encoded checkpoint that the imported bytes cover, or nil.
func (r *recovery) transferFromBestSource(ctx context.Context) (encoded []byte, err error) {
	source, request := r.claimSource()
	if source == 0 {
		return nil, errNoSource
	}
	for start := time.Now(); encoded == nil && err == nil && time.Since(start) < turnDuration; {
		encoded, err = r.pullOnce(ctx, source)
	}
	r.releaseSource(errors.Is(err, errStreamFailed) && ctx.Err() == nil)
	if err == nil {
		clear(r.failureCounts)
		return encoded, nil
	}
	if ctx.Err() == nil {
		r.failureCounts[source]++
	}
	// Only the leader's word discards progress, because one damaged follower must not be able to.
	if errors.Is(err, store.ErrDiverged) && source == request.Leader {
		err = errors.Join(err, r.manager.config.Store.DiscardImport(request.Log))
	}
	return nil, fmt.Errorf("pull from node=%d: %w", source, err)
}

func (r *recovery) pullOnce(ctx context.Context, source ids.NodeID) ([]byte, error) {
	m := r.manager
	m.mutex.Lock()
	request := pullRequest{
		Urgent: r.request.Urgent, Log: r.request.Log, TargetIndex: r.request.TargetIndex,
		WriteRate: uint64(r.meter.writeRate),
	}
	m.mutex.Unlock()
	var err error
	if request.From, err = m.config.Store.ImportPosition(request.Log); err != nil {
		return nil, err
	}
	return m.pullChunks(ctx, source, request, func(chunk store.Chunk) error {
		position, err := m.config.Store.Import(ctx, request.Log, chunk)
		if err != nil {
			return err
		}
		r.retryDelay = 0
		m.mutex.Lock()
		defer m.mutex.Unlock()
		r.meter.recordChunk(time.Now(), source, len(chunk.Frames), position.Byte, chunk.SourceEnd)
		return nil
	})
}

// installCheckpoint offers the checkpoint to the store and ends the recovery unless the replica has asked
// for more in the meantime.
func (r *recovery) installCheckpoint(log ids.LogID, encoded []byte) error {
	m := r.manager
	checkpoint, err := replica.DecodeCheckpoint(encoded)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	requestCount := r.requestCount
	m.mutex.Unlock()
	// The replica may cancel the recovery as a result of this very installation, so only Close aborts it.
	err = m.config.Store.Install(m.ctx, log, checkpoint)
	refused := errors.Is(err, apply.ErrStaleSnapshot)
	if err != nil && !refused {
		return fmt.Errorf("install checkpoint at index=%d: %w", checkpoint.Index, err)
	}
	if !refused {
		m.installedCount.Add(1)
		if m.config.OnInstalled != nil {
			m.config.OnInstalled(log)
		}
	}
	r.finish(func() bool {
		return r.request.TargetIndex > checkpoint.Index || refused && r.requestCount != requestCount
	})
	return err
}
