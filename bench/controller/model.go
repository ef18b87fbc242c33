//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// model answers the controller for many nodes. Its logs elect a leader and change their voters at once.
type model struct {
	clusterv1.UnimplementedClusterServiceServer
	cache  *catalogsync.Cache
	client *catalogsync.Client
	// lastNodeID is that of the last modelled node.
	lastNodeID ids.NodeID

	mutex     sync.Mutex
	baselines map[ids.NodeID]*controller.ReportBaseline
	lostNodes map[ids.NodeID]bool
	leaders   map[ids.LogID]leadership
	// rates has the appends per second of the logs that get any, from loadStartTime on.
	rates         map[ids.LogID]float64
	loadStartTime time.Time
}

type leadership struct {
	node ids.NodeID
	term uint64
}

// followCatalog keeps the cache current until ctx ends.
func (m *model) followCatalog(ctx context.Context) {
	for timer.Wait(ctx, catalogsync.RetryDelay) {
		_, _ = m.client.SyncCatalog(ctx) // The next call repeats a failed one.
	}
}

// addNodes adds count modelled nodes to the catalog, each with a port of server. It drains the real nodes, so that
// no replica moves between the two kinds.
func (m *model) addNodes(ctx context.Context, server *grpc.Server, count int) error {
	var added []catalog.Node
	for index := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		go func() { _ = server.Serve(listener) }() // It ends with the server.
		id := m.cache.State().NextNodeID + ids.NodeID(index)
		name := fmt.Sprint("n", id)
		added = append(added, catalog.Node{
			ID: id, Name: name, DiskID: name, Zone: zones[index%len(zones)], State: catalog.NodeActive,
			Address: listener.Addr().String(), PeerAddress: listener.Addr().String(),
		})
	}
	_, err := m.client.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		delta := catalog.Delta{PutNodes: slices.Clip(added)}
		for _, node := range state.Nodes() {
			drained := *node
			drained.State = catalog.NodeDraining
			delta.PutNodes = append(delta.PutNodes, drained)
		}
		return delta, nil
	})
	return err
}

