package liveness

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

// Timing holds the detector's durations. A zero field takes its default.
type Timing struct {
	// Interval is the time between heartbeats. The default is 100 ms.
	Interval time.Duration
	// SuspectTimeout is the silence after which a peer is suspected. The default is 600 ms.
	SuspectTimeout time.Duration
	// ShardStallLimit is the Health.ShardStall at which a peer is suspected. The default is 700 ms.
	ShardStallLimit time.Duration
	// FsyncDelayLimit is the Health.FsyncDelay at which a peer is suspected. The default is 2 s: a leader
	// with a slow disk transfers its logs much earlier, and a slow follower may be needed for a quorum.
	FsyncDelayLimit time.Duration
}

func (t Timing) withDefaults() Timing {
	return Timing{
		Interval:        cmp.Or(t.Interval, 100*time.Millisecond),
		SuspectTimeout:  cmp.Or(t.SuspectTimeout, 600*time.Millisecond),
		ShardStallLimit: cmp.Or(t.ShardStallLimit, 700*time.Millisecond),
		FsyncDelayLimit: cmp.Or(t.FsyncDelayLimit, 2*time.Second),
	}
}

// Config configures a Monitor. The callbacks run on the monitor's goroutine and must not block.
type Config struct {
	Transport *transport.Transport
	// LocalHealth returns this node's health. It is called once per interval.
	LocalHealth func() Health
	// OnChange is called when a peer becomes alive or suspected. A restart of a peer is reported by the
	// transport, as a link reset.
	OnChange func(peer ids.NodeID, status PeerStatus)
	Timing   Timing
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
	detector detector
	samples  []transport.PeerSample
	payload  []byte
}

// Start returns a running Monitor. It begins to send and to judge once the transport is ready.
func Start(config Config) *Monitor {
	config.Timing = config.Timing.withDefaults()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{
		config: config, cancel: cancel, done: make(chan struct{}),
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
		m.detector.advanceTime(now.Sub(previous))
		previous = now
		local := m.config.LocalHealth()
		m.samples = m.config.Transport.SamplePeers(m.samples[:0])
		for _, sample := range m.samples {
			m.detector.observeSample(sample)
			m.sendHeartbeats(sample, local)
		}
		m.publishStatuses(m.detector.updateStatuses(local))
		select {
		case <-pace.AfterAligned(m.config.Timing.Interval):
		case <-m.config.Transport.Refusals():
		case <-ctx.Done():
			return
		}
	}
}

// sendHeartbeats sends on both lanes to one peer, and replaces the connections that no longer deliver.
func (m *Monitor) sendHeartbeats(sample transport.PeerSample, local Health) {
	beat := heartbeat{Echo: sample.Activity, Health: local}
	m.payload = beat.appendTo(m.payload[:0])
	m.config.Transport.SendHeartbeat(sample.Node, transport.LaneControl, m.payload)
	m.config.Transport.SendHeartbeat(sample.Node, transport.LaneReplication, nil)
	for lane := range transport.Lane(transport.LaneCount) {
		if minAge, reset := m.detector.findResetAge(sample.Node, lane); reset {
			m.config.Transport.ResetLane(sample.Node, lane, minAge)
		}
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
