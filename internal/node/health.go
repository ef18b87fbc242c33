package node

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	healthInterval    = 100 * time.Millisecond
	linkInterval      = 100 * time.Millisecond
	diskSpaceInterval = 200 * time.Millisecond
	// witnessInterval is how often the WAL positions witnessed from peers become durable.
	witnessInterval = time.Second
	witnessKey      = "node.witnesses"
)

// measureHealth does not block.
func (n *Node) measureHealth() health.Report {
	report := health.Report{
		FsyncDelay: n.wal.SyncDelay(),
		ApplyDelay: n.engine.Delay(),
		QueueDelay: n.MeasureQueueDelay(),
		ShardStall: n.MeasureStall(),
		// The entry limit may be the nearer one, so the backlog travels as a share of the byte limit.
		BacklogLimitBytes: n.pool.Limits().NodeBacklog.Bytes,
		DiskFreeBytes:     n.diskFreeBytes.Load(),
		PacketLossPercent: uint8(min(n.packetLossPercent.Load(), 100)),
		Rooms:             n.pool.ComputeRooms(),
		IsStarved:         n.config.IsStarved != nil && n.config.IsStarved(),
		SyncLatency:       n.health.Load().EstimateSyncLatency(n.disk.SyncLatency(), n.disk.RunningSyncLatency()),
		IsRefusing:        n.admission.IsRefusing(n.now()),
	}
	report.BacklogBytes = max(n.pool.Backlog().Bytes, report.BacklogLimitBytes/100*int64(n.pool.BacklogPercent()))
	if n.wal.IsFull() {
		report.DiskFreeBytes = 0
	}
	report.IsDiskFull = report.DiskFreeBytes < health.ReservedDiskBytes
	return report
}

// delayMean accumulates the next health.Report.ClientDelay.
type delayMean struct {
	mutex sync.Mutex
	sum   time.Duration
	count int
}

// RecordClientDelay takes the time that appendCount appends needed from their publisher to this node.
func (n *Node) RecordClientDelay(delay time.Duration, appendCount int) {
	n.clientDelays.mutex.Lock()
	defer n.clientDelays.mutex.Unlock()
	n.clientDelays.sum += delay * time.Duration(appendCount)
	n.clientDelays.count += appendCount
}

// takeHealthReport is measureHealth, and ends the period of health.Report.ClientDelay.
func (n *Node) takeHealthReport() health.Report {
	report := n.measureHealth()
	n.clientDelays.mutex.Lock()
	defer n.clientDelays.mutex.Unlock()
	report.ClientDelay = n.clientDelays.sum / time.Duration(max(n.clientDelays.count, 1))
	n.clientDelays.sum = 0
	n.clientDelays.count = 0
	return report
}

// publishHealth makes table current, and lets the replicas react whose leader is on a node that is not healthy.
func (n *Node) publishHealth(table health.Table) {
	self := n.config.NodeID
	previous := n.health.Swap(&table)
	if local := table[self]; local.State != previous.Find(self).State {
		n.config.Logger.Warn("node health changed", "is_degraded", local.State == health.Degraded, "cause", local.Cause,
			"round_trip", local.RoundTrip, "client_delay", local.ClientDelay, "packet_loss_percent", local.PacketLossPercent,
			"fsync_delay", local.FsyncDelay, "apply_delay", local.ApplyDelay)
	}
	for node, report := range table {
		if report.State == health.Failed || (node == self && report.State == health.Degraded) {
			n.PostPeerEvent(self)
			return
		}
	}
}

// GetHealth returns the last report and verdict of node.
func (n *Node) GetHealth(node ids.NodeID) health.Report { return n.getHealth(node) }

func (n *Node) getHealth(node ids.NodeID) health.Report { return n.health.Load().Find(node) }

func (n *Node) handlePeerChange(peer ids.NodeID, status liveness.PeerStatus) {
	if status.IsSuspected() {
		n.suspicionTimes.Store(peer, time.Now())
	} else {
		n.suspicionTimes.Delete(peer)
	}
	n.PostPeerEvent(peer)
}

