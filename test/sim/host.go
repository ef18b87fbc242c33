package sim

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// member is one replica across restarts.
type member struct {
	// settings is what the node has fetched from the catalog.
	settings replica.Settings
	log      *logState
	node     *node
	id       ids.ReplicaID
	disk     disk
	// lostDisks holds the contents from before each rollback, which earlier acknowledgements vouched for.
	lostDisks          []disk
	isRollbackPossible bool
	isDeleted          bool
	// missing is the position at which the disk has regained what an unreadable write or a rollback without trace took.
	missing raft.Position
	// witnesses can contradict the last rollback without trace.
	witnesses []*node
	// host is nil while the replica is not running.
	host *host
}

// host implements replica.Host for one replica in one process.
type host struct {
	*simulation
	member  *member
	log     *logState
	node    *node
	replica *replica.Replica
	core    *raft.Raft

	// written is the disk as it will be once the pending writes are durable.
	written disk
	store   storeState

	// peerNodes is the last result of TakeChangedPeers.
	peerNodes []ids.NodeID

	isFlushScheduled bool
	timerTime        time.Duration
	isLoading        bool
	// checkedIndex is the commit index, and leaderTerm the term of leadership, that were last checked.
	checkedIndex, leaderTerm uint64
	// completed holds the acknowledged appends that wait for the check at the end of the Flush.
	completed []*request
}

func (m *member) open() {
	s := m.node.simulation
	h := &host{
		simulation: s, member: m, log: m.log, node: m.node, written: m.disk.clone(), timerTime: replica.NoDeadline,
	}
	checkpoint := m.disk.checkpoint
	checkpoint.LacksHistory = len(m.disk.missingIndexes) > 0
	h.restoreStore(checkpoint)
	entries := slices.Clone(m.disk.getEntries(checkpoint.Index))
	for i := range entries {
		if entries[i].Kind == raft.EntryClient {
			entries[i].Data = nil
		}
	}
	var err error
	h.replica, err = replica.New(replica.Config{
		Log: m.log.id, ID: m.id, Settings: m.settings, Seed: s.random.Uint64(),
		Pool: m.node.pool, DeltaBuffer: &m.node.deltaBuffer, Cache: m.node.cache,
		IsRollbackPossible: m.isRollbackPossible, VoteFloor: m.disk.voteFloor, RaftOptions: s.options,
		// The faults spare a majority of the disks, so a unanimous election must lose nothing.
		IsLossAccepted: true,
		Checkpoint:     checkpoint, Keys: m.log.getKeys(checkpoint.Index), HardState: m.disk.hardState, Entries: entries,
	}, h)
	if err != nil {
		s.failf("restart: %v", err)
	}
	m.host, h.core = h, h.replica.Core()
	h.updatePeers()
	h.scheduleFetch()
	h.flush()
}

func (h *host) isOpen() bool { return h.member.host == h }

// scheduleInput gives the replica an input after delay, if it is still running.
func (h *host) scheduleInput(delay time.Duration, input func()) {
	h.node.schedule(delay, func() {
		if h.isOpen() {
			input()
			h.requestFlush()
		}
	})
}

// requestFlush ends an input. The Flush may wait for further inputs, as it does on a busy shard.
func (h *host) requestFlush() {
	switch {
	case len(h.completed) > 0 || (!h.isFlushScheduled && !h.drawBoolean(h.batchProbability)):
		h.flush()
	case !h.isFlushScheduled:
		h.isFlushScheduled = true
		h.node.schedule(h.drawDuration(h.networkDelay), func() {
			h.isFlushScheduled = false
			if h.isOpen() {
				h.flush()
			}
		})
	}
}

// updatePeers reports the suspicions among the replica's changed peers, and whether that gave it an input.
func (h *host) updatePeers() (hasInput bool) {
	nodes, isChanged := h.replica.TakeChangedPeers()
	if !isChanged {
		return false
	}
	for _, id := range h.peerNodes {
		if !slices.Contains(nodes, id) {
			h.replica.OnPeerAlive(id)
		}
	}
	for _, id := range nodes {
		if h.node.suspects[id-1] && !slices.Contains(h.peerNodes, id) {
			h.replica.OnPeerSuspected(id)
			hasInput = true
		}
	}
	h.peerNodes = nodes
	return hasInput
}

func (h *host) flush() {
	h.replica.Flush()
	for h.updatePeers() {
		h.replica.Flush()
	}
	h.node.deltaBuffer.Publish(h.node.pool)
	h.checkStep()
	h.checkSuspicion()
	h.member.isRollbackPossible = h.core.IsRollbackPossible()
	deadline := h.replica.NextDeadline()
	if deadline >= h.timerTime {
		return
	}
	h.timerTime = deadline
	h.node.schedule(deadline-h.Now(), func() {
		if h.isOpen() && h.timerTime == deadline {
			h.timerTime = replica.NoDeadline
			h.replica.Tick()
			h.requestFlush()
		}
	})
}

func (h *host) Now() time.Duration { return h.now - h.node.bootTime }

func (h *host) WallClock() int64 { return int64(time.Hour + h.now + h.node.wallClockOffset) }

