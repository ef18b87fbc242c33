package backup

// This file serves the forced recovery and the archive of a store whose checkpoints are lost. Only the objects can show that it has
// evicted the records before it, which would otherwise be lost.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// MayHavePrefix implements node.ObjectSource.
func (t *Tiering) MayHavePrefix(log ids.LogID) bool {
	s := t.service.Load()
	if s == nil {
		return false
	}
	state := s.member.Catalog()
	entry := state.Log(log)
	return readsOrigin(entry) || (state.ObjectStore != "" && (entry == nil || mayEvict(entry)))
}

func readsOrigin(log *catalog.Log) bool {
	return log != nil && log.Origin != nil && log.Origin.IsInPlace
}

// FindUploadedPrefix implements node.ObjectSource.
func (t *Tiering) FindUploadedPrefix(ctx context.Context, log ids.LogID, end store.Position) (sequencer.UploadedPrefix, error) {
	return t.findPrefix(ctx, log, t.service.Load().member.Catalog().Log(log), end)
}

// findPrefix prefers the log's own objects to those of its origin. entry may be nil.
func (t *Tiering) findPrefix(ctx context.Context, log ids.LogID, entry *catalog.Log, end store.Position) (sequencer.UploadedPrefix, error) {
	prefix, err := t.findOwnPrefix(ctx, log, end)
	if readsOrigin(entry) && end.Byte <= entry.Origin.EndByte && (objectsource.IsLoss(err) || errors.Is(err, errNoObjectStore)) {
		return t.findOriginPrefix(ctx, entry, end)
	}
	return prefix, err
}

func (t *Tiering) findOwnPrefix(ctx context.Context, log ids.LogID, end store.Position) (prefix sequencer.UploadedPrefix, err error) {
	target, err := t.service.Load().getReadableBucket(ctx)
	if err != nil {
		return prefix, err
	}
	// latest is the newest object with a checkpoint in the history that is being listed, and newest that of all histories.
	var latest, newest bucket.Range
	var triedHistory bucket.History
	err = fmt.Errorf("%w: no history of log_id=%d has the records before offset %d", bucket.ErrGap, log, end.Offset)
	listErr := target.VisitSegments(ctx, log, func(r bucket.Range) bool {
		if r.History != latest.History && r.CheckpointIndex != 0 {
			latest = r
		}
		if latest.StoreTime.After(newest.StoreTime) {
			newest = latest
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
	if objectsource.IsLoss(err) && newest.CheckpointIndex != 0 {
		if state, readErr := readSequencerState(ctx, target, newest); readErr == nil && state.FirstOffset() >= end.Offset {
			return sequencer.UploadedPrefix{State: state}, nil
		}
	}
	return prefix, err
}

func readSequencerState(ctx context.Context, target *bucket.Bucket, r bucket.Range) (*sequencer.AppliedState, error) {
	encoded, err := target.ReadCheckpoint(ctx, r)
	if err != nil {
		return nil, err
	}
	decoded, err := checkpoint.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return sequencer.DecodeAppliedState(decoded.Sequencer)
}

// checkPrefix fails unless the history of latest has the records that its checkpoint retains, up to end.
func (t *Tiering) checkPrefix(ctx context.Context, target *bucket.Bucket, latest bucket.Range, end store.Position) (sequencer.UploadedPrefix, error) {
	state, err := readSequencerState(ctx, target, latest)
	if err != nil {
		return sequencer.UploadedPrefix{}, err
	}
	prefix := sequencer.UploadedPrefix{State: state, History: sequencer.UploadedHistory{
		Generation: latest.History.Generation, Nonce: latest.History.Nonce, EndByte: end.Byte, EndOffset: end.Offset,
	}}
	// The last frame shows that the history is the store's, also if its record has expired.
	locations := createLocations(target, latest.Log, []sequencer.UploadedHistory{prefix.History}, min(state.FirstOffset(), end.Offset-1))
	return prefix, t.CheckListing(ctx, locations, store.Extent{End: end})
}

// findOriginPrefix fails unless the origin of log has the records that it has restored, up to end.
func (t *Tiering) findOriginPrefix(ctx context.Context, log *catalog.Log, end store.Position) (sequencer.UploadedPrefix, error) {
	sources := restore.NewSources(t.service.Load().openOriginBucket, []*catalog.Origin{log.Origin})
	state, err := restore.BuildState(ctx, sources, log.Origin)
	if err != nil {
		return sequencer.UploadedPrefix{}, err
	} else if state.Sequencer.FirstOffset() >= end.Offset {
		return sequencer.UploadedPrefix{State: state.Sequencer}, nil
	}
	locations, err := listOriginLocations(ctx, sources, log, state.Sequencer.FirstOffset())
	if err == nil {
		err = t.CheckListing(ctx, locations, store.Extent{End: end})
	}
	return state.Sequencer.DescribeUploadedPrefix(), err
}
