package transport

// This file measures the round trip of the replication lane. Its heartbeats wait behind entries, in this process, in
// the kernel and in the network, so they take as long as replication does.

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// probe is the payload of a heartbeat on LaneReplication.
type probe struct {
	// SendTime is above 0, on the sender's monotonic clock.
	SendTime time.Duration
	// EchoedTime is the SendTime of the last probe that the sender received, or 0, and EchoDelay the time since then.
	EchoedTime, EchoDelay time.Duration
}

// prober exchanges probes with one peer. It is goroutine-safe.
type prober struct {
	origin time.Time

	mutex       sync.Mutex
	received    probe
	receiveTime time.Duration
	// roundTrips has the newest first.
	roundTrips [4]time.Duration
}

func (p *prober) readClock() time.Duration { return time.Since(p.origin) + 1 }

func (p *prober) encodeProbe() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	// binary.Append fails only for types without a fixed size.
	payload, _ := binary.Append(nil, binary.LittleEndian, probe{now, p.received.SendTime, now - p.receiveTime})
	return payload
}

func (p *prober) handleProbe(payload []byte) {
	var received probe
	if _, err := binary.Decode(payload, binary.LittleEndian, &received); err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.received = received
	p.receiveTime = p.readClock()
	// An echo for an earlier process of this node has a time beyond this clock.
	if roundTrip := p.receiveTime - received.EchoedTime - received.EchoDelay; received.EchoedTime > 0 && roundTrip > 0 {
		copy(p.roundTrips[1:], p.roundTrips[:])
		p.roundTrips[0] = roundTrip
	}
}

func (p *prober) fillSample(sample *PeerSample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample.RoundTrip = p.roundTrips[0]
	sample.MinRoundTrip = slices.Min(p.roundTrips[:])
	sample.ProbeEcho = uint64(p.received.EchoedTime)
}

// SendProbe queues a heartbeat on LaneReplication without blocking. It updates the peer's PeerSample.RoundTrip.
func (t *Transport) SendProbe(to ids.NodeID) {
	if p := t.findPeer(to); p != nil {
		p.links[LaneReplication].enqueue(appendFrame(nil, frameHeartbeat, p.prober.encodeProbe()))
	}
}
