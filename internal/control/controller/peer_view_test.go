package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestBrokenLinksAreAttributedToTheDisconnectedSide(t *testing.T) {
	for name, test := range map[string]struct{ side, otherSide, expected []ids.NodeID }{
		"one link":          {side: []ids.NodeID{1}, otherSide: []ids.NodeID{2}},
		"two links":         {side: []ids.NodeID{1}, otherSide: []ids.NodeID{2, 3}, expected: []ids.NodeID{1}},
		"minority":          {side: []ids.NodeID{1, 2}, otherSide: []ids.NodeID{3, 4, 5}, expected: []ids.NodeID{1, 2}},
		"unreachable peers": {side: []ids.NodeID{1}, otherSide: []ids.NodeID{6, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			reports := Reports{}
			for id := ids.NodeID(1); id <= 5; id++ {
				reports[id] = &clusterv1.ReconcileLeadersResponse{PeerSuspicionNanos: map[uint32]int64{1: 0, 2: 0, 3: 0, 4: 0, 5: 0}}
			}
			for _, id := range test.side {
				for _, peer := range test.otherSide {
					reports[id].PeerSuspicionNanos[uint32(peer)] = int64(time.Second)
					if report := reports[peer]; report != nil {
						report.PeerSuspicionNanos[uint32(id)] = int64(time.Second)
					}
				}
			}
			var actual []ids.NodeID
			for id, isDisconnected := range findDisconnectedNodes(reports) {
				if isDisconnected {
					actual = append(actual, id)
				}
			}
			require.ElementsMatch(t, test.expected, actual)
		})
	}
}
