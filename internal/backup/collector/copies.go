package collector

// A copy of the nodes' directories, or a former majority, has the cluster's ID and shares its objects. This file keeps each side from
// deleting what the other has evicted. See journal/tiering.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxLeaseInterval is the longest time between two leases of a node that reaches the store.
	MaxLeaseInterval = time.Hour
	// maxRequestDelay is how long after the end of a process the store may still create its object.
	maxRequestDelay = time.Minute
)

// ErrReplaced means that the store has a catalog from a later forced recovery than the cluster's.
var ErrReplaced = errors.New("a recovered copy of this cluster has used the store")

// checkNewestCatalog fails if a forced recovery that the cluster does not know has uploaded newest.
func (p *pass) checkNewestCatalog(newest bucket.Object) error {
	historyID, prefix := bucket.ParseCatalogHistory(newest.Name)
	if historyID <= p.current.HistoryID() {
		return nil
	}
	return fmt.Errorf("%w at %s, and a restore would select that copy; to keep this cluster, stop the copy, and 15 minutes later delete %s*",
		ErrReplaced, newest.StoreTime.UTC().Format(time.RFC3339), prefix)
}

// applyLeases clears p.boundary if a node that has not learned of it has used the store since. It deletes the expired leases.
// The last lease of an earlier history never expires, because its silence does not tell a lost cluster from a stopped original.
func (p *pass) applyLeases(ctx context.Context) error {
	leases, err := p.bucket.ListLeases(ctx)
	conflictErr := findConcurrentProcesses(leases)
	isBlocked := err != nil || conflictErr != nil
	var silentObjects []string
	lastObjects := map[uint64]string{}
	for _, lease := range leases {
		lastObjects[lease.Position.HistoryID] = lease.Object
	}
	for _, lease := range leases {
		horizon := p.horizon
		// Another copy may have a longer window.
		if otherHorizon := p.now.Add(-lease.RestoreWindow); lease.Position.HistoryID != p.current.HistoryID() && otherHorizon.Before(horizon) {
			horizon = otherHorizon
		}
		if historyID := lease.Position.HistoryID; lease.StoreTime.Before(horizon) {
			if historyID < p.current.HistoryID() && lastObjects[historyID] == lease.Object {
				silentObjects = append(silentObjects, lease.Object)
			} else if err == nil {
				err = p.bucket.Delete(ctx, lease.Object)
			}
			continue
		}
		p.isPinned[lease.PinnedLog] = true
		if p.boundary != nil && !p.knowsBoundary(lease) {
			isBlocked = true
			if conflictErr == nil && p.now.Sub(lease.StoreTime) < 2*MaxLeaseInterval {
				conflictErr = fmt.Errorf("node_id=%d uses the store with an outdated catalog, or in another copy of this cluster; "+
					"deletions resume one restore window after that has ended", lease.Node)
			}
		}
	}
	if len(silentObjects) > 0 {
		isBlocked = true
		conflictErr = cmp.Or(conflictErr, fmt.Errorf("stopped nodes from before a recovery of the catalog may need them; "+
			"if none of those will run as a separate cluster, delete %s", strings.Join(silentObjects, " and ")))
	}
	if isBlocked {
		p.boundary = nil
	}
	return errors.Join(err, conflictErr)
}

// findConcurrentProcesses fails if a process has renewed its lease well after another one of its node. That shows a block-level copy,
// whose catalog has the same history, and versions that say nothing. It sorts leases.
func findConcurrentProcesses(leases []bucket.Lease) error {
	type nodeHistory struct {
		node      ids.NodeID
		historyID uint64
	}
	slices.SortFunc(leases, func(a, b bucket.Lease) int { return a.StoreTime.Compare(b.StoreTime) })
	last, endTimes := map[nodeHistory]bucket.Lease{}, map[uint64]time.Time{}
	for _, lease := range leases {
		if endTime, hasEnded := endTimes[lease.Process]; hasEnded && lease.StoreTime.Sub(endTime) > maxRequestDelay {
			return fmt.Errorf("two processes have run as node_id=%d at the same time, as after a block-level copy of its disk; "+
				"deletions resume one restore window after that has ended", lease.Node)
		} else if hasEnded {
			continue
		}
		key := nodeHistory{lease.Node, lease.Position.HistoryID}
		if previous, found := last[key]; found && previous.Process != lease.Process {
			endTimes[previous.Process] = lease.StoreTime
		}
		last[key] = lease
	}
	return nil
}

// knowsBoundary reports whether the catalog of lease is the boundary, or follows it.
func (p *pass) knowsBoundary(lease bucket.Lease) bool {
	if lease.Position.HistoryID == p.boundary.HistoryID() {
		return lease.Position.Version >= p.boundary.Version
	}
	return lease.Position.HistoryID == p.current.HistoryID()
}

// findRecoveredHistory returns the history that the last forced recovery of log id has begun, or nil unless that recovery precedes the
// boundary and the history has a checkpoint, and so its own copy of the retained records.
func (p *pass) findRecoveredHistory(ctx context.Context, id ids.LogID) (*bucket.History, error) {
	if p.boundary == nil {
		return nil, nil
	}
	log, former := p.current.Log(id), p.boundary.Log(id)
	if log == nil || former == nil || len(log.Recoveries) == 0 || former.MinOffset() != log.MinOffset() {
		return nil, nil
	}
	if cached, isCached := p.recoveredHistories.Load(id); isCached {
		return cached.(*bucket.History), nil
	}
	var found *bucket.History
	var readErr error
	isTried := map[bucket.History]bool{}
	err := p.bucket.VisitSegments(ctx, id, func(segment bucket.Range) bool {
		if segment.CheckpointIndex == 0 || isTried[segment.History] {
			return true
		}
		isTried[segment.History] = true
		// A recovery chooses a random MinOffset.
		state, err := p.readState(ctx, segment)
		readErr = err
		if err == nil && state.MinOffset() == log.MinOffset() {
			found = &segment.History
		}
		return found == nil && err == nil
	})
	if err := errors.Join(err, readErr); err != nil {
		return nil, err
	}
	p.recoveredHistories.Store(id, found)
	return found, nil
}

// isReadingFormerHistory reports whether log id may need records that have expired in the history that it has left. It is true on an error.
func (p *pass) isReadingFormerHistory(ctx context.Context, id ids.LogID) (bool, error) {
	if log := p.current.Log(id); log == nil || len(log.Recoveries) == 0 {
		return false, nil
	}
	history, err := p.findRecoveredHistory(ctx, id)
	return history == nil, err
}

// supersedes reports whether a forced recovery of this cluster has ended the history of r before the horizon. segment has a checkpoint.
// A range that was captured later may be the present history of a copy that continues in a lower generation.
func (p *pass) supersedes(ctx context.Context, segment, r bucket.Range) bool {
	if segment.History.Generation <= r.History.Generation || segment.CaptureTime <= r.CaptureTime || !segment.StoreTime.Before(p.horizon) ||
		p.isPinned[r.Log] {
		return false
	}
	history, _ := p.findRecoveredHistory(ctx, r.Log) // deleteExpiredSegments reports a failure.
	return history != nil && *history == segment.History
}
