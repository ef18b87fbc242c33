package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestAppendCostsFourMessagesAndIdleLogNone(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.requireIdle()
	messageCount := 0
	c.filter = func(*Message) bool { messageCount++; return true }
	for range 10 {
		c.replicas[1].propose(3)
		c.advance(time.Millisecond)
	}
	require.LessOrEqual(t, messageCount, 10*4+2)
	c.advance(10 * time.Millisecond)
	require.Equal(t, uint64(31), c.replicas[3].CommitIndex())
	c.advance(2 * time.Second)
	c.requireIdle()
}

func TestRequiredFollowersAreNotPaused(t *testing.T) {
	c := newTestCluster(t, 3, Options{PauseLag: LogSize{20, 2}})
	leader := c.replicas[1]
	// The leader still knows the earlier, larger credit, so the followers must enforce the new one.
	c.replicas[2].backlogLimit.Entries = 4
	c.replicas[3].backlogLimit.Bytes = 40
	index := leader.propose(10)
	leader.checkpoint()
	require.Equal(t, []uint64{5, 5, 5}, []uint64{
		leader.CommitIndex(), c.replicas[2].LastIndex(), c.replicas[3].LastIndex(),
	})
	require.False(t, leader.CheckQuorumCredit(1))
	require.Equal(t, FollowerReplicating, leader.getFollower(3).State)

	for range 2 {
		c.advance(10 * time.Millisecond)
		c.replicas[2].checkpoint()
		c.replicas[3].checkpoint()
	}
	require.Equal(t, index, leader.CommitIndex())
	require.True(t, leader.CheckQuorumCredit(1))
}

func TestSlowFollowerPausesRecoversAndResumes(t *testing.T) {
	c := newTestCluster(t, 3, Options{PauseLag: LogSize{20, 2}})
	leader := c.replicas[1]
	slow := c.replicas[3]
	slow.backlogLimit.Entries = 4
	leader.propose(10)
	first := leader.checkpoint()
	require.Equal(t, FollowerPaused, leader.getFollower(3).State)
	require.Equal(t, SnapshotRequest{TargetIndex: first.Index}, slow.Recovery())

	leader.propose(10)
	second := leader.checkpoint()
	require.Equal(t, second.Index+1, leader.FirstIndex(), "a paused follower pins nothing")
	slow.installSnapshot(first)
	require.Equal(t, FollowerRecovering, leader.getFollower(3).State)

	index := leader.propose(3)
	leader.checkpoint()
	require.Equal(t, second.Index+1, leader.FirstIndex(), "the next round is pinned")
	c.setSuspected(1, 2, true)
	c.settle()
	require.Equal(t, SnapshotRequest{TargetIndex: second.Index, Urgent: true}, slow.Recovery())

	slow.installSnapshot(second)
	require.Equal(t, FollowerReplicating, leader.getFollower(3).State)
	require.Equal(t, index, leader.getFollower(3).Match)
	require.Zero(t, slow.Recovery())
}

func TestPinIsCapped(t *testing.T) {
	c := newTestCluster(t, 3, Options{MaxPin: LogSize{50, 100}})
	leader := c.replicas[1]
	c.replicas[3].isStalled = true
	leader.propose(5)
	leader.checkpoint()
	require.Equal(t, uint64(2), leader.FirstIndex())
	index := leader.propose(1)
	leader.checkpoint()
	require.Equal(t, index+1, leader.FirstIndex())
}

func TestEvictedEntriesAreLoadedForFollower(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	c.connect(1, 2)
	index := leader.propose(5)
	require.Equal(t, int64(50), leader.EvictPayloads(index, 1000))
	require.Zero(t, leader.CachedBytes())
	c.filter = nil
	leader.OnLinkReset(c.now, 3)
	c.settle()
	require.True(t, leader.loadActive)

	leader.OnEntriesLoaded(leader.durable.Entries)
	c.settle()
	require.Equal(t, leader.durable.Entries, c.replicas[3].durable.Entries)
}

func TestLeaderWaitsForCongestedPeer(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	leader.congestedNode = 3
	index := leader.propose(3)
	c.advance(2 * time.Second)
	require.Equal(t, []uint64{index, 1}, []uint64{leader.CommitIndex(), c.replicas[3].LastIndex()})
	deadline, _ := leader.NextDeadline()
	require.LessOrEqual(t, deadline-c.now, 2*congestionRetryInterval)

	leader.congestedNode = 0
	c.settle()
	require.Equal(t, index, leader.getFollower(3).Match)
}

// loopbackHost delivers messages at once and allocates nothing, so that only the core is measured.
type loopbackHost struct {
	group    *loopbackGroup
	sequence uint64
}

type loopbackGroup struct {
	hosts    [3]loopbackHost
	replicas [3]*Raft
	payload  []byte
}

func (h *loopbackHost) Send(m *Message)                     { h.group.replicas[m.To.Node()-1].Step(0, m) }
func (h *loopbackHost) WriteEntries([]Entry) uint64         { h.sequence++; return h.sequence }
func (h *loopbackHost) WriteHardState(HardState) uint64     { return h.WriteEntries(nil) }
func (h *loopbackHost) WriteSnapshot(Snapshot, bool) uint64 { return h.WriteEntries(nil) }
func (h *loopbackHost) LoadEntries(_, _ uint64, _ int)      {}
func (h *loopbackHost) AvailableCredit(bool) LogSize        { return LogSize{1 << 30, 1 << 20} }
func (*loopbackHost) FindCommittedEntry(uint64) Position    { return Position{} }

