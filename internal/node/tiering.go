package node

// This file connects a node to the records that are in the object store.

import (
	"context"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// prefixSearchTimeout leaves a forced recovery time to report a store that does not answer.
const prefixSearchTimeout = 3 * time.Second

// ObjectSource has the uploaded records of the node's logs.
type ObjectSource interface {
	fetcher.ObjectSource
	// MayEvict reports whether a replica of log may lack records that the object store has. It does not block.
	MayEvict(log ids.LogID) bool
	// FetchDamagedFrames is a repair.Source. It may succeed only at a later call.
	FetchDamagedFrames(ctx context.Context, log ids.LogID, from store.Position) (store.Chunk, error)
	// MayHavePrefix reports whether objects of log, which may be deleted, or of its origin can precede a store. It does not block.
	MayHavePrefix(log ids.LogID) bool
	// FindUploadedPrefix finds the objects that have the retained records of log and reach end. The result has no history if a trim has passed end.
	FindUploadedPrefix(ctx context.Context, log ids.LogID, end store.Position) (sequencer.UploadedPrefix, error)
	// FillFromTails calls fill with a context in which the tail objects of log are a source too, for one history after another until it succeeds.
	FillFromTails(ctx context.Context, log ids.LogID, fill func(context.Context) error) error
	// VerifyPrefix reads the retained records of log before end, and fails unless their hash chain reaches that position.
	VerifyPrefix(ctx context.Context, log ids.LogID, end store.Position) error
	// ShouldHold reports whether a dropped store of log may have the only intact copy of uploaded records. It does not block.
	ShouldHold(log ids.LogID) bool
	// ListUncheckedLogs returns the logs whose retiring replica on this node must stay a source of uploaded records. It does not block.
	ListUncheckedLogs() []ids.LogID
}

// ListUncheckedLogs is that of ObjectSource.
func (n *Node) ListUncheckedLogs() []ids.LogID {
	if n.config.Objects == nil {
		return nil
	}
	return n.config.Objects.ListUncheckedLogs()
}

// getHoldPredicate returns engine.Options.ShouldHold, which is nil on a node without the service that removes held stores.
func (n *Node) getHoldPredicate() func(ids.LogID) bool {
	if n.config.Objects == nil {
		return nil
	}
	return n.config.Objects.ShouldHold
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
func (n *Node) FindRetainedSegment(log ids.LogID, firstOffset, streamByte uint64) (store.Extent, error) {
	return n.engine.FindRetainedSegment(log, firstOffset, streamByte)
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

// FindUnverifiedStart is StoredOffsets.FindUnverifiedStart for log, but returns 0 if the object store has the earlier records.
func (n *Node) FindUnverifiedStart(ctx context.Context, log ids.LogID, offsets StoredOffsets, settings catalog.Settings) uint64 {
	if prefix, _ := n.findUploadedPrefix(ctx, log, offsets, settings); prefix.State != nil {
		return 0
	}
	return offsets.FindUnverifiedStart(settings, time.Now())
}

func (n *Node) mayHavePrefix(log ids.LogID) bool {
	return n.config.Objects != nil && n.config.Objects.MayHavePrefix(log)
}

// findUploadedPrefix returns no State, and no error, unless only objects can explain where the store of log begins.
func (n *Node) findUploadedPrefix(ctx context.Context, log ids.LogID, offsets StoredOffsets, settings catalog.Settings) (sequencer.UploadedPrefix, error) {
	if offsets.Missing.EndOffset > 0 || !offsets.MayHavePrefix || offsets.FindUnverifiedStart(settings, time.Now()) == 0 {
		return sequencer.UploadedPrefix{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, prefixSearchTimeout)
	defer cancel()
	prefix, err := n.config.Objects.FindUploadedPrefix(ctx, log, offsets.Extent.Start)
	if err != nil {
		err = fmt.Errorf("find the records before offset %d in the object store: %w", offsets.Extent.Start.Offset, err)
		n.config.Logger.Warn("cannot complete the stored records of a log for its recovery", "log", log, "error", err)
		return sequencer.UploadedPrefix{}, err
	}
	return prefix, nil
}

// adoptUploadedPrefix adds the evicted records to salvaged, if prefix has a State.
func adoptUploadedPrefix(prefix sequencer.UploadedPrefix, offsets StoredOffsets, salvaged *checkpoint.Checkpoint) error {
	if prefix.State == nil {
		return nil
	}
	state, err := sequencer.DecodeAppliedState(salvaged.Sequencer)
	if err == nil {
		state.KeepUploadedPrefix(prefix, offsets.Trimmed, offsets.Extent.Start.Byte)
		salvaged.Sequencer = state.Encode(nil)
	}
	return err
}
