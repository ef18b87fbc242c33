package kafka

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// leaderQueryTimeout limits how long a log without a leader delays the metadata of the others.
	leaderQueryTimeout = 250 * time.Millisecond
	maxLogsPerQuery    = 1000
)

// findLeaders returns the known leaders of logs, of which it skips nil. For a log without a local replica, it takes the
// first answer of another replica that names a leader, and asks no suspected node, so a frozen node delays nothing.
func (s *Server) findLeaders(
	ctx context.Context, localNode *node.Node, state *catalog.State, logs []*catalog.Log,
) map[ids.LogID]node.Leadership {
	leaders := make(map[ids.LogID]node.Leadership, len(logs))
	unanswered := map[ids.LogID]bool{}
	queries := map[ids.NodeID][]string{}
	for _, log := range logs {
		switch {
		case log == nil:
		case log.ReplicaOn(s.config.Cluster.NodeID()) != 0:
			leaders[log.ID] = localNode.FindLeadership(log.ID)
		default:
			unanswered[log.ID] = true
			for replica := range log.Replicas() {
				queries[replica.Node()] = append(queries[replica.Node()], log.Name)
			}
		}
	}
	for _, id := range localNode.Health().SuspectedNodes {
		delete(queries, id)
	}
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	answers := make(chan []*weirv1.Route, len(queries))
	for id, names := range queries {
		go func() { answers <- s.queryRoutes(ctx, id, names) }()
	}
	for remainingCount := len(queries); remainingCount > 0 && len(unanswered) > 0; remainingCount-- {
		for _, route := range <-answers {
			id := ids.LogID(route.LogId)
			leader := findReplicaNode(state, state.Log(id), route.LeaderAddress)
			if leader != 0 && route.LeaderTerm >= leaders[id].Term {
				leaders[id] = node.Leadership{Node: leader, Term: route.LeaderTerm}
				delete(unanswered, id)
			}
		}
	}
	return leaders
}

// queryRoutes returns the routes that a node has provided before any failure.
func (s *Server) queryRoutes(ctx context.Context, id ids.NodeID, names []string) (routes []*weirv1.Route) {
	connection, err := s.config.Cluster.Connection(id)
	if err != nil {
		return nil
	}
	for chunk := range slices.Chunk(names, maxLogsPerQuery) {
		request := &weirv1.GetRoutesRequest{Logs: chunk}
		response, err := weirv1.NewLogServiceClient(connection).GetRoutes(ctx, request, grpc.WaitForReady(false))
		if err != nil {
			break
		}
		routes = append(routes, response.Routes...)
	}
	return routes
}

// findReplicaNode returns the node with the gRPC address that has a replica of log, which may be nil, or 0.
func findReplicaNode(state *catalog.State, log *catalog.Log, address string) ids.NodeID {
	if log == nil {
		return 0
	}
	for replica := range log.Replicas() {
		member := state.Node(replica.Node())
		if member != nil && member.Address == address && member.State != catalog.NodeReplaced {
			return member.ID
		}
	}
	return 0
}
