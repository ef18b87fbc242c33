package engine

// This file applies retention to the receiver of a snapshot transfer, which may last far longer than its records.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// SourceTrim is a trim that the source of a snapshot has applied. Its layout is part of the snapshot protocol.
type SourceTrim struct {
	FirstOffset uint64
	// The next fields identify the source's history, because no hash links two streams across a gap. Receiver is the
	// member of the source's configuration on the receiving node, or 0.
	Index, Term uint64
	Receiver    ids.ReplicaID
}

// NewSourceTrim describes firstOffset for the node receiver. saved must have been captured after firstOffset was read.
func NewSourceTrim(firstOffset uint64, saved *checkpoint.Checkpoint, receiver ids.NodeID) SourceTrim {
	trim := SourceTrim{FirstOffset: firstOffset, Index: saved.Index, Term: saved.Term}
	for _, member := range saved.Configuration.Members() {
		if member.Node() == receiver {
			trim.Receiver = member
		}
	}
	return trim
}

// canFollow reports whether the source's last applied entry can be a later one of the history of applied.
func (t SourceTrim) canFollow(applied *view) bool {
	return t.Index > applied.index && t.Term >= applied.term && raft.IsSameTermGeneration(t.Term, applied.term)
}

// AnnounceSourceTrim schedules the removal of the applied segments that trim has expired, so that the snapshot can use
// their space. It ignores a source of another history, whose offsets name other records. It does not block.
func (im *importer) AnnounceSourceTrim(id ids.LogID, trim SourceTrim) {
	im.updateLog(id, func(log *appliedLog) {
		applied := log.view.Load()
		if applied == nil || trim.Receiver != log.replica || !trim.canFollow(applied) {
			return
		}
		// A forced recovery of this replica may assign the offsets after its applied end again.
		if firstOffset := min(trim.FirstOffset, applied.extent.End.Offset); firstOffset > applied.firstOffset {
			log.dropStaleSourceTrim()
			log.committedFirstOffset = max(log.committedFirstOffset, firstOffset)
			log.sourceTrimTerm = trim.Term
			log.requestStalledTrim()
			im.checkpointer.scheduleCheckpoint(log)
		}
	})
}

// dropStaleSourceTrim forgets a source's trim once a forced recovery is applied, whose history may lack that trim.
// It requires logTable.mutex.
func (l *appliedLog) dropStaleSourceTrim() {
	if l.sourceTrimTerm != 0 && !raft.IsSameTermGeneration(l.sourceTrimTerm, l.view.Load().term) {
		l.committedFirstOffset, l.sourceTrimTerm = 0, 0
	}
}

// TrimImport removes the imported segments below firstOffset, the first retained offset of a source on the same
// stream. It keeps all that the log has applied. After an error, ImportPosition may be lower than before.
func (im *importer) TrimImport(ctx context.Context, id ids.LogID, firstOffset uint64) error {
	return im.receive(id, func(log *appliedLog) error {
		expectedEnd := log.getImportStore().Extent().End
		if err := im.trimPrimaryImport(ctx, log, firstOffset); err != nil {
			return err
		}
		if end := log.getImportStore().Extent().End; end.Byte < expectedEnd.Byte {
			return fmt.Errorf("trim of the import of log %d lowered its end from byte %d to %d", id, expectedEnd.Byte, end.Byte)
		}
		// No checkpoint refers to a staged store.
		if staged := log.staged.Load(); staged != nil {
			return staged.EvictBefore(staged.PlanTrim(firstOffset), firstOffset)
		}
		return nil
	})
}

// trimPrimaryImport ends the primary store at the applied position if expired imports follow there, because a stream
// cannot have a gap. The retained imports become the staged store, unless that is already further.
func (im *importer) trimPrimaryImport(ctx context.Context, log *appliedLog, firstOffset uint64) error {
	findRetainedStart := func() (start store.Position, hasExpiredImports bool) {
		applied := log.view.Load().extent.End
		if firstOffset <= applied.Offset || log.primary.Extent().End.Byte <= applied.Byte {
			return start, false
		}
		start = log.primary.PlanTrim(firstOffset)
		return start, start.Byte > applied.Byte
	}
	if _, hasExpiredImports := findRetainedStart(); !hasExpiredImports {
		return nil
	}
	// The frames after a hole may be the only copy. A later pull repeats the trim.
	if log.primary.MayKeepFramesAfter(log.getImportStore().Extent().End.Byte) {
		return nil
	}
	if err := im.applier.suspend(ctx, log); err != nil {
		return err
	}
	defer im.applier.resume(log)
	// Apply may have advanced until the suspension.
	start, hasExpiredImports := findRetainedStart()
	if !hasExpiredImports {
		return nil
	}
	// The imports may have kept removeTrimmedSegments from removing the last applied segment, so it must run again.
	defer im.updateLog(log.id, (*appliedLog).resetStalledTrim)
	if log.getImportStore() != log.primary {
		return im.truncatePrimary(log)
	}
	staged, err := log.primary.Split(log.view.Load().extent.End, start, im.chooseStagedName(log))
	if err != nil {
		return errors.Join(err, im.truncatePrimary(log))
	}
	im.logRemovalError(log, im.replaceStaged(log, staged))
	return nil
}
