package flow

import "time"

const (
	// SlowFsyncDelay is well above the fsync of a busy healthy disk.
	SlowFsyncDelay = 100 * time.Millisecond
	// HungFsyncDelay is beyond the fsync of a saturated disk.
	HungFsyncDelay = 5 * time.Second
	// slowApplyDelay is the wait for apply at which a node is known to be falling behind.
	slowApplyDelay = 2 * time.Second
	// highLossPercent is the packet loss from which retransmission timeouts approach the deadline of an append.
	highLossPercent = 8
	// SlowBacklogPercent is the part of a backlog limit past which a leader looks for a successor.
	SlowBacklogPercent = 50
)

// Health is what a node knows about itself or, from heartbeats, about a peer.
type Health struct {
	// QueueDelay is how long messages may wait for the node's event loop. It only extends timeouts.
	QueueDelay time.Duration
	// FsyncDelay is the recent WAL fsync time, including the age of an fsync that has not returned.
	FsyncDelay time.Duration
	// ApplyDelay is how long committed entries wait for an apply worker.
	ApplyDelay time.Duration
	// BacklogPercent is the node's Pool.BacklogPercent.
	BacklogPercent int
	// PacketLossPercent is the share of retransmissions towards most of the node's peers.
	PacketLossPercent int
	// Rooms is the node's Pool.ComputeRooms.
	Rooms Rooms
	// DiskFull means that only the space reserved for votes and deletes is left.
	DiskFull bool
	// Overloaded is the local node's Gate.IsOverloaded. Peers do not report it.
	Overloaded bool
	// Unavailable means that the node is suspected, unknown, or shutting down.
	Unavailable bool
}

// IsDegraded reports whether the node should give up its leaderships if a healthier node exists.
func (h Health) IsDegraded() bool {
	return h.HasDiskFault() || h.IsApplyBehind() || h.IsLosingPackets()
}

// IsLosingPackets reports whether the node's network link is faulty, although it still carries heartbeats.
func (h Health) IsLosingPackets() bool { return h.PacketLossPercent >= highLossPercent }

// HasDiskFault reports whether the node's disk is slow or full. One slow disk does not delay commits, so under
// overload the other disks are saturated too, and their fsync times only take turns at being the longest.
func (h Health) HasDiskFault() bool {
	return h.DiskFull || h.FsyncDelay >= HungFsyncDelay || h.FsyncDelay >= SlowFsyncDelay && !h.Overloaded
}

// IsApplyBehind reports whether the node applies more slowly than its logs commit.
func (h Health) IsApplyBehind() bool {
	return h.ApplyDelay >= slowApplyDelay || h.BacklogPercent >= SlowBacklogPercent
}

// IsClearlyHealthierThan reports whether leadership should move from a node with health leader to h. h must
// be far below every threshold, or far below the leader wherever it is not, so that equally slow nodes
// never exchange leaderships.
func (h Health) IsClearlyHealthierThan(leader Health) bool {
	// A healthy node holds some backlog between checkpoints, so that margin is smaller.
	const margin, backlogMargin = 4, 2
	if h.Unavailable || h.DiskFull || !leader.IsDegraded() {
		return false
	}
	return h.FsyncDelay*margin <= max(leader.FsyncDelay, SlowFsyncDelay) &&
		h.ApplyDelay*margin <= max(leader.ApplyDelay, slowApplyDelay) &&
		h.PacketLossPercent*margin <= max(leader.PacketLossPercent, highLossPercent) &&
		h.BacklogPercent*backlogMargin <= max(leader.BacklogPercent, SlowBacklogPercent)
}
