package liveness

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// Timing holds the detector's durations. A zero field takes its default.
type Timing struct {
	// Interval is the longest time between the heartbeats of one lane. The default is 100 ms.
	Interval time.Duration
	// SuspectTimeout is the silence after which a peer is suspected. The default is 600 ms.
	SuspectTimeout time.Duration
	// ShardStallLimit is the health.Report.ShardStall at which a peer is suspected. The default is 700 ms.
	ShardStallLimit time.Duration
}

func (t Timing) withDefaults() Timing {
	return Timing{
		Interval:        cmp.Or(t.Interval, 100*time.Millisecond),
		SuspectTimeout:  cmp.Or(t.SuspectTimeout, 600*time.Millisecond),
		ShardStallLimit: cmp.Or(t.ShardStallLimit, 700*time.Millisecond),
	}
}

// Config configures a Monitor. The callbacks run on the monitor's goroutine and must not block.
type Config struct {
	Node      ids.NodeID
	Transport *transport.Transport
	// LocalHealth returns this node's measurements, and OnHealth receives the verdicts on it and on its live peers.
	// Both are called twice per interval.
	LocalHealth func() health.Report
	OnHealth    func(health.Table)
	// OnChange is called when a peer becomes alive or suspected. A restart of a peer is reported by the
	// transport, as a link reset.
	OnChange func(peer ids.NodeID, status PeerStatus)
	// GetZone, if not nil, returns the zone of a node, which may be empty.
	GetZone func(ids.NodeID) string
	Timing  Timing
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Monitor exchanges heartbeats with every peer of a transport.
type Monitor struct {
	config   Config
	statuses atomic.Pointer[map[ids.NodeID]PeerStatus]
	cancel   context.CancelFunc
	done     chan struct{}

	// Owned by the monitor's goroutine.
	detector     detector
	samples      []transport.PeerSample
	payload      []byte
	classifier   health.Classifier
	observations []health.Observation
	// lane carries the heartbeats of the next step.
	lane transport.Lane
}

// drawStepDelay returns 80 to 100% of one lane's part of Interval. Probes with a fixed period could all arrive in the
// short time for which a peer runs in each period of its CPU quota, and would then measure no delay.
func (t Timing) drawStepDelay() time.Duration {
	maxDelay := t.Interval / transport.LaneCount
	return maxDelay - rand.N(maxDelay/5)
}

// Start returns a running Monitor. It begins to send and to judge once the transport is ready.
func Start(config Config) *Monitor {
	config.Timing = config.Timing.withDefaults()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{
		config: config, cancel: cancel, done: make(chan struct{}), classifier: health.Classifier{Node: config.Node},
		detector: detector{timing: config.Timing, peers: make(map[ids.NodeID]*peerState)},
	}
	m.statuses.Store(&map[ids.NodeID]PeerStatus{})
	go m.run(ctx)
	return m
}

// Peer returns the status of one node.
func (m *Monitor) Peer(node ids.NodeID) PeerStatus { return m.Peers()[node] }

// Peers returns the status of every node that is or just was a peer. The map must not be modified.
func (m *Monitor) Peers() map[ids.NodeID]PeerStatus { return *m.statuses.Load() }

// Close stops the monitor and waits for a running callback to return.
func (m *Monitor) Close() {
	m.cancel()
	<-m.done
}

func (m *Monitor) run(ctx context.Context) {
	defer close(m.done)
	if m.config.Transport.WaitReady(ctx) != nil {
		return
	}
	for previous := time.Now(); ; {
		now := time.Now()
		delay := m.runStep(now.Sub(previous))
		previous = now
		select {
		case <-time.After(delay):
		case <-m.config.Transport.Refusals():
		case <-ctx.Done():
			return
		}
	}
}

// runStep judges the peers, and sends on one lane. The lanes take turns, which halves the silence of an idle peer.
// runStep returns the time until the next step.
func (m *Monitor) runStep(elapsed time.Duration) time.Duration {
	startTime := m.detector.runningTime
	m.detector.advanceTime(elapsed)
	local := m.config.LocalHealth()
	m.samples = m.config.Transport.SamplePeers(m.samples[:0])
	for _, sample := range m.samples {
		m.detector.observeSample(sample)
	}
	changed := m.detector.updateStatuses(local)
	m.observations = m.detector.appendObservations(m.observations[:0])
	m.findRemoteZones()
	table := m.classifier.Classify(m.detector.runningTime-startTime, local, m.observations)
	m.config.OnHealth(table)
	m.publishStatuses(changed)
	for _, sample := range m.samples {
		m.sendHeartbeat(sample, table[m.config.Node])
	}
	m.lane = (m.lane + 1) % transport.LaneCount
	return m.classifier.LimitDelay(m.config.Timing.drawStepDelay(), local, m.observations)
}

func (m *Monitor) findRemoteZones() {
	if m.config.GetZone == nil {
		return
	}
	localZone := m.config.GetZone(m.config.Node)
	for i := range m.observations {
		if zone := m.config.GetZone(m.observations[i].Node); zone != localZone && localZone != "" {
			m.observations[i].RemoteZone = zone
		}
	}
}

// sendHeartbeat sends to one peer on the current lane, and replaces its connection if that no longer delivers.
func (m *Monitor) sendHeartbeat(sample transport.PeerSample, local health.Report) {
	if m.lane == transport.LaneControl {
		beat := heartbeat{Echo: sample.Activity, Health: local}
		m.payload = beat.appendTo(m.payload[:0])
		m.config.Transport.SendHeartbeat(sample.Node, m.payload)
	} else {
		m.config.Transport.SendProbe(sample.Node)
	}
	if minAge, reset := m.detector.findResetAge(sample.Node, m.lane); reset {
		m.config.Transport.ResetLane(sample.Node, m.lane, minAge)
	}
}

func (m *Monitor) publishStatuses(changed []ids.NodeID) {
	statuses := make(map[ids.NodeID]PeerStatus, len(m.detector.peers))
	for node, p := range m.detector.peers {
		statuses[node] = p.status
	}
	m.statuses.Store(&statuses)
	for _, node := range changed {
		status := statuses[node]
		m.config.OnChange(node, status)
		if status.IsSuspected() {
			m.config.Logger.Warn("peer suspected", "peer", node, "cause", status.Cause)
		} else {
			m.config.Logger.Info("peer alive", "peer", node)
		}
	}
}
