package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// settleDuration exceeds the longest pause, stall and message delay.
	settleDuration = 3 * time.Second
	// progressTimeout is the time within which appends must resume once the cluster is healthy.
	progressTimeout = 5 * time.Second
	// quiescenceTimeout covers membership changes, catch-up, key expiry and retention.
	quiescenceTimeout = 60 * time.Second
	maxEventCount     = 2_000_000
	maxPayloadBytes   = 400
)

// Counters counts how often a run reached each notable state.
type Counters map[string]int

// Result is the outcome of one run.
type Result struct {
	// Err describes the first violated property.
	Err error
	// Fingerprint hashes every message and its time.
	Fingerprint uint64
	Counters    Counters
}

// violation is the panic value of a failed check.
type violation string

// parameters is the part of a run that the seed fixes at the start.
type parameters struct {
	nodeCount, logCount, voterCount int
	faultDuration, faultInterval    time.Duration
	requestInterval                 time.Duration
	networkDelay, fsyncDelay        time.Duration
	// batchProbability is the chance that a Flush waits for further inputs.
	batchProbability float64
	// triggerProbability is the chance of a fault right after an election, a vote or a configuration change.
	triggerProbability float64
	// fetchProbability is the chance that an attempt to fetch missing records is made while faults occur.
	fetchProbability float64
	// reorders lifts the order of each connection, and reportsLoss reports a loss before the faults stop.
	reorders, reportsLoss, encodes bool
	limits                         credit.Limits
	options                        raft.Options
}

type simulation struct {
	scheduler
	parameters
	random *rand.Rand
	trace  io.Writer

	// nodes is indexed by NodeID-1.
	nodes    []*node
	logs     []*logState
	requests []*request
	network  network
	// untracedMembers are the replicas of rollBackDiskWithoutTrace that may not have caught up.
	untracedMembers []*member

	clusterVersion        ids.ClusterVersion
	hasFaults, hasClients bool
	enabledFaults         []fault
	eventCount            int
	fingerprint           uint64
	counters              Counters
}

// Run simulates one seed. If trace is not nil, it receives every message, write and fault.
func Run(seed uint64, trace io.Writer) (result Result) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0x77656972)), trace: trace, counters: Counters{}}
	defer func() {
		s.counters["events"] = s.eventCount
		result = Result{Fingerprint: s.fingerprint, Counters: s.counters}
		switch cause := recover().(type) {
		case nil:
		case violation:
			result.Err = fmt.Errorf("seed=%d time=%v: %s\n%s", seed, s.now, cause, s.describeReplicas())
		default:
			result.Err = fmt.Errorf("seed=%d time=%v: panic: %v\n%s", seed, s.now, cause, debug.Stack())
		}
	}()
	s.chooseParameters()
	s.logf("%+v", s.parameters)
	s.scheduleUpgrade()
	s.createCluster()

	s.hasFaults = true
	s.hasClients = true
	s.startFaults()
	s.runClients()
	s.runUntil(s.faultDuration)

	s.stopFaults()
	s.hasClients = false
	s.runUntil(s.now + settleDuration)
	s.checkRecovery()
	if s.drawBoolean(0.1) {
		s.forceSoleVoter(choose(s, s.logs...))
		s.checkRecovery()
	}
	return result
}

// checkRecovery requires progress, and then silence and convergence.
func (s *simulation) checkRecovery() {
	s.checkProgress()
	s.runUntil(s.now + quiescenceTimeout)
	if len(s.events) > 0 {
		s.failf("quiescence: %d events are pending %v after the last request", len(s.events), quiescenceTimeout)
	}
	s.checkConvergence()
}

func choose[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }

