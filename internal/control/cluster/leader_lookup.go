package cluster

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// leaderQueryTimeout limits how long a log without a leader delays the result for the others.
	leaderQueryTimeout    = 250 * time.Millisecond
	maxLogsPerLeaderQuery = 10_000
	// leaderConfirmationTimeout limits the wait for a known leader. A Kafka connection's later requests wait that long too.
	leaderConfirmationTimeout = 25 * time.Millisecond
)

type logLeader struct {
	log ids.LogID
	node.Leadership
}

// FindLeaders returns the known leaders of logs, of which it skips nil. If no replica on localNode knows one, it
// takes the first answer of another replica that names a leader, so a frozen node delays nothing. It does not ask
// skippedNodes. If there are any, it also asks each leader that it knows for a later one.
func (c *Cluster) FindLeaders(
	ctx context.Context, localNode *node.Node, logs []*catalog.Log, skippedNodes []ids.NodeID,
) map[ids.LogID]node.Leadership {
	localID := c.NodeID()
	leaders := make(map[ids.LogID]node.Leadership, len(logs))
	unanswered := make(map[ids.LogID]bool, len(logs))
	queries := map[ids.NodeID][]uint64{}
	for _, log := range logs {
		if log == nil {
			continue
		}
		if leader := localNode.FindLeadership(log.ID); log.ReplicaOn(localID) != 0 && leader.Node != 0 {
			leaders[log.ID] = leader
			// A suspected node may have taken over without informing this one.
			if len(skippedNodes) > 0 && leader.Node != localID && !slices.Contains(skippedNodes, leader.Node) {
				unanswered[log.ID] = true
				queries[leader.Node] = append(queries[leader.Node], uint64(log.ID))
			}
		} else {
			unanswered[log.ID] = true
			for replica := range log.Replicas() {
				queries[replica.Node()] = append(queries[replica.Node()], uint64(log.ID))
			}
		}
	}
	for _, id := range skippedNodes {
		delete(queries, id)
	}
	timeout := leaderConfirmationTimeout + c.GetDistance()
	for log := range unanswered {
		if leaders[log].Node == 0 {
			timeout = c.ExtendTimeout(leaderQueryTimeout)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan []logLeader, len(queries))
	for id, logIDs := range queries {
		go func() { answers <- c.queryLeaders(ctx, id, logIDs) }()
	}
	for remainingCount := len(queries); remainingCount > 0 && len(unanswered) > 0; remainingCount-- {
		for _, answer := range <-answers {
			if answer.Node != 0 && answer.Term >= leaders[answer.log].Term {
				leaders[answer.log] = answer.Leadership
				delete(unanswered, answer.log)
			}
		}
	}
	return leaders
}

// ConfirmLeaders returns the leaders of those of logs whose leader has named itself before ctx ends. It does not ask
// skippedNodes.
func (c *Cluster) ConfirmLeaders(
	ctx context.Context, localNode *node.Node, logs []*catalog.Log, skippedNodes []ids.NodeID,
) map[ids.LogID]ids.NodeID {
	localID := c.NodeID()
	leaders := make(map[ids.LogID]ids.NodeID, len(logs))
	queries := map[ids.NodeID][]uint64{}
	for _, log := range logs {
		if log.ReplicaOn(localID) != 0 && localNode.FindLeadership(log.ID).Node == localID {
			leaders[log.ID] = localID
			continue
		}
		for replica := range log.Replicas() {
			if id := replica.Node(); id != localID && !slices.Contains(skippedNodes, id) {
				queries[id] = append(queries[id], uint64(log.ID))
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan []logLeader, len(queries))
	for id, logIDs := range queries {
		go func() {
			answers <- slices.DeleteFunc(c.queryLeaders(ctx, id, logIDs), func(answer logLeader) bool { return answer.Node != id })
		}()
	}
	for remainingCount := len(queries); remainingCount > 0 && len(leaders) < len(logs); remainingCount-- {
		for _, answer := range <-answers {
			leaders[answer.log] = answer.Node
		}
	}
	return leaders
}

// queryLeaders returns what a node has answered before any failure.
func (c *Cluster) queryLeaders(ctx context.Context, id ids.NodeID, logIDs []uint64) []logLeader {
	peer, err := c.dialNode(id)
	if err != nil {
		return nil
	}
	answers := make([]logLeader, 0, len(logIDs))
	for chunk := range slices.Chunk(logIDs, maxLogsPerLeaderQuery) {
		request := &clusterv1.FindLeadersRequest{Recipient: peer.Recipient, LogIds: chunk}
		response, err := peer.FindLeaders(ctx, request, grpc.WaitForReady(false))
		if err != nil || len(response.LeaderNodeIds) != len(chunk) || len(response.CompactTerms) != len(chunk) {
			break
		}
		for index, log := range chunk {
			leader := node.Leadership{Node: ids.NodeID(response.LeaderNodeIds[index]), Term: response.CompactTerms[index]}
			answers = append(answers, logLeader{log: ids.LogID(log), Leadership: leader})
		}
	}
	return answers
}

func (v *service) FindLeaders(
	_ context.Context, request *clusterv1.FindLeadersRequest,
) (*clusterv1.FindLeadersResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	response := &clusterv1.FindLeadersResponse{}
	for _, log := range request.LogIds {
		leader := s.node.FindLeadership(ids.LogID(log))
		response.LeaderNodeIds = append(response.LeaderNodeIds, uint32(leader.Node))
		response.CompactTerms = append(response.CompactTerms, leader.Term)
	}
	return response, nil
}
