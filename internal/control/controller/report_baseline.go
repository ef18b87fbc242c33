package controller

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// ReportBaseline is a node's last report, so that a log whose report has not changed costs neither traffic nor the
// controller's time. The zero value has no report. It is goroutine-safe.
type ReportBaseline struct {
	mutex sync.Mutex
	id    uint64
	logs  map[uint64]*clusterv1.LeaderReport
}

// HasReportedTerm reports whether the report baseID has told the controller that the node leads log in term. The catalog
// version of a call with that base is then at least as new as any that a leader of an earlier term has acted on.
func (b *ReportBaseline) HasReportedTerm(baseID uint64, log ids.LogID, term uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return baseID == b.id && b.logs[uint64(log)].GetTerm() == term
}

// OmitUnchanged turns the node's complete response into the difference from the report baseID, if it has that.
func (b *ReportBaseline) OmitUnchanged(baseID uint64, response *clusterv1.ReconcileLeadersResponse) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous := b.logs
	response.Incremental = baseID != 0 && baseID == b.id
	if !response.Incremental {
		previous = nil
	}
	b.id = rand.Uint64()
	b.logs = make(map[uint64]*clusterv1.LeaderReport, len(response.Logs))
	var changed []*clusterv1.LeaderReport
	for _, report := range response.Logs {
		b.logs[report.LogId] = report
		if former := previous[report.LogId]; report != former && !proto.Equal(report, former) {
			changed = append(changed, report)
		}
		delete(previous, report.LogId)
	}
	response.Logs = changed
	response.ReportId = b.id
	response.FormerLogIds = slices.Collect(maps.Keys(previous))
}
