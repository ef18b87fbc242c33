package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// testMember is the Host of one replica, with its WAL and its store.
type testMember struct {
	cluster  *testCluster
	node     *testNode
	log      ids.LogID
	replica  *Replica
	tickTime time.Duration

	hardState     raft.HardState
	entries       []raft.Entry
	checkpoint    checkpoint.Checkpoint
	writeSequence uint64
	durableTime   time.Duration
	loadCount     int
	// frames has the appends that the member has applied while the log had a retention.
	frames []sequencer.Boundary

	// applied holds the index, term and configuration of state.
	applied   checkpoint.Checkpoint
	state     *sequencer.AppliedState
	keys      []sequencer.Key
	task      *checkpoint.ApplyTask
	taskBytes int64
	applyRate int64

	recovery       *SnapshotRequest
	importedBytes  uint64
	remainingBytes uint64
	writeRate      float64
}

func (m *testMember) start() {
	c := m.cluster
	m.restoreStore(m.checkpoint, m.keys)
	m.task = nil
	m.recovery = nil
	m.tickTime = NoDeadline
	m.ReleaseEntries(m.checkpoint.Index)
	entries := slices.Clone(m.entries)
	for i := range entries {
		if entries[i].Kind == raft.EntryClient {
			entries[i].Data = nil
		}
	}
	var err error
	m.replica, err = New(Config{
		Log: m.log, ID: ids.NewReplicaID(m.node.id, 1), Settings: c.settings, Pool: m.node.pool, Cache: m.node.cache,
		Checkpoint: m.checkpoint, Keys: m.keys, HardState: m.hardState, Entries: entries,
	}, m)
	require.NoError(c.t, err)
	m.deliver(0, func(r *Replica) {
		for _, node := range c.nodes {
			if node.isDown {
				r.OnPeerSuspected(node.id)
			}
		}
	})
}

func (m *testMember) restoreStore(saved checkpoint.Checkpoint, keys []sequencer.Key) {
	state, err := sequencer.DecodeAppliedState(saved.Sequencer)
	require.NoError(m.cluster.t, err)
	m.applied = saved
	m.state = state
	m.keys = slices.DeleteFunc(slices.Clone(keys), func(key sequencer.Key) bool { return !state.IsKeyLive(&key) })
}

func (m *testMember) drive(input func(*Replica)) {
	input(m.replica)
	m.replica.Flush()
	m.node.peakBacklog = m.node.peakBacklog.Max(m.node.pool.Backlog())
	m.node.peakCacheBytes = max(m.node.peakCacheBytes, m.node.cache.SizeBytes())
	if deadline := m.replica.NextDeadline(); deadline < m.tickTime {
		m.tickTime = deadline
		m.deliver(max(deadline-m.Now(), time.Microsecond), func(r *Replica) {
			if m.tickTime == deadline {
				m.tickTime = NoDeadline
				r.Tick()
			}
		})
	}
}

// deliver runs input later, unless the replica stops first.
func (m *testMember) deliver(delay time.Duration, input func(*Replica)) {
	replica := m.replica
	m.cluster.schedule(delay, func() {
		if replica != nil && replica == m.replica {
			m.drive(input)
		}
	})
}

func (m *testMember) Now() time.Duration { return m.cluster.now }
func (m *testMember) WallClock() int64   { return int64(time.Hour + m.cluster.now + m.node.wallOffset) }
func (m *testMember) Notify(event Event) { m.cluster.eventCounts[event]++ }
func (m *testMember) FinishInstall(bool) {}
func (m *testMember) CancelRecovery()    { m.recovery = nil }

func (m *testMember) StartRecovery(recovery SnapshotRequest) { m.recovery = &recovery }

func (m *testMember) IsCongested(ids.NodeID, bool) bool { return false }

func (m *testMember) GetDistance(ids.NodeID) time.Duration { return 0 }

func (m *testMember) GetLinkDelay(ids.NodeID) time.Duration { return 0 }

func (m *testMember) GetHealth(node ids.NodeID) *health.Report {
	return new(m.cluster.getHealth(m.cluster.getNode(node)))
}

func (m *testMember) CompleteAppend(token Token, result AppendResult) {
	token.Owner.(func(AppendResult))(result)
}

func (m *testMember) CompleteRead(token Token, result ReadResult) {
	token.Owner.(func(ReadResult))(result)
}

func (m *testMember) Send(message *raft.Message) {
	if m.cluster.dropMessage != nil && m.cluster.dropMessage(message) {
		return
	}
	copied := *message
	copied.Entries = slices.Clone(message.Entries)
	m.cluster.getMember(message.To.Node(), m.log).deliver(networkDelay, func(r *Replica) { r.Step(&copied) })
}

func (m *testMember) submitWrite() uint64 {
	m.writeSequence++
	sequence := m.writeSequence
	m.durableTime = max(m.durableTime, m.Now()+m.node.fsyncDelay)
	m.deliver(m.durableTime-m.Now(), func(r *Replica) { r.OnDurable(sequence) })
	return sequence
}

// findPosition returns the number of WAL entries below index.
func (m *testMember) findPosition(index uint64) int {
	if len(m.entries) == 0 || index < m.entries[0].Index {
		return 0
	}
	return min(int(index-m.entries[0].Index), len(m.entries))
}

func (m *testMember) WriteEntries(entries []raft.Entry) uint64 {
	m.entries = append(m.entries[:m.findPosition(entries[0].Index)], entries...)
	return m.submitWrite()
}

