package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// deletionInterval is how often the catalog's leader looks for deletions that their callers did not finish.
const deletionInterval = 2 * time.Second

// maxConcurrentDeletions bounds the logs whose deletion one call finishes at a time.
const maxConcurrentDeletions = 64

// closingTimeout is how long DeleteLogs waits while no closing log completes its last upload.
const closingTimeout = 10 * time.Second

// errUnprepared leaves a change of the catalog, so that PrepareDeletion can run.
var errUnprepared = errors.New("the deletion is not prepared")

// PrepareDeletion is called with the logs of state that are about to be marked. needsUpload makes them close first.
// It runs outside a change of the catalog, and so delays no other.
type PrepareDeletion func(ctx context.Context, state *catalog.State, logs []*catalog.Log) (needsUpload bool, err error)

// DeleteLogs deletes the logs that selectLogs returns for the catalog at the commit. A first catalog change marks them,
// upon which their nodes delete their replicas. Another frees each name, once so many nodes have durably confirmed the
// mark that the others have no quorum. If too few are reachable for any log, the call changes nothing, unless isForced.
// More than catalog.MaxLogsPerDelta logs take several marks, from the last log on. It returns a catalog without the logs.
// If prepare asks for an upload, a change that closes the logs precedes the mark, which their leaders then commit.
// With an error, hasBegun tells whether a mark was committed.
func (c *Cluster) DeleteLogs(
	ctx context.Context, selectLogs func(*catalog.State) ([]*catalog.Log, error), prepare PrepareDeletion, isForced bool,
) (state *catalog.State, hasBegun bool, err error) {
	for remainingCount := 1; remainingCount > 0 && err == nil; {
		var logs []*catalog.Log
		reachable := map[ids.NodeID]bool{}
		var probed, prepared []*catalog.Log
		var needsUpload bool
		buildMark := func(state *catalog.State) (delta catalog.Delta, _ error) {
			selected, err := selectLogs(state)
			if err != nil {
				return delta, err
			}
			if !slices.Equal(selected, probed) {
				probed = selected
				reachable = c.probeReplicas(ctx, selected...)
			}
			remainingCount = max(len(selected)-catalog.MaxLogsPerDelta, 0)
			logs = selected[remainingCount:]
			for index, log := range selected {
				part, err := planDeletion(state, *log, reachable, isForced)
				if err != nil {
					return catalog.Delta{}, err
				}
				if index >= remainingCount {
					delta.PutLogs = append(delta.PutLogs, part.PutLogs...)
					delta.PutTombstones = append(delta.PutTombstones, part.PutTombstones...)
					delta.DeleteLogs = append(delta.DeleteLogs, part.DeleteLogs...)
				}
			}
			if !slices.EqualFunc(logs, prepared, (*catalog.Log).IsSameForBackup) {
				return catalog.Delta{}, errUnprepared
			}
			for index := 0; needsUpload && index < len(delta.PutLogs); index++ {
				delta.PutLogs[index].Deleting, delta.PutLogs[index].Closing = false, true
			}
			return delta, nil
		}
		for state, err = c.UpdateCatalog(ctx, buildMark); errors.Is(err, errUnprepared); {
			prepared = logs
			needsUpload, err = prepare(ctx, state, logs)
			if err == nil {
				state, err = c.UpdateCatalog(ctx, buildMark)
			}
		}
		hasBegun = hasBegun || err == nil
		if err == nil && needsUpload {
			state, err = c.waitForLastUploads(ctx, logs)
		}
		if err == nil {
			state, err = c.finishAllDeletions(ctx, state, logs, reachable, isForced)
		}
	}
	return state, hasBegun, err
}

// waitForLastUploads returns a catalog in which the closing logs are marked or deleted.
func (c *Cluster) waitForLastUploads(ctx context.Context, logs []*catalog.Log) (state *catalog.State, err error) {
	for pending := slices.Clone(logs); len(pending) > 0; {
		formerCount := len(pending)
		waitContext, cancel := context.WithTimeout(ctx, closingTimeout)
		err := c.catalog.Changed.WaitUntil(waitContext, func() bool {
			state = c.Catalog()
			pending = slices.DeleteFunc(pending, func(log *catalog.Log) bool { return state.IsLogDeleted(log.ID) })
			return len(pending) < formerCount
		})
		cancel()
		if err != nil {
			return nil, fmt.Errorf("%w: the deletion of log %q has begun, and ends by itself once its leader has uploaded the last records; "+
				"see 'weir backup status', or repeat the deletion with --skip-upload", catalog.ErrPrecondition, pending[0].Name)
		}
	}
	return state, nil
}

