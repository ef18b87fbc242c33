package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func (c *testCluster) readAndWait(node ids.NodeID) ReadResult {
	var results []ReadResult
	c.getMember(node, firstLog).drive(func(r *Replica) {
		r.ReadBarrier(c.now+100*time.Millisecond, Token{
			Owner: func(result ReadResult) { results = append(results, result) },
		})
	})
	c.runFor(200 * time.Millisecond)
	require.Len(c.t, results, 1)
	return results[0]
}

func (c *testCluster) setSettings(settings Settings) {
	c.settings = settings
	for _, node := range c.nodes {
		node.members[0].drive(func(r *Replica) { r.SetSettings(settings) })
	}
}

// changeSettings is setSettings with the next revision.
func (c *testCluster) changeSettings(settings Settings) {
	settings.Revision.Version = c.settings.Revision.Version + 1
	c.setSettings(settings)
}

func TestReadsDoNotWaitForApply(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.appendAndWait(encodeAppend(sequencer.Header{RecordCount: 2}, []byte("applied")))
	c.runFor(time.Second)
	c.getNode(1).applyRate = 0
	for range 3 {
		c.appendAndWait(encodeAppend(sequencer.Header{RecordCount: 2}, []byte("unapplied")))
		c.appendAndWait(sequencer.EncodeSetCursor("consumer", 1))
	}
	result := c.readAndWait(1)
	require.Equal(t, CodeOK, result.Code)
	require.Equal(t, []uint64{0, 2, 8}, []uint64{result.FirstOffset, result.AppliedOffset, result.NextOffset})

	leader := c.findLeader(firstLog).replica
	getOffsets := func(fromOffset uint64, maxBytes int) (offsets []uint64) {
		for _, entry := range leader.Tail(nil, fromOffset, maxBytes) {
			offsets = append(offsets, entry.Result.Offset)
		}
		return offsets
	}
	require.Equal(t, []uint64{2, 4, 6}, getOffsets(0, 1<<20))
	require.Equal(t, []uint64{4, 6}, getOffsets(5, 1<<20))
	require.Equal(t, []uint64{4}, getOffsets(4, 0))
	require.Empty(t, getOffsets(8, 1<<20))
	require.Equal(t, map[string]uint64{"consumer": 1}, leader.Cursors())
	require.Equal(t, ReadResult{Code: CodeNotLeader, Leader: leader.id}, c.readAndWait(2))
}

func TestCommittedPayloadOfUnknownVersionIsNotSkipped(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	data := encodeAppend(sequencer.Header{}, []byte("record"))
	data[0] = 2
	c.findLeader(firstLog).drive(func(r *Replica) {
		_, err := r.core.Propose(raft.EntryControl, data)
		require.NoError(t, err)
		r.needsCoreFlush = true
	})
	defer func() { require.Contains(t, recover(), "unknown payload version=2") }()
	c.runFor(time.Second)
}

func TestIsolatedLeaderAnswersEveryRequest(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	data := encodeAppend(sequencer.Header{}, []byte("record"))
	c.dropMessage = func(m *raft.Message) bool { return m.To.Node() == 1 }
	require.Equal(t, CodeTimeout, c.readAndWait(1).Code)

	var codes []Code
	collect := func(result AppendResult) { codes = append(codes, result.Code) }
	c.submit(firstLog, data, c.now+clientDeadline, collect)
	c.submit(firstLog, data, c.now+100*time.Millisecond, collect)
	c.runFor(200 * time.Millisecond)
	require.Equal(t, []Code{CodeTimeout}, codes)
	// An append that arrives at its deadline is not proposed.
	c.submit(firstLog, data, c.now, collect)
	require.Equal(t, []Code{CodeTimeout, CodeBusy}, codes)
	c.runFor(1400 * time.Millisecond)
	require.Equal(t, []Code{CodeTimeout, CodeBusy, CodeTimeout}, codes, "a step-down ends the wait before the deadline")
}

