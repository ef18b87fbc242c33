package shard

import (
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each caller waits for its task, so a lost request blocks the test, and the race detector reports a second owner.
func TestEveryRequestCausesAnExclusiveIteration(t *testing.T) {
	const roundCount = 2000
	set := startTestLeader(t)
	s := set.findShard(testLog)
	taskCount := 0
	requests := []func(){
		set.loop.wake, set.loop.runInline, set.loop.runForProposals, set.loop.requestDeferredIteration, func() { set.loop.addWork(minParallelWork) },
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
	appendRecords(t, set, 200)
	callers.Wait()
	require.Equal(t, len(requests)*roundCount, taskCount)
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
	set := startTestLeader(t)
	defer func() {
		_ = recover()
		syscall.Exit(0) // The cleanup would wait for the loop, and a test must not call os.Exit(0).
	}()
	// Only a caller that has become the owner can be sure to run the task itself.
	for !set.loop.request() {
		time.Sleep(time.Millisecond)
	}
	set.findShard(testLog).inbox.addTargetedTask(nil, func() { panic(message) })
	set.loop.iterateInline()
}