func (h *host) GetDistance(ids.NodeID) time.Duration { return 0 }

func (h *host) GetLinkDelay(ids.NodeID) time.Duration { return 0 }

func (h *host) GetHealth(id ids.NodeID) *health.Report {
	peer := h.nodes[id-1]
	report := peer.getHealth()
	if h.node.suspects[id-1] || (peer != h.node && peer.isLosingPackets) {
		report.State = health.Failed
	}
	return &report
}

func (h *host) Send(message *raft.Message) {
	h.checkMessage(message)
	h.sendMessage(h.node, message)
	if message.Type == raft.MessageVote || message.Type == raft.MessageVoteResponse {
		h.maybeTriggerFault(h.node, 0.3)
	}
}

func (h *host) IsCongested(id ids.NodeID, _ bool) bool {
	return h.getLink(h.node, h.nodes[id-1]).isCongested
}

func (h *host) WriteEntries(entries []raft.Entry) uint64 {
	h.checkPayloadVersions(entries)
	if h.trace != nil {
		last := entries[len(entries)-1]
		h.logf("write log=%d replica=%v entries=%d..%d term=%d",
			h.log.id, h.member.id, entries[0].Index, last.Index, last.Term)
	}
	h.checkEntryWrite(entries)
	sequence := h.node.submitWrite(walWrite{host: h, entries: slices.Clone(entries), last: getLastPosition(entries)})
	h.checkBacklog(&h.written)
	return sequence
}

func (h *host) WriteHardState(state raft.HardState) uint64 {
	if h.trace != nil {
		h.logf("write log=%d replica=%v %+v", h.log.id, h.member.id, state)
	}
	if state.Commit <= h.log.getCommitIndex() && !h.written.holds(state.Commit, h.log.committed[state.Commit].Term) {
		h.failf("persisted commit: replica=%v writes commit=%d before the committed entry", h.member.id, state.Commit)
	}
	return h.node.submitWrite(walWrite{host: h, hardState: &state, update: func(d *disk) { d.hardState = state }})
}

func (h *host) WriteSnapshot(pointer *checkpoint.Checkpoint, keepSuffix bool) uint64 {
	checkpoint := *pointer
	if keepSuffix {
		h.record("snapshot keeps suffix", h.member.id)
	} else {
		h.record("snapshot replaces log", h.member.id)
		h.checkDropAfter(checkpoint.Index, nil)
	}
	skipped := h.listSkippedIndexes(pointer)
	if pointer.Tail != nil {
		h.checkTailInstallation(pointer, skipped)
	}
	return h.node.submitWrite(walWrite{
		host: h,
		// The WAL does not decode a checkpoint, so it knows only an upper bound of its term.
		last: raft.Position{Term: h.written.hardState.Term, Index: checkpoint.Index},
		update: func(d *disk) {
			d.writeSnapshot(checkpoint, keepSuffix)
			d.missingIndexes = slices.Concat(d.missingIndexes, skipped)
		},
	})
}

func (h *host) ShouldDeferLoads() bool { return h.node.extraFsyncDelay > 0 }

func (h *host) LoadEntries(low, high uint64, maxBytes int, _ bool) {
	if h.isLoading || low >= high {
		h.failf("host contract: replica=%v loads [%d, %d) with isLoading=%t", h.member.id, low, high, h.isLoading)
	}
	h.isLoading = true
	h.counters["entry load"]++
	var loaded []raft.Entry
	if d := &h.member.disk; low > d.released {
		for _, entry := range d.getEntries(low - 1) {
			maxBytes -= int(entry.Size)
			if entry.Index >= high || (maxBytes < 0 && len(loaded) > 0) {
				break
			}
			loaded = append(loaded, entry)
		}
	}
	h.scheduleInput(h.drawDuration(h.fsyncDelay+h.node.extraFsyncDelay), func() {
		h.isLoading = false
		h.replica.OnEntriesLoaded(loaded)
	})
}

func (h *host) ReleaseEntries(index uint64) {
	d := &h.member.disk
	if index > d.checkpoint.Index {
		h.failf("I6: replica=%v releases index=%d beyond its durable checkpoint=%d",
			h.member.id, index, d.checkpoint.Index)
	}
	d.released = max(d.released, index)
}

func (h *host) Notify(event replica.Event) {
	switch event {
	case replica.EventPaused:
		h.record("pause", h.member.id)
	case replica.EventLeaderTransfer:
		h.record("leadership transfer", h.member.id)
	default:
	}
}

func (h *host) restoreStore(checkpoint checkpoint.Checkpoint) {
	state, err := sequencer.DecodeAppliedState(checkpoint.Sequencer)
	if err != nil {
		h.failf("checkpoint: replica=%v index=%d: %v", h.member.id, checkpoint.Index, err)
	}
	checkpoint.LacksHistory, checkpoint.Tail = false, nil
	h.store.applied = checkpoint
	h.store.state = state
}

func (h *host) GetFirstStoredOffset() uint64 { return 0 }

func (h *host) IsStoreLost() bool { return false }