// addLogs places count logs on the modelled nodes. Every fifth has five replicas.
func (m *model) addLogs(ctx context.Context, count int) error {
	state := m.cache.State()
	placer := controller.BuildPlacer(state, m.isModelled)
	logs := make([]catalog.Log, count)
	for index := range logs {
		nodes, err := placer.PlaceLog([]int{3, 3, 3, 3, 5}[index%5])
		if err != nil {
			return err
		}
		logs[index] = catalog.NewLog(state.NextLogID+ids.LogID(index), fmt.Sprint("model-", index), nodes)
	}
	for chunk := range slices.Chunk(logs, catalog.MaxLogsPerDelta) {
		_, err := m.client.UpdateCatalog(ctx, func(*catalog.State) (catalog.Delta, error) {
			return catalog.Delta{PutLogs: chunk}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// startLoad divides totalRate among logs by their rank.
func (m *model) startLoad(logs []*catalog.Log, totalRate float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.loadStartTime = time.Now()
	weightSum := 0.0
	for rank := range logs {
		weightSum += math.Pow(float64(rank+1), -zipfExponent)
	}
	for rank, log := range logs {
		m.rates[log.ID] = totalRate * math.Pow(float64(rank+1), -zipfExponent) / weightSum
	}
}

// loseNodes makes the modelled nodes of zone silent or, if zone is empty, one in every lostNodeDivisor.
func (m *model) loseNodes(zone string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	nodes := m.cache.State().Nodes()[realNodeCount:]
	for rank, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(nodes)) {
		m.lostNodes[nodes[index].ID] = nodes[index].Zone == zone || (zone == "" && rank < len(nodes)/lostNodeDivisor)
	}
	maps.DeleteFunc(m.lostNodes, func(_ ids.NodeID, isLost bool) bool { return !isLost })
}

// isModelled reports false for the real nodes, which include the one that joins after the loss.
func (m *model) isModelled(id ids.NodeID) bool { return id > realNodeCount && id <= m.lastNodeID }

// countUnrepairedLogs counts the logs that have a majority and a replica on a lost node.
func (m *model) countUnrepairedLogs() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	unrepaired := map[ids.LogID]bool{}
	for node := range m.lostNodes {
		for _, log := range m.cache.State().LogsOn(node) {
			if 2*len(m.listRunningVoters(log)) > len(log.Voters) {
				unrepaired[log.ID] = true
			}
		}
	}
	return len(unrepaired)
}

func (m *model) listRunningVoters(log *catalog.Log) (voters []uint64) {
	for _, voter := range log.Voters {
		if !m.lostNodes[voter.Node()] {
			voters = append(voters, uint64(voter))
		}
	}
	return voters
}

// buildReport returns nil unless node leads log.
func (m *model) buildReport(node ids.NodeID, log *catalog.Log) *clusterv1.LeaderReport {
	running := m.listRunningVoters(log)
	if 2*len(running) <= len(log.Voters) {
		return nil
	}
	leader := m.leaders[log.ID]
	if !slices.Contains(running, uint64(log.ReplicaOn(leader.node))) {
		successor := slices.IndexFunc(running, func(voter uint64) bool { return m.isModelled(ids.ReplicaID(voter).Node()) })
		leader = leadership{node: ids.ReplicaID(running[successor]).Node(), term: leader.term + 1}
		m.leaders[log.ID] = leader
	}
	if leader.node != node {
		return nil
	}
	appendCount := uint64(m.rates[log.ID] * time.Since(m.loadStartTime).Seconds())
	report := &clusterv1.LeaderReport{
		LogId: uint64(log.ID), Term: leader.term, CommitIndex: appendCount, CommittedBytes: appendCount * recordBytes,
		CurrentVoters: running,
	}
	for _, voter := range log.Voters {
		report.SettledVoters = append(report.SettledVoters, uint64(voter))
	}
	return report
}

// waitIfLost returns an error, once ctx has ended, if recipient is lost.
func (m *model) waitIfLost(ctx context.Context, recipient *clusterv1.Recipient) error {
	m.mutex.Lock()
	isLost := m.lostNodes[ids.NodeID(recipient.NodeId)]
	m.mutex.Unlock()
	if isLost {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (m *model) ReconcileLeaders(
	ctx context.Context, request *clusterv1.ReconcileLeadersRequest,
) (*clusterv1.ReconcileLeadersResponse, error) {
	if err := m.waitIfLost(ctx, request.Recipient); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := ids.NodeID(request.Recipient.NodeId)
	response := &clusterv1.ReconcileLeadersResponse{Healthy: true, MaxClusterVersion: uint32(ids.MaxClusterVersion)}
	for _, log := range m.cache.State().LogsOn(node) {
		if report := m.buildReport(node, log); report != nil {
			response.Logs = append(response.Logs, report)
		}
	}
	if m.baselines[node] == nil {
		m.baselines[node] = &controller.ReportBaseline{}
	}
	m.baselines[node].OmitUnchanged(request.BaseReportId, response)
	return response, nil
}

func (m *model) TransferLeaders(
	ctx context.Context, request *clusterv1.TransferLeadersRequest,
) (*clusterv1.TransferLeadersResponse, error) {
	if err := m.waitIfLost(ctx, request.Recipient); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transfer := range request.Transfers {
		log := ids.LogID(transfer.LogId)
		if target := ids.NodeID(transfer.NodeId); m.isModelled(target) {
			m.leaders[log] = leadership{node: target, term: m.leaders[log].term + 1}
		}
	}
	return &clusterv1.TransferLeadersResponse{}, nil
}

func (m *model) RelayCalls(
	ctx context.Context, request *clusterv1.RelayCallsRequest,
) (*clusterv1.RelayCallsResponse, error) {
	if err := m.waitIfLost(ctx, request.Recipient); err != nil {
		return nil, err
	}
	var nodes []ids.NodeID
	for id := range request.Calls {
		// Without an answer, the controller calls the real nodes itself.
		if m.isModelled(ids.NodeID(id)) {
			nodes = append(nodes, ids.NodeID(id))
		}
	}
	responses, _ := rpc.CallNodes(ctx, nodes, catalogsync.AttemptTimeout,
		func(ctx context.Context, id ids.NodeID) (*clusterv1.ReconcileLeadersResponse, error) {
			call := request.Calls[uint32(id)]
			if call.Transfer == nil {
				return m.ReconcileLeaders(ctx, call.Reconcile)
			}
			_, err := m.TransferLeaders(ctx, call.Transfer)
			return &clusterv1.ReconcileLeadersResponse{}, err
		})
	relayed := &clusterv1.RelayCallsResponse{Responses: map[uint32]*clusterv1.ReconcileLeadersResponse{}}
	for id, response := range responses {
		relayed.Responses[uint32(id)] = response
	}
	return relayed, nil
}
