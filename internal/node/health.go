package node

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/flow"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	healthInterval = 100 * time.Millisecond
	// fsyncDelayDecay is applied to a peer's highest fsync delay once per healthInterval, which halves it in a second.
	// When the CPUs or disks are contended, every node is fast at some instants, and must not attract leaders then.
	fsyncDelayDecay = 0.93
	// stallReportDuration lets two heartbeats report a slow fsync after it has ended.
	stallReportDuration = 250 * time.Millisecond
	linkInterval        = 500 * time.Millisecond
	diskSpaceInterval   = 200 * time.Millisecond
	// witnessInterval is how often the WAL positions witnessed from peers become durable.
	witnessInterval = time.Second
	witnessKey      = "node.witnesses"
	// ReservedDiskBytes is the free space below which the node takes no more client entries, so that apply,
	// votes and deletes can still write.
	ReservedDiskBytes = 64 << 20
)

// healthTable is the health of this node and its peers at one instant. It is immutable.
type healthTable map[ids.NodeID]flow.Health

func (t healthTable) find(node ids.NodeID) flow.Health {
	if health, found := t[node]; found {
		return health
	}
	return flow.Health{Unavailable: true}
}

// buildHeartbeatHealth adds a stall that has just ended to measureHealth. It could otherwise fall between two
// heartbeats, and a peer whose disk stalls for longer would take this one for unaffected.
func (n *Node) buildHeartbeatHealth() liveness.Health {
	health := n.measureHealth()
	if n.now() < time.Duration(n.stallReportEndTime.Load()) {
		health.FsyncDelay = max(health.FsyncDelay, flow.SlowFsyncDelay)
	}
	return health
}

// measureHealth does not block.
func (n *Node) measureHealth() liveness.Health {
	health := liveness.Health{
		FsyncDelay: n.wal.SyncDelay(),
		ApplyDelay: n.engine.Delay(),
		QueueDelay: n.loop.progress.getQueueDelay(n.now()),
		ShardStall: n.loop.progress.getStall(n.now()),
		// The entry limit may be the nearer one, so the backlog travels as a share of the byte limit.
		BacklogLimitBytes: n.pool.Limits().NodeBacklog.Bytes,
		DiskFreeBytes:     n.diskFreeBytes.Load(),
		PacketLossPercent: uint8(min(n.packetLossPercent.Load(), 100)),
		Rooms:             n.pool.ComputeRooms(),
	}
	health.BacklogBytes = max(n.pool.Backlog().Bytes, health.BacklogLimitBytes/100*int64(n.pool.BacklogPercent()))
	if n.wal.IsFull() {
		health.DiskFreeBytes = 0
	}
	return health
}

func convertHealth(health liveness.Health) flow.Health {
	return flow.Health{
		FsyncDelay:        health.FsyncDelay,
		ApplyDelay:        health.ApplyDelay,
		QueueDelay:        health.QueueDelay,
		BacklogPercent:    int(health.BacklogBytes * 100 / max(health.BacklogLimitBytes, 1)),
		DiskFull:          health.DiskFreeBytes < ReservedDiskBytes,
		PacketLossPercent: int(health.PacketLossPercent),
		Rooms:             health.Rooms,
	}
}

// refreshHealth publishes a new healthTable, and returns the node's own health.
func (n *Node) refreshHealth() flow.Health {
	n.healthMutex.Lock()
	defer n.healthMutex.Unlock()
	table, previous := healthTable{}, n.health.Load()
	if monitor := n.monitor.Load(); monitor != nil {
		for peer, status := range monitor.Peers() {
			health := flow.Health{Unavailable: true}
			if status.Alive {
				health = convertHealth(status.Health)
				health.FsyncDelay = max(health.FsyncDelay, time.Duration(fsyncDelayDecay*float64(previous.find(peer).FsyncDelay)))
			}
			table[peer] = health
		}
	}
	local := convertHealth(n.measureHealth())
	local.Overloaded = n.IsOverloaded()
	table[n.config.NodeID] = local
	n.health.Store(&table)
	return local
}

func (n *Node) handlePeerChange(peer ids.NodeID, _ liveness.PeerStatus) {
	n.refreshHealth()
	n.postPeerEvent(peer)
}

func (n *Node) getPeerStatus(peer ids.NodeID) liveness.PeerStatus { return n.monitor.Load().Peer(peer) }

// monitorHealth lets idle leaders move away while the node is degraded.
func (n *Node) monitorHealth() {
	n.repeat(healthInterval, func() {
		if n.refreshHealth().IsDegraded() {
			n.postPeerEvent(n.config.NodeID)
		}
	})
}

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
	// AppendP99 covers the appends that this node's leaders committed in the last one to two seconds.
	FsyncDelay, ApplyDelay, AppendP99                      time.Duration
	BacklogBytes, DiskFreeBytes, WALBytes, EntryCacheBytes uint64
	PacketLossPercent                                      int
	// FsyncCount and FsyncNanos are the totals of all group commits.
	FsyncCount, FsyncNanos uint64
	// Overloaded means that the node refuses appends because its commits are queueing.
	Overloaded     bool
	SuspectedNodes []ids.NodeID
}

// Health returns the node's current health.
func (n *Node) Health() Health {
	measured := n.measureHealth()
	health := Health{
		FsyncDelay:        measured.FsyncDelay,
		FsyncCount:        n.fsyncCount.Load(),
		FsyncNanos:        n.fsyncNanos.Load(),
		ApplyDelay:        measured.ApplyDelay,
		Overloaded:        n.IsOverloaded(),
		PacketLossPercent: int(measured.PacketLossPercent),
		AppendP99:         n.computeAppendP99(),
		BacklogBytes:      uint64(n.pool.Backlog().Bytes),
		DiskFreeBytes:     uint64(measured.DiskFreeBytes),
		WALBytes:          uint64(n.wal.SizeBytes()),
		EntryCacheBytes:   uint64(n.computeCacheBytes()),
	}
	for peer, status := range n.monitor.Load().Peers() {
		if status.IsSuspected() {
			health.SuspectedNodes = append(health.SuspectedNodes, peer)
		}
	}
	slices.Sort(health.SuspectedNodes)
	return health
}

func (n *Node) computeCacheBytes() (sizeBytes int64) {
	for _, s := range n.shards {
		sizeBytes += s.cache.SizeBytes()
	}
	return sizeBytes
}
