package backup

// This file gives the first replicas of a restored log their state.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/backup/objectsource"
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

// restoreBatchWait is how long a node waits for further logs of a restore, before it reads the tail objects.
const restoreBatchWait = 1500 * time.Millisecond

// smallReaderBytes is the memory for the restore of a log with few records. Their frames and keys take up to four times their size.
const smallReaderBytes = 256 << 10

const (
	// Each voter reads the keys of a log itself if they are in up to maxUnsharedKeyRanges ranges, which it requests together.
	maxUnsharedKeyRanges = 16
	// keyReaderTimeout is how long a node waits for the key files of other voters, while none of its replicas makes progress.
	keyReaderTimeout = 20 * time.Second
)

// errAwaitsKeys postpones a replica to the next round.
var errAwaitsKeys = errors.New("another voter has yet to collect the log's idempotency keys")

// errHasLeader ends the restore of a replica that gets a snapshot instead.
var errHasLeader = errors.New("the log has a leader")

// restorer is the state of the goroutine that restores replicas.
type restorer struct {
	*Service
	// sources lasts until the restore ends, because it has read all tail objects.
	sources *restore.Sources
	// waitingStates has the *restore.State of each log that waits for the key files of another voter.
	waitingStates sync.Map
	// progressTime is when the node has last installed a state, or added a log to waitingStates.
	progressTime atomic.Pointer[time.Time]
	// hasTimedOut means that keyReaderTimeout had passed when the current round began. The installs of that round do not end it.
	hasTimedOut bool
}

func (s *restorer) restoreReplicas(ctx context.Context) {
	// No replica of finishedNode has anything to restore in the catalog finishedState.
	var finishedState *catalog.State
	var finishedNode *node.Node
	for delay := pollInterval; timer.Wait(ctx, delay); {
		delay = pollInterval
		state, local := s.member.Catalog(), s.member.Node()
		if local == nil || (state == finishedState && local == finishedNode) {
			continue
		}
		empty, unfinished := s.listEmptyReplicas(local, state)
		s.restoringCount.Store(int64(len(empty)))
		if origins := listOrigins(unfinished); len(origins) == 0 {
			finishedState, finishedNode, s.sources = state, local, nil
			s.waitingStates.Clear()
		} else if s.sources == nil || !s.sources.Includes(origins) {
			s.sources = restore.NewSources(s.openOriginBucket, origins)
			// A restore adds its logs in batches, each of which would need another read.
			if slices.ContainsFunc(origins, func(origin *catalog.Origin) bool { return origin.NeedsTails }) {
				delay = restoreBatchWait
				continue
			}
		}
		err := s.restoreLogs(ctx, local, empty)
		if objectsource.IsLoss(err) {
			s.sources = restore.NewSources(s.openOriginBucket, listOrigins(unfinished)) // The operator may put a tail object back.
		}
		s.failures.recordResult(ctx, jobRestore, err)
		if err != nil {
			delay = tailInterval
		}
	}
}

// listEmptyReplicas returns the restored logs whose local replica is running, and has no state. One that must copy frames has no leader either.
// unfinished has all that may have no state.
func (s *Service) listEmptyReplicas(local *node.Node, state *catalog.State) (empty, unfinished []*catalog.Log) {
	self := s.member.NodeID()
	var restored []ids.LogID
	for _, log := range state.LogsOn(self) {
		if log.Origin != nil && !log.Deleting && slices.Contains(log.Origin.Voters, log.ReplicaOn(self)) {
			restored = append(restored, log.ID)
		}
	}
	if len(restored) == 0 {
		return nil, nil
	}
	isFinished := map[ids.LogID]bool{}
	local.VisitStatuses(restored, func(id ids.LogID, status replica.Status) {
		if log := state.Log(id); status.LastIndex > 0 {
			isFinished[id] = true
		} else if (status.Leader == 0 || log.Origin.IsInPlace) && status.ID == log.ReplicaOn(self) {
			empty = append(empty, log)
		}
	})
	for _, id := range restored {
		if !isFinished[id] {
			unfinished = append(unfinished, state.Log(id))
		}
	}
	return empty, unfinished
}

// restoreLogs restores the local replicas of logs. One that fails does not stop the others.
func (s *restorer) restoreLogs(ctx context.Context, local *node.Node, logs []*catalog.Log) error {
	// The other voters wait for the logs whose keys this node reads.
	ownLogs := slices.DeleteFunc(slices.Clone(logs), func(log *catalog.Log) bool { return !s.isKeyReader(log) })
	logs = append(ownLogs, slices.DeleteFunc(logs, s.isKeyReader)...)
	progressTime := s.progressTime.Load()
	s.hasTimedOut = progressTime != nil && time.Since(*progressTime) >= keyReaderTimeout
	var group errgroup.Group
	// Each replica has a key file open while it waits for its requests.
	group.SetLimit(min(restoreConcurrency, cmp.Or(s.stores.MaxRequests, restoreConcurrency)))
	readers := semaphore.NewWeighted(int64(s.computeReaderCount()) * readerBytes)
	for _, log := range logs {
		group.Go(func() error {
			if err := s.restoreReplica(ctx, local, readers, log); errors.Is(err, errAwaitsKeys) {
				return nil
			} else if err != nil && local.Leader(log.ID) == 0 {
				return fmt.Errorf("log %q: %w", log.Name, err)
			}
			s.restoringCount.Add(-1)
			return nil
		})
	}
	return group.Wait()
}

func (s *restorer) isKeyReader(log *catalog.Log) bool {
	return selectKeyReader(log) == s.member.NodeID()
}

// selectKeyReader returns the node that collects the keys of log from the objects for the other voters. It hashes the name, because
// the IDs of consecutive logs advance in step with the order of their voters.
func selectKeyReader(log *catalog.Log) ids.NodeID {
	return log.Origin.Voters[xxh3.HashString(log.Name)%uint64(len(log.Origin.Voters))].Node()
}

// prepareState returns the state of log, unless the replica should wait for the key files of another voter.
func (s *restorer) prepareState(ctx context.Context, local *node.Node, log *catalog.Log) (state *restore.State, err error) {
	waiting, isWaiting := s.waitingStates.LoadAndDelete(log.ID)
	if isWaiting {
		state = waiting.(*restore.State)
	} else {
		state, err = restore.BuildState(ctx, s.sources, log.Origin)
		if err != nil {
			return nil, err
		}
	}
	if s.isKeyReader(log) || state.CountKeyRanges() <= maxUnsharedKeyRanges {
		return state, nil
	}
	files, err := local.FindKeyFiles(log.ID)
	if err == nil && !files.ImportRestored(ctx, describeKeyFiles(state)) && (!isWaiting || !s.hasTimedOut) {
		if !isWaiting {
			s.progressTime.Store(new(time.Now()))
		}
		s.waitingStates.Store(log.ID, state)
		err = errAwaitsKeys
	}
	return state, err
}

func (s *restorer) restoreReplica(ctx context.Context, local *node.Node, readers *semaphore.Weighted, log *catalog.Log) error {
	// The leader's snapshots and key files come a few at a time, and the majority of each log waits for them.
	var hasState bool
	if err := local.InspectReplica(ctx, log.ID, false, func(r *replica.Replica) { hasState = r.Status().LastIndex > 0 }); err != nil || hasState {
		return nil //nolint:nilerr // The replica has stopped. The next round finds it if it starts again.
	}
	state, err := s.prepareState(ctx, local, log)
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
	if err == nil {
		s.progressTime.Store(new(time.Now()))
	}
	if err == nil && log.Origin.IsInPlace {
		s.origins.setSources(log.ID, s.sources)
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
