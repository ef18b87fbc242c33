package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/sys/goruntime"
)

// This file drives three nodes in virtual time as their shards would. A message takes one step and a WAL write two.

const (
	stepDuration       = 500 * time.Microsecond
	stepsPerTimer      = 8
	timerSlotCount     = 4096
	benchmarkWarmUp    = 2 * time.Second
	copiesPerAppend    = 8
	copyBufferBytes    = 256 << 20
	benchmarkHeapBytes = 2 << 30
	benchmarkZipf      = 0.8
	benchmarkTimeout   = time.Minute
)

type benchmarkCluster struct {
	step                                  int
	nodes                                 [3]*benchmarkNode
	appendCount, messageCount, flushCount int
}

type benchmarkNode struct {
	cluster *benchmarkCluster
	members []*benchmarkMember
	// inbound holds the encoded messages of even and odd steps.
	inbound     [2][]byte
	messages    []raft.Message
	scratch     raft.Scratch
	deltaBuffer credit.DeltaBuffer
	pool        *credit.Pool
	proposals   []benchmarkProposal
	// writers holds the members that wrote in each of the last steps.
	writers                             [3][]*benchmarkMember
	applying, checkpointing, due, dirty []*benchmarkMember
	timers                              [timerSlotCount][]*benchmarkMember
}

type benchmarkProposal struct {
	member *benchmarkMember
	data   []byte
}

var benchmarkReport health.Report

type benchmarkMember struct {
	Host
	node                 *benchmarkNode
	replica              *Replica
	isDirty              bool
	timerSlot, writeStep int
	appliedIndex         uint64
}

func (m *benchmarkMember) Now() time.Duration {
	return time.Duration(m.node.cluster.step) * stepDuration
}

func (m *benchmarkMember) WallClock() int64                     { return int64(m.Now()) }
func (m *benchmarkMember) GetDistance(ids.NodeID) time.Duration { return 0 }

func (m *benchmarkMember) GetLinkDelay(ids.NodeID) time.Duration { return 0 }
func (m *benchmarkMember) GetHealth(ids.NodeID) *health.Report   { return &benchmarkReport }
func (m *benchmarkMember) IsCongested(ids.NodeID, bool) bool     { return false }
func (m *benchmarkMember) WriteEntries([]raft.Entry) uint64      { return m.trackWrite() }
func (m *benchmarkMember) WriteHardState(raft.HardState) uint64  { return m.trackWrite() }
func (m *benchmarkMember) ReleaseEntries(uint64)                 {}
func (m *benchmarkMember) Notify(Event)                          {}

func (m *benchmarkMember) Send(message *raft.Message) {
	c := m.node.cluster
	inbound := &c.nodes[message.To.Node()-1].inbound[(c.step+1)%2]
	*inbound = raft.AppendMessage(*inbound, message)
	c.messageCount++
}

func (m *benchmarkMember) Apply(task checkpoint.ApplyTask) {
	m.appliedIndex = task.Entries[len(task.Entries)-1].Index
	m.node.applying = append(m.node.applying, m)
}

func (m *benchmarkMember) RequestCheckpoint(bool) {
	m.node.checkpointing = append(m.node.checkpointing, m)
}

func (m *benchmarkMember) CompleteAppend(_ Token, result AppendResult) {
	if result.Result.Outcome != sequencer.OutcomeStored {
		panic(fmt.Sprintf("append failed: result=%+v", result))
	}
	m.node.cluster.appendCount++
}

func (m *benchmarkMember) trackWrite() uint64 {
	step := m.node.cluster.step
	if m.writeStep != step {
		m.writeStep, m.node.writers[step%3] = step, append(m.node.writers[step%3], m)
	}
	return uint64(step)
}

func (m *benchmarkMember) markDirty() *Replica {
	if !m.isDirty {
		m.isDirty, m.node.dirty = true, append(m.node.dirty, m)
	}
	return m.replica
}

// scheduleTimer never postpones a timer, like a shard.
func (m *benchmarkMember) scheduleTimer() {
	deadline := m.replica.NextDeadline()
	slot := int(max(deadline, m.Now())/(stepsPerTimer*stepDuration)) + 1
	if deadline != NoDeadline && (m.timerSlot == 0 || slot < m.timerSlot) {
		m.timerSlot, m.node.timers[slot%timerSlotCount] = slot, append(m.node.timers[slot%timerSlotCount], m)
	}
}

