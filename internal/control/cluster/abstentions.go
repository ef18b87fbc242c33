package cluster

// This file abstains on behalf of nodes of v0.1.0, which ignore a request for the vote of a replica that cannot start.

import (
	"context"
	"maps"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const abstentionInterval = time.Second

// collectAbstentions finds the replicas of leaderless logs that do not run, until every node has been upgraded.
func (s *session) collectAbstentions(ctx context.Context) error {
	for s.ClusterVersion() < ids.ClusterVersion2 && timer.Wait(ctx, abstentionInterval) {
		logsByPeer := map[ids.NodeID][]uint64{}
		for _, log := range s.Catalog().LogsOn(s.identity.NodeID) {
			for replica := range log.Replicas() {
				if replica.Node() != s.identity.NodeID && s.node.Leader(log.ID) == 0 {
					logsByPeer[replica.Node()] = append(logsByPeer[replica.Node()], uint64(log.ID))
				}
			}
		}
		CallNodes(ctx, slices.Collect(maps.Keys(logsByPeer)), catalogsync.AttemptTimeout,
			func(ctx context.Context, peer ids.NodeID) (struct{}, error) {
				return struct{}{}, s.recordAbstentions(ctx, peer, logsByPeer[peer])
			})
	}
	return nil
}

func (s *session) recordAbstentions(ctx context.Context, peer ids.NodeID, logs []uint64) error {
	client, err := s.dialNode(peer)
	if err != nil {
		return err
	}
	connection, err := s.Connection(peer)
	if err != nil {
		return err
	}
	// The call returns once the peer has tried to start each of its replicas.
	_, err = client.WaitForVersion(ctx, &clusterv1.WaitForVersionRequest{Recipient: client.Recipient})
	if err != nil {
		return err
	}
	request := &weirv1.GetNodeStatusRequest{LogIds: logs}
	response, err := weirv1.NewAdminServiceClient(connection).GetNodeStatus(ctx, request)
	if err != nil {
		return err
	}
	isRunning := map[uint64]bool{}
	for _, replica := range response.Replicas {
		isRunning[replica.LogId] = true
	}
	for _, log := range logs {
		if !isRunning[log] {
			s.node.RecordAbstention(ids.LogID(log), peer)
		}
	}
	return nil
}
