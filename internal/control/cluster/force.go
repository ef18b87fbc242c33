package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/raft"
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

// FindStoredOffsets returns the ends of the records that each of nodes has of log. It fails unless all of them answer.
// If dryRun has NodeNames, each of nodes returns it to later calls with the same IsChosen.
func (c *Cluster) FindStoredOffsets(
	ctx context.Context, log ids.LogID, nodes []ids.NodeID, dryRun DryRun, timeout time.Duration,
) (map[ids.NodeID]*clusterv1.FindStoredOffsetResponse, error) {
	offsets, errs := rpc.CallClusterService(ctx, c.dialNode, nodes, timeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.FindStoredOffsetResponse, error) {
			request := &clusterv1.FindStoredOffsetRequest{
				Recipient: client.Recipient, LogId: uint64(log), DryRunNodes: dryRun.NodeNames, DryRunOffset: dryRun.Offset,
				IsChosen: dryRun.IsChosen,
			}
			for {
				// A node that is still opening its files may have the longest history.
				response, err := client.FindStoredOffset(ctx, request)
				if status.Code(err) != codes.Unavailable || !timer.Wait(ctx, catalogsync.RetryDelay) {
					return response, err
				}
			}
		})
	for id, err := range errs {
		return nil, fmt.Errorf("%w: node %s did not report its records: %s",
			catalog.ErrPrecondition, c.Catalog().NodeName(id), status.Convert(err).Message())
	}
	return offsets, nil
}

// RepairSurvivor verifies the records of log on the node id, and repairs them from the other nodes of sources. Damage
// that remains is an error unless acceptsDamage is set, and then the result is its first offset.
func (c *Cluster) RepairSurvivor(
	ctx context.Context, log ids.LogID, id ids.NodeID, sources []ids.NodeID, acceptsDamage bool,
) (damagedOffset *uint64, err error) {
	client, err := c.dialNode(id)
	if err != nil {
		return nil, err
	}
	request := &clusterv1.FindStoredOffsetRequest{
		Recipient: client.Recipient, LogId: uint64(log), Repair: true, AcceptDamage: acceptsDamage,
	}
	for _, source := range sources {
		request.SourceNodeIds = append(request.SourceNodeIds, uint32(source))
	}
	response, err := client.FindStoredOffset(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%w: the records on %s could not be verified or repaired; bring back another replica, "+
			"or choose a node with --from, which accepts its damage: %s",
			catalog.ErrPrecondition, c.Catalog().NodeName(id), status.Convert(err).Message())
	}
	return response.DamagedOffset, nil
}

// reportRecords answers FindStoredOffsets and RepairSurvivor.
func (s *session) reportRecords(
	ctx context.Context, request *clusterv1.FindStoredOffsetRequest,
) (*clusterv1.FindStoredOffsetResponse, error) {
	log := ids.LogID(request.LogId)
	dryRun := s.updateDryRun(ctx, request)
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
		err := s.node.RepairRecords(ctx, log, sources...)
		if offset, isDamage := node.FindDamagedOffset(err); isDamage && request.AcceptDamage {
			response.DamagedOffset = &offset
		} else if err != nil {
			return nil, err
		}
	}
	offsets, err := s.node.FindStoredOffsets(log)
	response.NextOffset, response.ReplicaNextOffset = offsets.Store, offsets.Replica
	response.IsSoleVoter = offsets.IsSoleVoter
	// The system trims its own logs without a retention.
	if entry := s.Catalog().Log(log); entry != nil && log != ids.CatalogLog && !catalog.IsInternalLog(entry.Name) {
		response.UnverifiedFirstOffset = offsets.FindUnverifiedStart(entry.Settings, time.Now())
	}
	if stopped := offsets.Stopped; stopped != nil {
		response.StoppedReplica = &clusterv1.StoppedReplica{
			LastTerm: stopped.LastEntry.Term, LastIndex: stopped.LastEntry.Index, CheckpointOffset: stopped.CheckpointOffset,
		}
	}
	return response, err
}

