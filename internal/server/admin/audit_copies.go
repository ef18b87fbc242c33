package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/audit"
)

// auditHolderCount nodes keep copies of the cluster's audit events.
const auditHolderCount = 3

// AuditCopyService receives what the CopyAuditEvents of other nodes sends.
type AuditCopyService struct {
	weirv1.UnimplementedAuditCopyServiceServer
	Log *audit.Log
}

// StoreAuditCopies makes events of another node durable on this one.
func (s AuditCopyService) StoreAuditCopies(
	_ context.Context, request *weirv1.StoreAuditCopiesRequest,
) (*weirv1.StoreAuditCopiesResponse, error) {
	return &weirv1.StoreAuditCopiesResponse{}, s.Log.StoreCopies(request)
}

// CopyAuditEvents sends the events of auditLog to the holders that member's catalog names at any time, until ctx ends.
func CopyAuditEvents(ctx context.Context, member *cluster.Cluster, auditLog *audit.Log) {
	var senders sync.WaitGroup
	defer senders.Wait()
	cancelByHolder := map[ids.NodeID]context.CancelFunc{}
	for {
		changed := member.CatalogChanged()
		holders := selectAuditHolders(member.Catalog())
		for id, cancel := range cancelByHolder {
			if !slices.Contains(holders, id) {
				cancel()
				delete(cancelByHolder, id)
			}
		}
		for _, id := range holders {
			if id != member.NodeID() && cancelByHolder[id] == nil {
				senderContext, cancel := context.WithCancel(ctx)
				cancelByHolder[id] = cancel
				senders.Go(func() { auditLog.CopyEvents(senderContext, newAuditSendFunc(member, id)) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// selectAuditHolders prefers the nodes of the catalog's replicas, which the controller keeps in different zones.
func selectAuditHolders(state *catalog.State) []ids.NodeID {
	catalogLog := state.Log(ids.CatalogLog)
	if catalogLog == nil || state.ClusterVersion() < ids.ClusterVersion5 {
		return nil
	}
	var preferred, others []ids.NodeID
	for _, id := range state.NodeIDs() {
		switch {
		case state.Node(id).IsLeaving():
		case catalogLog.ReplicaOn(id) != 0:
			preferred = append(preferred, id)
		default:
			others = append(others, id)
		}
	}
	holders := slices.Concat(preferred, others)
	return holders[:min(len(holders), auditHolderCount)]
}

func newAuditSendFunc(member *cluster.Cluster, holder ids.NodeID) audit.SendFunc {
	return func(ctx context.Context, request *weirv1.StoreAuditCopiesRequest) error {
		// A forced operation must not wait for the nodes that it gives up.
		if local := member.Node(); local != nil && local.GetSuspicionDuration(holder) > 0 {
			return fmt.Errorf("%w: node %d is suspected", cluster.ErrUnavailable, holder)
		}
		connection, err := member.Connection(holder)
		if err != nil {
			return err
		}
		// A listing shows a repeated event once.
		_, err = rpc.QueryNode(ctx, weirv1.NewAuditCopyServiceClient(connection).StoreAuditCopies, request)
		return err
	}
}
