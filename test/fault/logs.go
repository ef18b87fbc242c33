package fault

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// Log is one log of a run.
type Log struct {
	Name string
	// ID is the product's log ID.
	ID uint64
	// Index is the position in Run.Logs, by which the history refers to the log.
	Index uint32
	// IsDeleted excludes the log from the final check.
	IsDeleted bool
	// HasRetention allows the log to begin above offset 0.
	HasRetention bool

	// acknowledgedEnd is past the offset of a recent acknowledgement.
	acknowledgedEnd atomic.Uint64
}

// CreateLogs creates count logs with replicaCount replicas, and waits until each has answered a read.
func (r *Run) CreateLogs(count, replicaCount int) []*Log {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprint("log-", len(r.Logs)+index)
	}
	return r.CreateNamedLogs(&weirv1.CreateLogsRequest{Names: names, ReplicaCount: uint32(replicaCount)})
}

// CreateNamedLogs is CreateLogs for a complete request.
func (r *Run) CreateNamedLogs(request *weirv1.CreateLogsRequest) []*Log {
	_, err := Call(r, r.Client.Admin().CreateLogs, request)
	r.CheckError(err, "create logs")
	listing, err := Call(r, r.Client.Admin().ListLogs, &weirv1.ListLogsRequest{})
	r.CheckError(err, "list logs")
	logIDs := map[string]uint64{}
	for _, log := range listing.Logs {
		logIDs[log.Name] = log.Id
	}
	logs := make([]*Log, len(request.Names))
	for index, name := range request.Names {
		logs[index] = &Log{Name: name, ID: logIDs[name], Index: uint32(len(r.Logs))}
		logs[index].HasRetention = request.Settings.GetRetentionBytes() > 0 || request.Settings.GetRetentionMs() > 0
		r.Logs = append(r.Logs, logs[index])
	}
	r.ResolveRoutes(r.Client, logs)
	return logs
}

// ResolveRoutes makes reader learn the leader of each of logs.
func (r *Run) ResolveRoutes(reader *client.Client, logs []*Log) {
	r.CheckError(r.forEachLog(logs, 64, func(ctx context.Context, log *Log) error {
		_, err := reader.Read(ctx, log.Name, client.Position{}, 1)
		return err
	}), "read the logs")
}

