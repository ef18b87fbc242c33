package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// timeSlice is how long a recovery keeps its slot and its source before it queues again.
	timeSlice     = 4 * time.Second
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
	retryDelay    time.Duration
	failureCounts map[ids.NodeID]int
	// stallCount is the number of those failures that were transfer.ErrSourceStalled.
	stallCount int
	// acknowledged is nil unless the request allows a tail. It is read again after each installation.
	acknowledged *engine.AcknowledgedEnd
}

func (r *recovery) run() {
	r.failureCounts = make(map[ids.NodeID]int)
	for {
		ctx, cancel := context.WithCancelCause(r.manager.ctx)
		request, requested := r.beginTurn(cancel)
		if !requested {
			cancel(nil)
			return
		}
		if err := r.runTurn(ctx, request); err != nil && ctx.Err() == nil {
			r.recordFailure(request.Log, err)
			r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
			timer.Wait(ctx, r.retryDelay) // An interruption only shortens the delay.
		}
		cancel(nil)
	}
}

// beginTurn returns the current request, or removes the recovery if there is none.
func (r *recovery) beginTurn(interrupt context.CancelCauseFunc) (request Request, requested bool) {
	m := r.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !r.requested || m.ctx.Err() != nil {
		delete(m.recoveries, r.request.Log)
		return Request{}, false
	}
	r.interrupt = interrupt
	return r.request, true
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

// runTurn waits for a slot, transfers for at most about timeSlice, and installs the checkpoint if the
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
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	defer releaseSlot()
	claim, request := r.claimSource()
	if claim == nil {
		return errNoSource
	}
	source := claim.Node
	last, err := r.transferChunks(ctx, claim, request)
	if last != nil {
		weight := min(int64(len(last.Checkpoint.Sequencer)+len(last.Keys)*sequencer.EncodedKeyBytes)+installOverheadBytes, installLimitBytes)
		err = m.installBytes.Acquire(ctx, weight)
		if err == nil {
			releaseSlot()
			err = r.installResult(request.Log, last)
			m.installBytes.Release(weight)
		}
	}
	if unusable, isUnusable := errors.AsType[*engine.UnusableImportError](err); isUnusable {
		err = errors.Join(err, r.discardReplaceableImport(ctx, request, source, unusable))
	}
	if err == nil {
		clear(r.failureCounts)
		r.stallCount = 0
		return nil
	}
	isStalled := errors.Is(context.Cause(ctx), transfer.ErrSourceStalled)
	if isStalled {
		r.stallCount++
	}
	// A failed installation counts too, or a source with an unusable checkpoint would be chosen forever.
	if ctx.Err() == nil || isStalled {
		r.failureCounts[source]++
	}
	return fmt.Errorf("snapshot from node=%d: %w", source, err)
}

// transferChunks pulls from the claimed source and releases it. It returns nil if the turn ended before the
// result.
func (r *recovery) transferChunks(
	ctx context.Context, claim *transfer.Claim, request Request,
) (last *result, err error) {
	source := claim.Node
	for start := time.Now(); last == nil && err == nil && time.Since(start) < timeSlice; {
		last, err = r.pullOnce(ctx, source)
	}
	r.releaseSource(claim, errors.Is(err, transfer.ErrStreamFailed) && ctx.Err() == nil)
	// Only a divergence from the leader discards progress, so that one damaged follower cannot cause it.
	if errors.Is(err, store.ErrDiverged) && source == request.Leader {
		err = errors.Join(err, r.manager.config.Store.DiscardImport(request.Log))
	}
	return last, err
}

func (r *recovery) pullOnce(ctx context.Context, source ids.NodeID) (*result, error) {
	m := r.manager
	m.mutex.Lock()
	request := transfer.PullRequest{
		Urgent: r.request.Urgent, Log: r.request.Log, TargetIndex: r.request.TargetIndex,
		ReceivedBytes: r.meter.receivedBytes,
	}
	allowsTail := r.request.AllowsTail
	m.mutex.Unlock()
	if !allowsTail {
		r.acknowledged = nil
	} else if r.acknowledged == nil {
		acknowledged, err := m.config.Store.FindAcknowledgedEnd(request.Log)
		if err != nil {
			return nil, err
		}
		r.acknowledged = &acknowledged
	}
	var err error
	request.From, err = m.config.Store.ImportPosition(request.Log)
	if err != nil {
		return nil, err
	}
	return m.pullChunks(ctx, source, request, r.acknowledged, func(chunk store.Chunk, sourceTime time.Duration) error {
		position, err := m.config.Store.Import(ctx, request.Log, chunk)
		m.recordImport(len(chunk.Frames), err)
		if err != nil {
			return err
		}
		r.retryDelay = 0
		m.mutex.Lock()
		defer m.mutex.Unlock()
		r.meter.recordChunk(m.readClock(), len(chunk.Frames), position.Byte, sourceSample{source, sourceTime, chunk.SourceEnd})
		return nil
	})
}

// installResult offers the checkpoint to the store and ends the recovery unless the replica has asked
// for more in the meantime.
func (r *recovery) installResult(log ids.LogID, last *result) (err error) {
	m, checkpoint := r.manager, last.Checkpoint
	m.mutex.Lock()
	requestCount := r.requestCount
	m.mutex.Unlock()
	// The replica may cancel the recovery as a result of this very installation, so only Close aborts it.
	if last.isTail {
		err = m.config.Store.InstallTail(m.ctx, log, last.Tail, *r.acknowledged)
	} else {
		err = m.config.Store.Install(m.ctx, log, checkpoint)
	}
	r.acknowledged = nil
	_, isUnusable := errors.AsType[*engine.UnusableImportError](err)
	// After a forced recovery, inherited bytes of the former history may begin beyond the end of the new one.
	if errors.Is(err, store.ErrDiverged) ||
		(errors.Is(err, engine.ErrIncompleteSnapshot) && !isUnusable && raft.IsForcedTerm(checkpoint.Term)) {
		// The imported bytes are unusable, and no later chunk would replace them.
		err = errors.Join(err, m.config.Store.DiscardImport(log))
	}
	if err != nil && !errors.Is(err, engine.ErrStaleSnapshot) {
		return fmt.Errorf("install checkpoint at index=%d: %w", checkpoint.Index, err)
	}
	if err == nil {
		m.installedCount.Add(1)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r.requested = r.requested && (r.request.TargetIndex > checkpoint.Index || r.requestCount != requestCount)
	return err
}

// discardReplaceableImport discards the imported bytes once checkSourcesSupply accepts them.
func (r *recovery) discardReplaceableImport(
	ctx context.Context, request Request, source ids.NodeID, unusable *engine.UnusableImportError,
) error {
	if err := r.checkSourcesSupply(ctx, request, source, unusable.From, unusable.EndByte); err != nil {
		return err
	}
	return r.manager.config.Store.DiscardImport(request.Log)
}

// checkSourcesSupply fails unless source, or else another one of request, sends an intact copy of each frame from position
// from to endByte. Without that copy, the next transfer could not finish either. Another import does not count, because its
// node may discard it at the same time.
func (r *recovery) checkSourcesSupply(
	ctx context.Context, request Request, source ids.NodeID, from store.Position, endByte uint64,
) error {
	sources := append([]ids.NodeID{source}, request.Sources...)
	for from.Byte < endByte {
		chunk, err := r.manager.config.Fetcher.FetchAppliedChunk(ctx, request.Log, sources, from)
		if err != nil {
			return err
		}
		from = chunk.End
	}
	return nil
}