// ForceSoleVoter rebuilds a log from recovery.Survivor, which is an existing replica or the log's next one. Every other
// replica is archived. The controller then adds new replicas.
// lastEntry is the survivor's as of the plan. recheck gets the catalog on which the recovery commits, and may refuse it.
func (c *Cluster) ForceSoleVoter(
	ctx context.Context, log ids.LogID, recovery catalog.Recovery, lastEntry raft.Position,
	recheck func(*catalog.State) error,
) (err error) {
	request := &clusterv1.ForceSoleVoterRequest{LogId: uint64(log)}
	// The other replicas go first, so that an interrupted call cannot let them join the new history. For
	// the catalog's own log that order is impossible; see findUnrecordedRecovery.
	if log != ids.CatalogLog {
		err = c.dropOtherReplicas(ctx, log, recovery, recheck)
	} else {
		err = recheck(c.Catalog())
		request.LastTerm, request.LastIndex = lastEntry.Term, lastEntry.Index
	}
	if err != nil {
		return err
	}
	client, err := c.dialNode(recovery.Survivor.Node())
	if err != nil {
		return err
	}
	request.Recipient = client.Recipient
	_, err = client.ForceSoleVoter(ctx, request)
	if err != nil || log != ids.CatalogLog {
		return err
	}
	c.LeaderHint.Store(uint32(recovery.Survivor.Node()))
	_, err = c.SyncCatalog(ctx)
	return err
}

// dropOtherReplicas records recovery in the catalog, and waits until the survivor's node has acted on it.
func (c *Cluster) dropOtherReplicas(
	ctx context.Context, log ids.LogID, recovery catalog.Recovery, recheck func(*catalog.State) error,
) error {
	id := recovery.Survivor.Node()
	state, err := c.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		// The node must have compared its replica with this history, because that may stop or archive it.
		history := catalog.Position{HistoryID: state.HistoryID()}
		if history.HistoryID != 0 && !c.WaitForNodes(ctx, []ids.NodeID{id}, history, 0, catalogsync.CatalogTimeout)[id] {
			return catalog.Delta{}, fmt.Errorf("%w: node %s has not saved the recovered catalog; repeat the command",
				ErrUnavailable, state.NodeName(id))
		}
		recovery.Nonce = state.GenerateRecoveryNonce()
		if err := c.prepareRecovery(ctx, log, recovery); err != nil {
			return catalog.Delta{}, fmt.Errorf("%w: node %s has not prepared the recovery; repeat the command: %s",
				ErrUnavailable, state.NodeName(id), status.Convert(err).Message())
		}
		if err := recheck(state); err != nil {
			return catalog.Delta{}, err
		}
		if state.IsReplicaRemoved(log, recovery.Survivor) {
			return catalog.Delta{}, catalog.ErrLogNotFound
		}
		recovery.ResumeOffset = state.ChooseResumeOffset(state.Log(log), recovery)
		recovered := state.Log(log).RecordRecovery(recovery)
		return catalog.Delta{PutLogs: []catalog.Log{recovered}}, nil
	})
	if err != nil {
		return err
	}
	if !c.WaitForNodes(ctx, []ids.NodeID{id}, state.Position(), 0, catalogsync.CatalogTimeout)[id] {
		return fmt.Errorf("%w: node %s has not confirmed the recovery; repeat it", ErrUnavailable, state.NodeName(id))
	}
	return nil
}

// prepareRecovery leaves the nonce of recovery in the directory of its survivor; see node.RecoveryMark.
func (c *Cluster) prepareRecovery(ctx context.Context, log ids.LogID, recovery catalog.Recovery) error {
	id := recovery.Survivor.Node()
	_, errs := rpc.CallClusterService(ctx, c.dialNode, []ids.NodeID{id}, catalogsync.CatalogTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.PrepareRecoveryResponse, error) {
			return client.PrepareRecovery(ctx, &clusterv1.PrepareRecoveryRequest{
				Recipient: client.Recipient, LogId: uint64(log), ReplicaId: uint64(recovery.Survivor), Nonce: recovery.Nonce,
			})
		})
	return errs[id]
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
	var minOffset, minGeneration uint64
	if log == ids.CatalogLog {
		s.replacedHistoryID.Store(new(s.Catalog().HistoryID()))
	} else if len(entry.Recoveries) > 0 {
		minOffset = entry.Recoveries[len(entry.Recoveries)-1].Offset
		minGeneration = uint64(len(entry.Recoveries))
		if err := s.adoptLastRecovery(entry); err != nil {
			return err
		}
	}
	err := s.node.ForceSoleVoter(ctx, log, entry.Name, entry.Settings, minOffset, minGeneration)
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
