package cluster

// This file is the part of a forced recovery that runs on the nodes which forcedrecovery.Coordinator calls.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxPaddingDeltas bounds one append of padCatalogLog.
	maxPaddingDeltas = 1000
	// startCatalogTimeout is how long a silent node delays the start of the replicas.
	startCatalogTimeout = time.Second
)

// reportRecords answers FindStoredOffsets and RepairSurvivor.
func (s *session) reportRecords(
	ctx context.Context, request *clusterv1.FindStoredOffsetRequest,
) (*clusterv1.FindStoredOffsetResponse, error) {
	log := ids.LogID(request.LogId)
	dryRun := s.dryRuns.Update(ctx, s.Catalog(), request)
	response := &clusterv1.FindStoredOffsetResponse{DryRunNodes: dryRun.NodeNames, DryRunOffset: dryRun.Offset}
	if request.Repair {
		var sources []ids.NodeID
		addresses := map[ids.NodeID]string{}
		for _, id := range request.SourceNodeIds {
			sources = append(sources, ids.NodeID(id))
			if source := s.lookUpNode(s.Catalog(), ids.NodeID(id)); source != nil {
				addresses[source.ID] = source.PeerAddress
			}
		}
		// A node that has joined again has no replica of the log whose store it has inherited.
		removePeers := s.node.AddTemporaryPeers(addresses)
		defer removePeers()
		// UnverifiedFirstOffset reports the ranges that stay missing.
		if err := s.node.FetchHistory(ctx, log); err != nil {
			s.logger.Warn("cannot fetch the missing records of a log for its recovery", "log_id", log, "error", err)
		}
		err := s.node.RepairRecords(ctx, log, sources...)
		if offset, isDamage := node.FindDamagedOffset(err); isDamage && request.AcceptDamage {
			response.DamagedOffset = &offset
		} else if err != nil {
			return nil, err
		}
		err = s.node.RepairKeyFiles(ctx, log, cmp.Or(request.PrefixEndOffset, math.MaxUint64), s.listPeerReplicas(log, sources)...)
		if err != nil && (!request.AcceptDamage || errors.Is(err, node.ErrReplicaStarting)) {
			return nil, err
		}
		response.LacksKeys = err != nil
	}
	offsets, err := s.node.FindStoredOffsets(log)
	response.NextOffset, response.ReplicaNextOffset = offsets.Store, offsets.Replica
	response.IsSoleVoter = offsets.IsSoleVoter
	// The system trims its own logs without a retention.
	if entry := s.Catalog().Log(log); entry != nil && log != ids.CatalogLog && !catalog.IsInternalLog(entry.Name) {
		response.UnverifiedFirstOffset = s.node.FindUnverifiedStart(ctx, log, offsets, entry.Settings)
		if missing := offsets.Missing; missing.EndOffset > 0 {
			response.MissingHistory = &clusterv1.MissingHistory{
				PrefixEndOffset: missing.PrefixEndOffset, PrefixRecordCount: offsets.CountUsablePrefix(entry.Settings, time.Now()),
				SuffixRecordCount: missing.SuffixRecordCount,
			}
		}
	}
	// A replica's state has trusted hashes, and the catalog needs no records.
	if err == nil && offsets.Replica == 0 && log != ids.CatalogLog && !request.Repair {
		response.UnverifiedRuns = s.listUnverifiedRuns(log)
	}
	if stopped := offsets.Stopped; stopped != nil {
		response.StoppedReplica = &clusterv1.StoppedReplica{
			LastTerm: stopped.LastEntry.Term, LastIndex: stopped.LastEntry.Index, CheckpointOffset: stopped.CheckpointOffset,
		}
	}
	return response, err
}

// listPeerReplicas returns the replicas of log on those of nodes that are not this one.
func (s *session) listPeerReplicas(log ids.LogID, nodes []ids.NodeID) (replicas []ids.ReplicaID) {
	if entry := s.Catalog().Log(log); entry != nil {
		for id := range entry.Replicas() {
			if id.Node() != s.NodeID() && slices.Contains(nodes, id.Node()) {
				replicas = append(replicas, id)
			}
		}
	}
	return replicas
}

// listUnverifiedRuns only logs an error, because the choice of the survivor does not depend on its result.
func (s *session) listUnverifiedRuns(log ids.LogID) (runs []*clusterv1.UnverifiedRun) {
	extents, err := s.node.ListUnverifiedExtents(log)
	if err != nil {
		s.logger.Warn("cannot count the unverified records of a log", "log_id", log, "error", err)
	}
	for _, extent := range extents {
		runs = append(runs, &clusterv1.UnverifiedRun{FirstOffset: extent.Start.Offset, NextOffset: extent.End.Offset})
	}
	return runs
}

// adoptLastRecovery records that the local replica follows the last recovery of the user log entry. It fails if that
// recovery has chosen another directory.
func (s *session) adoptLastRecovery(entry *catalog.Log) error {
	recovery := entry.Recoveries[len(entry.Recoveries)-1]
	if recovery.Nonce != 0 && !slices.Contains(s.node.FindRecoveryMark(entry.ID, recovery.Survivor).Nonces, recovery.Nonce) {
		return fmt.Errorf("%w: the recovery of log %q was planned for another data directory; repeat the command",
			catalog.ErrPrecondition, entry.Name)
	}
	return s.node.SaveRecoveryGeneration(entry.ID, recovery.Survivor, entry.ComputeRecoveryGeneration())
}