func (m *testMember) WriteHardState(state raft.HardState) uint64 {
	m.hardState = state
	return m.submitWrite()
}

func (m *testMember) WriteSnapshot(saved *checkpoint.Checkpoint, keepSuffix bool) uint64 {
	m.checkpoint = *saved
	m.restoreStore(*saved, m.cluster.getMember(ids.NodeID(saved.Store[0]), m.log).keys)
	m.ReleaseEntries(saved.Index)
	if !keepSuffix {
		m.entries = nil
	}
	return m.submitWrite()
}

func (m *testMember) ReleaseEntries(index uint64) {
	require.LessOrEqual(m.cluster.t, index, m.checkpoint.Index, "release beyond the checkpoint")
	m.entries = m.entries[m.findPosition(index+1):]
}

func (m *testMember) ShouldDeferLoads() bool { return m.node.isDeferringLoads }

func (m *testMember) LoadEntries(low, high uint64, maxBytes int, _ bool) {
	m.loadCount++
	if m.node.areLoadsHung {
		return
	}
	entries := m.entries[m.findPosition(low):m.findPosition(min(high, low+1+uint64(maxBytes/recordBytes)))]
	entries = slices.Clone(entries)
	m.deliver(time.Millisecond, func(r *Replica) { r.OnEntriesLoaded(entries) })
}

func (m *testMember) Apply(task checkpoint.ApplyTask) {
	require.Nil(m.cluster.t, m.task, "two tasks in flight")
	m.task = &task
	m.taskBytes = 0
	for _, entry := range task.Entries {
		m.taskBytes += int64(entry.Size)
	}
}

func (m *testMember) finishTask() {
	task := m.task
	for _, entry := range task.Entries {
		if entry.Index <= m.applied.Index {
			continue
		}
		if entry.Index != m.applied.Index+1 {
			m.cluster.t.Fatalf("apply out of order: index=%d appliedIndex=%d", entry.Index, m.applied.Index)
		}
		if entry.IsEvicted() {
			entry.Data = m.entries[m.findPosition(entry.Index)].Data
		}
		effect := m.state.Apply(entry.Index, entry.Term, entry.Data, entry.Result)
		if effect.Records != nil && m.cluster.settings.Retention != (sequencer.Retention{}) {
			m.frames = append(m.frames, sequencer.Boundary{Offset: m.state.NextOffset(), TotalBytes: effect.TotalBytes, LogTime: effect.LogTime})
		}
		if effect.HasKey {
			m.keys = append(m.keys, effect.Key)
		}
		m.applied = checkpoint.Checkpoint{Index: entry.Index, Term: entry.Term, Configuration: task.Configuration}
	}
	m.task = nil
	m.drive(func(r *Replica) { r.OnApplied(task.Entries[len(task.Entries)-1].Index) })
}

// createCheckpoint names its node in Store, so that a receiver finds the keys.
func (m *testMember) createCheckpoint() checkpoint.Checkpoint {
	saved := m.applied
	saved.Sequencer = m.state.Encode(nil)
	saved.Store = []byte{byte(m.node.id)}
	return saved
}

func (m *testMember) RequestCheckpoint(bool) {
	saved := m.createCheckpoint()
	m.deliver(2*m.node.fsyncDelay, func(r *Replica) {
		if saved.Index > m.checkpoint.Index {
			m.checkpoint = saved
		}
		r.OnCheckpoint(saved.Index)
	})
}

// transfer imports one workInterval of bytes from the leader, and installs on reaching its end.
func (m *testMember) transfer(bytesPerSecond int64) {
	if m.recovery.Leader == 0 || bytesPerSecond == 0 {
		return
	}
	source := m.cluster.getMember(m.recovery.Leader.Node(), m.log)
	endBytes := source.state.TotalBytes()
	m.importedBytes = min(max(m.importedBytes,
		m.state.TotalBytes())+uint64(bytesPerSecond/int64(time.Second/workInterval)), endBytes)
	m.remainingBytes = endBytes - m.importedBytes
	if m.importedBytes == endBytes && source.applied.Index >= m.recovery.TargetIndex {
		m.recovery = nil
		keys := sequencer.KeySuffix{FirstOffset: m.state.NextOffset(), Keys: source.keys}
		m.drive(func(r *Replica) { r.OnSnapshotReady(source.createCheckpoint(), keys) })
	} else if m.Now()%time.Second == 0 {
		m.drive(func(r *Replica) {
			progress := RecoveryProgress{PositionByte: m.importedBytes, NodeBytesPerSecond: float64(m.node.transferRate)}
			for _, member := range m.node.members {
				if member.recovery != nil {
					progress.NodeRecoveryCount++
					progress.NodeRemainingBytes += member.remainingBytes
					progress.NodeWriteRate += member.writeRate
				}
			}
			m.writeRate = r.OnRecoveryProgress(progress)
		})
	}
}

func (m *testMember) SearchTrim(search sequencer.TrimSearch) {
	result := sequencer.TrimSearchResult{Search: search}
	for _, frame := range m.frames {
		if search.MustKeep(frame) {
			result.Next = frame
			break
		}
		result.Last = frame
	}
	m.deliver(time.Millisecond, func(r *Replica) { r.OnTrimSearched(result) })
}

func (m *testMember) GetFirstStoredOffset() uint64 { return 0 }

func (m *testMember) IsStoreLost() bool { return false }

func (m *testMember) ClusterVersion() ids.ClusterVersion {
	return cmp.Or(m.cluster.clusterVersion, ids.MaxClusterVersion)
}
