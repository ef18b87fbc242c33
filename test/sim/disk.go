package sim

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// disk is what one replica finds after a crash. It keeps released entries, so that checks can see them.
type disk struct {
	hardState  raft.HardState
	voteFloor  raft.Position
	checkpoint checkpoint.Checkpoint
	// entries follow base, and those up to released may no longer be read.
	base, released uint64
	entries        []raft.Entry
	// missingIndexes are the entries whose records a tail has skipped. The slice is immutable.
	missingIndexes []uint64
}

func (d *disk) clone() disk {
	result := *d
	result.entries = slices.Clone(d.entries)
	return result
}

func (d *disk) getLastIndex() uint64 { return d.base + uint64(len(d.entries)) }

func (d *disk) getLastPosition() raft.Position {
	if entries := d.getEntries(d.checkpoint.Index); len(entries) > 0 {
		return getLastPosition(entries)
	}
	return raft.Position{Term: d.checkpoint.Term, Index: d.checkpoint.Index}
}

func getLastPosition(entries []raft.Entry) raft.Position {
	last := &entries[len(entries)-1]
	return raft.Position{Term: last.Term, Index: last.Index}
}

// getEntries returns the entries above index, which must be at least base.
func (d *disk) getEntries(index uint64) []raft.Entry {
	return d.entries[min(index-d.base, uint64(len(d.entries))):]
}

// holds reports whether the entry is stored, or covered by the checkpoint.
func (d *disk) holds(index, term uint64) bool {
	return index <= d.checkpoint.Index || (index <= d.getLastIndex() && d.entries[index-d.base-1].Term == term)
}

func (d *disk) hasSoleVoter() bool {
	configuration := d.checkpoint.Configuration
	for _, entry := range d.getEntries(d.checkpoint.Index) {
		if entry.Kind == raft.EntryConfig {
			configuration, _, _ = raft.DecodeConfiguration(entry.Data)
		}
	}
	return len(configuration.Voters) == 1 && !configuration.IsJoint()
}

func (d *disk) writeEntries(entries []raft.Entry) {
	d.entries = append(d.entries[:entries[0].Index-d.base-1], entries...)
}

func (d *disk) writeCheckpoint(checkpoint checkpoint.Checkpoint) {
	if checkpoint.Index > d.checkpoint.Index {
		d.checkpoint = checkpoint
	}
}

func (d *disk) writeSnapshot(checkpoint checkpoint.Checkpoint, keepSuffix bool) {
	var suffix []raft.Entry
	if keepSuffix {
		suffix = d.getEntries(checkpoint.Index)
	}
	d.checkpoint = checkpoint
	d.base = checkpoint.Index
	d.released = checkpoint.Index
	d.entries = suffix
}

// walWrite is one record of a node's WAL that is not durable yet.
type walWrite struct {
	host     *host
	sequence uint64
	// entries is set for an entry write, of which a crash may keep a prefix; update for any other write.
	entries []raft.Entry
	update  func(*disk)
	// hardState and last, the end of the entries or the snapshot, survive if the write becomes unreadable.
	hardState *raft.HardState
	last      raft.Position
	// onDurable is optional.
	onDurable func()
}

func (w *walWrite) applyTo(d *disk) {
	if w.update != nil {
		w.update(d)
	} else if len(w.entries) > 0 {
		d.writeEntries(w.entries)
	}
}

// submitWrite queues write for the node's next group commit.
func (n *node) submitWrite(write walWrite) uint64 {
	n.writeSequence++
	write.sequence = n.writeSequence
	write.applyTo(&write.host.written)
	n.pendingWrites = append(n.pendingWrites, write)
	n.startSync()
	return write.sequence
}

func (n *node) startSync() {
	if n.syncingCount > 0 || len(n.pendingWrites) == 0 {
		return
	}
	s := n.simulation
	count := len(n.pendingWrites)
	n.syncingCount = count
	n.schedule(s.fsyncDelay/4+s.drawDuration(s.fsyncDelay)+n.extraFsyncDelay, func() {
		synced := n.pendingWrites[:count:count]
		n.pendingWrites = n.pendingWrites[count:]
		n.syncingCount = 0
		damage := n.prepareDamage(synced)
		for i := range synced {
			synced[i].applyTo(&synced[i].host.member.disk)
		}
		for _, write := range synced {
			if h := write.host; h.isOpen() {
				h.checkBacklog(&h.member.disk)
				if write.onDurable != nil {
					write.onDurable()
				} else {
					h.replica.OnDurable(write.sequence)
				}
				h.requestFlush()
			}
		}
		if damage != nil {
			damage()
		}
		n.startSync()
	})
}

// loseUnsyncedWrites keeps a random prefix of the pending writes, which may end inside an entry write,
// or tears the running group commit.
func (n *node) loseUnsyncedWrites() {
	s := n.simulation
	keptCount := choose(s, 0, s.random.IntN(len(n.pendingWrites)+1))
	if keptCount == 0 && n.syncingCount > 0 && s.drawBoolean(0.7) {
		n.tearLastWrite()
	}
	for i, write := range n.pendingWrites[:keptCount] {
		if i == keptCount-1 && len(write.entries) > 1 {
			write.entries = write.entries[:1+s.random.IntN(len(write.entries))]
		}
		write.applyTo(&write.host.member.disk)
	}
	s.counters["lost write"] += len(n.pendingWrites) - keptCount
	n.pendingWrites = nil
	n.syncingCount = 0
}
