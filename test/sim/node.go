package sim

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/ids"
)

const overloadQueueDelay = 200 * time.Millisecond

// node is one machine: a process with one shard, a WAL, a clock and a failure detector.
type node struct {
	simulation *simulation
	id         ids.NodeID
	members    []*member

	// isWiped means that the node never starts again.
	isUp, isWiped bool
	bootCount     int
	bootTime      time.Duration
	// While isPaused, the process's events wait in deferred.
	isPaused bool
	deferred []func()

	pool        *credit.Pool
	deltaBuffer credit.DeltaBuffer
	cache       *entrycache.Cache
	suspects    [maxNodeCount]bool
	// isDetectorStalled keeps suspects as it is.
	isDetectorStalled bool

	pendingWrites []walWrite
	writeSequence uint64
	// syncingCount is the number of pendingWrites in the running group commit.
	syncingCount int
	// isDamageDue is set by damageLastWrite.
	isDamageDue bool

	extraFsyncDelay, extraApplyDelay, wallClockOffset time.Duration
	isDiskFull, isOverloaded, isLosingPackets         bool
}

func (s *simulation) addNode() *node {
	n := &node{simulation: s, id: ids.NodeID(len(s.nodes) + 1)}
	s.nodes = append(s.nodes, n)
	return n
}

func (n *node) isRunning() bool { return n.isUp && !n.isPaused }

func (n *node) execute(action func()) {
	if n.isPaused {
		n.deferred = append(n.deferred, action)
	} else {
		action()
	}
}

// schedule runs action in the current process after delay, unless the process has crashed by then.
func (n *node) schedule(delay time.Duration, action func()) {
	bootCount := n.bootCount
	n.simulation.schedule(delay, func() {
		if n.isUp && n.bootCount == bootCount {
			n.execute(action)
		}
	})
}

func (n *node) findHost(log ids.LogID) *host {
	if position := slices.IndexFunc(n.members, func(m *member) bool { return m.log.id == log }); position >= 0 {
		return n.members[position].host
	}
	return nil
}

// notifyHosts passes an event about peer to the replicas that have asked for that node's events.
func (n *node) notifyHosts(peer *node, notify func(*host)) {
	for _, m := range n.members {
		if h := m.host; h != nil && slices.Contains(h.peerNodes, peer.id) {
			notify(h)
			h.requestFlush()
		}
	}
}

func (n *node) start() {
	if n.isUp || n.isWiped {
		return
	}
	s := n.simulation
	s.logf("start node=%d", n.id)
	n.isUp = true
	n.bootTime = s.now
	n.suspects = [maxNodeCount]bool{}
	n.bootCount++
	n.deltaBuffer = credit.DeltaBuffer{}
	n.pool, n.cache = credit.NewPool(s.limits), entrycache.New(s.limits.EntryCacheBytes)
	for _, m := range n.members {
		m.open()
	}
	for _, peer := range s.nodes {
		if peer != n {
			s.noteLoss(peer, n)
		}
	}
	s.scheduleDetection()
}

func (n *node) crash() {
	if !n.isUp {
		return
	}
	s := n.simulation
	s.record("crash", n.id)
	n.loseUnsyncedWrites()
	n.isUp = false
	n.isPaused = false
	n.deferred = nil
	for _, m := range n.members {
		m.host = nil
	}
	s.scheduleDetection()
}

func (n *node) resume() {
	deferred := n.deferred
	n.isPaused = false
	n.deferred = nil
	for _, action := range deferred {
		action()
	}
	n.simulation.scheduleDetection()
}

// getHealth returns the verdict that follows from the node's faults.
func (n *node) getHealth() health.Report {
	report := health.Report{State: health.Degraded, IsDiskFull: n.isDiskFull}
	if n.isOverloaded {
		report.QueueDelay = overloadQueueDelay
	}
	switch {
	case n.isDiskFull:
		report.Cause = health.CauseDiskSpace
	case n.extraFsyncDelay > 0:
		report.Cause = health.CauseFsync
	case n.isLosingPackets:
		report.Cause = health.CauseNetwork
	case n.extraApplyDelay >= 2*time.Second, n.pool != nil && n.pool.BacklogPercent() >= 50:
		report.Cause = health.CauseApply
	default:
		report.State = health.Healthy
	}
	return report
}