func (r *Run) forEachLog(logs []*Log, concurrency int, action func(context.Context, *Log) error) error {
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(concurrency)
	for _, log := range logs {
		group.Go(func() error {
			if err := action(ctx, log); err != nil {
				return fmt.Errorf("%s: %w", log.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// FetchReplicas returns the state of node's replicas of the run's logs, by log ID.
func (r *Run) FetchReplicas(node *Node) map[uint64]*weirv1.ReplicaStatus {
	request := &weirv1.GetNodeStatusRequest{}
	for _, log := range r.Logs {
		request.LogIds = append(request.LogIds, log.ID)
	}
	replicas := map[uint64]*weirv1.ReplicaStatus{}
	r.WaitUntil(CallTimeout, node.Name+" reports its status", func() error {
		status, err := Call(r, r.GetAdminService(node).GetNodeStatus, request)
		for _, replica := range status.GetReplicas() {
			replicas[replica.LogId] = replica
		}
		return err
	})
	return replicas
}

// FetchReplica returns the state of node's replica of log, or nil.
func (r *Run) FetchReplica(node *Node, log *Log) *weirv1.ReplicaStatus {
	return r.FetchReplicas(node)[log.ID]
}

// ListLedLogs returns the logs that node leads.
func (r *Run) ListLedLogs(node *Node) (logs []*Log) {
	replicas := r.FetchReplicas(node)
	for _, log := range r.Logs {
		if replicas[log.ID].GetRole() == "leader" {
			logs = append(logs, log)
		}
	}
	return logs
}

// FindLeader waits until one of candidates leads log, and returns it. No candidates means every running node.
func (r *Run) FindLeader(log *Log, candidates ...*Node) (leader *Node) {
	if len(candidates) == 0 {
		candidates = r.Cluster.Nodes
	}
	r.WaitUntil(CallTimeout, log.Name+" has a leader", func() error {
		var highestTerm uint64
		for _, node := range candidates {
			if !IsRunning(node) {
				continue
			}
			if replica := r.FetchReplica(node, log); replica.GetRole() == "leader" && replica.Term > highestTerm {
				leader = node
				highestTerm = replica.Term
			}
		}
		if leader == nil {
			return fmt.Errorf("none of %v leads it", ListNames(candidates...))
		}
		return nil
	})
	return leader
}

// FindRoles returns the leader and the two followers of log, in a cluster of three nodes.
func (r *Run) FindRoles(log *Log) (a, b, c *Node) {
	a = r.FindLeader(log)
	followers := r.ListOtherNodes(a)
	return a, followers[0], followers[1]
}

// TransferLeader makes node the leader of log.
func (r *Run) TransferLeader(log *Log, node *Node) {
	r.WaitUntil(CallTimeout, node.Name+" leads "+log.Name, func() error {
		if r.FetchReplica(node, log).GetRole() == "leader" {
			return nil
		}
		_, err := Call(r, r.GetAdminService(node).TransferLeader, &weirv1.TransferLeaderRequest{
			Log: log.Name, ToNode: node.Name,
		})
		return errors.Join(errors.New("it is not the leader"), err)
	})
}

// WaitUntilPaused waits until node's replica of log has stopped replicating and needs a snapshot.
func (r *Run) WaitUntilPaused(node *Node, log *Log) {
	r.WaitUntil(2*CallTimeout, node.Name+" pauses", func() error {
		if replica := r.FetchReplica(node, log); replica.GetState() != "paused" && replica.GetState() != "recovering" {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
}

// fetchCommitPoints returns, for each log, the replica on a running node that has committed the most.
func (r *Run) fetchCommitPoints() map[uint64]*weirv1.ReplicaStatus {
	points := map[uint64]*weirv1.ReplicaStatus{}
	for _, node := range r.Cluster.Nodes {
		if !IsRunning(node) {
			continue
		}
		for logID, replica := range r.FetchReplicas(node) {
			if replica.NextOffset >= points[logID].GetNextOffset() {
				points[logID] = replica
			}
		}
	}
	return points
}

// MeasureLagBytes returns the committed bytes that node has not applied, over all logs.
func (r *Run) MeasureLagBytes(node *Node) (lagBytes int64) {
	points := r.fetchCommitPoints()
	for logID, replica := range r.FetchReplicas(node) {
		lagBytes += max(0, int64(points[logID].GetCommittedBytes())-int64(replica.AppliedBytes))
	}
	return lagBytes
}

// WaitUntilCaughtUp waits until every replica on nodes is replicating and has applied what was committed one
// interval earlier. It returns the time that this took. No node may be stopped by SIGSTOP.
func (r *Run) WaitUntilCaughtUp(timeout time.Duration, nodes ...*Node) time.Duration {
	return r.waitUntilAppliedWithin(Select(r, 300*time.Millisecond, time.Second), timeout, nodes...)
}

func (r *Run) waitUntilAppliedWithin(interval, timeout time.Duration, nodes ...*Node) time.Duration {
	startTime := r.Now()
	r.WaitUntil(timeout, fmt.Sprint(ListNames(nodes...), " catch up"), func() error {
		points := r.fetchCommitPoints()
		r.Sleep(interval)
		for _, node := range nodes {
			replicas := r.FetchReplicas(node)
			if len(replicas) == 0 {
				return fmt.Errorf("%s reports no replica", node.Name)
			}
			for logID, replica := range replicas {
				if expected := points[logID].GetNextOffset(); replica.State != "replicating" || replica.AppliedOffset < expected ||
					replica.LacksHistory {
					return fmt.Errorf("expectedOffset=%d, replica=%v", expected, replica)
				}
			}
		}
		return nil
	})
	return r.Now() - startTime
}