// GetSuspicionDuration returns how long peer has been suspected, or 0.
func (n *Node) GetSuspicionDuration(peer ids.NodeID) time.Duration {
	startTime, found := n.suspicionTimes.Load(peer)
	if !found || !n.getPeerStatus(peer).IsSuspected() {
		return 0
	}
	return time.Since(startTime.(time.Time))
}

// IsPeerAlive reports whether peer answers heartbeats. It is false for a node that shares no log with this one.
func (n *Node) IsPeerAlive(peer ids.NodeID) bool { return n.getPeerStatus(peer).Alive }

func (n *Node) getPeerStatus(peer ids.NodeID) liveness.PeerStatus { return n.monitor.Load().Peer(peer) }

func (n *Node) monitorLinks() {
	var meter transport.LossMeter
	n.repeat(linkInterval, func() {
		n.packetLossPercent.Store(int64(meter.MeasureLoss(n.transport)))
		n.transport.MeasureRoundTrips()
	})
}

// measureDiskSpace may block on a hung disk, so it has a goroutine of its own.
func (n *Node) measureDiskSpace() {
	usage, err := n.fileSystem.Usage(n.config.Directory)
	if err != nil {
		usage.FreeBytes = math.MaxInt64 // Unknown. A write that lacks space still reports it.
	}
	n.diskFreeBytes.Store(max(usage.FreeBytes-n.engine.BufferedBytes(), 0))
}

func (n *Node) persistWitnesses() {
	persisted := n.transport.EncodeWitnesses()
	n.repeat(witnessInterval, func() {
		if witnesses := n.transport.EncodeWitnesses(); !bytes.Equal(witnesses, persisted) {
			batch := wal.NewBatch()
			batch.SetValue(witnessKey, witnesses)
			if n.wal.Write(batch) == nil {
				persisted = witnesses
			}
		}
	})
}

// Health summarises the state of a node for operators.
type Health struct {
	Appends                                                shard.AppendSummary
	FsyncDelay, ApplyDelay                                 time.Duration
	BacklogBytes, DiskFreeBytes, WALBytes, EntryCacheBytes uint64
	PacketLossPercent                                      int
	// RoundTrip, which is at least the ClientDelay, and Cause are those of the health.Report of the node.
	RoundTrip time.Duration
	Cause     health.Cause
	// Overloaded means that the node refuses appends because its commits are queueing.
	Overloaded     bool
	SuspectedNodes []ids.NodeID
}

// Health returns the node's current health. It takes about a millisecond of the event loop, so no client's call may use it.
func (n *Node) Health() Health {
	measured := n.measureHealth()
	verdict := n.getHealth(n.config.NodeID)
	return Health{
		FsyncDelay:        measured.FsyncDelay,
		RoundTrip:         max(verdict.RoundTrip, verdict.ClientDelay),
		Cause:             verdict.Cause,
		ApplyDelay:        measured.ApplyDelay,
		Overloaded:        n.IsOverloaded(),
		PacketLossPercent: int(measured.PacketLossPercent),
		Appends:           n.SummarizeAppends(),
		BacklogBytes:      uint64(n.pool.Backlog().Bytes),
		DiskFreeBytes:     uint64(measured.DiskFreeBytes),
		WALBytes:          uint64(n.wal.SizeBytes()),
		EntryCacheBytes:   uint64(n.ComputeCacheBytes()),
		SuspectedNodes:    n.ListSuspectedNodes(),
	}
}

// ListSuspectedNodes returns the suspected peers in ascending order. It does not block.
func (n *Node) ListSuspectedNodes() (suspected []ids.NodeID) {
	for peer, status := range n.monitor.Load().Peers() {
		if status.IsSuspected() {
			suspected = append(suspected, peer)
		}
	}
	slices.Sort(suspected)
	return suspected
}