// finishAllDeletions calls finishDeletion for each of logs, and for the first one last.
func (c *Cluster) finishAllDeletions(
	ctx context.Context, marked *catalog.State, logs []*catalog.Log, reachable map[ids.NodeID]bool, isForced bool,
) (*catalog.State, error) {
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentDeletions)
	for _, log := range logs[1:] {
		deletions.Go(func() error {
			_, err := c.finishDeletion(ctx, marked, log, reachable, isForced)
			return err
		})
	}
	if err := deletions.Wait(); err != nil {
		return nil, err
	}
	return c.finishDeletion(ctx, marked, logs[0], reachable, isForced)
}

func planDeletion(
	state *catalog.State, log catalog.Log, reachable map[ids.NodeID]bool, isForced bool,
) (catalog.Delta, error) {
	// The tombstone is part of the mark, so that no replica learns of a forced deletion without it. It does not
	// depend on reachable, because a majority may return between the operator's decision and the probe.
	var tombstones []catalog.Tombstone
	if isForced && state.FindTombstone(log.ID) == nil {
		tombstones = []catalog.Tombstone{{ID: log.ID, Name: log.Name}}
	}
	switch {
	case log.Deleting:
		return catalog.Delta{PutTombstones: tombstones}, nil
	case log.Settings.IsProtected:
		// A topic that takes several marks must be refused before the first.
		return catalog.Delta{}, log.CheckUnprotected("deletion")
	case !isForced && log.MayHaveQuorumWithout(reachable):
		return catalog.Delta{}, fmt.Errorf("%w: log %q was not deleted: %s",
			catalog.ErrPrecondition, log.Name, describeUnconfirmed(state, &log, reachable))
	}
	log.Deleting = true
	return catalog.Delta{PutLogs: []catalog.Log{log}, PutTombstones: tombstones}, nil
}

// probeReplicas returns the set of reachable nodes that host a replica of logs.
func (c *Cluster) probeReplicas(ctx context.Context, logs ...*catalog.Log) map[ids.NodeID]bool {
	var nodes []ids.NodeID
	for _, log := range logs {
		for replica := range log.Replicas() {
			nodes = append(nodes, replica.Node())
		}
	}
	slices.Sort(nodes)
	reachable := c.ProbeNodes(ctx, slices.Compact(nodes), catalogsync.AttemptTimeout)
	maps.DeleteFunc(reachable, func(_ ids.NodeID, isReachable bool) bool { return !isReachable })
	return reachable
}

// finishDeletion removes log, which marked has deleted or is deleting, after the confirmation of reachable.
func (c *Cluster) finishDeletion(
	ctx context.Context, marked *catalog.State, log *catalog.Log, reachable map[ids.NodeID]bool, isForced bool,
) (*catalog.State, error) {
	confirmed, ends := c.confirmDeletion(ctx, marked, log, reachable)
	mayHaveQuorum := log.MayHaveQuorumWithout(confirmed)
	if mayHaveQuorum && !isForced && marked.FindTombstone(log.ID) == nil {
		return nil, fmt.Errorf("%w: the deletion of log %q has begun, but is not complete: %s",
			catalog.ErrPrecondition, log.Name, describeUnconfirmed(marked, log, confirmed))
	}
	return c.UpdateCatalog(ctx, func(state *catalog.State) (delta catalog.Delta, _ error) {
		if current := state.Log(log.ID); current == nil {
			return delta, nil
		} else if !current.Deleting {
			return delta, fmt.Errorf("%w: a recovery of the catalog undid the deletion", ErrUnavailable)
		}
		delta.DeleteLogs = []ids.LogID{log.ID}
		// The replicas that a recovery dropped were not asked. A restore has no survivor, and drops none.
		hasSurvivor := func(recovery catalog.Recovery) bool { return recovery.Survivor != 0 }
		if (mayHaveQuorum || slices.ContainsFunc(log.Recoveries, hasSurvivor)) && state.FindTombstone(log.ID) == nil {
			delta.PutTombstones = []catalog.Tombstone{{ID: log.ID, Name: log.Name}}
		}
		if state.ClusterVersion() < ids.ClusterVersion4 {
			delta.PutTombstones = append(delta.PutTombstones, catalog.Tombstone{Name: log.Name})
		} else if endOffset, isKnown := ends.computeEndOffset(log); isKnown {
			delta.EndOffsets = map[uint64]uint64{uint64(log.ID): endOffset}
		}
		return delta, nil
	})
}

