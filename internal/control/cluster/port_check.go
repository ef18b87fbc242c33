package cluster

// This file moves the leaders off a node whose gRPC port nobody reaches. Its heartbeats use the peer port, so no
// follower campaigns, and the controller cannot call it. The node therefore asks its peers to call it back.

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const portCheckInterval = time.Second

// checkOwnPort asks the same follower for as long as its calls arrive, which keeps only two connections open.
func (s *session) checkOwnPort(ctx context.Context) error {
	var log ids.LogID
	var peer ids.NodeID
	hasCallbackFailed := false
	checkTime := time.Now()
	for turn := int(s.identity.NodeID); timer.Wait(ctx, portCheckInterval-time.Since(checkTime)); turn++ {
		checkTime = time.Now()
		if hasCallbackFailed {
			s.transferLeadersIfUnreachable(ctx)
		}
		if peer == 0 || s.node.Leader(log) != s.identity.NodeID {
			log, peer = s.selectFollower(turn)
		}
		if peer == 0 {
			hasCallbackFailed = false
			continue
		}
		hasReached, hasAnswered := s.requestCallbacks(ctx, []ids.NodeID{peer})[peer]
		hasCallbackFailed = hasAnswered && !hasReached
		if !hasReached {
			peer = 0
		}
	}
	return nil
}

// transferLeadersIfUnreachable acts unless a follower reaches this node. A successor must have answered, which proves
// that its own port works, so a firewall rule on all nodes moves no leader.
func (s *session) transferLeadersIfUnreachable(ctx context.Context) {
	followersByLog := map[ids.LogID][]ids.NodeID{}
	isFollower := map[ids.NodeID]bool{}
	for _, status := range s.readLeaderStatuses(s.listLedLogs()) {
		for _, voter := range buildLeaderReport(&status).CurrentVoters {
			if follower := ids.ReplicaID(voter).Node(); follower != s.identity.NodeID {
				followersByLog[status.Log] = append(followersByLog[status.Log], follower)
				isFollower[follower] = true
			}
		}
	}
	results := s.requestCallbacks(ctx, slices.Collect(maps.Keys(isFollower)))
	if len(results) == 0 || slices.Contains(slices.Collect(maps.Values(results)), true) {
		return
	}
	s.logger.Warn("no follower reaches this node's gRPC address; moving its leaders", "address", s.config.Address)
	for log, followers := range followersByLog {
		successors := slices.DeleteFunc(followers, func(follower ids.NodeID) bool {
			_, hasAnswered := results[follower]
			return !hasAnswered
		})
		if len(successors) > 0 {
			// The next check repeats a refused transfer, possibly with another successor.
			_ = s.node.TransferLeadership(log, successors[rand.N(len(successors))])
		}
	}
}

// requestCallbacks asks each of peers to make a call without effect to this node. It reports, for each peer that has
// answered, whether that call succeeded.
func (s *session) requestCallbacks(ctx context.Context, peers []ids.NodeID) map[ids.NodeID]bool {
	self := s.identity.NodeID
	calls := map[uint32]*clusterv1.ControllerCall{
		uint32(self): {Transfer: &clusterv1.TransferLeadersRequest{Recipient: newRecipient(s.Catalog(), self)}},
	}
	results, _ := rpc.CallClusterService(ctx, s.dialNode, peers, relayedCallTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (bool, error) {
			response, err := client.RelayCalls(ctx, &clusterv1.RelayCallsRequest{Recipient: client.Recipient, Calls: calls})
			_, hasReached := response.GetResponses()[uint32(self)]
			return hasReached, err
		})
	return results
}

// selectFollower returns a log that this node leads and an unsuspected node with another voter of it, or zeros.
func (s *session) selectFollower(turn int) (ids.LogID, ids.NodeID) {
	self := s.identity.NodeID
	logByFollower := map[ids.NodeID]ids.LogID{}
	for _, log := range s.Catalog().LogsOn(self) {
		if s.node.Leader(log.ID) != self {
			continue
		}
		for _, voter := range log.Voters {
			if voter.Node() != self && s.node.GetSuspicionDuration(voter.Node()) == 0 {
				logByFollower[voter.Node()] = log.ID
			}
		}
	}
	if len(logByFollower) == 0 {
		return 0, 0
	}
	follower := slices.Sorted(maps.Keys(logByFollower))[turn%len(logByFollower)]
	return logByFollower[follower], follower
}
