package controller

import (
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
)

// copyset is the sorted nodes of a log's voters.
type copyset struct {
	nodes     [maxVoterCount]ids.NodeID
	nodeCount int
}

// copysetCounts has the number of logs in each copyset. Its size follows the number of nodes, and not that of logs.
type copysetCounts map[copyset]int

// countLog ignores a nil log.
func (counts copysetCounts) countLog(log *catalog.Log, increment int) {
	if log == nil {
		return
	}
	var key copyset
	key.nodeCount = copy(key.nodes[:], appendVoterNodes(key.nodes[:0], log))
	slices.Sort(key.nodes[:key.nodeCount])
	counts[key] += increment
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// addTo counts the logs in placer, without their load and in a deterministic order.
func (counts copysetCounts) addTo(placer *placement.Placer) {
	compareNodes := func(a, b copyset) int { return slices.Compare(a.nodes[:], b.nodes[:]) }
	for _, key := range slices.SortedFunc(maps.Keys(counts), compareNodes) {
		placer.CountLogs(key.nodes[:key.nodeCount], counts[key], 0)
	}
}
