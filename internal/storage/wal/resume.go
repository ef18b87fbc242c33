package wal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// resumeWriting makes the replayed state durable together with everything that may have been lost, and leaves the
// WAL sealed. Until then it destroys no evidence of a loss, so that a crash leads to the same result again.
func (r *recovery) resumeWriting(verdict tailVerdict) error {
	r.active = r.bySequence[r.last.sequence]
	r.requiredEnd = r.end
	r.position.Store(r.last.position)
	batch, err := r.buildLossBatch(verdict)
	if err != nil {
		return err
	}
	// A killed process may have left its last frame in the page cache.
	if err := r.active.file.Sync(); err != nil {
		return err
	}
	if err := r.options.FS.SyncDirectory(r.options.Directory); err != nil {
		return err
	}
	if r.version < formatVersion {
		if err := r.writeMetadata(); err != nil {
			return err
		}
	}
	if err := r.collectSpares(); err != nil {
		return err
	}
	if !batch.IsEmpty() || (verdict.uncertain != nil && verdict.uncertain.payloadBytes > 0) {
		err = r.writeLossBatch(batch)
	} else {
		err = r.eraseIncompleteFrames(verdict)
	}
	if err != nil {
		return err
	}
	// The empty frame also gives the next frame a whole trailer to overwrite, at an address that no torn frame had.
	r.isSealed = false
	if err := r.maybeSeal(); err != nil {
		return err
	}
	return r.openMarker()
}

func (r *recovery) writeMetadata() error {
	path := filepath.Join(r.options.Directory, metadataFileName)
	return vfs.WriteFileAtomic(r.options.FS, path, encodeMetadata(r.salt))
}

func (r *recovery) openMarker() (err error) {
	r.marker, err = openEndMarkerFile(&r.options, r.salt, r.buildEndMarker())
	if err != nil || !r.isMarkerDamaged {
		return err
	}
	return r.options.FS.SyncDirectory(r.options.Directory)
}

// buildLossBatch returns the records that replace an uncertain frame and that persist a possible rollback.
func (r *recovery) buildLossBatch(verdict tailVerdict) (*Batch, error) {
	batch := new(Batch)
	r.result.RollbackCause = verdict.rollbackCause
	if r.last.inode != r.active.inode {
		r.result.RollbackCause = fmt.Sprintf("the newest segment is a copy: inode=%d expectedInode=%d", r.active.inode, r.last.inode)
	}
	if verdict.uncertain != nil {
		// A peer may have witnessed this position. The vote floors account for what it lacks.
		r.position.Store(verdict.uncertain.position)
		hasIdentity, err := r.index.salvageFrame(verdict.uncertain, batch)
		if err != nil {
			return nil, err
		}
		if !hasIdentity {
			r.result.RollbackCause = cmp.Or(r.result.RollbackCause, "the last frame is invalid together with its identity")
		}
	}
	// Version 1 acknowledged the first frame of a segment like any other.
	if r.tornSegment != nil && r.last.isVersion1() {
		r.result.RollbackCause = cmp.Or(r.result.RollbackCause, "the first frame of a segment of format version 1 is invalid")
	}
	if r.result.RollbackCause != "" {
		batch.SetValue(rollbackMarkKey, nil)
	}
	batch.changesLog = false
	return batch, nil
}

// collectSpares hands the unused files to the pool, except tornSegment. Every file is scanned before the writer can use
// it. The allocator scans the spares beyond the pool's lower target, so that they do not delay the start.
func (r *recovery) collectSpares() error {
	for _, s := range r.files {
		if s == r.tornSegment || slices.Contains(r.index.segments, s) {
			continue
		}
		switch {
		case s.capacityBytes == 0:
			if err := r.pool.removeSegment(s); err != nil {
				return err
			}
		case s.isScanned() || r.pool.needsSpares():
			r.pool.addSpares(s)
		default:
			r.pool.unscannedSpares = append(r.pool.unscannedSpares, s)
		}
	}
	return scanRemainingBlocks(slices.Concat(r.index.segments, r.pool.spares))
}

// writeLossBatch writes batch as the first frame of a new segment, which supersedes the tail of the active one
// atomically, and replays it.
func (r *recovery) writeLossBatch(batch *Batch) error {
	sizeBytes := batch.size.computeRequiredBytes() + vfs.BlockBytes
	next := r.tornSegment
	if next == nil {
		var err error
		next, err = r.pool.acquireSegment(sizeBytes)
		if isNoSpace(err) {
			return r.writeLossBatchInPlace(batch)
		} else if err != nil {
			return fmt.Errorf("record the loss of the last write: %w", err)
		}
	} else if next.capacityBytes < sizeBytes {
		if err := next.file.Allocate(sizeBytes); err != nil {
			return err
		}
		r.pool.totalBytes.Add(sizeBytes - next.capacityBytes)
		next.capacityBytes = sizeBytes
	}
	r.activateSegment(next)
	return r.persistAndReplay(batch)
}

// writeLossBatchInPlace overwrites the invalid frame, which needs no space. A torn write could destroy that frame's
// identity, so the new frame has the rollback mark, and only that if the segment has no room for batch.
func (r *recovery) writeLossBatchInPlace(batch *Batch) error {
	batch.SetValue(rollbackMarkKey, nil)
	if !r.hasRoom(batch.size) {
		batch = new(Batch)
		batch.SetValue(rollbackMarkKey, nil)
	}
	if r.active.usedBytes+emptyWriteBytes > r.active.capacityBytes {
		return fmt.Errorf("record the loss of the last write: path=%s: %w", r.active.path, vfs.ErrNoSpace)
	}
	// With the marker's end beyond its start, the new frame is uncertain even if it is provably incomplete.
	end := address{r.end.sequence, r.end.offset + vfs.BlockBytes}
	if end.isBefore(r.formerMarker.end) {
		end = r.formerMarker.end
	}
	// The new frame may be shorter than the invalid one.
	marker, err := openEndMarkerFile(&r.options, r.salt, endMarker{end: end, requiredEnd: r.end})
	if err != nil {
		return err
	}
	if err := marker.file.Close(); err != nil {
		return err
	}
	return r.persistAndReplay(batch)
}

func (r *recovery) persistAndReplay(batch *Batch) error {
	header, err := r.persistFrame([]*Batch{batch}, batch.size)
	if err != nil {
		return err
	}
	for i := range batch.records {
		batch.records[i].detachData()
	}
	r.index.replayRecords(batch.records, r.result)
	r.indexFrame(&header, nil)
	return nil
}

// eraseIncompleteFrames removes the headers of frames that nobody relies on.
func (r *recovery) eraseIncompleteFrames(verdict tailVerdict) error {
	if r.tornSegment != nil {
		// Another file may be the next to get this sequence number.
		if _, err := r.tornSegment.file.WriteAt(vfs.NewAlignedBuffer(vfs.BlockBytes), 0); err != nil {
			return err
		}
		if err := r.tornSegment.file.Sync(); err != nil {
			return err
		}
		r.pool.addSpares(r.tornSegment)
	}
	if r.tail.next == nil || verdict.uncertain != nil {
		return nil
	}
	// A torn write of anything else could keep the header and destroy the proof that its frame is incomplete. Each
	// sector of the previous frame's trailer is such a proof.
	header := make([]byte, frameHeaderBytes)
	r.last.encode(header, r.salt)
	block := vfs.NewAlignedBuffer(vfs.BlockBytes)
	fillTrailer(block, header, nil)
	if _, err := r.active.file.WriteAt(block, r.active.usedBytes); err != nil {
		return err
	}
	return r.active.file.Sync()
}