func drainMembers(members *[]*benchmarkMember, visit func(m *benchmarkMember)) {
	for _, m := range *members {
		visit(m)
	}
	*members = (*members)[:0]
}

func (n *benchmarkNode) decodeMessages() {
	inbound := &n.inbound[n.cluster.step%2]
	n.messages, _ = raft.DecodeMessages(*inbound, n.messages[:0])
	*inbound = (*inbound)[:0]
}

func (n *benchmarkNode) prefetchReplicas() {
	step := n.cluster.step
	for _, members := range [...][]*benchmarkMember{n.writers[(step+1)%3], n.applying, n.checkpointing, n.due} {
		for _, m := range members {
			m.markDirty()
		}
	}
	for i := range n.messages {
		n.members[n.messages[i].Log-firstLog].markDirty()
	}
	for _, p := range n.proposals {
		p.member.markDirty()
	}
	for depth := range PrefetchDepth {
		for _, m := range n.dirty {
			m.replica.Prefetch(depth)
		}
	}
}

func (n *benchmarkNode) runIteration() {
	step := n.cluster.step
	slot := step / stepsPerTimer
	drainMembers(&n.timers[slot%timerSlotCount], func(m *benchmarkMember) {
		if m.timerSlot == slot {
			m.timerSlot, n.due = 0, append(n.due, m)
		}
	})
	n.prefetchReplicas()
	drainMembers(&n.writers[(step+1)%3], func(m *benchmarkMember) { m.markDirty().OnDurable(uint64(step - 2)) })
	drainMembers(&n.applying, func(m *benchmarkMember) { m.markDirty().OnApplied(m.appliedIndex) })
	drainMembers(&n.checkpointing, func(m *benchmarkMember) { m.markDirty().OnCheckpoint(m.appliedIndex) })
	for i := range n.messages {
		n.members[n.messages[i].Log-firstLog].markDirty().Step(&n.messages[i])
	}
	for _, p := range n.proposals {
		p.member.markDirty().Propose(p.data, p.member.Now()+benchmarkTimeout, Token{})
	}
	n.proposals = n.proposals[:0]
	drainMembers(&n.due, func(m *benchmarkMember) { m.replica.Tick() })
	n.cluster.flushCount += len(n.dirty)
	drainMembers(&n.dirty, func(m *benchmarkMember) {
		m.isDirty = false
		m.replica.Flush()
		m.scheduleTimer()
	})
	n.deltaBuffer.Publish(n.pool)
}

// runStep returns the CPU time of the calling thread in the codec and in the replicas.
func (c *benchmarkCluster) runStep() (decodeTime, replicaTime time.Duration) {
	c.step++
	for _, n := range c.nodes {
		startTime := readThreadCPUTime()
		n.decodeMessages()
		decodedTime := readThreadCPUTime()
		n.runIteration()
		decodeTime, replicaTime = decodeTime+decodedTime-startTime, replicaTime+readThreadCPUTime()-decodedTime
	}
	return decodeTime, replicaTime
}

func readThreadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value)
	return time.Duration(value.Nano())
}

// startBenchmarkCluster returns after node i%3 has become the leader of log i.
func startBenchmarkCluster(t testing.TB, logCount int) *benchmarkCluster {
	c := &benchmarkCluster{step: 2}
	for position := range c.nodes {
		limits := credit.NewLimits(budget.DefaultMemoryBytes)
		n := &benchmarkNode{cluster: c, pool: credit.NewPool(limits)}
		cache := entrycache.New(limits.EntryCacheBytes)
		c.nodes[position] = n
		for i := range logCount {
			m := &benchmarkMember{node: n}
			voters := createReplicaIDs(ids.NodeID(i%3+1), ids.NodeID((i+1)%3+1), ids.NodeID((i+2)%3+1))
			var err error
			m.replica, err = New(Config{
				Log: firstLog + ids.LogID(i), ID: ids.NewReplicaID(ids.NodeID(position+1),
					1), Pool: n.pool, Cache: cache, DeltaBuffer: &n.deltaBuffer, Scratch: &n.scratch,
				Checkpoint: checkpoint.Checkpoint{Configuration: raft.Configuration{Voters: voters}},
			}, m)
			require.NoError(t, err)
			n.members = append(n.members, m)
			m.markDirty()
		}
	}
	for range time.Second / stepDuration {
		c.runStep()
	}
	return c
}

