package raft

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

// testCluster runs replicas 1 to n of one log. Time passes, and messages and writes complete, only when
// the test says so.
type testCluster struct {
	t        *testing.T
	now      time.Duration
	options  Options
	replicas map[int]*testReplica
	queue    []Message
	// queueDelay is what every node reports as its Host.QueueDelay.
	queueDelay time.Duration
	// fsyncDelays has the results of Host.FsyncDelay.
	fsyncDelays map[ids.NodeID]time.Duration
	// fullDiskNode is the node for which Host.IsDiskFull holds, or 0.
	fullDiskNode ids.NodeID
	// filter drops the messages for which it returns false.
	filter func(*Message) bool
}

type testReplica struct {
	failedNodes map[ids.NodeID]bool
	*Raft
	cluster *testCluster
	// durable is what a restart sees, and pending the writes that it loses.
	durable   Config
	pending   []func(*Config)
	sequence  uint64
	isStalled bool

	backlogLimit  LogSize
	status        LocalStatus
	suspects      map[ids.NodeID]bool
	congestedNode ids.NodeID
	// termEnd is the result of FindCommittedEntry.
	termEnd Position
}

func toID(number int) ids.ReplicaID { return ids.NewReplicaID(ids.NodeID(number), 1) }

func toIDs(numbers ...int) (result []ids.ReplicaID) {
	for _, number := range numbers {
		result = append(result, toID(number))
	}
	return result
}

// newTestCluster returns a cluster in which replica 1 leads term 1 and has committed entry 1.
func newTestCluster(t *testing.T, voterCount int, options Options) *testCluster {
	c := &testCluster{t: t, options: options, replicas: map[int]*testReplica{}}
	var initial Configuration
	for number := 1; number <= voterCount; number++ {
		initial.Voters = append(initial.Voters, toID(number))
	}
	for number := 1; number <= voterCount; number++ {
		c.addReplica(number, initial)
	}
	c.advance(2 * time.Second)
	require.True(t, c.replicas[1].HasCommittedInTerm())
	return c
}

func (c *testCluster) addReplica(number int, initial Configuration) *testReplica {
	r := &testReplica{
		cluster: c, backlogLimit: LogSize{1 << 20, 1 << 10}, suspects: map[ids.NodeID]bool{},
		durable: Config{Log: 2, ID: toID(number), Options: c.options, Snapshot: Snapshot{Configuration: initial}},
	}
	c.replicas[number] = r
	r.restart()
	return r
}

func (c *testCluster) listReplicas() (result []*testReplica) {
	for _, number := range slices.Sorted(maps.Keys(c.replicas)) {
		result = append(result, c.replicas[number])
	}
	return result
}

// settle delivers messages and completes writes until nothing is left to do at the current time.
func (c *testCluster) settle() {
	for round, isActive := 0, true; isActive; round++ {
		require.Less(c.t, round, 1000, "messages do not stop")
		isActive = false
		for _, r := range c.listReplicas() {
			r.Flush(c.now)
			if len(r.pending) > 0 && !r.isStalled {
				r.syncWrites()
				isActive = true
			}
		}
		queue := c.queue
		c.queue = nil
		for i := range queue {
			isActive = true
			if r := c.replicas[int(queue[i].To.Node())]; r != nil && (c.filter == nil || c.filter(&queue[i])) {
				r.Step(c.now, &queue[i])
			}
		}
	}
}

// advance lets duration pass, running the timers.
func (c *testCluster) advance(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		for _, r := range c.listReplicas() {
			r.Tick(c.now)
		}
		c.settle()
	}
}

// connect lets only the given replicas communicate.
func (c *testCluster) connect(numbers ...int) {
	members := toIDs(numbers...)
	c.filter = func(m *Message) bool { return slices.Contains(members, m.From) && slices.Contains(members, m.To) }
}

// partition is connect with failure detectors that notice it.
func (c *testCluster) partition(numbers ...int) {
	c.connect(numbers...)
	for observer := range c.replicas {
		for peer := range c.replicas {
			isConnected := slices.Contains(numbers, observer) && slices.Contains(numbers, peer)
			c.setSuspected(observer, peer, observer != peer && !isConnected)
		}
	}
}

// drop adds a reason to lose a message.
func (c *testCluster) drop(predicate func(*Message) bool) {
	previous := c.filter
	c.filter = func(m *Message) bool { return (previous == nil || previous(m)) && !predicate(m) }
}

// campaign starts an election as a leadership transfer does, without a pre-vote.
func (c *testCluster) campaign(number int) *testReplica {
	r := c.replicas[number]
	r.becomeCandidate()
	c.settle()
	return r
}

func (c *testCluster) setSuspected(observer, peer int, isSuspected bool) {
	c.replicas[observer].suspects[ids.NodeID(peer)] = isSuspected
	c.replicas[observer].OnSuspicionChanged(c.now, ids.NodeID(peer))
}

