package raft

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests send messages that decode but that no correct replica sends. Raft cannot stay safe among
// faulty peers, but one log's messages must not stop a process that hosts thousands of logs.

func (r *testReplica) stepFrom(sender int, m Message) {
	m.Log, m.From, m.To = r.logID, toID(sender), r.ID()
	r.Step(r.cluster.now, &m)
	r.cluster.settle()
}

func TestAppendCannotReplaceEntriesVerifiedInSameTerm(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect()
	follower := c.replicas[2]
	follower.stepFrom(3, Message{Type: MessageAppend, Term: 3, Index: 1, LogTerm: 1, Entries: []Entry{
		{Index: 2, Term: 3, Kind: EntryNoop}, {Index: 3, Term: 3, Kind: EntryNoop},
	}})
	follower.stepFrom(3, Message{Type: MessageAppend, Term: 3, Index: 1, LogTerm: 1, Commit: 3, Entries: []Entry{
		{Index: 2, Term: 2, Kind: EntryNoop},
	}})
	require.LessOrEqual(t, follower.CommitIndex(), follower.LastIndex())
}

func TestResponseToUnsentReadRoundConfirmsNothing(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect()
	leader := c.replicas[1]
	leader.stepFrom(2, Message{Type: MessageHeartbeatResponse, Term: 1, Sequence: 1000})
	round, err := leader.RequestRead()
	require.NoError(t, err)
	c.settle()
	require.Less(t, leader.ConfirmedReadRound(), round)
}

func TestTermNearOverflowIsIgnored(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].stepFrom(3, Message{Type: MessageNotLeader, Term: math.MaxUint64})
	c.advance(5 * time.Second)
	leader := c.replicas[1]
	require.Equal(t, RoleLeader, leader.Role())
	require.Equal(t, leader.propose(1), leader.CommitIndex())
}

func generateMessage(random *rand.Rand, r *testReplica) Message {
	generateNear := func(value uint64) uint64 {
		if random.IntN(30) == 0 {
			return math.MaxUint64 - random.Uint64N(2)
		}
		return max(value+random.Uint64N(5), 3) - 3
	}
	m := Message{
		Type: MessageType(1 + random.IntN(int(messageTypeLimit)-1)), Flags: Flags(random.Uint32()), Term: r.Term() + random.Uint64N(8)/7,
		Index: generateNear(r.LastIndex()), LogTerm: generateNear(r.Term()), Commit: generateNear(r.CommitIndex()),
		Sequence: generateNear(3), HintIndex: generateNear(r.LastIndex()), HintTerm: generateNear(r.Term()),
		Credit: LogSize{int64(generateNear(100)), int64(generateNear(5))}, RecoveryIndex: generateNear(0),
	}
	if term, ok := r.TermAt(m.Index); ok && random.IntN(4) > 0 {
		m.LogTerm = term
	}
	if random.IntN(3) == 0 && m.LogTerm <= m.Term && m.Index <= r.LastIndex() {
		m.Type = MessageAppend
		for term := m.LogTerm; random.IntN(3) > 0; {
			term += random.Uint64N(m.Term - term + 1)
			entry := Entry{Index: m.Index + 1 + uint64(len(m.Entries)), Term: term, Kind: EntryKind(random.IntN(4))}
			if entry.Kind == EntryConfig {
				members := toIDs(random.Perm(5)...)
				entry.Data = AppendConfiguration(nil, Configuration{
					members[:random.IntN(4)], members[2 : 2+random.IntN(3)], members[4:],
				})
			}
			m.Entries = append(m.Entries, entry)
		}
	}
	return m
}

func TestRandomMessagesDoNotPanic(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newTestCluster(t, 3, Options{})
		c.connect()
		r := c.replicas[1+int(seed%2)]
		for step := range 300 {
			require.NotPanics(t, func() {
				r.stepFrom(1+random.IntN(4), generateMessage(random, r))
				switch random.IntN(20) {
				case 0:
					c.now += time.Duration(random.Int64N(int64(time.Second)))
					r.Tick(c.now)
				case 1:
					r.checkpoint()
				case 2:
					_, _ = r.Propose(EntryClient, []byte("payload"))
					_, _ = r.RequestRead()
				}
				c.settle()
			}, "seed=%d step=%d", seed, step)
			require.LessOrEqual(t, r.CommitIndex(), r.LastIndex(), "seed=%d step=%d", seed, step)
		}
	}
}
