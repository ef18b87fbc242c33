package engine

// This file brings evicted records back to the disk:
//
//	piece := e.OpenPiece({source.FindPieceStart(start), start})
//	the caller imports its frames
//	piece.Prepend()

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Prepend is Commit for a piece that ends where the store starts. Like Evict, it writes the durable checkpoint again with another start.
func (p *Piece) Prepend(ctx context.Context) error {
	e, log, extent := p.engine, p.log, p.Extent()
	if err := p.Finish(ctx, iosched.Snapshot, e.syncStore); err != nil {
		return err
	}
	if err := e.excludeCheckpoints(ctx, log); err != nil {
		return err
	}
	defer e.RequestCheckpoint(log.id) // It syncs the manifest, and joins a segment that the piece has split.
	defer e.allowCheckpoints(log)
	durable, err := e.loadDurableState(log.id)
	if err != nil {
		return err
	}
	v := log.view.Load()
	if v.extent.Start != extent.End || durable.Extent.Start != extent.End || !durable.CoversStore(v.store.Name()) {
		return fmt.Errorf("%w: log=%d does not start at the end of the piece %+v", store.ErrUnconnected, log.id, extent)
	} else if err := v.store.Prepend(p.Piece); err != nil {
		return translateError(err)
	}
	// The applied state goes first, because a later checkpoint removes the segments before its start.
	if !log.publishRefill(extent) {
		return fmt.Errorf("%w: log=%d was trimmed or closed", store.ErrUnconnected, log.id)
	}
	durable.Extent.Start = extent.Start
	_, err = e.rewriteCheckpoint(log.id, log.replica, &durable)
	return err
}

// publishRefill shows the frames of extent to readers. It returns false if the log no longer starts after them.
func (l *appliedLog) publishRefill(extent store.Extent) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.isAhead || l.state.Extent.Start != extent.End {
		return false
	}
	l.state.Extent.Start = extent.Start
	l.publishView(l.primary, &l.state)
	return true
}
