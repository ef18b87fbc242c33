package engine

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Status describes a log as of its applied index.
type Status struct {
	AppliedIndex uint64
	// FirstOffset and NextOffset bound the log's records. The replica stores all from FirstLocalOffset on.
	FirstOffset, FirstLocalOffset, NextOffset uint64
	// EvictedEndOffset is the end of the records that the object store has instead, or 0.
	EvictedEndOffset uint64
	// StoredBytes is the size of the retained stream.
	StoredBytes uint64
	// MissingBytes estimates the part of it that is in ListMissingRanges. It is 0 only if there is no such range.
	MissingBytes uint64
	// UnappliedBytes is the size of the stored frames beyond it, such as those of a snapshot transfer.
	UnappliedBytes uint64
	// EndByte is the position at which the stream ends.
	EndByte uint64
	// HasDamage means that ListDamage returns a position.
	HasDamage bool
}

// Status returns the log's applied state. It does not block, and returns ErrUnknownLog until Open is done.
func (e *Engine) Status(id ids.LogID) (Status, error) {
	var v *view
	var staged *store.Store
	e.updateLog(id, func(log *appliedLog) { v, staged = log.view.Load(), log.staged.Load() })
	if v == nil {
		return Status{}, ErrUnknownLog
	}
	unappliedBytes := max(v.store.Extent().End.Byte, v.extent.End.Byte) - v.extent.End.Byte
	if staged != nil && staged != v.store {
		extent := staged.Extent()
		unappliedBytes += extent.End.Byte - extent.Start.Byte
	}
	local := v.store.ListLocalExtents(v.extent)
	var evictedEndOffset uint64
	if v.extent.Start.Offset > v.firstOffset {
		evictedEndOffset = v.extent.Start.Offset
	}
	return Status{
		AppliedIndex: v.index, FirstOffset: v.firstOffset, NextOffset: v.extent.End.Offset,
		FirstLocalOffset: max(v.firstOffset, local[len(local)-1].Start.Offset), MissingBytes: v.countMissingBytes(),
		StoredBytes: v.extent.End.Byte - v.extent.Start.Byte, EndByte: v.extent.End.Byte, UnappliedBytes: unappliedBytes,
		HasDamage: len(v.listDamage()) > 0, EvictedEndOffset: evictedEndOffset,
	}, nil
}

// GetFirstOffset returns Status.FirstOffset, or 0 unless the log is open. It takes no lock of a store.
func (e *Engine) GetFirstOffset(id ids.LogID) uint64 {
	if v := e.findView(id); v != nil {
		return v.firstOffset
	}
	return 0
}

// checkLocal returns ErrNotLocal if the replica lacks retained records from offset on.
func (v *view) checkLocal(offset uint64) error {
	if localOffset := v.extent.Start.Offset; max(offset, v.firstOffset) < localOffset {
		return fmt.Errorf("%w: offset=%d firstOffset=%d firstLocalOffset=%d", ErrNotLocal, offset, v.firstOffset, localOffset)
	}
	return nil
}

// readView calls read with the log's current view. If read fails because a trim, a join or a snapshot removed
// files under it, it is called again with the new view.
func (e *Engine) readView(id ids.LogID, read func(*view) error) error {
	log, err := e.getLog(id)
	if err != nil {
		return err
	}
	for {
		v := log.view.Load()
		joinCount := v.store.JoinCount()
		err := read(v)
		latest := log.view.Load()
		if err == nil || (latest.store == v.store && latest.extent.Start == v.extent.Start && v.store.JoinCount() == joinCount) {
			return translateError(err)
		}
	}
}

// Read returns consecutive applied records in [from, limit): at most maxRecords and maxBytes, but at least
// one if any exists. It blocks on disk, like all reads, which fail with store.ErrTrimmed, store.ErrCorrupt,
// ErrNotLocal or ErrUnknownLog.
func (e *Engine) Read(id ids.LogID, from, limit uint64, maxRecords, maxBytes int) (records []record.Stored, err error) {
	err = e.readView(id, func(v *view) (err error) {
		if err := v.checkReadable(from); err != nil {
			return err
		}
		records, err = v.store.Read(store.Query{
			From: from, Until: limit, MaxRecords: maxRecords, MaxBytes: maxBytes,
		}, v.extent.End)
		return err
	})
	return records, err
}

