package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/outcomes"
)

type replicaKey struct {
	log     ids.LogID
	replica ids.ReplicaID
}

// survey holds what nodes answered about themselves at about one instant.
type survey struct {
	state *catalog.State
	nodes map[ids.NodeID]*weirv1.NodeStatus
	errs  map[ids.NodeID]error
	// replicas has the full statuses. Each takes precedence over a row of tables; see findReplica.
	replicas map[replicaKey]*weirv1.ReplicaStatus
	tables   map[ids.NodeID]*replicaTable
	// samples are the logs that the status of the cluster examines. omittedCounts has the number of further
	// logs for which one stands.
	samples       []*catalog.Log
	omittedCounts map[ids.LogID]uint32
	// logsByNode has the logs that each node was asked for. An empty list stands for all.
	logsByNode map[ids.NodeID][]uint64
	// newerLogs replaces the entries of state for logs whose replicas may have moved during the survey.
	newerLogs map[ids.LogID]*catalog.Log
	// deletedLogs has the logs of state whose deletion began during the survey.
	deletedLogs map[ids.LogID]bool
	// confirmedFollowers has the unreachable replicas of each log that confirmFollowers has found to be working.
	confirmedFollowers map[ids.LogID][]uint64
	// outcomes is the sum over the nodes that were asked for all their replicas.
	outcomes weirv1.AppendOutcomes
}

// surveyLogs asks the nodes that host logs for their replicas of them.
func (s *Service) surveyLogs(ctx context.Context, state *catalog.State, logs []*catalog.Log) *survey {
	logsByNode := map[ids.NodeID][]uint64{}
	for _, log := range logs {
		for hosted := range log.Replicas() {
			logsByNode[hosted.Node()] = append(logsByNode[hosted.Node()], uint64(log.ID))
		}
	}
	surveyed := s.surveyNodes(ctx, state, logsByNode)
	surveyed.samples = logs
	return surveyed
}

// surveyNodes asks each node in logsByNode for the listed replicas, or for all if its list is empty.
func (s *Service) surveyNodes(ctx context.Context, state *catalog.State, logsByNode map[ids.NodeID][]uint64) *survey {
	return s.runSurvey(ctx, newSurvey(state, logsByNode), false)
}

// surveyCluster asks every node for all its replicas, most of which then lack their positions; see replicaTable.
func (s *Service) surveyCluster(ctx context.Context, state *catalog.State) *survey {
	allNodes := map[ids.NodeID][]uint64{}
	for _, id := range state.NodeIDs() {
		allNodes[id] = nil
	}
	return s.runSurvey(ctx, newSurvey(state, allNodes), true)
}

func newSurvey(state *catalog.State, logsByNode map[ids.NodeID][]uint64) *survey {
	return &survey{
		state: state, logsByNode: logsByNode, nodes: map[ids.NodeID]*weirv1.NodeStatus{},
		replicas: map[replicaKey]*weirv1.ReplicaStatus{}, tables: map[ids.NodeID]*replicaTable{},
		newerLogs: map[ids.LogID]*catalog.Log{}, deletedLogs: map[ids.LogID]bool{}, confirmedFollowers: map[ids.LogID][]uint64{},
	}
}

func (s *Service) runSurvey(ctx context.Context, result *survey, acceptsTables bool) *survey {
	timeout := result.computeTimeout()
	tally := &suspicionTally{state: result.state, suspectedNames: map[ids.NodeID][]string{}}
	tally.queryAgain = func(ctx context.Context, id ids.NodeID) (*weirv1.GetNodeStatusResponse, error) {
		return s.callGetNodeStatus(ctx, id, &weirv1.GetNodeStatusRequest{LogIds: []uint64{uint64(ids.CatalogLog)}})
	}
	responses, errs := rpc.CallNodes(ctx, slices.Collect(maps.Keys(result.logsByNode)), timeout,
		func(ctx context.Context, id ids.NodeID) (*weirv1.GetNodeStatusResponse, error) {
			return tally.callNode(ctx, id, func(ctx context.Context) (*weirv1.GetNodeStatusResponse, error) {
				return s.queryStatus(ctx, result, id, id, acceptsTables)
			})
		})
	result.errs = errs
	result.addResponses(responses)
	for id, status := range result.nodes {
		status.SuspectedNodes, _ = tally.findSuspectedNames(id)
	}
	return result
}

// computeTimeout returns how long the survey waits for a node, which grows with the work that it asks for.
func (v *survey) computeTimeout() time.Duration {
	maxReplicaCount := 0
	for id, logs := range v.logsByNode {
		maxReplicaCount = max(maxReplicaCount, cmp.Or(len(logs), v.state.CountReplicasOn(id)))
	}
	return reportTimeout + time.Duration(len(v.logsByNode))*surveyTimeoutPerNode + time.Duration(maxReplicaCount)*surveyTimeoutPerReplica
}

// findReplica returns nil if the replica has not answered.
func (v *survey) findReplica(key replicaKey) *weirv1.ReplicaStatus {
	if status := v.replicas[key]; status != nil {
		return status
	}
	return v.tables[key.replica.Node()].buildStatus(key)
}

// queryStatus asks recipient for the status of target, and refuses that of another node.
func (s *Service) queryStatus(
	ctx context.Context, surveyed *survey, recipient, target ids.NodeID, acceptsTable bool,
) (*weirv1.GetNodeStatusResponse, error) {
	request := &weirv1.GetNodeStatusRequest{LogIds: surveyed.logsByNode[target], AcceptsReplicaTable: acceptsTable}
	response, err := s.callGetNodeStatus(ctx, recipient, request)
	if actual := response.GetStatus().GetNode(); err == nil &&
		(ids.NodeID(actual.GetId()) != target || actual.GetName() != surveyed.state.NodeName(target)) {
		err = fmt.Errorf("node %s with ID %d answers at its address", actual.GetName(), actual.GetId())
	}
	return response, err
}

func (v *survey) addResponses(responses map[ids.NodeID]*weirv1.GetNodeStatusResponse) {
	for id, response := range responses {
		v.nodes[id], v.tables[id] = response.Status, parseReplicaTable(response.ReplicaTable)
		outcomes.Merge(&v.outcomes, response.Outcomes)
		for _, status := range response.Replicas {
			v.replicas[replicaKey{ids.LogID(status.LogId), ids.ReplicaID(status.ReplicaId)}] = status
		}
	}
}

// updateReplicas adopts later statuses from nodes that v has. A node's LeaderCount includes the logs that it has begun
// to lead since, which v no longer shows as leaderless.
func (v *survey) updateReplicas(later map[replicaKey]*weirv1.ReplicaStatus) {
	for key, status := range later {
		if key.log != ids.CatalogLog && status.Role == string(replica.RoleLeader) && v.findReplica(key).GetRole() != status.Role {
			v.nodes[key.replica.Node()].LeaderCount++
		}
		v.replicas[key] = status
	}
}

// hasAgreedLeader reports whether a replica of log leads, and all that answered name the same leader.
func (v *survey) hasAgreedLeader(log *catalog.Log) (hasLeader bool) {
	var first *weirv1.ReplicaStatus
	for id := range log.Replicas() {
		status := v.findReplica(replicaKey{log.ID, id})
		if status == nil {
			continue
		}
		first = cmp.Or(first, status)
		if status.Leader != first.Leader {
			return false
		}
		hasLeader = hasLeader || status.Role == string(replica.RoleLeader)
	}
	return hasLeader
}