func (h *loopbackHost) LocalStatus() LocalStatus             { return LocalStatus{} }
func (h *loopbackHost) IsCongested(ids.NodeID, bool) bool    { return false }
func (h *loopbackHost) GetDistance(ids.NodeID) time.Duration { return 0 }

func (h *loopbackHost) FsyncDelay(ids.NodeID) time.Duration { return 0 }

func (h *loopbackHost) IsStalled(ids.NodeID) bool  { return false }
func (h *loopbackHost) IsDiskFull(ids.NodeID) bool { return false }

func (h *loopbackHost) QueueDelay(ids.NodeID) time.Duration { return 0 }
func (h *loopbackHost) HasFailed(ids.NodeID) bool           { return false }
func (h *loopbackHost) IsSuspected(ids.NodeID) bool         { return false }

func newLoopbackGroup(t testing.TB) *loopbackGroup {
	g := &loopbackGroup{payload: make([]byte, 1024)}
	for i := range g.replicas {
		var err error
		g.hosts[i].group = g
		config := Config{
			Log: 2, ID: toID(i + 1), Snapshot: Snapshot{Configuration: Configuration{Voters: toIDs(1, 2, 3)}},
		}
		g.replicas[i], err = New(0, config, &g.hosts[i])
		require.NoError(t, err)
	}
	g.replicas[0].becomeCandidate()
	for range 3 {
		g.completeRound()
	}
	require.True(t, g.replicas[0].HasCommittedInTerm())
	return g
}

func (g *loopbackGroup) completeRound() {
	for i, r := range g.replicas {
		r.Flush(0)
		r.OnDurable(g.hosts[i].sequence)
		r.Flush(0)
		r.Compact(r.CommitIndex())
	}
	g.replicas[0].Flush(0)
}

func (g *loopbackGroup) commitEntry() {
	index, err := g.replicas[0].Propose(EntryClient, g.payload)
	g.completeRound()
	if err != nil || g.replicas[0].CommitIndex() != index {
		panic("the entry did not commit in one round")
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1000, newLoopbackGroup(t).commitEntry))
}

// BenchmarkCommit measures one unbatched entry, summed over three replicas, with 2,000 logs in turn.
func BenchmarkCommit(b *testing.B) {
	groups := make([]*loopbackGroup, 2000)
	for i := range groups {
		groups[i] = newLoopbackGroup(b)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		groups[i%len(groups)].commitEntry()
	}
}

func TestNewLeaderLowersRecoveryTarget(t *testing.T) {
	c := newTestCluster(t, 3, Options{MaxPin: LogSize{1, 1}})
	c.connect(1, 2)
	c.replicas[1].propose(5)
	c.advance(10 * time.Millisecond)
	lower := c.replicas[2].checkpoint()
	c.replicas[1].propose(5)
	higher := c.replicas[1].checkpoint()
	c.filter = nil
	c.advance(time.Second)
	require.Equal(t, higher.Index, c.replicas[3].Recovery().TargetIndex)

	c.connect(2, 3)
	c.campaign(2)
	require.Equal(t, lower.Index, c.replicas[3].Recovery().TargetIndex)
}

func TestCommitNoticeWaitsForAnAppendWhileCreditIsAmple(t *testing.T) {
	c := newTestCluster(t, 3, Options{PauseLag: LogSize{20, 2}})
	noticeCount := 0
	c.drop(func(m *Message) bool {
		if m.Type == MessageCommit {
			noticeCount++
		}
		return false
	})
	var index uint64
	for range 10 {
		index = c.replicas[1].propose(1)
		c.advance(90 * time.Millisecond)
	}
	require.Zero(t, noticeCount)
	c.advance(61 * time.Millisecond)
	require.Equal(t, 2, noticeCount)
	require.Equal(t, index, c.replicas[3].CommitIndex())
}

func TestOnlyTheFollowerThatTheLastCommitDidNotNeedIsDeferrable(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	for _, test := range []struct{ fast, spare int }{{2, 3}, {3, 2}} {
		c.connect(1, test.fast)
		leader.propose(1)
		c.filter = nil
		c.advance(time.Second)

		isDeferrable := map[[2]ids.ReplicaID]bool{}
		c.filter = func(m *Message) bool {
			isDeferrable[[2]ids.ReplicaID{m.From, m.To}] = m.Flags.Has(FlagDeferrable)
			return true
		}
		leader.propose(1)
		require.Equal(t, map[[2]ids.ReplicaID]bool{
			{toID(1), toID(test.fast)}: false, {toID(test.fast), toID(1)}: false,
			{toID(1), toID(test.spare)}: true, {toID(test.spare), toID(1)}: true,
		}, isDeferrable)
	}
}

func TestRequiredFollowerThatNeverReportedCreditIsProbedAtOnce(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 2)
	leader := c.campaign(2)
	require.True(t, leader.CheckQuorumCredit(1))
	c.connect(2, 3)
	c.setSuspected(2, 1, true)
	c.settle()
	require.False(t, leader.CheckQuorumCredit(1))
	c.settle()
	require.True(t, leader.CheckQuorumCredit(1))
}