// checkForceRequest refuses a request that arrives after its log has continued.
func (s *session) checkForceRequest(request *clusterv1.ForceSoleVoterRequest) error {
	entry := s.Catalog().Log(ids.LogID(request.LogId))
	if entry == nil {
		return catalog.ErrLogNotFound
	}
	replicas := slices.Collect(entry.Replicas())
	isLate := entry.ID != ids.CatalogLog && (len(replicas) != 1 || replicas[0] != s.node.FindReplicaID(entry.ID))
	for _, local := range s.node.ReplicaStatuses(entry.ID) {
		isLate = isLate ||
			(request.LastIndex != 0 && (local.LastIndex != request.LastIndex || local.LastTerm != request.LastTerm))
	}
	if isLate {
		return fmt.Errorf("%w: log %q has continued since its recovery was planned", catalog.ErrPrecondition, entry.Name)
	}
	return nil
}

func (s *session) forceSoleVoter(ctx context.Context, log ids.LogID) error {
	if log == ids.CatalogLog {
		// Any node's copy may be newer than the surviving replica, and nodes have acted on their copies.
		if _, err := s.AdoptNewestCatalog(ctx); err != nil {
			return err
		}
		if _, err := s.waitForPosition(ctx, s.Catalog().Position()); err != nil {
			return err
		}
	}
	entry := s.Catalog().Log(log)
	if entry == nil {
		return catalog.ErrLogNotFound
	}
	s.logger.Warn("forcing this replica to be the only voter of its log; acknowledged records may be lost", "log_id",
		log)
	var planned catalog.Recovery
	var minGeneration uint64
	if log == ids.CatalogLog {
		s.replacedHistoryID.Store(new(s.Catalog().HistoryID()))
	} else if len(entry.Recoveries) > 0 {
		planned = entry.Recoveries[len(entry.Recoveries)-1]
		minGeneration = uint64(len(entry.Recoveries))
		if err := s.adoptLastRecovery(entry); err != nil {
			return err
		}
	}
	err := s.node.ForceSoleVoter(ctx, log, entry.Name, entry.Settings, planned, minGeneration)
	if log != ids.CatalogLog {
		return err
	}
	if err != nil {
		s.replacedHistoryID.Store(nil)
		return err
	}
	// A caller that asked before the election would spend its whole timeout on the lost voters.
	for s.readCatalogLog(ctx) != nil {
		if !timer.Wait(ctx, catalogsync.RetryDelay) {
			return ctx.Err()
		}
	}
	return s.trimDamagedDeltas(ctx)
}

// trimDamagedDeltas empties the log of the catalog's sole voter if damage would keep new replicas from copying it.
func (s *session) trimDamagedDeltas(ctx context.Context) error {
	for s.node.RepairRecords(ctx, ids.CatalogLog) != nil {
		durable, err := s.waitForPosition(ctx, s.Catalog().Position())
		if err != nil {
			return err
		}
		if err := s.node.Trim(ctx, ids.CatalogLog, durable.Version); err != nil {
			return err
		}
		timer.Wait(ctx, catalogsync.RetryDelay)
	}
	return nil
}

// fetchStartCatalog asks the catalog's other replicas and the join addresses for changes, until the catalog's leader
// or all of them have answered. Replicas that a recovery has removed would otherwise form their former majority
// again, and those of the catalog would never learn of their removal.
func (s *session) fetchStartCatalog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startCatalogTimeout)
	defer cancel()
	state := s.Catalog()
	addresses := slices.Clone(s.config.Join)
	for replica := range state.Log(ids.CatalogLog).Replicas() {
		if member := state.Node(replica.Node()); member != nil {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	fetchFrom := func(address string) {
		connection, err := s.connections.Connect(address)
		if err != nil || address == s.config.Address {
			return
		}
		client := catalogsync.NodeClient{
			ClusterServiceClient: clusterv1.NewClusterServiceClient(connection),
			Recipient:            &clusterv1.Recipient{ClusterId: state.ClusterID},
		}
		if s.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE) == nil {
			cancel()
			return
		}
		// A node that does not lead answers with its copy, if that is newer.
		_ = s.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	}
	var calls sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		calls.Go(func() {
			for _, resolved := range s.resolveAddress(ctx, address) {
				calls.Go(func() { fetchFrom(resolved) })
			}
		})
	}
	calls.Wait()
}

// padCatalogLog appends empty deltas to a forced catalog log that ends before this node's version, so that
// offsets and versions agree again. No node applies them: every later replica starts from a newer copy.
func (s *session) padCatalogLog(ctx context.Context, endOffset, version uint64) error {
	s.logger.Warn("the catalog's log ends before this node's copy; continuing from the copy", "end_offset", endOffset,
		"version", version)
	padding := (&catalog.Delta{}).Encode()
	records := make([]*weirv1.Record, min(version-endOffset, maxPaddingDeltas))
	for i := range records {
		records[i] = &weirv1.Record{Value: padding}
	}
	_, err := s.node.Append(ctx, node.Append{Log: ids.CatalogLog, Records: records, ExpectedOffset: &endOffset})
	return err
}