// benchmarkLoad is one producer per log.
type benchmarkLoad struct {
	cluster           *benchmarkCluster
	random            *rand.Rand
	cumulativeWeights []float64
	sequences         []uint64
	body              []byte
	appendsPerStep    int
}

func newBenchmarkLoad(c *benchmarkCluster, appendsPerSecond, valueBytes int) *benchmarkLoad {
	logCount := len(c.nodes[0].members)
	l := &benchmarkLoad{
		cluster: c, random: rand.New(rand.NewPCG(1, 1)), sequences: make([]uint64, logCount),
		body: record.Append(nil, record.Record{Value: make([]byte,
			valueBytes)}), appendsPerStep: appendsPerSecond / int(time.Second/stepDuration),
	}
	totalWeight := 0.0
	for rank := range logCount {
		totalWeight += math.Pow(float64(rank+1), -benchmarkZipf)
		l.cumulativeWeights = append(l.cumulativeWeights, totalWeight)
	}
	return l
}

func (l *benchmarkLoad) queueProposals() {
	for range l.appendsPerStep {
		i, _ := slices.BinarySearch(l.cumulativeWeights, l.random.Float64()*l.cumulativeWeights[len(l.sequences)-1])
		n := l.cluster.nodes[i%3]
		// Each append has one record, so the committed ones end at the next offset.
		producer := sequencer.Producer{ID: 1, Sequence: l.sequences[i], FirstUnacknowledged: n.members[i].replica.state.NextOffset()}
		l.sequences[i]++
		n.proposals = append(n.proposals, benchmarkProposal{
			n.members[i], encodeAppend(sequencer.Header{Producer: producer}, l.body),
		})
	}
}

// BenchmarkAppendPath reports the CPU time, messages and flushes of one append, summed over its three replicas. One
// operation is one step of virtual time; use -benchtime 10000x. Unmeasured copies stand for the WAL, the store and
// the sockets, which evict the replicas from the CPU's caches.
func BenchmarkAppendPath(b *testing.B) {
	goruntime.Configure(benchmarkHeapBytes)
	copyBuffer := make([]byte, copyBufferBytes)
	for _, shape := range []struct{ logCount, appendsPerSecond, valueBytes int }{
		{2000, 40_000, 1024}, {2000, 200_000, 1024}, {2000, 200_000, 100}, {48, 200_000, 1024}, {1, 200_000, 1024},
	} {
		b.Run(fmt.Sprintf("logs=%d/rate=%d/bytes=%d", shape.logCount, shape.appendsPerSecond, shape.valueBytes), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			c := startBenchmarkCluster(b, shape.logCount)
			load := newBenchmarkLoad(c, shape.appendsPerSecond, shape.valueBytes)
			for range benchmarkWarmUp / stepDuration {
				load.queueProposals()
				c.runStep()
			}
			c.appendCount = 0
			c.messageCount = 0
			c.flushCount = 0
			var decodeTime, replicaTime time.Duration
			copyBytes := copiesPerAppend * load.appendsPerStep * shape.valueBytes
			for b.Loop() {
				load.queueProposals()
				stepDecodeTime, stepReplicaTime := c.runStep()
				decodeTime += stepDecodeTime
				replicaTime += stepReplicaTime
				for offset, end := c.step*copyBytes, (c.step+1)*copyBytes; offset < end; offset += 64 {
					copyBuffer[offset%copyBufferBytes]++
				}
			}
			appendCount := float64(c.appendCount)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(replicaTime)/appendCount, "replica-ns/append")
			b.ReportMetric(float64(decodeTime)/appendCount, "decode-ns/append")
			b.ReportMetric(float64(c.messageCount)/appendCount, "messages/append")
			b.ReportMetric(float64(c.flushCount)/appendCount, "flushes/append")
		})
	}
}

func (m *benchmarkMember) SearchTrim(sequencer.TrimSearch) {}

func (m *benchmarkMember) GetFirstStoredOffset() uint64 { return 0 }

func (m *benchmarkMember) IsStoreLost() bool { return false }

func (m *benchmarkMember) ClusterVersion() ids.ClusterVersion { return ids.MaxClusterVersion }
