package backup

// This file bounds the records that a node cannot evict, because their segments are open or have no segment objects. Each log may
// have a segment of them, which thousands of logs would multiply beyond any disk.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// For pressureDuration after it has had to seal a segment, a node checks its disk and evicts every pressureInterval.
const (
	pressureInterval = time.Second
	pressureDuration = time.Minute
)

// unevictableLog has the size of a replica's frames from the first segment on that segment objects do not cover.
type unevictableLog struct {
	log       ids.LogID
	sizeBytes uint64
}

// listUnevictableLogs returns the largest first. It may block on disk.
func (s *Service) listUnevictableLogs(local *node.Node) (logs []unevictableLog) {
	state := s.member.Catalog()
	for _, log := range slices.Collect(local.IterateLogs) {
		history, err := local.GetLocalHistory(log)
		if err != nil || !mayEvict(state.Log(log)) {
			continue
		}
		if startByte, err := local.FindUnevictableByte(log, history.UploadedByte); err == nil && startByte < history.Extent.End.Byte {
			logs = append(logs, unevictableLog{log, history.Extent.End.Byte - startByte})
		}
	}
	slices.SortFunc(logs, func(a, b unevictableLog) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	return logs
}

// selectLogsToSeal returns the largest of logs once they take more than the free space, or more than the limit on the local history. The
// others then take half of that.
func (p EvictionPolicy) selectLogsToSeal(logs []unevictableLog, freeBytes uint64) []unevictableLog {
	count := countExcessLogs(logs, freeBytes-min(freeBytes, health.ReservedDiskBytes), math.MaxUint64)
	if p.LocalHistoryBytes >= 0 {
		// What a log has beyond one segment is sealed and due already, so one log alone is never sealed early.
		count = max(count, countExcessLogs(logs, max(uint64(p.LocalHistoryBytes), p.SegmentBytes), p.SegmentBytes))
	}
	return logs[:count]
}

// countExcessLogs returns 0 if logs fit into limitBytes, and otherwise how many must go for the rest to fit into half of it. A log
// counts with up to maxLogBytes.
func countExcessLogs(logs []unevictableLog, limitBytes, maxLogBytes uint64) (count int) {
	var totalBytes uint64
	for _, log := range logs {
		totalBytes += min(log.sizeBytes, maxLogBytes)
	}
	if totalBytes <= limitBytes {
		return 0
	}
	for ; totalBytes > limitBytes/2; count++ {
		totalBytes -= min(logs[count].sizeBytes, maxLogBytes)
	}
	return count
}

// diskReliever is the state of one goroutine, which calls relieveDisk every pressureInterval.
type diskReliever struct {
	*Service
	// checkTime is that of the last check, and pressureTime that of the last one which has selected a log.
	checkTime, pressureTime time.Time
}

// relieveDisk asks the leaders of the selected logs to seal and upload them. The next check repeats the requests that have failed.
func (r *diskReliever) relieveDisk(ctx context.Context, _ *bucket.Bucket) error {
	local, isUnderPressure := r.member.Node(), time.Since(r.pressureTime) < pressureDuration
	if local == nil || (!isUnderPressure && time.Since(r.checkTime) < tailInterval) {
		return nil
	}
	r.checkTime = time.Now()
	logsByNode := map[ids.NodeID][]uint64{}
	for _, selected := range r.tiering.policy.selectLogsToSeal(r.listUnevictableLogs(local), local.GetDiskFreeBytes()) {
		r.pressureTime = r.checkTime
		if leader := local.Leader(selected.log); leader != 0 {
			logsByNode[leader] = append(logsByNode[leader], uint64(selected.log))
		}
	}
	r.sendUploadRequests(ctx, logsByNode, weirv1.RequestUploadsRequest_REASON_EVICTION)
	if isUnderPressure {
		select {
		case r.evictionRequests <- struct{}{}:
		default:
		}
	}
	return nil
}