func TestRetryReturnsOriginalOffset(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.stopNode(3)
	c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("first")))
	retries := [][]byte{
		encodeAppend(sequencer.Header{
			Producer: sequencer.Producer{ID: 7, Sequence: ids.FirstSequence},
		}, []byte("numbered")),
		encodeAppend(sequencer.Header{Key: sequencer.HashKey("payment")}, []byte("keyed")),
	}
	requireOutcome := func(outcome sequencer.Outcome) {
		for i, data := range retries {
			result := c.appendAndWait(data)
			require.Equal(t, CodeOK, result.Code)
			require.Equal(t, outcome, result.Result.Outcome)
			require.Equal(t, uint64(i+1), result.Result.Offset)
		}
	}
	requireOutcome(sequencer.OutcomeStored)

	// A restart before any checkpoint replays the entries from the WAL.
	c.stopNode(1)
	c.stopNode(2)
	c.startNode(1)
	c.startNode(2)
	requireOutcome(sequencer.OutcomeDuplicate)
	require.Positive(t, c.findLeader(firstLog).loadCount)

	// Node 3 learns of the appends only from a snapshot, and its wall clock is far ahead.
	c.runFor(2 * createTestLimits().CheckpointInterval)
	c.getNode(3).wallOffset = time.Hour
	c.startNode(3)
	c.runFor(time.Second)
	require.Equal(t, 1, c.eventCounts[EventSnapshotInstalled])
	c.findLeader(firstLog).drive(func(r *Replica) { require.NoError(t, r.TransferLeadership(ids.NewReplicaID(3, 1))) })
	c.runFor(time.Second)
	require.Equal(t, ids.NodeID(3), c.findLeader(firstLog).node.id)
	requireOutcome(sequencer.OutcomeDuplicate)
	c.requireConvergence()
}

func TestBusyAppendRefusesItsSuccessors(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	encode := func(sequence uint64) []byte {
		return encodeAppend(sequencer.Header{Producer: sequencer.Producer{ID: 7, Sequence: sequence}}, []byte("record"))
	}
	c.submit(firstLog, encode(ids.FirstSequence), c.now, func(result AppendResult) { require.Equal(t, CodeBusy, result.Code) })
	require.Equal(t, CodeBusy, c.appendAndWait(encode(ids.FirstSequence+1)).Code)
	require.Equal(t, sequencer.OutcomeStored, c.appendAndWait(encode(ids.FirstSequence)).Result.Outcome)
	require.Equal(t, sequencer.OutcomeStored, c.appendAndWait(encode(ids.FirstSequence+1)).Result.Outcome)
}

func TestFullKeyBudgetRefusesUntilKeysExpire(t *testing.T) {
	limits := createTestLimits()
	limits.KeyBytes = 100 * sequencer.KeyMemoryBytes * 4 / 3 // One log can fill three quarters.
	c := startCluster(t, limits, 1)
	c.changeSettings(Settings{KeyWindow: 10 * time.Second})
	appendKey := func(number int) AppendResult {
		return c.appendAndWait(encodeAppend(sequencer.Header{
			Key: sequencer.HashKey(fmt.Sprint(number)),
		}, []byte("record")))
	}
	keyCount := 0
	for appendKey(keyCount).Code == CodeOK {
		keyCount++
		require.LessOrEqual(t, keyCount, 100)
	}
	require.Greater(t, keyCount, 90)
	c.runFor(9 * time.Second)
	require.Equal(t, sequencer.OutcomeDuplicate, appendKey(0).Result.Outcome)
	c.runFor(3 * time.Second)
	for node := ids.NodeID(1); node <= 3; node++ {
		require.Zero(t, c.getMember(node, firstLog).replica.state.KeyCount())
	}
	require.Equal(t, sequencer.OutcomeStored, appendKey(keyCount).Result.Outcome)
}

