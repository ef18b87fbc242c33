package backup

// This file serves the forced recovery of a store whose checkpoints are lost. Only the objects can show that it has evicted the
// records before it, which the log would otherwise lose.

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// FindUploadedPrefix implements node.ObjectSource.
func (t *Tiering) FindUploadedPrefix(ctx context.Context, log ids.LogID, end store.Position) (prefix sequencer.UploadedPrefix, err error) {
	target, err := t.service.Load().getReadableBucket(ctx)
	if err != nil {
		return prefix, err
	}
	// latest is the newest object with a checkpoint in the history that is being listed.
	var latest bucket.Range
	var triedHistory bucket.History
	err = fmt.Errorf("%w: no history of log_id=%d has the records before offset %d", bucket.ErrGap, log, end.Offset)
	listErr := target.VisitSegments(ctx, log, func(r bucket.Range) bool {
		if r.History != latest.History && r.CheckpointIndex != 0 {
			latest = r
		}
		if r.History == latest.History && r.History != triedHistory && r.Start.Byte < end.Byte && end.Byte <= r.End.Byte {
			triedHistory = r.History
			prefix, err = t.checkPrefix(ctx, target, latest, end)
		}
		return objectsource.IsLoss(err)
	})
	if listErr != nil {
		return prefix, listErr
	}
	return prefix, err
}

// checkPrefix fails unless the history of latest has the records that its checkpoint retains, up to end.
func (t *Tiering) checkPrefix(ctx context.Context, target *bucket.Bucket, latest bucket.Range, end store.Position) (sequencer.UploadedPrefix, error) {
	prefix := sequencer.UploadedPrefix{History: sequencer.UploadedHistory{
		Generation: latest.History.Generation, Nonce: latest.History.Nonce, EndByte: end.Byte, EndOffset: end.Offset,
	}}
	encoded, err := target.ReadCheckpoint(ctx, latest)
	if err != nil {
		return prefix, err
	}
	decoded, err := checkpoint.Decode(encoded)
	if err == nil {
		prefix.State, err = sequencer.DecodeAppliedState(decoded.Sequencer)
	}
	if err != nil {
		return prefix, err
	}
	// The last frame shows that the history is the store's, also if its record has expired.
	firstOffset := min(prefix.State.FirstOffset(), end.Offset-1)
	locations := createLocations(target, latest.Log, []sequencer.UploadedHistory{prefix.History}, firstOffset)
	return prefix, t.CheckListing(ctx, locations, store.Extent{End: end})
}
