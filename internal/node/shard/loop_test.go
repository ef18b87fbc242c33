package shard

import (
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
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

// polledTransport has sockets, but no messages.
type polledTransport struct {
	Transport
	pollCount atomic.Int64
	isPolling atomic.Bool
}

func (p *polledTransport) PollMessages(func([]raft.Message)) (hasSockets bool) {
	p.isPolling.Store(true)
	p.pollCount.Add(1)
	return true
}

func (p *polledTransport) StopPolling() { p.isPolling.Store(false) }

// A frame in a polled socket causes no iteration, so the loop must not stop polling without saying so.
func TestLoopPollsWithoutInputsUntilBatchingEnds(t *testing.T) {
	set := startTestLeader(t)
	peers := &polledTransport{}
	s := set.findShard(testLog)
	require.NoError(t, s.call(func() {
		peers.Transport, set.services.Transport = set.services.Transport, peers
		set.loop.load.sampleTime = time.Hour
		set.loop.load.cyclePeriod.Store(int64(testPeriod))
	}))
	set.loop.runOrScheduleCycle()
	require.Eventually(t, func() bool { return peers.pollCount.Load() > 30 }, time.Minute, time.Millisecond)
	require.NoError(t, s.call(func() { set.loop.load.sampleTime = -time.Hour }))
	require.Eventually(t, func() bool { return !peers.isPolling.Load() }, time.Minute, time.Millisecond)
}
