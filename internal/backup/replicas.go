package backup

// This file gives the first replicas of a restored log their state.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// restoreConcurrency lets many small replicas share the syncs of their installs. Fewer read frames at a time.
const restoreConcurrency = 128

// smallReaderBytes is the memory for the restore of a log with few records. Their frames and keys take up to four times their size.
const smallReaderBytes = 256 << 10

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
		err := s.restoreLogs(ctx, local, empty)
		s.failures.recordResult(ctx, jobRestore, err)
		if err != nil {
			delay = tailInterval
		}
	}
}

// listEmptyReplicas returns the restored logs whose local replica is running, and has no state. One that must copy frames has no leader either.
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
		} else if (status.Leader == 0 || log.Origin.IsInPlace) && status.ID == log.ReplicaOn(self) {
			empty = append(empty, log)
		}
	})
	return empty, finishedCount == len(restored)
}

// restoreLogs restores the local replicas of logs. One that fails does not stop the others.
func (s *Service) restoreLogs(ctx context.Context, local *node.Node, logs []*catalog.Log) error {
	sources := restore.NewSources(s.openOriginBucket, listOrigins(logs))
	var group errgroup.Group
	group.SetLimit(restoreConcurrency)
	readers := semaphore.NewWeighted(int64(s.computeReaderCount()) * readerBytes)
	for _, log := range logs {
		group.Go(func() error {
			if err := s.restoreReplica(ctx, local, sources, readers, log); err != nil && local.Leader(log.ID) == 0 {
				return fmt.Errorf("log %q: %w", log.Name, err)
			}
			s.restoringCount.Add(-1)
			return nil
		})
	}
	return group.Wait()
}

func (s *Service) restoreReplica(
	ctx context.Context, local *node.Node, sources *restore.Sources, readers *semaphore.Weighted, log *catalog.Log,
) error {
	// The leader's snapshots and key files come a few at a time, and the majority of each log waits for them.
	var hasState bool
	if err := local.InspectReplica(ctx, log.ID, false, func(r *replica.Replica) { hasState = r.Status().LastIndex > 0 }); err != nil || hasState {
		return nil //nolint:nilerr // The replica has stopped. The next round finds it if it starts again.
	}
	state, err := restore.BuildState(ctx, sources, log.Origin)
	if err != nil {
		return err
	}
	memoryBytes := int64(min(smallReaderBytes+4*state.Sequencer.TotalBytes(), readerBytes))
	if err := readers.Acquire(ctx, memoryBytes); err != nil {
		return err
	}
	err = s.importFrames(ctx, local, log, state)
	if err == nil {
		err = s.restoreKeyFiles(ctx, local, log.ID, state)
	}
	readers.Release(memoryBytes)
	if err != nil {
		return err
	}
	if state.FrameLoss != nil {
		s.logger.Error("restoring a log with unreadable records; it refuses keyed appends while it lacks their idempotency keys", "log", log.Name, "error", state.FrameLoss)
	}
	err = local.InstallRestored(ctx, log.ID, state.CreateCheckpoint())
	if err == nil && log.Origin.IsInPlace {
		s.origins.setSources(log.ID, sources)
	}
	return err
}

// importFrames positions the store, and copies the records of a log that is not restored in place. It continues an interrupted copy.
func (s *Service) importFrames(ctx context.Context, local *node.Node, log *catalog.Log, state *restore.State) error {
	start := state.Extent.End
	from, err := local.FindImportPosition(log.ID)
	if err == nil && !log.Origin.IsInPlace {
		start, err = state.FindRetainedStart(ctx)
	}
	if err == nil && from.Byte < start.Byte {
		from = start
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