func TestRetentionBySizeThenAge(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	retention := sequencer.Retention{MaxBytes: 1000 * recordBytes, MaxAge: time.Minute}
	c.changeSettings(Settings{Retention: retention})
	writer := c.startLoad(firstLog, 1, 500)
	c.runFor(10 * time.Second)
	require.Positive(t, c.findLeader(firstLog).replica.Position().FirstOffset)
	// A log whose records wait for their age still has entries that advance its time.
	c.changeSettings(Settings{Retention: sequencer.Retention{MaxBytes: retention.MaxBytes}})
	c.requireConvergence(writer)
	c.changeSettings(Settings{Retention: retention})
	position := c.findLeader(firstLog).replica.Position()
	require.GreaterOrEqual(t, position.NextOffset-position.FirstOffset, uint64(1000))
	require.Less(t, position.NextOffset-position.FirstOffset, uint64(1200))

	c.stopNode(1)
	c.runFor(30 * time.Second)
	require.Equal(t, position.FirstOffset, c.findLeader(firstLog).replica.Position().FirstOffset)
	c.runFor(35 * time.Second)
	require.Equal(t, position.NextOffset, c.findLeader(firstLog).replica.Position().FirstOffset)
}

func TestChangeConfigurationReplacesTheLeader(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(3 * time.Second)
	target := createReplicaIDs(2, 3, 4)
	require.ErrorIs(t, c.getMember(2, firstLog).replica.ChangeConfiguration(Target{Voters: target}), ErrNotLeader)
	c.getNode(4).transferRate = 0
	leader := c.findLeader(firstLog)
	leader.drive(func(r *Replica) {
		require.ErrorIs(t, r.ChangeConfiguration(Target{}), raft.ErrInvalidConfiguration)
		require.NoError(t, r.ChangeConfiguration(Target{Voters: target}))
	})
	c.runFor(3 * time.Second)
	require.Equal(t, createReplicaIDs(4), leader.replica.Status().Configuration.Learners,
		"a learner that is behind is not promoted")

	c.getNode(4).transferRate = unlimitedRate
	c.runFor(3 * time.Second)
	// The new leader releases the former one.
	c.findLeader(firstLog).drive(func(r *Replica) { require.NoError(t, r.ChangeConfiguration(Target{Voters: target})) })
	c.runFor(time.Second)
	require.True(t, c.findLeader(firstLog).replica.Status().CommittedConfiguration.Equal(raft.Configuration{Voters: target}))
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
	require.Zero(t, c.eventCounts[EventElection])
}

func FuzzDecodeCheckpoint(f *testing.F) {
	seed := checkpoint.Checkpoint{
		Index: 9, Term: 2, Configuration: raft.Configuration{Voters: createReplicaIDs(1, 2, 3)}, Sequencer: []byte("a"),
		Store: []byte("bc"),
	}
	encoded := checkpoint.Append(nil, &seed)
	decoded, err := checkpoint.Decode(encoded)
	require.NoError(f, err)
	require.Equal(f, seed, decoded)
	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if saved, err := checkpoint.Decode(data); err == nil {
			require.Equal(t, data, checkpoint.Append(nil, &saved))
		} else {
			require.ErrorIs(t, err, checkpoint.ErrMalformed)
		}
	})
}

func TestReplicaIsRecoveringUntilItHasReplayedItsWAL(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
	c.runFor(10 * time.Millisecond)
	c.stopNode(3)
	c.startNode(3)
	restarted := c.getMember(3, firstLog).replica
	commitIndex := c.findLeader(firstLog).replica.Status().CommitIndex
	for restarted.Status().CommitIndex < commitIndex {
		c.runFor(10 * time.Microsecond)
	}
	require.Zero(t, restarted.Status().NextOffset)
	require.Equal(t, StateRecovering, restarted.Status().State)
	c.runFor(time.Second)
	require.Equal(t, StateReplicating, restarted.Status().State)
}
