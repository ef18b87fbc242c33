package replica

import (
	"container/heap"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// This file holds a cluster in virtual time with a reliable network. It shows what the policies achieve
// under given rates; test/sim is what looks for safety violations.

const (
	networkDelay   = 200 * time.Microsecond
	workInterval   = 10 * time.Millisecond
	clientDeadline = 2 * time.Second
	recordBytes    = 1000
	firstLog       = ids.CatalogLog + 1
	unlimitedRate  = 1 << 40
)

type event struct {
	time   time.Duration
	serial int
	run    func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].serial < h[j].serial)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type testCluster struct {
	t           *testing.T
	limits      credit.Limits
	settings    Settings
	now         time.Duration
	events      eventHeap
	serial      int
	nodes       []*testNode
	eventCounts map[Event]int
	// clusterVersion defaults to ids.MaxClusterVersion.
	clusterVersion ids.ClusterVersion
	// dropMessage, if set, selects messages to lose.
	dropMessage func(*raft.Message) bool
}

type testNode struct {
	// applyDelay is only reported.
	applyDelay time.Duration
	classifier health.Classifier
	verdict    health.Report
	id         ids.NodeID
	pool       *credit.Pool
	cache      *entrycache.Cache
	members    []*testMember
	isDown     bool

	fsyncDelay       time.Duration
	isDiskFull       bool
	isDeferringLoads bool
	areLoadsHung     bool
	wallOffset       time.Duration
	applyRate        int64
	transferRate     int64
	peakBacklog      raft.LogSize
	peakCacheBytes   int64
}

func createTestLimits() credit.Limits {
	limits := credit.NewLimits(budget.DefaultMemoryBytes)
	limits.ReplicaBacklog = raft.LogSize{Bytes: 2 << 20, Entries: 100_000}
	return limits
}

// startCluster starts logCount logs whose voters are nodes 1 to 3, led by node 1. Node 4 is a spare.
func startCluster(t *testing.T, limits credit.Limits, logCount int) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, limits: limits, eventCounts: map[Event]int{}}
	for id := range ids.NodeID(4) {
		node := &testNode{
			id: id + 1, fsyncDelay: time.Millisecond, applyRate: unlimitedRate, transferRate: unlimitedRate,
		}
		c.nodes = append(c.nodes, node)
		for i := range logCount {
			member := &testMember{cluster: c, node: node, log: firstLog + ids.LogID(i), applyRate: unlimitedRate}
			if node.id <= 3 {
				member.checkpoint.Configuration.Voters = createReplicaIDs(1, 2, 3)
			}
			node.members = append(node.members, member)
		}
	}
	for _, node := range c.nodes {
		c.startNode(node.id)
	}
	c.repeat(workInterval, func() bool {
		for _, node := range c.nodes {
			c.runWorkers(node)
		}
		return true
	})
	c.runFor(2 * time.Second)
	require.Equal(t, ids.NodeID(1), c.findLeader(firstLog).node.id)
	return c
}

func createReplicaIDs(nodes ...ids.NodeID) (replicas []ids.ReplicaID) {
	for _, node := range nodes {
		replicas = append(replicas, ids.NewReplicaID(node, 1))
	}
	return replicas
}

func (c *testCluster) getNode(id ids.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) getMember(node ids.NodeID, log ids.LogID) *testMember {
	return c.getNode(node).members[log-firstLog]
}

func (c *testCluster) findLeader(log ids.LogID) (leader *testMember) {
	for _, node := range c.nodes {
		if m := c.getMember(node.id, log); !node.isDown && m.replica.isLeader() &&
			(leader == nil || m.replica.core.Term() > leader.replica.core.Term()) {
			leader = m
		}
	}
	return leader
}

func (c *testCluster) schedule(delay time.Duration, run func()) {
	c.serial++
	heap.Push(&c.events, event{c.now + delay, c.serial, run})
}

func (c *testCluster) repeat(interval time.Duration, run func() bool) {
	c.schedule(interval, func() {
		if run() {
			c.repeat(interval, run)
		}
	})
}

