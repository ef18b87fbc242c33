package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// peer is the state of the connections with one other node.
type peer struct {
	id     ids.NodeID
	ctx    context.Context
	cancel context.CancelFunc
	links  [LaneCount]*link

	// configuredAddress comes from SetPeers and advertisedAddress from the peer's latest handshake. At
	// least one is set. Each failed dial of the control lane switches to the other.
	configuredAddress, advertisedAddress atomic.Pointer[string]
	useAdvertised                        atomic.Bool

	// requiresNewProtocol means that the last reply to a hello of this node had protocolVersion.
	requiresNewProtocol atomic.Bool

	configured atomic.Bool
	bootEpoch  atomic.Uint64
	refused    atomic.Bool
	heartbeat  atomic.Pointer[[]byte]
	inbound    [LaneCount]atomic.Pointer[connection]
	activity   [LaneCount]atomic.Uint64
	delivering [LaneCount]atomic.Int32

	// roundTrip is a time.Duration; see MeasureRoundTrips.
	roundTrip atomic.Int64
	prober    prober

	admittedAt time.Time // guarded by Transport.mutex
}

func (t *Transport) newPeer(id ids.NodeID) *peer {
	p := &peer{id: id, prober: prober{origin: time.Now()}}
	p.ctx, p.cancel = context.WithCancel(t.ctx)
	for lane := range Lane(LaneCount) {
		p.links[lane] = &link{
			transport: t, peer: p, lane: lane,
			queued: make(chan struct{}, 1), dialRequested: make(chan struct{}, 1), offered: make(chan struct{}, 1),
		}
	}
	return p
}

func (p *peer) startLinks() {
	for _, l := range p.links {
		l.transport.goroutines.Go(l.run)
	}
}

func (p *peer) selectAddress() string {
	configured := p.configuredAddress.Load()
	advertised := p.advertisedAddress.Load()
	if configured == nil || (advertised != nil && p.useAdvertised.Load()) {
		return *advertised
	}
	return *configured
}

// requestDial ends the retry delay of the disconnected lanes.
func (p *peer) requestDial() {
	for _, l := range p.links {
		notify(l.dialRequested)
	}
}

// PeerSample is what the transport has observed of one peer. Package liveness compares successive samples.
type PeerSample struct {
	Node ids.NodeID
	// BootEpoch identifies the peer's process. It is zero until the peer has connected.
	BootEpoch uint64
	// Activity holds a counter per lane that changes whenever bytes arrive, and also while the Handler is
	// applying backpressure to the lane. It is zero until then.
	Activity [LaneCount]uint64
	// Heartbeat is the latest payload of the peer's SendHeartbeat, or nil. It must not be modified.
	Heartbeat []byte
	// IsHeartbeatHeld says that the Handler is blocking the control lane, so that newer heartbeats may be unread.
	IsHeartbeatHeld bool
	// Refused says that the last dial proved that the peer is not running at its address.
	Refused bool
	// RoundTrip is that of the latest answered probe, and ProbeEcho changes with each. Both are 0 until the first.
	RoundTrip time.Duration
	ProbeEcho uint64
	// MinRoundTrip is the lowest of the last four answered probes, or 0.
	MinRoundTrip time.Duration
}

// SamplePeers appends a sample of every peer to samples.
func (t *Transport) SamplePeers(samples []PeerSample) []PeerSample {
	for _, p := range *t.peers.Load() {
		sample := PeerSample{Node: p.id, BootEpoch: p.bootEpoch.Load(), Refused: p.refused.Load()}
		p.prober.fillSample(&sample)
		if heartbeat := p.heartbeat.Load(); heartbeat != nil {
			sample.Heartbeat = *heartbeat
		}
		for lane := range LaneCount {
			if p.delivering[lane].Load() > 0 {
				p.activity[lane].Add(1)
				sample.IsHeartbeatHeld = sample.IsHeartbeatHeld || Lane(lane) == LaneControl
			}
			sample.Activity[lane] = p.activity[lane].Load()
		}
		samples = append(samples, sample)
	}
	return samples
}

// Refusals is signalled when PeerSample.Refused becomes true for some peer. It has one consumer.
func (t *Transport) Refusals() <-chan struct{} { return t.refusals }

// SendHeartbeat queues payload on LaneControl without blocking. It becomes the peer's PeerSample.Heartbeat.
func (t *Transport) SendHeartbeat(to ids.NodeID, payload []byte) {
	if p := t.findPeer(to); p != nil {
		p.links[LaneControl].enqueue(appendFrame(t.encodePositionFrame(), frameHeartbeat, payload))
	}
}

// ResetLane closes the outbound connection of a lane, which is then dialed again, unless the connection is
// younger than minAge.
func (t *Transport) ResetLane(to ids.NodeID, lane Lane, minAge time.Duration) {
	if p := t.findPeer(to); p != nil {
		p.links[lane].closeIfOlder(minAge)
	}
}

// IsCongested reports whether a sender of entries should wait for the replication lane to a peer. Entries
// that are already committed yield first, so that a catch-up leaves the queue short for new appends.
func (t *Transport) IsCongested(to ids.NodeID, isCatchUp bool) bool {
	queuedBytes := t.QueuedBytes(to)
	thresholdBytes := t.computeQueueLimit(LaneReplication, queuedBytes) / 2
	if isCatchUp {
		thresholdBytes /= 2
	}
	return queuedBytes > thresholdBytes
}

// QueuedBytes returns the unsent bytes on the replication lane to a peer. Frames that would take it past
// Config.QueueLimitBytes are dropped.
func (t *Transport) QueuedBytes(to ids.NodeID) int {
	if p := t.findPeer(to); p != nil {
		return p.links[LaneReplication].getQueuedBytes()
	}
	return 0
}
