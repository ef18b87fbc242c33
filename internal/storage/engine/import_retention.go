package engine

// This file applies retention to the bytes of a snapshot transfer, which may last far longer than its records.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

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
			return staged.RemoveBefore(staged.PlanTrim(firstOffset))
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
	if err := im.applier.suspend(ctx, log); err != nil {
		return err
	}
	defer im.applier.resume(log)
	// Apply may have advanced until the suspension.
	start, hasExpiredImports := findRetainedStart()
	if !hasExpiredImports {
		return nil
	}
	if log.getImportStore() != log.primary {
		return im.truncatePrimary(log)
	}
	staged, err := log.primary.Split(log.view.Load().extent.End, start, log.getNextStoreName())
	if err != nil {
		return errors.Join(err, im.truncatePrimary(log))
	}
	im.logRemovalError(log, log.replaceStaged(staged))
	return nil
}