func (s *simulation) drawBoolean(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a duration from 0 to limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) chooseParameters() {
	const ms = time.Millisecond
	s.voterCount = choose(s, 1, 3, 3, 3, 3, 3, 3, 5, 5, 5)
	s.nodeCount, s.logCount = max(s.voterCount, 3)+s.random.IntN(3), choose(s, 1, 1, 2, 4)
	s.faultDuration, s.faultInterval = choose(s, 3000*ms, 6000*ms, 12000*ms), choose(s, 200*ms, 600*ms, 2000*ms)
	s.requestInterval = s.faultDuration / choose[time.Duration](s, 15, 100, 200)
	s.networkDelay, s.fsyncDelay = choose(s, ms/5, 2*ms, 20*ms), choose(s, ms/2, 5*ms, 30*ms)
	s.batchProbability, s.triggerProbability = choose(s, 0, 0.3, 0.9), choose(s, 0, 0.05, 0.3)
	s.fetchProbability = choose(s, 0, 0.3, 1)
	s.reorders, s.reportsLoss, s.encodes = s.drawBoolean(0.4), s.drawBoolean(0.7), s.drawBoolean(0.1)

	backlog := raft.LogSize{Bytes: choose[int64](s, 2<<10, 8<<10, 64<<10), Entries: choose[int64](s, 8, 32, 200)}
	share := choose[int64](s, 3, 6, 64)
	s.limits = credit.NewLimits(budget.DefaultMemoryBytes)
	s.limits.ReplicaBacklog = backlog
	s.limits.NodeBacklog = raft.LogSize{Bytes: backlog.Bytes * share, Entries: backlog.Entries * share}
	s.limits.MaxEntryBytes = maxPayloadBytes + 128
	s.limits.UndurableBytes, s.limits.UncommittedBytes = choose[int64](s, 2<<10, 1<<20), choose[int64](s, 2<<10, 1<<20)
	s.limits.EntryCacheBytes = choose[int64](s, 256, 2<<10, 1<<20)
	s.limits.CheckpointInterval = choose(s, 100*ms, 1000*ms, 5000*ms)
	s.limits.ThrottleWriters = s.drawBoolean(0.1)
	s.options = raft.Options{
		MaxMessageBytes: choose[int64](s, 1, 1<<10, 0), MaxInflightBytes: choose[int64](s, 1, 2<<10, 0),
	}
}

func (s *simulation) createCluster() {
	for range s.nodeCount {
		s.addNode()
	}
	for i := range s.logCount {
		s.createLog(ids.CatalogLog + ids.LogID(i+s.logCount%2))
	}
	for _, n := range s.nodes {
		s.schedule(s.drawDuration(20*time.Millisecond), n.start)
	}
}

func (s *simulation) runUntil(limit time.Duration) {
	for s.runNext(limit) {
		s.pruneUntracedMembers()
		s.eventCount++
		if s.eventCount > maxEventCount {
			s.failf("livelock: more than %d events", maxEventCount)
		}
	}
	s.now = limit
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) logf(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// record counts and traces a notable event.
func (s *simulation) record(name string, subject any) {
	s.counters[name]++
	s.logf("%s: %v", name, subject)
}

func (s *simulation) describeReplicas() string {
	var text strings.Builder
	for _, log := range s.logs {
		fmt.Fprintf(&text, "log=%d committed=%d target=%v\n", log.id, log.getCommitIndex(), log.target)
		for _, m := range log.members {
			if h := m.host; h != nil {
				status := h.replica.Status()
				fmt.Fprintf(&text, "  %v %v term=%d leader=%v rollbackPossible=%t floor=%v configuration=%v first=%d checkpoint=%d applied=%d commit=%d last=%d backlog=%v recovery=%v\n",
					m.id, h.core.Role(), status.Term, status.Leader, h.core.IsRollbackPossible(), status.VoteFloor, status.Configuration, h.core.FirstIndex(),
					status.CheckpointIndex, status.AppliedIndex, status.CommitIndex, status.LastIndex, status.Backlog, h.core.Recovery())
				for _, follower := range h.core.AppendFollowers(nil) {
					fmt.Fprintf(&text, "    %+v\n", follower)
				}
			}
		}
	}
	return text.String()
}
