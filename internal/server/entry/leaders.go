package entry

// This file finds the leaders of logs, and holds the results that wait for one.

import (
	"context"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	tickInterval = 20 * time.Millisecond
	// holdTimeout is the time since its arrival after which an append's publisher should try another entry node.
	holdTimeout = 400 * time.Millisecond
	// cutOffHoldTimeout replaces it while the node suspects a majority of the log's voters, so that no election would help. It
	// still limits the rate of retries if that majority is lost.
	cutOffHoldTimeout = 100 * time.Millisecond
	// pollInterval is the time between two queries for a log with held results. Notices announce an election sooner.
	pollInterval = 200 * time.Millisecond
	maxPollNames = 1000
	// maxPresumedLeaders is the size at which the table starts again, which forgets deleted logs.
	maxPresumedLeaders = 1 << 17
)

type presumedLeader struct {
	// node is 0 while the leader is unknown.
	node ids.NodeID
	// localLeader is what the local replica knew at the time. That counts again only once it changes, because a replica
	// that is cut off keeps its former leader.
	localLeader ids.NodeID
}

// heldResults are those of one log.
type heldResults struct {
	results      []heldResult
	nextPollTime time.Duration
}

type heldResult struct {
	origin
	failure *weirv1.Error
}

// findLeader returns the presumed leader of log, or 0. It names this node only while the local replica leads.
func (f *Forwarder) findLeader(log *catalog.Log) ids.NodeID {
	localLeader := f.config.GetLocalLeader(log.ID)
	presumed, isFound := f.leaders[log.ID]
	switch self := f.config.Cluster.NodeID(); {
	case localLeader == self:
		return self
	case localLeader != 0 && localLeader != presumed.localLeader:
		f.setLeader(log.ID, localLeader)
		return localLeader
	case !isFound && len(log.Voters) > 0 && log.Voters[0].Node() != self:
		return log.Voters[0].Node()
	case presumed.node == self:
		return 0
	default:
		return presumed.node
	}
}

func (f *Forwarder) setLeader(log ids.LogID, leader ids.NodeID) {
	if len(f.leaders) >= maxPresumedLeaders {
		clear(f.leaders)
	}
	f.leaders[log] = presumedLeader{node: leader, localLeader: f.config.GetLocalLeader(log)}
}

// followHint replaces refuser as the presumed leader of a log by its replica at leaderAddress, which may be empty.
func (f *Forwarder) followHint(logID ids.LogID, refuser ids.NodeID, leaderAddress string) {
	state := f.config.Cluster.Catalog()
	log := state.Log(logID)
	if log == nil || f.findLeader(log) != refuser {
		return
	}
	var leader ids.NodeID
	for replica := range log.Replicas() {
		if member := state.Node(replica.Node()); member != nil && member.Address == leaderAddress {
			leader = member.ID
		}
	}
	f.setLeader(logID, leader)
}

// findReachableLeader returns the address of the presumed leader of log if an append would reach it, and otherwise "".
func (f *Forwarder) findReachableLeader(state *catalog.State, log *catalog.Log) string {
	leader := f.findLeader(log)
	member := state.Node(leader)
	if member == nil || (leader != f.config.Cluster.NodeID() && f.getReadyLink(leader) == nil) {
		return ""
	}
	return member.Address
}

func (f *Forwarder) reachesAllReplicas(log *catalog.Log) bool {
	for replica := range log.Replicas() {
		if replica.Node() == f.config.Cluster.NodeID() {
			continue
		}
		if target := f.getReadyLink(replica.Node()); target == nil || target.hasMissedPoll {
			return false
		}
	}
	return true
}

func (f *Forwarder) suspectsMajority(log *catalog.Log) bool {
	suspectedCount := 0
	for _, voter := range log.Voters {
		if f.config.IsSuspected(voter.Node()) {
			suspectedCount++
		}
	}
	return 2*suspectedCount > len(log.Voters)
}

// holdResult delays failure until releaseResults.
func (f *Forwarder) holdResult(source origin, failure *weirv1.Error) {
	held := f.held[source.log]
	if held == nil {
		held = &heldResults{}
		f.held[source.log] = held
	}
	held.results = append(held.results, heldResult{origin: source, failure: failure})
}

// releaseResults delivers the held results of a log if it has a reachable leader, and otherwise those that have timed
// out. It returns true if none is left.
func (f *Forwarder) releaseResults(logID ids.LogID) (isEmpty bool) {
	held := f.held[logID]
	if held == nil {
		return true
	}
	state := f.config.Cluster.Catalog()
	log := state.Log(logID)
	leaderAddress := ""
	if log != nil {
		leaderAddress = f.findReachableLeader(state, log)
	}
	now := f.getTime()
	isDecided := log == nil || leaderAddress != ""
	if self := state.Node(f.config.Cluster.NodeID()); !isDecided && self != nil && f.reachesAllReplicas(log) {
		leaderAddress = self.Address // No other entry node would find a leader either.
	}
	timeout := holdTimeout
	if !isDecided && f.suspectsMajority(log) {
		timeout = cutOffHoldTimeout
	}
	held.results = slices.DeleteFunc(held.results, func(result heldResult) bool {
		isDue := isDecided || now-result.arrivalTime >= timeout
		if isDue {
			f.failAppend(result.origin, &weirv1.Error{
				Code: result.failure.Code, Message: result.failure.Message, LeaderAddress: leaderAddress,
			})
		}
		return isDue
	})
	if len(held.results) == 0 {
		delete(f.held, logID)
	}
	return len(held.results) == 0
}

// runTicks runs while any append awaits its result.
func (f *Forwarder) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for isTicking := true; isTicking; {
		select {
		case <-ticker.C:
		case <-f.config.Stopped:
			return
		}
		f.mutex.Lock()
		for _, current := range f.links {
			current.handleTick()
		}
		f.pollLeaders()
		isTicking = f.originCount > 0
		f.isTicking = isTicking
		f.unlock()
	}
}

// pollLeaders releases what it can, and asks each replica of the remaining logs whether it leads, in one call per node.
func (f *Forwarder) pollLeaders() {
	state := f.config.Cluster.Catalog()
	now := f.getTime()
	names := make(map[*link][]string)
	for logID, held := range f.held {
		log := state.Log(logID)
		if f.releaseResults(logID) || log == nil || now < held.nextPollTime {
			continue
		}
		for replica := range log.Replicas() {
			target := f.getReadyLink(replica.Node())
			if target != nil && !target.isPolling && len(names[target]) < maxPollNames {
				names[target] = append(names[target], log.Name)
				held.nextPollTime = now + pollInterval
			}
		}
	}
	for target, logs := range names {
		target.isPolling = true
		go f.pollNode(target, logs)
	}
}

func (f *Forwarder) pollNode(target *link, logs []string) {
	ctx, cancel := context.WithTimeout(target.lifetime, f.config.Cluster.ExtendTimeout(holdTimeout))
	defer cancel()
	response, _ := target.service.GetRoutes(ctx, &weirv1.GetRoutesRequest{Logs: logs}) // The next poll repeats it.
	member := f.config.Cluster.Catalog().Node(target.node)
	f.mutex.Lock()
	defer f.unlock()
	target.isPolling = false
	target.hasMissedPoll = ctx.Err() != nil
	for _, route := range response.GetRoutes() {
		if member != nil && route.LeaderAddress == member.Address {
			f.setLeader(ids.LogID(route.LogId), target.node)
			f.releaseResults(ids.LogID(route.LogId))
		}
	}
}