func (c *testCluster) requireIdle() {
	c.t.Helper()
	for _, r := range c.listReplicas() {
		deadline, ok := r.NextDeadline()
		require.False(c.t, ok, "replica=%v has deadline=%v at now=%v", r.ID(), deadline, c.now)
	}
}

func (r *testReplica) restart() {
	var err error
	r.pending = nil
	r.isStalled = false
	r.durable.Seed++
	r.Raft, err = New(r.cluster.now, r.durable, r)
	require.NoError(r.cluster.t, err)
}

func (r *testReplica) syncWrites() {
	for _, write := range r.pending {
		write(&r.durable)
	}
	r.pending = nil
	r.OnDurable(r.sequence)
}

// propose appends count client entries of 10 bytes and returns the last index.
func (r *testReplica) propose(count int) (index uint64) {
	for range count {
		var err error
		index, err = r.Propose(EntryClient, []byte("0123456789"))
		require.NoError(r.cluster.t, err)
	}
	r.cluster.settle()
	return index
}

// changeVotersAtOnce appends a joint configuration that drops the former voters, as a leader of v0.3.0 does.
func (r *testReplica) changeVotersAtOnce(voters, learners []ids.ReplicaID) error {
	next, err := r.configuration().Transition(voters, learners)
	if err == nil {
		r.appendConfiguration(next)
	}
	return err
}

// checkpoint applies everything that is committed and returns the snapshot of it.
func (r *testReplica) checkpoint() Snapshot {
	index := r.CommitIndex()
	snapshot := Snapshot{Index: index, Term: r.log.termAt(index), Configuration: r.ConfigurationAt(index)}
	r.status = LocalStatus{Applied: index, Checkpointed: index}
	r.ReportStatus()
	r.Compact(index)
	r.cluster.settle()
	return snapshot
}

func (r *testReplica) installSnapshot(snapshot Snapshot) {
	r.status = LocalStatus{Applied: snapshot.Index, Checkpointed: snapshot.Index}
	r.InstallSnapshot(r.cluster.now, snapshot)
	r.cluster.settle()
}

func (r *testReplica) getFollower(number int) FollowerStatus {
	followers := r.AppendFollowers(nil)
	return followers[slices.IndexFunc(followers, func(f FollowerStatus) bool { return f.ID == toID(number) })]
}

func (r *testReplica) addWrite(write func(*Config)) uint64 {
	r.pending = append(r.pending, write)
	r.sequence++
	return r.sequence
}

func (r *testReplica) Send(message *Message) {
	var decoded Message
	_, err := DecodeMessage(AppendMessage(nil, message), &decoded)
	require.NoError(r.cluster.t, err)
	r.cluster.queue = append(r.cluster.queue, decoded)
}

func (r *testReplica) WriteEntries(entries []Entry) uint64 {
	entries = slices.Clone(entries)
	return r.addWrite(func(d *Config) { d.Entries = slices.Concat(d.Entries[:entries[0].Index-d.Snapshot.Index-1], entries) })
}

func (r *testReplica) WriteHardState(state HardState) uint64 {
	return r.addWrite(func(d *Config) { d.HardState = state })
}

func (r *testReplica) WriteSnapshot(snapshot Snapshot, keepSuffix bool) uint64 {
	return r.addWrite(func(d *Config) {
		d.Snapshot = snapshot
		d.Entries = slices.DeleteFunc(slices.Clone(d.Entries), func(e Entry) bool { return !keepSuffix || e.Index <= snapshot.Index })
	})
}

func (r *testReplica) LoadEntries(_, _ uint64, _ int) {}

func (r *testReplica) AvailableCredit(bool) LogSize {
	return r.backlogLimit.Subtract(r.ClientSize(r.status.Checkpointed, r.LastIndex()))
}

func (r *testReplica) IsCongested(node ids.NodeID, _ bool) bool { return node == r.congestedNode }

func (r *testReplica) FindCommittedEntry(uint64) Position { return r.termEnd }

func (r *testReplica) LocalStatus() LocalStatus { return r.status }

func (r *testReplica) HasFailed(node ids.NodeID) bool { return r.failedNodes[node] }

func (r *testReplica) IsSuspected(node ids.NodeID) bool { return r.suspects[node] }

func (r *testReplica) QueueDelay(ids.NodeID) time.Duration { return r.cluster.queueDelay }

func (r *testReplica) FsyncDelay(node ids.NodeID) time.Duration { return r.cluster.fsyncDelays[node] }

func (r *testReplica) GetDistance(ids.NodeID) time.Duration { return 0 }

func (r *testReplica) IsStalled(node ids.NodeID) bool { return r.FsyncDelay(node) >= time.Second }

func (r *testReplica) IsDiskFull(node ids.NodeID) bool { return node == r.cluster.fullDiskNode }
