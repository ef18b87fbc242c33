package node

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"syscall"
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
	requests := []func(){
		n.loop.wake, n.loop.runInline, n.loop.runForProposals, n.loop.wakeEventually, func() { n.loop.addWork(minParallelWork) },
	}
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

// The first proposals start a timer and a write that stalls, so the later ones request no iteration of their own.
func TestProposalsDoNotWaitForAGroupCommitThatStalls(t *testing.T) {
	const fsyncDelay, proposalCount = time.Second, 20
	c := startTestCluster(t)
	leader := c.nodes[c.appendRecords(0, 20, 10)]
	require.NoError(t, leader.SetFaults(Faults{FsyncDelay: new(fsyncDelay)}))
	sink := make(resultChannel, proposalCount)
	for range proposalCount {
		leader.SubmitAppends([]Append{{Log: testLog, Records: []*weirv1.Record{createRecord(0, 10)}}}, splittingSink{sink})
	}
	ctx, cancel := context.WithTimeout(t.Context(), fsyncDelay/2)
	defer cancel()
	for range proposalCount {
		_, err := sink.waitForResult(ctx)
		require.NoError(t, err)
	}
}

// splittingSink delivers every result of a group.
type splittingSink struct{ results resultChannel }

func (s splittingSink) CompleteAppends(results []AppendResult) {
	for _, result := range results {
		s.results <- result
	}
}

// net/http recovers the panics of its handlers, and an HTTP append runs iterations on the handler's goroutine.
func TestPanicInInlineIterationEndsProcess(t *testing.T) {
	const childVariable, message = "WEIR_TEST_PANIC_CHILD", "violated invariant"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		require.Error(t, err, "the process survived: %s", output)
		require.Contains(t, string(output), "panic: "+message)
		require.Contains(t, string(output), "runTasks", "the stack of the original panic")
		return
	}
	c := startTestCluster(t)
	n := c.nodes[c.appendRecords(0, 1, 10)]
	defer func() {
		_ = recover()
		syscall.Exit(0) // The cleanup would wait for the loop, and a test must not call os.Exit(0).
	}()
	// Only a caller that has become the owner can be sure to run the task itself.
	for !n.loop.request() {
		time.Sleep(time.Millisecond)
	}
	n.findShard(testLog).inbox.addTargetedTask(nil, func() { panic(message) })
	n.loop.iterateInline()
}
