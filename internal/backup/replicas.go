package backup

// This file gives the first replicas of a restored log their state.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// restoreConcurrency lets many small replicas share the syncs of their installs. Fewer read frames at a time.
const restoreConcurrency = 128

// errHasLeader ends the restore of a replica that gets a snapshot instead.
var errHasLeader = errors.New("the log has a leader")

func (s *Service) restoreReplicas(ctx context.Context) {
	// No replica of finishedNode has anything to restore in the catalog finishedState.
	var finishedState *catalog.State
	var finishedNode *node.Node
	for delay := pollInterval; timer.Wait(ctx, delay); {
		delay = pollInterval
		state, local := s.member.Catalog(), s.member.Node()
		if local == nil || (state == finishedState && local == finishedNode) {
			continue
		}
		empty, isFinished := s.listEmptyReplicas(local, state)
		if isFinished {
			finishedState, finishedNode = state, local
		}
		s.restoringCount.Store(int64(len(empty)))
		var errs []error
		for len(empty) > 0 {
			first := empty[0].Origin
			hasOtherSource := func(log *catalog.Log) bool {
				return log.Origin.StoreURL != first.StoreURL || log.Origin.ClusterID != first.ClusterID
			}
			errs = append(errs, s.restoreFromSource(ctx, local, slices.DeleteFunc(slices.Clone(empty), hasOtherSource)))
			empty = slices.DeleteFunc(empty, func(log *catalog.Log) bool { return !hasOtherSource(log) })
		}
		err := errors.Join(errs...)
		s.failures.recordResult(ctx, jobRestore, err)
		if err != nil {
			delay = tailInterval
		}
	}
}

// listEmptyReplicas returns the restored logs whose local replica is running, and has neither a state nor a leader.
// isFinished means that all have a state.
func (s *Service) listEmptyReplicas(local *node.Node, state *catalog.State) (empty []*catalog.Log, isFinished bool) {
	self := s.member.NodeID()
	var restored []ids.LogID
	for _, log := range state.LogsOn(self) {
		if log.Origin != nil && !log.Deleting && slices.Contains(log.Origin.Voters, log.ReplicaOn(self)) {
			restored = append(restored, log.ID)
		}
	}
	if len(restored) == 0 {
		return nil, true
	}
	finishedCount := 0
	local.VisitStatuses(restored, func(id ids.LogID, status replica.Status) {
		if log := state.Log(id); status.LastIndex > 0 {
			finishedCount++
		} else if status.Leader == 0 && status.ID == log.ReplicaOn(self) {
			empty = append(empty, log)
		}
	})
	return empty, finishedCount == len(restored)
}

// restoreFromSource restores logs, whose origins are in one backup. A log that fails does not stop the others.
func (s *Service) restoreFromSource(ctx context.Context, local *node.Node, logs []*catalog.Log) error {
	objects, err := s.stores.openStore(ctx, logs[0].Origin.StoreURL, objectstore.ReadOnly)
	if err != nil {
		return err
	}
	defer objects.Close()
	source := bucket.New(objects, s.stores.getEnvelopeOptions(), logs[0].Origin.ClusterID)
	selected := map[ids.LogID]bool{}
	for _, log := range logs {
		selected[log.Origin.LogID] = true
	}
	index, err := source.LoadIndex(ctx, func(log ids.LogID) bool { return selected[log] })
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(restoreConcurrency)
	readers := semaphore.NewWeighted(int64(s.computeReaderCount()))
	for _, log := range logs {
		group.Go(func() error {
			if err := s.restoreReplica(ctx, local, source, index, readers, log); err != nil && local.Leader(log.ID) == 0 {
				return fmt.Errorf("log %q: %w", log.Name, err)
			}
			s.restoringCount.Add(-1)
			return nil
		})
	}
	return group.Wait()
}

func (s *Service) restoreReplica(
	ctx context.Context, local *node.Node, source *bucket.Bucket, index *bucket.Index, readers *semaphore.Weighted, log *catalog.Log,
) error {
	if local.Leader(log.ID) != 0 {
		return errHasLeader
	}
	state, err := restore.BuildState(ctx, source, index, log.Origin)
	if err != nil {
		return err
	}
	if err := readers.Acquire(ctx, 1); err != nil {
		return err
	}
	err = s.importFrames(ctx, local, log, state)
	if err == nil {
		err = s.restoreKeyFiles(ctx, local, log.ID, state)
	}
	readers.Release(1)
	if err != nil {
		return err
	}
	return local.InstallRestored(ctx, log.ID, state.CreateCheckpoint())
}

// importFrames continues after the frames that an interrupted restore has stored.
func (s *Service) importFrames(ctx context.Context, local *node.Node, log *catalog.Log, state *restore.State) error {
	from, err := local.FindImportPosition(log.ID)
	if err == nil && from.Byte < state.Start.Byte {
		from = state.Start
		err = local.ImportFrames(ctx, log.ID, store.Chunk{Start: from, End: from})
	}
	if err == nil && from.Byte < state.Extent.End.Byte {
		err = state.ReadFrames(ctx, from, func(chunk store.Chunk) error {
			if local.Leader(log.ID) != 0 {
				return errHasLeader
			}
			s.restoredBytes.Add(uint64(len(chunk.Frames)))
			return local.ImportFrames(ctx, log.ID, chunk)
		})
	}
	return err
}
