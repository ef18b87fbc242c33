package node

// This file gives the backup service the stores that wait for a proof of other copies, and answers the other nodes that seek one.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ListHeldStores is that of engine.Engine.
func (n *Node) ListHeldStores() []store.Name { return n.engine.ListHeldStores() }

// OpenHeldStore is that of engine.Engine.
func (n *Node) OpenHeldStore(name store.Name) (*engine.HeldStore, error) {
	return n.engine.OpenHeldStore(name)
}

// RemoveHeldStore is that of engine.Engine.
func (n *Node) RemoveHeldStore(name store.Name) error { return n.engine.RemoveHeldStore(name) }

// ArchiveHeldStore copies the intact records of held to an archive.
func (n *Node) ArchiveHeldStore(held *engine.HeldStore, logName string) error {
	return held.ReadFrames(func(frames engine.HeldFrames) error {
		excerpt, err := frames.FindExcerpt()
		if err := cmp.Or(err, n.ctx.Err()); err != nil {
			return err
		}
		return n.archiveExcerpt(held.Name.Log, logName, excerpt, 0)
	})
}

// CopyDescription says where a replica knows the frames before a position to be.
type CopyDescription struct {
	// Start is the result of engine.Engine.FindCopyStart.
	Start store.Position
	// IsDiverged means that the replica has other frames at the position.
	IsDiverged bool
	// FirstOffset and Uploads are committed.
	FirstOffset uint64
	Uploads     []sequencer.UploadedHistory
}

// DescribeCopy fails unless the node runs the replica id of log. It blocks on disk.
func (n *Node) DescribeCopy(ctx context.Context, log ids.LogID, id ids.ReplicaID, end store.Position) (description CopyDescription, err error) {
	if n.FindReplicaID(log) != id {
		return description, fmt.Errorf("the node has no replica=%v of log=%d", id, log)
	}
	description.IsDiverged = n.engine.ContradictsPosition(log, end)
	description.Start, err = n.engine.FindCopyStart(log, end)
	if err != nil {
		return description, err
	}
	// These follow Start, so they cover whatever has been evicted or trimmed before it.
	err = n.InspectReplica(ctx, log, false, func(r *replica.Replica) {
		description.FirstOffset, description.Uploads = r.Position().FirstOffset, r.ListUploadedHistories()
	})
	if err != nil {
		return CopyDescription{}, err
	}
	return description, nil
}