// VisitBatches is store.Store.VisitBatches for the applied records. It fails like Read, and may repeat batches.
func (e *Engine) VisitBatches(id ids.LogID, from uint64, buffer []byte, visit func(*record.Batch) bool) error {
	return e.readView(id, func(v *view) error {
		if err := v.checkReadable(from); err != nil {
			return err
		}
		return v.store.VisitBatches(from, v.extent.End, buffer, visit)
	})
}

func (v *view) checkReadable(offset uint64) error {
	if offset < v.firstOffset {
		return fmt.Errorf("%w: offset=%d firstOffset=%d", store.ErrTrimmed, offset, v.firstOffset)
	}
	return v.checkLocal(offset)
}

// FindOffsetByTime returns the first retained offset whose timestamp is at least timestamp. If no applied
// record has one, it returns the next offset and false.
func (e *Engine) FindOffsetByTime(id ids.LogID, timestamp int64) (offset uint64, found bool, err error) {
	return e.seekTime(id, timestamp, 0)
}

// seekTime is FindOffsetByTime if no record before offset from matches.
func (e *Engine) seekTime(id ids.LogID, timestamp int64, from uint64) (offset uint64, found bool, err error) {
	err = e.readView(id, func(v *view) error {
		if v.extent.Start.Timestamp >= timestamp {
			if err := v.checkLocal(from); err != nil {
				return err
			}
		}
		position, err := v.store.SeekTime(timestamp, v.firstOffset, v.extent.End)
		offset = max(position.Offset, v.firstOffset)
		found = offset < v.extent.End.Offset
		return err
	})
	return offset, found && err == nil, err
}

// Snapshot returns the log's state as of its applied index, and the stream position that a receiver must
// reach to install it. It waits at most for one slice.
func (e *Engine) Snapshot(id ids.LogID) (checkpoint checkpoint.Checkpoint, end store.Position, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return checkpoint, end, err
	}
	log.stateMutex.Lock()
	defer log.stateMutex.Unlock()
	if log.isAhead {
		return checkpoint, end, ErrUnknownLog
	}
	return log.state.CreateCheckpoint(), log.state.Extent.End, nil
}

// Export returns verified whole frames from position from, up to cap(buffer) bytes and in buffer, except that
// a larger first frame is returned by itself. After store.ErrDiverged the receiver must call DiscardImport.
func (e *Engine) Export(id ids.LogID, from store.Position, buffer []byte) (chunk store.Chunk, err error) {
	err = e.readView(id, func(v *view) (err error) {
		chunk, err = v.store.Export(from, v.extent.End, buffer)
		return err
	})
	return chunk, err
}

// ExportUnapplied is Export for the frames outside the applied view: imported or unlinked ones, and all of a log
// that is not open. They may be of another history and may be discarded at any time, so only store.Store.Repair may use them.
func (e *Engine) ExportUnapplied(id ids.LogID, from store.Position, buffer []byte) (chunk store.Chunk, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return e.exportClosed(id, from, buffer)
	}
	applied := log.view.Load()
	err = fmt.Errorf("log %d has no unapplied frame at byte %d", id, from.Byte)
	if from.Byte < applied.extent.End.Byte {
		return chunk, err
	}
	// This takes no importMutex, which an import holds while it waits for a full disk.
	for _, source := range []*store.Store{applied.store, log.staged.Load()} {
		if err == nil || source == nil {
			break
		}
		if extent := source.Extent(); extent.Contains(from) {
			chunk, err = source.Export(from, extent.End, buffer)
		} else {
			chunk, err = source.ExportUnlinked(from, buffer)
		}
	}
	return chunk, err
}
