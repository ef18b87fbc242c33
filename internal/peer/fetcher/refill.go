package fetcher

import (
	"context"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Refill names about SizeBytes of the evicted frames before Start, at which the store of Log begins.
type Refill struct {
	Log ids.LogID
	// Replicas are tried before the object store.
	Replicas  []ids.ReplicaID
	Start     store.Position
	SizeBytes uint64
}

// RefillPiece is paced like a move, because the log has its copies. reserveBytes gets the size of the piece first, and nothing is
// fetched if it returns false.
func (f *Fetcher) RefillPiece(ctx context.Context, request Refill, reserveBytes func(uint64) bool) error {
	log := request.Log
	unlock, err := f.lockLog(ctx, log)
	if err != nil {
		return err
	}
	defer unlock()
	placement := Placement{Replicas: request.Replicas, isMove: true}
	extent := store.Extent{End: request.Start}
	extent.Start, err = f.findPieceStart(ctx, log, placement, request.Start, 0, request.SizeBytes)
	if err != nil || !reserveBytes(extent.End.Byte-extent.Start.Byte) {
		return err
	}
	piece, err := f.config.Store.OpenPiece(log, extent)
	if err != nil {
		return err
	}
	defer piece.Close()
	if err := f.fetchPiece(ctx, log, placement, piece); err != nil {
		return err
	}
	return piece.Prepend(ctx)
}
