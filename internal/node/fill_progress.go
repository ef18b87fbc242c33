package node

// This file measures how fast the node's replicas gain their missing history. They decide on a standby from that.

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	fillInterval = 500 * time.Millisecond
	// fillSmoothing is the weight of the newest interval in the rates.
	fillSmoothing = 0.5
	// busyDiskShare is the part of the time from which the transfers count as limited by the local disk.
	busyDiskShare = 0.5
)

// fillCounters are totals since the start of the node.
type fillCounters struct {
	time                       time.Time
	filledBytes, snapshotBytes uint64
	importTime                 time.Duration
}

// fillTracker is safe for concurrent use.
type fillTracker struct {
	// writeRate sums the results of Replica.OnFillProgress between two calls of reportFillProgress.
	writeRate atomic.Int64

	mutex sync.Mutex
	// logs maps the logs that may have a missing range to the most bytes that they have lacked.
	logs      map[ids.LogID]uint64
	counters  fillCounters
	busyShare float64
	progress  replica.FillProgress
}

// trackMissingRange implements engine.Options.OnMissingRange.
func (n *Node) trackMissingRange(log ids.LogID) {
	n.fetcher.RequestFill(log)
	t := &n.fills
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.logs == nil {
		t.logs = map[ids.LogID]uint64{}
	}
	t.logs[log] += 0
}

func (n *Node) reportFillProgress() {
	logs, progress := n.measureFills()
	// Replicas on loan may lack history for long, and fetch nothing.
	if progress.TransferRate < 1 && !progress.IsDiskBusy {
		return
	}
	for _, recovery := range n.snapshots.ListProgress() {
		logs = append(logs, recovery.Log)
	}
	slices.Sort(logs)
	for _, log := range slices.Compact(logs) {
		end, err := n.engine.GetAppliedEnd(log)
		if hosted := n.FindReplica(log); hosted != nil && err == nil {
			reported := progress
			reported.EndByte = end.Byte
			hosted.Post(func(r *replica.Replica) { n.fills.writeRate.Add(int64(r.OnFillProgress(reported))) })
		}
	}
}

// measureFills ends an interval, and returns the logs that have a missing range.
func (n *Node) measureFills() ([]ids.LogID, replica.FillProgress) {
	current := fillCounters{
		time: time.Now(), filledBytes: n.fetcher.Stats().FilledBytes, snapshotBytes: n.snapshots.Stats().ReceivedBytes,
		importTime: n.transfers.GetImportTime(),
	}
	t := &n.fills
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.counters
	t.counters = current
	smooth := func(average *float64, increase float64) {
		*average += fillSmoothing * (increase/current.time.Sub(previous.time).Seconds() - *average)
	}
	filledBytes := float64(current.filledBytes - previous.filledBytes)
	smooth(&t.progress.FillRate, filledBytes)
	smooth(&t.progress.TransferRate, filledBytes+float64(current.snapshotBytes-previous.snapshotBytes))
	smooth(&t.busyShare, (current.importTime - previous.importTime).Seconds())
	t.progress.IsDiskBusy = t.busyShare >= busyDiskShare
	t.progress.WriteRate = float64(t.writeRate.Swap(0))
	t.progress.MissingBytes = 0
	for log, peakBytes := range t.logs {
		missingBytes := n.engine.CountMissingBytes(log)
		t.progress.MissingBytes += missingBytes
		t.logs[log] = max(peakBytes, missingBytes)
		if missingBytes == 0 {
			delete(t.logs, log)
		}
	}
	return slices.Collect(maps.Keys(t.logs)), t.progress
}

// isDiskBusy implements engine.Options.IsDiskBusy.
func (t *fillTracker) isDiskBusy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress.IsDiskBusy
}

// describeFill returns the recovery of a replica that fetches its history. The logs of a node share its rate, so the time left is
// that of them all.
func (t *fillTracker) describeFill(status *ReplicaStatus) *RecoveryStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	missingBytes := status.MissingHistoryBytes
	fill := &RecoveryStatus{
		ReceivedBytes: max(t.logs[status.Log], missingBytes) - missingBytes, RemainingBytes: missingBytes + status.PostponedBytes,
		BytesPerSecond: t.progress.FillRate, RemainingTime: -time.Second,
	}
	gain := t.progress.FillRate
	if status.State != replica.StateReplicating {
		gain -= t.progress.WriteRate
	}
	if gain >= 1 {
		const maxSeconds = 1e9 // keeps the conversion within the range of a Duration
		seconds := float64(max(t.progress.MissingBytes, missingBytes)+status.PostponedBytes) / gain
		fill.RemainingTime = time.Duration(min(seconds, maxSeconds) * float64(time.Second))
	}
	return fill
}
