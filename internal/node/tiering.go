package node

// This file connects a node to the records that are in the object store.

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ObjectSource has the uploaded records of the node's logs.
type ObjectSource interface {
	fetcher.ObjectSource
	// MayEvict reports whether a replica of log may lack records that the object store has. It does not block.
	MayEvict(log ids.LogID) bool
	// FetchDamagedFrames is a repair.Source. It may succeed only at a later call.
	FetchDamagedFrames(ctx context.Context, log ids.LogID, from store.Position) (store.Chunk, error)
	// VerifyPrefix reads the retained records of log before end, and fails unless their hash chain reaches that position.
	VerifyPrefix(ctx context.Context, log ids.LogID, end store.Position) error
}

// GetLocalHistory is that of engine.Engine.
func (n *Node) GetLocalHistory(log ids.LogID) (engine.LocalHistory, error) {
	return n.engine.GetLocalHistory(log)
}

// PlanEviction is that of engine.Engine.
func (n *Node) PlanEviction(log ids.LogID, uploadedByte, sizeBytes uint64) (extent store.Extent, isLocal bool, err error) {
	return n.engine.PlanEviction(log, uploadedByte, sizeBytes)
}

// FindRetainedSegment is that of engine.Engine.
func (n *Node) FindRetainedSegment(log ids.LogID, streamByte uint64) (store.Extent, error) {
	return n.engine.FindRetainedSegment(log, streamByte)
}

// Evict is that of engine.Engine.
func (n *Node) Evict(ctx context.Context, log ids.LogID, extent store.Extent) error {
	return n.engine.Evict(ctx, log, extent)
}

// GetDiskFreeBytes returns the last measurement.
func (n *Node) GetDiskFreeBytes() uint64 { return uint64(n.diskFreeBytes.Load()) }

// IsDiskFull returns the node's last report to its peers.
func (n *Node) IsDiskFull() bool { return n.getHealth(n.config.NodeID).IsDiskFull }

// verifyEvictedRecords checks the records that the replica of log lacks in the object store (H9).
func (n *Node) verifyEvictedRecords(ctx context.Context, log ids.LogID) error {
	history, err := n.engine.GetLocalHistory(log)
	if err != nil || !history.HasEvictedRecords() {
		return err
	}
	err = store.ErrNotLocal
	if n.config.Objects != nil {
		err = n.config.Objects.VerifyPrefix(ctx, log, history.Extent.Start)
	}
	if err != nil {
		return fmt.Errorf("offsets %d to %d are only in the object store: %w", history.FirstOffset, history.Extent.Start.Offset-1, err)
	}
	return nil
}