func (c *testCluster) runFor(duration time.Duration) {
	endTime := c.now + duration
	for c.events[0].time <= endTime {
		next := heap.Pop(&c.events).(event)
		c.now = next.time
		next.run()
	}
	c.now = endTime
}

func (c *testCluster) startNode(id ids.NodeID) {
	node := c.getNode(id)
	node.isDown, node.pool, node.cache = false, credit.NewPool(c.limits), entrycache.New(c.limits.EntryCacheBytes)
	for _, member := range node.members {
		member.start()
	}
	c.notifyPeers(node, func(r *Replica) { r.OnPeerAlive(id) })
}

// stopNode models a process crash, which keeps the submitted writes.
func (c *testCluster) stopNode(id ids.NodeID) {
	node := c.getNode(id)
	node.isDown = true
	for _, member := range node.members {
		member.replica.Close()
		member.replica = nil
	}
	require.Equal(c.t, raft.LogSize{}, node.pool.Backlog())
	require.Zero(c.t, node.cache.SizeBytes())
	c.notifyPeers(node, func(r *Replica) { r.OnPeerSuspected(id) })
}

func (c *testCluster) notifyPeers(source *testNode, notify func(*Replica)) {
	for _, node := range c.nodes {
		for _, member := range node.members {
			if node != source {
				member.deliver(networkDelay, notify)
			}
		}
	}
}

// runWorkers shares the node's apply and transfer rates equally among the logs that need them.
func (c *testCluster) runWorkers(node *testNode) {
	if node.isDown {
		return
	}
	intervals := int64(time.Second / workInterval)
	applying := slices.DeleteFunc(slices.Clone(node.members), func(m *testMember) bool { return m.task == nil })
	slices.SortStableFunc(applying, func(a, b *testMember) int { return int(a.taskBytes - b.taskBytes) })
	budget := node.applyRate / intervals
	for i, m := range applying {
		share := min(budget/int64(len(applying)-i), m.applyRate/intervals, m.taskBytes)
		budget -= share
		m.taskBytes -= share
		if m.taskBytes == 0 {
			m.finishTask()
		}
	}
	recovering := slices.DeleteFunc(slices.Clone(node.members), func(m *testMember) bool { return m.recovery == nil })
	for _, m := range recovering {
		m.transfer(node.transferRate / int64(len(recovering)))
	}
	if c.now%(10*workInterval) == 0 {
		c.classifyNode(node, 10*workInterval)
	}
}

func (c *testCluster) classifyNode(node *testNode, elapsed time.Duration) {
	var peers []health.Observation
	for _, peer := range c.nodes {
		if peer != node && !peer.isDown {
			peers = append(peers, health.Observation{Node: 1, Report: c.getHealth(peer), HasVerdict: true})
		}
	}
	node.verdict = node.classifier.Classify(elapsed, c.getHealth(node), peers)[node.classifier.Node]
	if node.verdict.State == health.Degraded {
		for _, m := range node.members {
			m.drive(func(*Replica) {})
		}
	}
}

func (c *testCluster) getHealth(node *testNode) health.Report {
	report := health.Report{
		ApplyDelay: node.applyDelay,
		FsyncDelay: node.fsyncDelay, BacklogBytes: int64(node.pool.BacklogPercent()), BacklogLimitBytes: 100,
		Rooms: node.pool.ComputeRooms(), IsDiskFull: node.isDiskFull, State: node.verdict.State, Cause: node.verdict.Cause,
	}
	if node.isDiskFull {
		report.State = health.Degraded
	}
	if node.isDown {
		report.State = health.Failed
	}
	return report
}

func encodeAppend(header sequencer.Header, body []byte) []byte {
	header.RecordCount = max(header.RecordCount, 1)
	return append(sequencer.AppendHeader(nil, &header), body...)
}

