package snapshot

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestOnlyTransfersThatRestoreNoRedundancyArePaced(t *testing.T) {
	const recordCount, valueBytes, bytesPerSecond = 128, 8 << 10, 4 << 20
	for name, test := range map[string]struct {
		voters            []ids.NodeID
		suspected         ids.NodeID
		isUrgent, isPaced bool
	}{
		"move":         {voters: []ids.NodeID{leaderID, followerID}, isPaced: true},
		"urgent":       {voters: []ids.NodeID{leaderID, followerID}, isUrgent: true},
		"repair":       {voters: []ids.NodeID{leaderID, followerID}, suspected: followerID},
		"catch-up":     {voters: []ids.NodeID{leaderID, followerID, receiverID}},
		"sole replica": {voters: []ids.NodeID{leaderID}},
	} {
		t.Run(name, func(t *testing.T) {
			var isPaced atomic.Bool
			leader := startNode(t, leaderID, nodeSetup{options: []func(*Config){func(config *Config) {
				config.GetMoveRateLimit = func() float64 {
					isPaced.Store(true)
					return bytesPerSecond
				}
			}}})
			receiver := startNode(t, receiverID, nodeSetup{})
			connectNodes(leader, receiver)
			leader.suspected.Store(uint32(test.suspected))
			writer := newLogWriter(testLog)
			writer.voters = nil
			for _, node := range test.voters {
				writer.voters = append(writer.voters, ids.NewReplicaID(node, 1))
			}
			writer.appendRecords(recordCount, valueBytes, leader)

			startTime := time.Now()
			receiver.StartRecovery(Request{Log: testLog, Sources: []ids.NodeID{leaderID}, Urgent: test.isUrgent})
			receiver.waitUntilRecovered(t)
			require.Equal(t, test.isPaced, isPaced.Load())
			if test.isPaced {
				require.Greater(t, time.Since(startTime), time.Second*recordCount*valueBytes/bytesPerSecond/2)
			}
			receiver.requireCopyOf(t, leader, testLog, recordCount)
		})
	}
}
