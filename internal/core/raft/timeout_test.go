package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each redirected client makes a follower verify its leader.
func TestRepeatedVerificationDoesNotPostponeTheLeaderQuery(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.queueDelay = 500 * time.Millisecond
	c.connect(2, 3)
	for end := c.now + 5*time.Second; c.now < end; c.advance(10 * time.Millisecond) {
		c.replicas[2].VerifyLeader(c.now)
		c.replicas[3].VerifyLeader(c.now)
	}
	require.Len(t, c.listLeaders(2, 3), 1)
}

func TestExtendedTimeoutsEndWithTheOverload(t *testing.T) {
	for name, startTimeout := range map[string]func(*testCluster) *testReplica{
		"election":     func(c *testCluster) *testReplica { c.setSuspected(2, 1, true); return c.replicas[2] },
		"leader query": func(c *testCluster) *testReplica { c.replicas[2].VerifyLeader(c.now); return c.replicas[2] },
		"probe":        func(c *testCluster) *testReplica { c.replicas[1].propose(1); return c.replicas[1] },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Options{})
			c.queueDelay = 5 * time.Second
			c.connect()
			r := startTimeout(c)
			c.advance(400 * time.Millisecond)
			// Nothing tells a replica that the queue delay has fallen, so its timer must look again.
			deadline, _ := r.NextDeadline()
			require.Greater(t, deadline, c.now)
			require.LessOrEqual(t, deadline-c.now, time.Second)
		})
	}
}