// submit sends data to the leader, and follows redirects until the deadline.
func (c *testCluster) submit(log ids.LogID, data []byte, deadline time.Duration, done func(AppendResult)) {
	complete := func(result AppendResult) {
		if result.Code == CodeNotLeader && c.now < deadline {
			c.schedule(time.Millisecond, func() { c.submit(log, data, deadline, done) })
		} else {
			done(result)
		}
	}
	if leader := c.findLeader(log); leader != nil {
		leader.drive(func(r *Replica) { r.Propose(slices.Clone(data), deadline, Token{Owner: complete}) })
	} else {
		complete(AppendResult{Code: CodeNotLeader})
	}
}

func (c *testCluster) appendAndWait(data []byte) AppendResult {
	var results []AppendResult
	c.submit(firstLog, data, c.now+clientDeadline, func(result AppendResult) { results = append(results, result) })
	for deadline := c.now + 2*clientDeadline; len(results) == 0 && c.now < deadline; {
		c.runFor(time.Millisecond)
	}
	require.Len(c.t, results, 1)
	return results[0]
}

// load is an open-loop writer.
type load struct {
	counts     map[Code]int
	maxLatency time.Duration
	isStopped  bool
}

func (l *load) resetCounts() {
	l.counts = map[Code]int{}
	l.maxLatency = 0
}

func (l *load) countFailures() (failureCount int) {
	for code, count := range l.counts {
		if code != CodeOK {
			failureCount += count
		}
	}
	return failureCount
}

// startLoad appends to the logs [first, first+logCount) in turn.
func (c *testCluster) startLoad(first ids.LogID, logCount, appendsPerSecond int) *load {
	l := &load{}
	data := encodeAppend(sequencer.Header{}, make([]byte, recordBytes))
	turn := 0
	l.resetCounts()
	c.repeat(time.Second/time.Duration(appendsPerSecond), func() bool {
		if l.isStopped {
			return false
		}
		startTime := c.now
		turn++
		c.submit(first+ids.LogID(turn%logCount), data, startTime+clientDeadline, func(result AppendResult) {
			l.counts[result.Code]++
			if result.Code == CodeOK {
				l.maxLatency = max(l.maxLatency, c.now-startTime)
			}
		})
		return true
	})
	return l
}

// requireConvergence stops the loads and checks that all voters end equal, idle and within the limits.
func (c *testCluster) requireConvergence(loads ...*load) {
	for _, l := range loads {
		l.isStopped = true
	}
	c.runFor(20 * time.Second)
	for _, first := range c.nodes[0].members {
		leader := c.findLeader(first.log)
		require.NotNil(c.t, leader)
		status := leader.replica.Status()
		require.True(c.t, status.ToleratesVoterLoss(time.Second))
		for _, id := range status.Configuration.Voters {
			member := c.getMember(id.Node(), first.log)
			require.Equal(c.t, status.CommitIndex, member.checkpoint.Index, "log=%d replica=%v", first.log, id)
			require.Equal(c.t, leader.checkpoint.Sequencer, member.checkpoint.Sequencer, "log=%d replica=%v",
				first.log, id)
			require.Empty(c.t, member.entries, "log=%d replica=%v retains WAL entries", first.log, id)
			if member.replica.state.KeyCount() == 0 && c.settings.Retention.MaxAge == 0 {
				idleDeadline := NoDeadline
				if member.replica.isLeader() && member.replica.state.IsSegmentOpen() {
					idleDeadline = sequencer.DefaultSegmentAge
				}
				require.GreaterOrEqual(c.t, member.replica.NextDeadline(), idleDeadline, "log=%d replica=%v is not idle", first.log, id)
			}
		}
	}
	for _, node := range c.nodes {
		require.True(c.t, node.pool.PeakReplicaBacklog().Fits(c.limits.ReplicaBacklog), "node=%d", node.id)
		require.True(c.t, node.peakBacklog.Fits(c.limits.NodeBacklog), "node=%d peakBacklog=%v",
			node.id, node.peakBacklog)
		require.LessOrEqual(c.t, node.peakCacheBytes, c.limits.EntryCacheBytes, "node=%d", node.id)
	}
}
