package fetcher

import (
	"context"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// RefillPiece fetches about sizeBytes of the evicted frames before start, at which the store of log begins. It is paced like a move,
// because the log has its copies. reserveBytes gets the size of the piece first, and nothing is fetched if it returns false.
func (f *Fetcher) RefillPiece(ctx context.Context, log ids.LogID, start store.Position, sizeBytes uint64, reserveBytes func(uint64) bool) error {
	unlock, err := f.lockLog(ctx, log)
	if err != nil {
		return err
	}
	defer unlock()
	placement := f.findPlacement(log)
	placement.isMove = true
	extent := store.Extent{End: start}
	extent.Start, err = f.findPieceStart(ctx, log, placement, start, 0, sizeBytes)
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
