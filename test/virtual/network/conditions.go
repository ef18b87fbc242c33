package network

import (
	"math/rand/v2"
	"strings"
	"time"
)

const (
	packetBytes = 1448
	// These are the limits of Linux on the retransmission timeout.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 2 * time.Minute
	// lossProbeDelay and two round trips pass before the first retransmission of a lost packet.
	lossProbeDelay = 4 * time.Millisecond
)

// Conditions are the faults of a directed link or of a host. The zero value has none.
type Conditions struct {
	// Delay and a random part of Jitter are added to Network.BaseDelay.
	Delay, Jitter time.Duration
	// BytesPerSecond is shared by all connections. Zero means no limit.
	BytesPerSecond int64
	// LossPercent of the packets are lost, which delays them and the bytes behind them. It is below 100.
	LossPercent float64
	// IsDropping drops every packet silently. Afterwards a connection resumes at its next retransmission, whose
	// interval has doubled meanwhile.
	IsDropping bool
	// IsHolding keeps the bytes and delivers them when it ends, even if their sender has lost power.
	IsHolding bool
	// IsRefusing fails new connections with ECONNREFUSED.
	IsRefusing bool
	// RefusedPort, if not empty, is IsRefusing for that port alone.
	RefusedPort string
}

// hop is a link, or one direction of a host's interface.
type hop struct {
	Conditions
	// idleTime is when the bytes that have been given to the hop will have passed it.
	idleTime time.Time
}

// route is the sender's interface, the link and the receiver's interface.
type route struct {
	from, to *host
	hops     [3]*hop
}

func (r *route) hasCondition(isSet func(*hop) bool) bool {
	return isSet(r.hops[0]) || isSet(r.hops[1]) || isSet(r.hops[2])
}

func (r *route) isDropping() bool {
	return r.from.isPoweredOff || r.to.isPoweredOff || r.hasCondition(func(h *hop) bool { return h.IsDropping })
}

func (r *route) isHolding() bool { return r.hasCondition(func(h *hop) bool { return h.IsHolding }) }

func (r *route) isRefusing(address socketAddress) bool {
	return r.hasCondition(func(h *hop) bool {
		return h.IsRefusing || strings.HasSuffix(string(address), ":"+h.RefusedPort)
	})
}

func (r *route) sumDelays() time.Duration { return r.hops[0].Delay + r.hops[1].Delay + r.hops[2].Delay }

// reserveRate returns when sizeBytes that are sent at now have passed the slowest hop.
func (r *route) reserveRate(now time.Time, sizeBytes int) time.Time {
	endTime := now
	for _, h := range r.hops {
		if h.BytesPerSecond > 0 {
			duration := time.Duration(sizeBytes) * time.Second / time.Duration(h.BytesPerSecond)
			h.idleTime = selectLater(h.idleTime, now).Add(duration)
			endTime = selectLater(endTime, h.idleTime)
		}
	}
	return endTime
}

// drawExtraDelay returns the delay that jitter and loss add to packetCount consecutive packets.
func (r *route) drawExtraDelay(random *rand.Rand, packetCount int, roundTrip time.Duration,
) (delay time.Duration, lossCount int) {
	for _, h := range r.hops {
		if h.Jitter > 0 {
			delay += time.Duration(random.Int64N(int64(h.Jitter)))
		}
		if h.LossPercent == 0 {
			continue
		}
		var longestDelay time.Duration
		for range packetCount {
			var packetDelay time.Duration
			timeout := lossProbeDelay + 2*roundTrip
			for 100*random.Float64() < h.LossPercent {
				lossCount++
				packetDelay += timeout
				timeout = doubleTimeout(timeout)
			}
			longestDelay = max(longestDelay, packetDelay)
		}
		delay += longestDelay
	}
	return delay, lossCount
}

func doubleTimeout(timeout time.Duration) time.Duration {
	return min(max(2*timeout, minRetransmissionTimeout), maxRetransmissionTimeout)
}

// findRetransmissionTime returns the first retransmission, not before now, of a packet that was dropped at dropTime.
func findRetransmissionTime(dropTime, now time.Time) time.Time {
	sendTime := dropTime
	for timeout := minRetransmissionTimeout; sendTime.Before(now); timeout = doubleTimeout(timeout) {
		sendTime = sendTime.Add(timeout)
	}
	return sendTime
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
