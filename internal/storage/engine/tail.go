package engine

// This file lets a snapshot skip the records that its receiver has not acknowledged:
//
//	acknowledged := receiver.FindAcknowledgedEnd()
//	for from.Byte < acknowledged.Byte { from = receiver.Import(source.Export(from)) }
//	receiver.InstallTail(source.CreateTail(from), acknowledged)

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Tail is a snapshot without the frames from Start on.
type Tail struct {
	Start      store.Position
	Checkpoint checkpoint.Checkpoint
	// Keys has the idempotency keys of those frames that apply.State.LoadKeys returns, oldest first.
	Keys []sequencer.Key
}

// AcknowledgedEnd bounds the records that a replica may have acknowledged.
type AcknowledgedEnd struct {
	// Entry is its last durable entry.
	Entry raft.Position
	// Byte is where its stream ends if all entries up to that one commit. It also covers the frames beyond a hole, which a
	// former replica on this disk may have acknowledged.
	Byte uint64
}

// FindAcknowledgedEnd reads the entries of log id that are not applied yet.
func (e *Engine) FindAcknowledgedEnd(id ids.LogID) (AcknowledgedEnd, error) {
	state, err := e.replayOpenLog(id)
	if err != nil {
		return AcknowledgedEnd{}, err
	}
	end := AcknowledgedEnd{Entry: raft.Position{Term: state.Term, Index: state.Index}}
	end.Byte = state.Extent.End.Byte
	err = e.receive(id, func(log *appliedLog) error {
		// An inherited store whose first segments were trimmed or evicted is the staged one.
		for _, source := range []*store.Store{log.primary, log.staged.Load()} {
			if source == nil {
				continue
			}
			keptEnd, err := source.FindKeptEnd()
			if err != nil {
				return err
			}
			end.Byte = max(end.Byte, keptEnd)
		}
		return nil
	})
	return end, err
}

// CanCreateTail reports whether the receivers of log id may have missing ranges: it has applied its upgrade entry, and is
// not the catalog. It does not block.
func (e *Engine) CanCreateTail(id ids.LogID) bool {
	v := e.findView(id)
	return v != nil && v.isUpgraded && id != ids.CatalogLog
}

// CreateTail returns the applied state of log id for a receiver whose stream ends at from, which is not beyond this one's.
// The tail starts later if retention has removed that position. It returns the errors of store.Store.CheckPosition.
func (e *Engine) CreateTail(id ids.LogID, from store.Position) (tail Tail, err error) {
	if !e.CanCreateTail(id) {
		return tail, fmt.Errorf("log %d has no tails", id)
	}
	err = e.readView(id, func(v *view) error {
		saved, _, err := e.Snapshot(id)
		if err != nil {
			return err
		}
		state, err := apply.DecodeState(saved)
		if err != nil {
			return err
		}
		tail.Start = from
		if start := state.Extent.Start; from.Byte < start.Byte {
			tail.Start = start
		} else if err := v.store.CheckPosition(from); err != nil {
			return err
		}
		keys, err := state.LoadKeys(v.store)
		if len(keys) > 0 {
			state.AdvanceFirstKeyOffset(keys[0].Offset)
		}
		tail.Keys = slices.DeleteFunc(keys, func(key sequencer.Key) bool { return key.Offset < tail.Start.Offset })
		tail.Checkpoint = state.CreateCheckpoint()
		return err
	})
	return tail, err
}

// InstallTail is Install for a tail. The frames between the imported ones and its checkpoint become a missing range, unless
// the replica refuses it.
func (im *importer) InstallTail(ctx context.Context, id ids.LogID, tail Tail, acknowledged AcknowledgedEnd) error {
	return im.installCheckpoint(ctx, id, tail.Checkpoint, false, func(log *appliedLog, state apply.State, firstKeyOffset uint64) error {
		if err := log.checkAhead(&state); err != nil {
			return err
		}
		target, err := im.prepareImport(log, tail.Start)
		if err != nil {
			return err
		}
		end := target.Extent().End
		if end.Byte >= state.Extent.End.Byte {
			return im.installState(log, state, firstKeyOffset, nil)
		} else if end.Byte < acknowledged.Byte {
			return fmt.Errorf("the tail of log %d starts at byte %d, before the acknowledged byte %d", id, end.Byte, acknowledged.Byte)
		} else if err := errors.Join(target.CheckPosition(tail.Start), im.syncForInstall(log, target)); err != nil {
			return err
		}
		err = target.Skip(state.Extent.End, state.AnnotateKeys(tail.Keys))
		if err == nil {
			err = im.installState(log, state, firstKeyOffset, &checkpoint.Tail{CopiedEntry: acknowledged.Entry})
		}
		// Once the log is closed, it is unknown whether the WAL has the checkpoint.
		if err != nil && im.checkOpen(log) == nil {
			if truncateErr := target.Truncate(end); truncateErr != nil {
				return im.fail(fmt.Errorf("undo the tail of log %d: %w", id, truncateErr))
			}
		}
		return err
	})
}
