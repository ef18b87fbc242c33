package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Each caller waits for its task, so a lost request blocks the test, and the race detector reports a second owner.
func TestEveryRequestCausesAnExclusiveIteration(t *testing.T) {
	const roundCount = 2000
	c := startTestCluster(t)
	n := c.nodes[c.appendRecords(0, 1, 10)]
	s, taskCount := n.findShard(testLog), 0
	requests := []func(){n.loop.wake, n.loop.runInline, n.loop.wakeEventually, func() { n.loop.addWork(minParallelWork) }}
	var callers sync.WaitGroup
	for _, request := range requests {
		callers.Go(func() {
			for range roundCount {
				done := make(chan struct{})
				s.inbox.addTargetedTask(nil, func() { taskCount++; close(done) })
				request()
				<-done
			}
		})
	}
	c.appendRecords(1, 200, 10)
	callers.Wait()
	require.Equal(t, len(requests)*roundCount, taskCount)
}

func TestMessagesDoNotWaitForAGroupCommitThatStalls(t *testing.T) {
	const fsyncDelay = time.Second
	c := startTestCluster(t)
	leader := c.nodes[c.appendRecords(0, 20, 10)]
	require.NoError(t, leader.SetFaults(Faults{FsyncDelay: new(fsyncDelay)}))
	ctx, cancel := context.WithTimeout(t.Context(), fsyncDelay/2)
	defer cancel()
	// The second append finds the first one's write in progress, and no later input follows it.
	for range 2 {
		_, err := leader.Append(ctx, Append{Log: testLog, Records: []*weirv1.Record{createRecord(0, 10)}})
		require.NoError(t, err)
	}
}
