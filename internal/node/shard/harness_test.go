package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

const testLog = ids.LogID(2)

// Lifecycle creates and deletes the replicas of a test's node.
type Lifecycle interface {
	// CreateLogs starts the last voter of each log.
	CreateLogs(votersByLog map[ids.LogID][]ids.ReplicaID) error
	DeleteReplica(log ids.LogID) error
}

// OpenTestNode opens a real node with ID 1. The external test package sets it, which avoids an import cycle.
var OpenTestNode func(t *testing.T) (*Set, Lifecycle)

func startTestLeader(t *testing.T) *Set {
	set, lifecycle := OpenTestNode(t)
	require.NoError(t, lifecycle.CreateLogs(map[ids.LogID][]ids.ReplicaID{testLog: {ids.NewReplicaID(1, 1)}}))
	require.Eventually(t, func() bool { return set.Leader(testLog) == 1 }, time.Minute, time.Millisecond)
	appendRecords(t, set, 1)
	return set
}

func appendRecords(t *testing.T, set *Set, count int) {
	request := Append{Log: testLog, Records: []*weirv1.Record{{Value: []byte("value")}}, Timeout: time.Minute}
	for range count {
		_, err := set.Append(t.Context(), request)
		require.NoError(t, err)
	}
}