// confirmDeletion returns the nodes of reachable that have durably deleted their replicas of log, and the ends that
// they report. It stops waiting once the others have no quorum, because a node with a hung disk is reachable and never confirms.
func (c *Cluster) confirmDeletion(
	ctx context.Context, marked *catalog.State, log *catalog.Log, reachable map[ids.NodeID]bool,
) (confirmed map[ids.NodeID]bool, ends replicaEnds) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	confirmed = map[ids.NodeID]bool{}
	ends = replicaEnds{}
	hosts := slices.DeleteFunc(slices.Collect(maps.Keys(reachable)), func(id ids.NodeID) bool { return log.ReplicaOn(id) == 0 })
	rpc.CallClusterService(ctx, c.dialNode, hosts, catalogsync.CatalogTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (bool, error) {
			response, err := client.WaitForVersion(ctx, &clusterv1.WaitForVersionRequest{
				Recipient: client.NewRecipient(marked.HistoryID()), Version: marked.Version, DeletedLogId: uint64(log.ID),
			})
			if err != nil {
				return false, err
			}
			mutex.Lock()
			defer mutex.Unlock()
			confirmed[ids.NodeID(client.Recipient.NodeId)] = true
			if response.ReplicaEnd != nil {
				ends[ids.NodeID(client.Recipient.NodeId)] = response.ReplicaEnd
			}
			if !log.MayHaveQuorumWithout(confirmed) {
				cancel()
			}
			return true, nil
		})
	return confirmed, ends
}

// waitForDeletionMark reports whether the node has deleted its replica of log without saving the catalog at expected.
// It returns false once the catalog is saved, or ctx has ended.
func (s *session) waitForDeletionMark(ctx context.Context, log ids.LogID, expected catalog.Position) (isMarked bool) {
	_ = s.reconciledChanged.WaitUntil(ctx, func() bool {
		isMarked = s.node.DeletionMarks()[log] != 0 && s.node.FindReplicaID(log) == 0
		state := s.reconciled.Load()
		return isMarked || (state != nil && !expected.IsAfter(state.Position()))
	})
	return isMarked
}

func describeUnconfirmed(state *catalog.State, log *catalog.Log, confirmed map[ids.NodeID]bool) string {
	return fmt.Sprintf("its replicas on %s do not answer and could still serve it; "+
		"make them reachable, or repeat the deletion with --force", formatUnconfirmedNodes(state, log, confirmed))
}

func formatUnconfirmedNodes(state *catalog.State, log *catalog.Log, confirmed map[ids.NodeID]bool) string {
	var names []string
	for replica := range log.Replicas() {
		if !confirmed[replica.Node()] {
			names = append(names, state.NodeName(replica.Node()))
		}
	}
	return strings.Join(names, ", ")
}

// finishDeletions completes interrupted deletions while this node leads the catalog.
func (s *session) finishDeletions(ctx context.Context) error {
	for timer.Wait(ctx, deletionInterval) {
		state := s.Catalog()
		if !s.leadsCatalog() || !state.HasDeletingLogs() {
			continue
		}
		for _, log := range state.Logs() {
			if log.Deleting {
				// After an error, the status of the cluster reports the log until a later attempt succeeds.
				_, _ = s.finishDeletion(ctx, state, log, s.probeReplicas(ctx, log), false)
			}
		}
	}
	return nil
}
