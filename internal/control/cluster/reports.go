package cluster

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
)

// reportBaseline is the last report between one node and the controller. Each end keeps one, so that a log
// whose report has not changed costs no traffic. The zero value has no report.
type reportBaseline struct {
	mutex sync.Mutex
	id    uint64
	logs  map[uint64]*clusterv1.LeaderReport
}

// omitUnchanged turns the node's complete response into the difference from the report baseID, if it has that.
func (b *reportBaseline) omitUnchanged(baseID uint64, response *clusterv1.ReconcileLeadersResponse) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous := b.logs
	response.Incremental = baseID != 0 && baseID == b.id
	if !response.Incremental {
		previous = nil
	}
	b.id, b.logs = rand.Uint64(), make(map[uint64]*clusterv1.LeaderReport, len(response.Logs))
	response.Logs = slices.DeleteFunc(response.Logs, func(report *clusterv1.LeaderReport) bool {
		defer delete(previous, report.LogId)
		b.logs[report.LogId] = report
		return proto.Equal(report, previous[report.LogId])
	})
	response.ReportId, response.FormerLogIds = b.id, slices.Collect(maps.Keys(previous))
}

// restoreUnchanged is the controller's inverse of omitUnchanged, for a request that had b.id as its base.
func (b *reportBaseline) restoreUnchanged(response *clusterv1.ReconcileLeadersResponse) {
	b.id = response.ReportId
	if !response.Incremental {
		b.logs = make(map[uint64]*clusterv1.LeaderReport, len(response.Logs))
	}
	for _, id := range response.FormerLogIds {
		delete(b.logs, id)
	}
	for _, report := range response.Logs {
		b.logs[report.LogId] = report
	}
	response.Logs = slices.AppendSeq(make([]*clusterv1.LeaderReport, 0, len(b.logs)), maps.Values(b.logs))
}
