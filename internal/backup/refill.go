package backup

// This file fetches evicted history back while the node has room for it, newest first, so that the object store is the only copy of a
// record only if no disk has room. A replica votes and counts as having the history meanwhile.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	refillInterval = 2 * time.Second
	// refillPieceBytes is what an interruption can waste. Each piece rewrites its store's manifest.
	refillPieceBytes = 256 << 20
	// refillConcurrency lets small logs overlap their syncs.
	refillConcurrency = 4
)

// refillPlan is the work that the node has room for.
type refillPlan struct {
	// candidates begin with the log whose evicted records are the newest.
	candidates []evictionCandidate
	roomBytes  uint64
	// isFetching means that a replica has a missing range to fill, which goes first.
	isFetching bool
}

// computeRoom stays an eighth below the limit, which moves with the free space, so that no piece is evicted again at once.
func (p EvictionPolicy) computeRoom(uploadedBytes, freeBytes uint64) uint64 {
	targetBytes := p.computeLimit(uploadedBytes, freeBytes) / 8 * 7
	return targetBytes - min(uploadedBytes, targetBytes)
}

// planRefill does not block on disk. It leaves out the replicas that are about to be removed, and those that read their origin.
func (s *Service) planRefill(local *node.Node) (plan refillPlan) {
	state, self := s.member.Catalog(), s.member.NodeID()
	if state.ObjectStore == "" {
		return plan
	}
	var uploadedBytes uint64
	for log := range local.IterateLogs {
		history, err := local.GetLocalHistory(log)
		entry := state.Log(log)
		if err != nil || !mayEvict(entry) {
			continue
		}
		uploadedBytes += history.CountUploadedBytes()
		if replica := entry.ReplicaOn(self); entry.Deleting || !slices.Contains(entry.Voters, replica) || entry.IsHistoryDeferred(replica) {
			continue
		}
		if slices.ContainsFunc(history.Missing, func(missing store.Extent) bool { return missing.End.Offset > history.FirstOffset }) {
			plan.isFetching = true
		} else if history.HasEvictedRecords() {
			plan.candidates = append(plan.candidates, evictionCandidate{log: log, start: history.Extent.Start})
		}
	}
	policy := s.tiering.policy
	if s.hasEndedBackup() {
		policy.LocalHistoryBytes = math.MaxInt64 // Only the disks have the records.
	}
	plan.roomBytes = policy.computeRoom(uploadedBytes, local.GetDiskFreeBytes())
	if len(plan.candidates) == 0 || plan.roomBytes <= s.tiering.insufficientRoomBytes.Load() || local.IsDiskFull() {
		return refillPlan{}
	}
	isDependent := map[ids.LogID]bool{}
	for _, log := range s.listDependentLogs(local) {
		isDependent[log.ID] = !s.hasEndedBackup()
	}
	plan.candidates = slices.DeleteFunc(plan.candidates, func(candidate evictionCandidate) bool { return isDependent[candidate.log] })
	slices.SortFunc(plan.candidates, compareAges)
	return plan
}

// refillHistory fetches a piece of each candidate in turn, until none is left, fits or succeeds. It returns the first failure of the last turn.
func (s *Service) refillHistory(ctx context.Context, local *node.Node) (err error) {
	for hasProgress := true; hasProgress && ctx.Err() == nil; {
		plan := s.planRefill(local)
		if plan.isFetching {
			return nil
		}
		hasProgress, err = s.refillPieces(ctx, local, plan)
	}
	return err
}

func (s *Service) refillPieces(ctx context.Context, local *node.Node, plan refillPlan) (hasProgress bool, firstErr error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(refillConcurrency)
	roomBytes := plan.roomBytes
	for _, candidate := range plan.candidates {
		group.Go(func() error {
			mutex.Lock()
			pieceBytes := min(roomBytes, refillPieceBytes)
			mutex.Unlock()
			if pieceBytes == 0 || ctx.Err() != nil {
				return nil
			}
			var isReserved bool
			request := fetcher.Refill{Log: candidate.log, Replicas: s.listOtherReplicas(candidate.log), Start: candidate.start, SizeBytes: pieceBytes}
			err := local.RefillPiece(ctx, request, func(sizeBytes uint64) bool {
				mutex.Lock()
				defer mutex.Unlock()
				isReserved = sizeBytes <= roomBytes
				if sizeBytes > plan.roomBytes {
					s.tiering.insufficientRoomBytes.Store(sizeBytes - 1)
				}
				roomBytes -= min(sizeBytes, roomBytes)
				return isReserved
			})
			mutex.Lock()
			defer mutex.Unlock()
			hasProgress = hasProgress || (isReserved && err == nil)
			if err != nil && !errors.Is(err, engine.ErrUnknownLog) && !errors.Is(err, store.ErrUnconnected) {
				firstErr = cmp.Or(firstErr, fmt.Errorf("log_id=%d before offset %d: %w", candidate.log, candidate.start.Offset, err))
			}
			return nil
		})
	}
	_ = group.Wait() // firstErr has the failures.
	return hasProgress, firstErr
}

// listOtherReplicas includes those that the log has released, and that the catalog still lists.
func (s *Service) listOtherReplicas(id ids.LogID) []ids.ReplicaID {
	log := s.member.Catalog().Log(id)
	if log == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Collect(log.Replicas()), func(replica ids.ReplicaID) bool { return replica.Node() == s.member.NodeID() })
}

// describeRefill returns "" unless the node has evicted records and room for them. The loss of another disk could then leave them in the
// object store alone.
func (s *Service) describeRefill(local *node.Node) string {
	if local == nil {
		return ""
	} else if count := len(s.planRefill(local).candidates); count > 0 {
		return fmt.Sprintf("has yet to fetch the uploaded history of %d logs; replace no other disk until it has", count)
	}
	return ""
}
