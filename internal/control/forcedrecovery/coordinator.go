package forcedrecovery

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// Coordinator makes the calls of a forced recovery. It may run on any node, and is goroutine-safe.
type Coordinator struct {
	Cache  *catalogsync.Cache
	Client *catalogsync.Client
	Dial   rpc.Dialer
	// WaitForNodes is cluster.Cluster.WaitForNodes.
	WaitForNodes func(context.Context, []ids.NodeID, catalog.Position, ids.LogID, time.Duration) map[ids.NodeID]bool
}

// FindStoredOffsets returns the ends of the records that each of nodes has of log. It fails unless all of them answer.
// If dryRun has NodeNames, each of nodes returns it to later calls with the same IsChosen.
func (c *Coordinator) FindStoredOffsets(
	ctx context.Context, log ids.LogID, nodes []ids.NodeID, dryRun DryRun, timeout time.Duration,
) (map[ids.NodeID]*clusterv1.FindStoredOffsetResponse, error) {
	offsets, errs := rpc.CallClusterService(ctx, c.Dial, nodes, timeout,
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
			catalog.ErrPrecondition, c.Cache.State().NodeName(id), status.Convert(err).Message())
	}
	return offsets, nil
}

// RepairSurvivor verifies the records of log on the node id, and repairs them from the other nodes of sources. Damage
// that remains is an error unless acceptsDamage is set, and then the result has its DamagedOffset and LacksKeys.
// prefixEndOffset is that of clusterv1.FindStoredOffsetRequest.
func (c *Coordinator) RepairSurvivor(
	ctx context.Context, log ids.LogID, id ids.NodeID, sources []ids.NodeID, acceptsDamage bool, prefixEndOffset uint64,
) (*clusterv1.FindStoredOffsetResponse, error) {
	client, err := c.Dial(id)
	if err != nil {
		return nil, err
	}
	request := &clusterv1.FindStoredOffsetRequest{
		Recipient: client.Recipient, LogId: uint64(log), Repair: true, AcceptDamage: acceptsDamage, PrefixEndOffset: prefixEndOffset,
	}
	for _, source := range sources {
		request.SourceNodeIds = append(request.SourceNodeIds, uint32(source))
	}
	response, err := client.FindStoredOffset(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%w: the records on %s could not be verified or repaired; bring back another replica, "+
			"or choose a node with --from, which accepts its damage: %s",
			catalog.ErrPrecondition, c.Cache.State().NodeName(id), status.Convert(err).Message())
	}
	return response, nil
}

// ForceSoleVoter rebuilds a log from recovery.Survivor, which is an existing replica or the log's next one. Every other
// replica is archived. The controller then adds new replicas.
// lastEntry is the survivor's as of the plan. recheck gets the catalog on which the recovery commits, and may refuse it.
func (c *Coordinator) ForceSoleVoter(
	ctx context.Context, log ids.LogID, recovery catalog.Recovery, lastEntry raft.Position,
	recheck func(*catalog.State) error,
) (err error) {
	request := &clusterv1.ForceSoleVoterRequest{LogId: uint64(log)}
	// The other replicas go first, so that an interrupted call cannot let them join the new history. For
	// the catalog's own log that order is impossible, so its survivor records the recovery once it leads.
	if log != ids.CatalogLog {
		err = c.dropOtherReplicas(ctx, log, recovery, recheck)
	} else {
		err = recheck(c.Cache.State())
		request.LastTerm, request.LastIndex = lastEntry.Term, lastEntry.Index
	}
	if err != nil {
		return err
	}
	client, err := c.Dial(recovery.Survivor.Node())
	if err != nil {
		return err
	}
	request.Recipient = client.Recipient
	_, err = client.ForceSoleVoter(ctx, request)
	if err != nil || log != ids.CatalogLog {
		return err
	}
	c.Client.LeaderHint.Store(uint32(recovery.Survivor.Node()))
	_, err = c.Client.SyncCatalog(ctx)
	return err
}

// dropOtherReplicas records recovery in the catalog, and waits until the survivor's node has acted on it.
func (c *Coordinator) dropOtherReplicas(
	ctx context.Context, log ids.LogID, recovery catalog.Recovery, recheck func(*catalog.State) error,
) error {
	id := recovery.Survivor.Node()
	state, err := c.Client.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		// The node must have compared its replica with this history, because that may stop or archive it.
		history := catalog.Position{HistoryID: state.HistoryID()}
		if history.HistoryID != 0 && !c.WaitForNodes(ctx, []ids.NodeID{id}, history, 0, catalogsync.CatalogTimeout)[id] {
			return catalog.Delta{}, fmt.Errorf("%w: node %s has not saved the recovered catalog; repeat the command",
				catalogsync.ErrUnavailable, state.NodeName(id))
		}
		recovery.Nonce = state.GenerateRecoveryNonce()
		if err := c.prepareRecovery(ctx, log, recovery); err != nil {
			return catalog.Delta{}, fmt.Errorf("%w: node %s has not prepared the recovery; repeat the command: %s",
				catalogsync.ErrUnavailable, state.NodeName(id), status.Convert(err).Message())
		}
		if err := recheck(state); err != nil {
			return catalog.Delta{}, err
		}
		if state.IsReplicaRemoved(log, recovery.Survivor) {
			return catalog.Delta{}, catalog.ErrLogNotFound
		}
		recovery.ResumeOffset = state.ChooseResumeOffset(state.Log(log), recovery)
		if state.ClusterVersion() < ids.ClusterVersion4 {
			recovery.LostPrefixEnd = 0 // A node of v0.3.0 would drop the field from its copy.
		}
		recovered := state.Log(log).RecordRecovery(recovery)
		return catalog.Delta{PutLogs: []catalog.Log{recovered}}, nil
	})
	if err != nil {
		return err
	}
	if !c.WaitForNodes(ctx, []ids.NodeID{id}, state.Position(), 0, catalogsync.CatalogTimeout)[id] {
		return fmt.Errorf("%w: node %s has not confirmed the recovery; repeat it", catalogsync.ErrUnavailable, state.NodeName(id))
	}
	return nil
}

// prepareRecovery leaves the nonce of recovery in the directory of its survivor; see node.RecoveryMark.
func (c *Coordinator) prepareRecovery(ctx context.Context, log ids.LogID, recovery catalog.Recovery) error {
	id := recovery.Survivor.Node()
	_, errs := rpc.CallClusterService(ctx, c.Dial, []ids.NodeID{id}, catalogsync.CatalogTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.PrepareRecoveryResponse, error) {
			return client.PrepareRecovery(ctx, &clusterv1.PrepareRecoveryRequest{
				Recipient: client.Recipient, LogId: uint64(log), ReplicaId: uint64(recovery.Survivor), Nonce: recovery.Nonce,
			})
		})
	return errs[id]
}
