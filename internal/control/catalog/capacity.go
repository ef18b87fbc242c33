package catalog

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxReplicasPerNode lets one request name all replicas of a node.
	MaxReplicasPerNode = 1 << 17
	// MaxGrants limits the grants of all tokens together, and so the tokens, which every node holds.
	MaxGrants = 20_000
)

// ComputeReplicaLimit returns the number of replicas that the node's memory limit allows.
func (n *Node) ComputeReplicaLimit() int {
	return min(n.divideMemoryLimit(budget.BytesPerReplica), MaxReplicasPerNode)
}

func (n *Node) divideMemoryLimit(unitBytes int64) int {
	if n.MemoryLimitBytes == 0 {
		return math.MaxInt
	}
	return int(n.MemoryLimitBytes / unitBytes)
}

// CheckReplicaCount returns an ErrPrecondition if replicaCount exceeds ComputeReplicaLimit.
func (n *Node) CheckReplicaCount(replicaCount int) error {
	return n.checkCount("replicas on it", replicaCount, n.ComputeReplicaLimit(), "add nodes")
}

func (n *Node) checkCount(items string, count, limit int, alternative string) error {
	if count <= limit {
		return nil
	}
	return fmt.Errorf("%w: node %s has --memory-limit=%s, which allows %d %s, not %d; raise it or %s",
		ErrPrecondition, n.Name, humanize.IBytes(uint64(n.MemoryLimitBytes)), limit, items, count, alternative)
}

// CheckCapacity returns an ErrPrecondition unless the nodes' memory limits allow addedLogCount more logs, and one
// more replica on a node for each time that destinations names it.
func (s *State) CheckCapacity(addedLogCount int, destinations []ids.NodeID) error {
	addedCounts := map[ids.NodeID]int{}
	for _, id := range destinations {
		addedCounts[id]++
	}
	var err error
	for _, node := range s.Nodes() {
		if err == nil && addedCounts[node.ID] > 0 {
			err = node.CheckReplicaCount(s.CountVotersOn(node.ID) + addedCounts[node.ID])
		}
		if err == nil && addedLogCount > 0 && !node.IsLeaving() {
			logLimit := node.divideMemoryLimit(budget.BytesPerLog)
			err = node.checkCount("logs in its cluster", s.CountLogs()+addedLogCount, logLimit, "delete logs")
		}
	}
	return err
}

// CheckTotalCapacity returns an ErrPrecondition unless the nodes that stay, except leavingNode, can together hold
// the requested replicas of all logs and addedCount more. It is for the changes that the controller places.
func (s *State) CheckTotalCapacity(addedCount int, leavingNode ids.NodeID) error {
	replicaCount := s.logs.requestedReplicaCount + addedCount
	limit := 0
	for _, node := range s.Nodes() {
		if !node.IsLeaving() && node.ID != leavingNode {
			limit += node.ComputeReplicaLimit()
		}
	}
	if replicaCount <= limit {
		return nil
	}
	return fmt.Errorf("%w: the nodes' --memory-limit would allow %d replicas, not %d; raise it or add nodes",
		ErrPrecondition, limit, replicaCount)
}

// CheckGrantCapacity returns an ErrPrecondition if addedCount more grants would exceed MaxGrants.
func (s *State) CheckGrantCapacity(addedCount int) error {
	grantCount := addedCount
	for _, token := range s.tokensByHash {
		grantCount += len(token.Grants)
	}
	if grantCount <= MaxGrants {
		return nil
	}
	return fmt.Errorf("%w: the tokens would have %d grants, the limit is %d; revoke tokens",
		ErrPrecondition, grantCount, MaxGrants)
}
