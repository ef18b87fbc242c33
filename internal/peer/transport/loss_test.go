package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

func TestOnlyLossTowardsMostPeersCounts(t *testing.T) {
	measure := func(retransmittedCounts ...uint32) int {
		meter := LossMeter{peers: map[ids.NodeID]*peerLoss{}}
		for index, retransmitted := range retransmittedCounts {
			loss := &peerLoss{}
			c := &connection{}
			loss.addSample(LaneControl, &connection{}, socket.TCPInfo{SentCount: 9000, RetransmittedCount: 9000})
			loss.addSample(LaneControl, c, socket.TCPInfo{SentCount: 5})
			loss.addSample(LaneControl, c, socket.TCPInfo{SentCount: 105, RetransmittedCount: retransmitted})
			meter.peers[ids.NodeID(index)] = loss
		}
		return meter.computePercent()
	}
	require.Equal(t, 24, measure(22, 30))
	require.Equal(t, 19, measure(20, 0, 22, 25, 30), "one peer without loss")
	require.Zero(t, measure(22), "one peer")
	require.Zero(t, measure(22, 0), "a lossy peer")
	require.Zero(t, measure(0, 0, 90, 90, 90, 90), "a lost zone")
}
