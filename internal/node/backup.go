package node

// This file has what package backup needs of the replicas and their stores.

import (
	"context"
	"math"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/memory"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// CaptureCheckpoint returns the applied state of the local replica of log.
func (n *Node) CaptureCheckpoint(log ids.LogID) (checkpoint.Checkpoint, error) {
	captured, _, err := n.engine.Snapshot(log)
	return captured, err
}

// CaptureUnapplied is engine.Engine.SnapshotUnapplied.
func (n *Node) CaptureUnapplied(log ids.LogID, commitIndex uint64) (checkpoint.Checkpoint, store.Chunk, error) {
	return n.engine.SnapshotUnapplied(log, commitIndex)
}

// ExportFrames is engine.Engine.Export through the disk scheduler.
func (n *Node) ExportFrames(ctx context.Context, log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	chunk, err := n.engine.ExportInClass(ctx, iosched.Snapshot, log, from, buffer)
	n.reportDamage(log, err)
	return chunk, err
}

// keepFrames precedes the first apply, so that no new record waits for a backlog. ExportFrames returns the kept frames without a read.
func (n *Node) keepFrames() {
	if n.config.Uploads != nil {
		n.engine.SetKeptFrameLimits(memory.ComputeKeptFrameBytes(n.config.MemoryLimit, 100, 0))
		n.engine.KeepFrames(n.config.Uploads)
	}
}

// StartUploadRound is that of engine.Engine.
func (n *Node) StartUploadRound() { n.engine.StartUploadRound() }

// FindKeptStart is that of engine.Engine.
func (n *Node) FindKeptStart(log ids.LogID) (start store.Position, found bool) {
	return n.engine.FindKeptStart(log)
}

// FreeKeptFrames is that of engine.Engine.
func (n *Node) FreeKeptFrames(log ids.LogID, fromByte uint64) (hasRest bool) {
	return n.engine.FreeKeptFrames(log, fromByte)
}

// FindTimestamp returns that of the first applied record of log from offset on, if the local replica can read it.
func (n *Node) FindTimestamp(log ids.LogID, offset uint64) (timestamp int64, found bool) {
	records, _ := n.engine.Read(log, max(offset, n.engine.GetFirstOffset(log)), math.MaxUint64, 1, 1)
	if len(records) == 0 {
		return 0, false
	}
	return records[0].Timestamp, true
}

// RecordUploads queues a call of replica.Replica.RecordUploads.
func (n *Node) RecordUploads(log ids.LogID, historyNonce uint64, uploads sequencer.Uploads) {
	if hosted := n.FindReplica(log); hosted != nil {
		hosted.Post(func(r *replica.Replica) { r.RecordUploads(historyNonce, uploads) })
	}
}

// FindImportPosition returns the end of the frames that the local replica of log has stored.
func (n *Node) FindImportPosition(log ids.LogID) (store.Position, error) {
	return n.engine.ImportPosition(log)
}

// ImportFrames is engine.Engine.Import through the disk scheduler.
func (n *Node) ImportFrames(ctx context.Context, log ids.LogID, chunk store.Chunk) error {
	return n.disk.Run(ctx, iosched.Snapshot, int64(len(chunk.Frames)), func() error {
		_, err := n.engine.Import(ctx, log, chunk)
		return err
	})
}

// InstallRestored starts the empty replica of log at restored, whose frames it has imported.
func (n *Node) InstallRestored(ctx context.Context, log ids.LogID, restored checkpoint.Checkpoint) error {
	return n.engine.Install(ctx, log, restored)
}

// FindUnevictableByte is that of engine.Engine.
func (n *Node) FindUnevictableByte(log ids.LogID, uploadedByte uint64) (uint64, error) {
	return n.engine.FindUnevictableByte(log, uploadedByte)
}
