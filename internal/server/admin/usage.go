package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/usage"
)

const (
	defaultUsageRows = 20
	maxUsageRows     = 1000
	// usageChunkSize bounds the logs whose cursors a node has copied at one time.
	usageChunkSize = 256
)

// GetUsage ranks the logs by their size and the consumers by their lag.
func (s *Service) GetUsage(ctx context.Context, request *weirv1.GetUsageRequest) (*weirv1.GetUsageResponse, error) {
	if request.Limit > maxUsageRows || len(request.Consumers) > maxUsageRows {
		return nil, cluster.ConvertError(fmt.Errorf("%w: limit=%d with %d consumers, expected at most %d of each",
			catalog.ErrInvalidArgument, request.Limit, len(request.Consumers), maxUsageRows))
	}
	limit := cmp.Or(request.Limit, defaultUsageRows)
	nodeRequest := &weirv1.GetUsageRequest{
		LogSearch: normalizeSearch(request.LogSearch), Consumers: request.Consumers, Limit: limit, Local: true,
	}
	if request.Local {
		local, err := s.getLocalNode()
		if err != nil {
			return nil, err
		}
		return tallyLeaders(local, s.cluster.NodeID(), s.cluster.Catalog(), nodeRequest), nil
	}
	state, err := s.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	response, isComplete := s.collectUsage(ctx, state, nodeRequest)
	if !isComplete {
		// A consumer may also have cursors on a node whose own first rows omit it.
		nodeRequest.Consumers = nil
		for _, consumer := range response.Consumers {
			nodeRequest.Consumers = append(nodeRequest.Consumers, consumer.Name)
		}
		second, _ := s.collectUsage(ctx, state, nodeRequest)
		response.Consumers = second.Consumers
		response.LogCount = min(response.LogCount, second.LogCount)
	}
	selectedCount := uint32(0)
	for _, log := range state.Logs() {
		if isSelectedForUsage(log, nodeRequest.LogSearch) {
			selectedCount++
		}
	}
	response.UnreportedLogCount = selectedCount - min(response.LogCount, selectedCount)
	return response, nil
}

// collectUsage merges the tallies of the nodes that answer. isComplete means that each has listed all its consumers.
func (s *Service) collectUsage(
	ctx context.Context, state *catalog.State, request *weirv1.GetUsageRequest,
) (response *weirv1.GetUsageResponse, isComplete bool) {
	allNodes := map[ids.NodeID][]uint64{}
	for _, id := range state.NodeIDs() {
		allNodes[id] = nil
	}
	tally := usage.NewTally(int(request.Limit))
	isComplete = true
	queryAllNodes(ctx, s, state, newSurvey(state, allNodes).computeTimeout(), weirv1.AdminServiceClient.GetUsage, s.GetUsage, request,
		func(part *weirv1.GetUsageResponse) {
			isComplete = isComplete && len(part.Consumers) < int(request.Limit)
			tally.Merge(part)
		})
	return tally.BuildResult(), isComplete
}

// isSelectedForUsage takes a log, which may be nil, and the result of normalizeSearch.
func isSelectedForUsage(log *catalog.Log, search string) bool {
	return log != nil && !log.Deleting && !catalog.IsInternalLog(log.Name) &&
		(search == "" || strings.Contains(strings.ToLower(log.Name), search))
}

// leaderUsage is what tallyLeaders copies on the event loop.
type leaderUsage struct {
	log                                ids.LogID
	sizeBytes, firstOffset, nextOffset uint64
	gaps                               sequencer.Gaps
	cursors                            map[string]uint64
}

// tallyLeaders covers the logs that local, whose ID is self, leads. request must have its defaults.
func tallyLeaders(local *node.Node, self ids.NodeID, state *catalog.State, request *weirv1.GetUsageRequest) *weirv1.GetUsageResponse {
	var logs []ids.LogID
	for id := range local.IterateLogs {
		if local.Leader(id) == self && isSelectedForUsage(state.Log(id), request.LogSearch) {
			logs = append(logs, id)
		}
	}
	consumers := slices.Sorted(slices.Values(request.Consumers))
	tally := usage.NewTally(int(request.Limit))
	leaders := make([]leaderUsage, 0, usageChunkSize)
	for chunk := range slices.Chunk(logs, usageChunkSize) {
		leaders = leaders[:0]
		local.VisitStatuses(chunk, func(log ids.LogID, status replica.Status) {
			if status.Role == replica.RoleLeader {
				leaders = append(leaders, leaderUsage{
					log: log, sizeBytes: status.RetainedBytes, firstOffset: status.FirstOffset, nextOffset: status.NextOffset,
					gaps: status.Gaps, cursors: status.Cursors,
				})
			}
		})
		for _, leader := range leaders {
			logName := state.Log(leader.log).Name
			tally.AddLog(&weirv1.LogUsage{
				Name: logName, SizeBytes: leader.sizeBytes, RecordCount: leader.gaps.CountRecords(leader.firstOffset, leader.nextOffset),
			})
			for name, offset := range leader.cursors {
				if _, isNamed := slices.BinarySearch(consumers, name); isNamed || len(consumers) == 0 {
					tally.AddCursor(&weirv1.CursorLag{
						Log: logName, Name: name, Offset: offset, LagRecords: leader.gaps.CountRecords(offset, leader.nextOffset),
					})
				}
			}
		}
	}
	return tally.BuildResult()
}
