package liveness

import (
	"cmp"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// Cause says why a peer is suspected.
type Cause string

// The causes, in order of precedence.
const (
	CauseNone            Cause = ""
	CauseRefused         Cause = "connection refused"
	CauseSilent          Cause = "no heartbeat"
	CauseOneWay          Cause = "peer receives no heartbeat"
	CauseReplicationLane Cause = "replication connection stalled"
	CauseShardStall      Cause = "shard stalled"
)

// PeerStatus is the current view of one peer. The zero value describes a node about which nothing is known.
type PeerStatus struct {
	// Alive says that the peer answers. A new peer is neither alive nor suspected for up to one timeout.
	Alive bool
	// Cause is why the peer is suspected, or CauseNone.
	Cause Cause
	// BootEpoch identifies the peer's process.
	BootEpoch uint64
	// Distance is the lowest round trip to the peer, or 0 before the first.
	Distance time.Duration
	// LinkDelay is how long the probes have been waiting behind data that still flows. It is 0 below Timing.SuspectTimeout.
	LinkDelay time.Duration
}

// IsSuspected reports whether the peer is believed to be unusable.
func (s PeerStatus) IsSuspected() bool { return s.Cause != CauseNone }

// progressCounter records when a counter last changed.
type progressCounter struct {
	value     uint64
	changedAt time.Duration
}

// observe records value. Zero is the value of a counter that has seen nothing, so it is never progress.
func (c *progressCounter) observe(value uint64, now time.Duration) {
	if value != 0 && value != c.value {
		c.value = value
		c.changedAt = now
	}
}

// peerState is the evidence about one peer. Its times are detector.runningTime values.
type peerState struct {
	status           PeerStatus
	received, echoed [transport.LaneCount]progressCounter
	probeEcho        progressCounter
	observation      health.Observation
	refused          bool
	// healthyAt is when the peer last reported no stall, and sampledAt when the transport last listed it.
	healthyAt, sampledAt time.Duration
}

// detector turns samples of the transport into a PeerStatus per peer.
type detector struct {
	timing      Timing
	runningTime time.Duration
	peers       map[ids.NodeID]*peerState
}

// advanceTime accounts for elapsed monotonic time, of which a pause of this process counts only a little.
func (d *detector) advanceTime(elapsed time.Duration) {
	d.runningTime += min(elapsed, d.timing.Interval)
}

func (d *detector) observeSample(sample transport.PeerSample) {
	now := d.runningTime
	p := d.peers[sample.Node]
	if p == nil {
		p = &peerState{healthyAt: now, observation: health.Observation{Node: sample.Node}}
		for lane := range transport.LaneCount {
			p.received[lane].changedAt, p.echoed[lane].changedAt = now, now
		}
		d.peers[sample.Node] = p
	}
	p.refused = sample.Refused
	p.status.BootEpoch = sample.BootEpoch
	p.sampledAt = now
	beat, valid := decodeHeartbeat(sample.Heartbeat)
	if valid {
		p.observation.Report = beat.Health
		p.observation.HasVerdict = beat.Version >= 2
	}
	p.observation.RoundTrip = sample.RoundTrip
	p.observation.MinRoundTrip = sample.MinRoundTrip
	if sample.RoundTrip > 0 {
		p.observation.BaseRoundTrip = min(cmp.Or(p.observation.BaseRoundTrip, sample.RoundTrip), sample.RoundTrip)
	}
	p.status.Distance = p.observation.BaseRoundTrip
	p.probeEcho.observe(sample.ProbeEcho, now)
	for lane := range transport.LaneCount {
		p.received[lane].observe(sample.Activity[lane], now)
		p.echoed[lane].observe(beat.Echo[lane], now)
		if sample.IsHeartbeatHeld {
			p.echoed[lane].changedAt = now // This node's own overload is no evidence against the peer.
		}
	}
}

// updateStatuses judges every peer and returns those that became alive or suspected. A node that is no
// longer sampled turns silent, so that the followers of its logs campaign, and is then forgotten.
func (d *detector) updateStatuses(local health.Report) (changed []ids.NodeID) {
	for node, p := range d.peers {
		previous := p.status
		if previous.IsSuspected() && d.runningTime-p.sampledAt >= 2*d.timing.SuspectTimeout {
			delete(d.peers, node)
			continue
		}
		p.status.Cause = d.findNetworkCause(p, &local)
		if p.status.Cause == CauseNone {
			p.status.Cause = d.findStallCause(p, local)
		}
		p.status.LinkDelay = 0
		if delay := d.runningTime - p.probeEcho.changedAt; p.probeEcho.value != 0 && !p.status.IsSuspected() &&
			delay >= d.timing.SuspectTimeout+p.status.Distance {
			p.status.LinkDelay = delay
		}
		p.status.Alive = !p.status.IsSuspected() &&
			(previous.IsSuspected() || p.echoed[transport.LaneControl].value != 0)
		if p.status.Alive != previous.Alive || p.status.IsSuspected() != previous.IsSuspected() {
			changed = append(changed, node)
		}
	}
	return changed
}

// appendObservations appends what is known about each peer that is not suspected.
func (d *detector) appendObservations(observations []health.Observation) []health.Observation {
	for _, p := range d.peers {
		if p.status.IsSuspected() {
			continue
		}
		receivedAt := max(p.received[transport.LaneControl].changedAt, p.received[transport.LaneReplication].changedAt)
		answeredAt := receivedAt
		if p.probeEcho.value != 0 && p.observation.HasVerdict {
			// Bytes can arrive from a peer that receives nothing, or whose answers wait in a growing queue.
			echoedAt := max(p.echoed[transport.LaneControl].changedAt, p.probeEcho.changedAt)
			answeredAt = min(answeredAt, echoedAt, p.probeEcho.changedAt+d.timing.Interval)
		}
		p.observation.Silence = d.runningTime - answeredAt
		p.observation.IsSending = receivedAt > answeredAt
		observations = append(observations, p.observation)
	}
	return observations
}

func (d *detector) findNetworkCause(p *peerState, local *health.Report) Cause {
	const control, replication = transport.LaneControl, transport.LaneReplication
	timeout := d.timing.SuspectTimeout + p.status.Distance
	if local.IsStarved && p.observation.Report.IsStarved {
		timeout *= 2 // This exceeds the pause that the classifier then allows.
	}
	switch {
	case p.refused:
		return CauseRefused
	case d.isStale(p.received[control], timeout):
		return CauseSilent
	// An echo passes through one more interval on the peer than a heartbeat does.
	case d.isStale(p.echoed[control], timeout+d.timing.Interval):
		return CauseOneWay
	// The first timeout ends with a new connection, which usually repairs the lane.
	case d.isStale(p.received[replication], 2*timeout), d.isStale(p.echoed[replication], 2*timeout):
		return CauseReplicationLane
	}
	return CauseNone
}

// findStallCause judges the health that a reachable peer reports. A stall does not count while this node
// has one of at least half the limit, because elections between equally slow nodes gain nothing.
func (d *detector) findStallCause(p *peerState, local health.Report) Cause {
	cause := CauseNone
	switch remote := p.observation.Report; {
	case remote.ShardStall >= d.timing.ShardStallLimit && local.ShardStall < d.timing.ShardStallLimit/2:
		cause = CauseShardStall
	default:
		p.healthyAt = d.runningTime
	}
	// The first report of a process that was paused shows a stall that has already ended.
	if d.runningTime-p.healthyAt <= 2*d.timing.Interval {
		return CauseNone
	}
	return cause
}

func (d *detector) isStale(counter progressCounter, timeout time.Duration) bool {
	return d.runningTime-counter.changedAt >= timeout
}

// findResetAge reports whether the outbound connection of lane has stopped delivering, and the age that it
// must have before it is replaced. Dialing again avoids TCP's exponential retransmission delay.
func (d *detector) findResetAge(node ids.NodeID, lane transport.Lane) (minAge time.Duration, reset bool) {
	p := d.peers[node]
	timeout := d.timing.SuspectTimeout + p.status.Distance
	// The echo is evidence about one connection only while the peer's heartbeats arrive. Otherwise the
	// peer is probably paused, and keeping the connection a little longer saves the queued messages.
	if lane == transport.LaneControl || d.isStale(p.echoed[transport.LaneControl], timeout/2) {
		timeout *= 3
	}
	return timeout, d.isStale(p.echoed[lane], timeout)
}
