package transport

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// lossDecay is the weight that earlier segments keep at each measurement.
	lossDecay = 0.85
	// toleratedRetransmissions are not counted, because one delayed acknowledgement on an idle
	// connection would otherwise be a large share.
	toleratedRetransmissions = 1
	// unreachableShare is the share of retransmissions from which a peer is taken to receive nothing.
	unreachableShare = 0.5
)

// peerLoss holds decaying sums of the segments sent to one peer.
type peerLoss struct {
	sent, retransmitted float64
	connections         [LaneCount]*connection
	counts              [LaneCount]socket.TCPInfo
}

func (p *peerLoss) addSample(lane Lane, c *connection, counts socket.TCPInfo) {
	if p.connections[lane] == c {
		p.sent += float64(counts.SentCount - p.counts[lane].SentCount)
		change := int32(counts.RetransmittedCount - p.counts[lane].RetransmittedCount)
		p.retransmitted = max(p.retransmitted+float64(change), 0)
	}
	p.connections[lane], p.counts[lane] = c, counts
}

// LossMeter estimates the packet loss of a node's own network link from the kernel's retransmission counts.
// The zero value is ready for use. It is not goroutine-safe.
type LossMeter struct{ peers map[ids.NodeID]*peerLoss }

// MeasureLoss returns the percentage of recent segments that were retransmissions. It is 0 on systems other than Linux.
func (m *LossMeter) MeasureLoss(t *Transport) int {
	previous := m.peers
	m.peers = make(map[ids.NodeID]*peerLoss, len(previous))
	for _, p := range *t.peers.Load() {
		loss := previous[p.id]
		if loss == nil {
			loss = &peerLoss{}
		}
		m.peers[p.id], loss.sent, loss.retransmitted = loss, lossDecay*loss.sent, lossDecay*loss.retransmitted
		for lane, l := range p.links {
			if c := l.getConnection(); c != nil {
				if counts, found := socket.ReadTCPInfo(c.socket); found {
					loss.addSample(Lane(lane), c, counts)
				}
			}
		}
	}
	return m.computePercent()
}

func (p *peerLoss) computeShare() float64 { return p.retransmitted / max(p.sent, 1) }

// computePercent takes the peers together, because each has too few segments. It omits the unreachable peers, and
// counts the worst as the second worst, so that a lost zone or a lossy peer is not blamed on this node.
func (m *LossMeter) computePercent() int {
	peers := slices.SortedFunc(maps.Values(m.peers), func(a, b *peerLoss) int {
		return cmp.Compare(a.computeShare(), b.computeShare())
	})
	peers = slices.DeleteFunc(peers, func(p *peerLoss) bool { return p.computeShare() >= unreachableShare })
	if len(peers) < 2 {
		return 0
	}
	maxShare := peers[len(peers)-2].computeShare()
	var sent, retransmitted float64
	for _, loss := range peers {
		sent += loss.sent
		// One standard deviation of the count is chance. Removing that too would underestimate an equal loss.
		expectedCount := maxShare * loss.sent
		retransmitted += min(loss.retransmitted, expectedCount+math.Sqrt(expectedCount))
	}
	return int(math.Round(100 * max(retransmitted-toleratedRetransmissions, 0) / max(sent, 1)))
}
