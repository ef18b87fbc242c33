package engine

// This file reports the missing ranges of a log, and lets a fetcher fill them:
//
//	missing := receiver.ListMissingRanges()[last]
//	piece := receiver.OpenPiece({source.FindPieceStart(missing.End), missing.End})
//	for piece.Position() != missing.End { piece.Import(source.Export(piece.Position())) }
//	piece.Commit()

import (
	"context"
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// listMissingRanges leaves out the ranges whose records have all expired.
func (v *view) listMissingRanges() []store.Extent {
	return slices.DeleteFunc(v.store.ListMissingRanges(v.extent), func(missing store.Extent) bool {
		return missing.End.Offset <= v.firstOffset
	})
}

// countMissingBytes assumes that the records of a range that is partly expired have equal sizes.
func (v *view) countMissingBytes() (sizeBytes uint64) {
	for _, missing := range v.listMissingRanges() {
		retainedShare := 1.0
		if missing.Start.Offset < v.firstOffset {
			retainedShare = float64(missing.End.Offset-v.firstOffset) / float64(missing.End.Offset-missing.Start.Offset)
		}
		sizeBytes += max(uint64(retainedShare*float64(missing.End.Byte-missing.Start.Byte)), 1)
	}
	return sizeBytes
}

// ListMissingRanges returns the ranges with retained records of which log id has no copy, in stream order. A trim does not
// move the start of a range, so the first may begin with expired records. It does not block.
func (e *Engine) ListMissingRanges(id ids.LogID) []store.Extent {
	if v := e.findView(id); v != nil {
		return v.listMissingRanges()
	}
	return nil
}

// LacksHistory reports whether log id has a missing range. It does not block.
func (e *Engine) LacksHistory(id ids.LogID) bool { return len(e.ListMissingRanges(id)) > 0 }

// beginMissingHistory runs after Open and after an install, before apply resumes.
func (t *logTable) beginMissingHistory(log *appliedLog) {
	lacksHistory := len(log.view.Load().listMissingRanges()) > 0
	log.lacksHistory.Store(lacksHistory)
	if lacksHistory && t.options.OnMissingRange != nil {
		t.options.OnMissingRange(log.id)
	}
}

// maybeCompleteHistory tells the listener if a trim or a piece has ended the last missing range. No install may run.
func (l *appliedLog) maybeCompleteHistory() {
	if l.lacksHistory.Load() && len(l.view.Load().listMissingRanges()) == 0 && l.lacksHistory.Swap(false) {
		l.listener.OnHistoryComplete(l.id)
	}
}

// trimExpiredRange lets the next checkpoint remove a missing range of which pieces have left only expired records. It
// reports whether there is one, and requires importMutex.
func (l *appliedLog) trimExpiredRange() bool {
	v := l.view.Load()
	missing := v.store.ListMissingRanges(v.extent)
	return len(missing) > 0 && missing[0].End.Offset <= v.firstOffset &&
		l.publishStart(apply.PlanTrim(v.store, v.firstOffset, v.extent.End), 0)
}

// removeObsoletePieces removes the closed pieces of log that no missing range needs.
func (t *logTable) removeObsoletePieces(log *appliedLog) error {
	return t.directory.RemovePieces(log.id, log.view.Load().listMissingRanges())
}

// FindPieceStart is store.Store.FindPieceStart for the applied frames. It returns ErrNotApplied if they end before end.
func (e *Engine) FindPieceStart(id ids.LogID, end store.Position, minByte, sizeBytes uint64) (start store.Position, err error) {
	err = e.readView(id, func(v *view) (err error) {
		if end.Byte > v.extent.End.Byte {
			return ErrNotApplied
		}
		start, err = v.store.FindPieceStart(end, minByte, sizeBytes)
		return err
	})
	return start, err
}

// Piece receives a part of a missing range. One goroutine owns it, and must call Close. Several pieces of a log may be open.
type Piece struct {
	*store.Piece
	engine *Engine
	log    *appliedLog
	// countedBytes is its share of appliedLog.pieceBytes.
	countedBytes uint64
}

// OpenPiece is store.Directory.OpenPiece. It blocks on disk.
func (e *Engine) OpenPiece(id ids.LogID, extent store.Extent) (*Piece, error) {
	log, err := e.getLog(id)
	if err != nil {
		return nil, err
	}
	opened, err := e.directory.OpenPiece(id, extent)
	if err != nil {
		return nil, err
	}
	return &Piece{Piece: opened, engine: e, log: log}, nil
}

// Import is store.Piece.Import. The caller asks the disk scheduler. The frames survive the process, but a power loss only
// after Commit.
func (p *Piece) Import(ctx context.Context, chunk store.Chunk) error {
	if err := errors.Join(ctx.Err(), p.engine.checkOpen(p.log)); err != nil {
		return err
	}
	err := p.Piece.Import(chunk)
	p.countBytes(p.Position().Byte - p.Extent().Start.Byte)
	return err
}

// Commit makes the frames of p, which must all have arrived, a durable part of the log. It returns store.ErrUnconnected
// unless a missing range ends where p does, and may then be repeated after the Commit of the following piece.
func (p *Piece) Commit(ctx context.Context) error {
	e := p.engine
	if err := p.Finish(ctx, iosched.Snapshot, e.syncStore); err != nil {
		return err
	}
	return e.receive(p.log.id, func(log *appliedLog) error {
		if log != p.log {
			return ErrUnknownLog
		}
		// The listener hears nothing before the callback of Open has returned.
		e.mutex.Lock()
		err := e.waitUntil(ctx, log, func() bool { return !log.isSuspended })
		e.mutex.Unlock()
		if err == nil {
			err = log.primary.Fill(p.Piece)
			p.countBytes(0)
		}
		if log.trimExpiredRange() || mayNeedMaintenance(log.primary) {
			e.RequestCheckpoint(log.id)
		}
		log.maybeCompleteHistory()
		return err
	})
}

// Close keeps the received frames for a later piece, if their range is still missing.
func (p *Piece) Close() {
	e := p.engine
	p.countBytes(0)
	p.Piece.Close()
	e.mutex.Lock()
	isDeleted := p.log.isDeleted
	e.mutex.Unlock()
	if isDeleted {
		e.logRemovalError(p.log, e.directory.RemovePieces(p.log.id, nil))
	} else {
		e.logRemovalError(p.log, e.removeObsoletePieces(p.log))
	}
}
