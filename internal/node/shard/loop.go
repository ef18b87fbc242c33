package shard

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// Work is estimated in units of one small input, which takes one to two microseconds.
const (
	// maxInlineWork is the most work that a goroutine which delivers inputs does itself.
	maxInlineWork = 64
	// maxInlineIterations bounds how long that goroutine leaves its own source unread.
	maxInlineIterations = 2
	// minParallelWork is the work from which the shards of one iteration run concurrently.
	minParallelWork = 512
	// payloadBytesPerWork converts payload sizes to work.
	payloadBytesPerWork = 4 << 10
)

// maxMessageDelay bounds the wait of messages for the end of a group commit, and the SyncDelay at which they wait at
// all. If a disk stalls and nothing else happens, the wait is rounded up to timerResolution.
const maxMessageDelay = 750 * time.Microsecond

// maxBackgroundDelay bounds the wait of the inputs of requestDeferredIteration.
const maxBackgroundDelay = 2 * timerResolution

// The bits of eventLoop.state.
const (
	// loopOwned means that one goroutine has the exclusive right, and the duty, to run iterations.
	loopOwned = 1 << iota
	// loopRequested means that an iteration must begin after this instant.
	loopRequested
)

// eventLoop runs the iterations of all shards. A wake-up of a thread costs as much as ten appends, so a goroutine
// that delivers inputs to an idle loop runs the iteration itself. The goroutine that sets loopOwned in state runs
// iterations until it clears the bit or sends on handovers.
type eventLoop struct {
	set   *Set
	state atomic.Uint32
	// pendingWork estimates the inputs of the next iteration.
	pendingWork atomic.Int64
	// isIterationScheduled means that an iteration will begin within milliseconds, without a request.
	isIterationScheduled atomic.Bool
	progress             progressMeter
	load                 loadMeter
	cycle                *cycleClock
	// handovers passes the ownership to the loop's goroutine.
	handovers chan struct{}
	// stopped is closed when every shard has stopped and every request has its answer.
	stopped chan struct{}

	// The owner has the remaining fields.
	timer         *time.Timer
	timerDeadline time.Duration
	// flushDeadline is when the messages that wait in the first output must leave.
	flushDeadline time.Duration
	// pacingDeadline is the same for the frames that its outbox has held back.
	pacingDeadline time.Duration
	// now, wallClock and health are read once per iteration.
	now       time.Duration
	wallClock int64
	health    *health.Table
	// isPolling means that small frames from peers wait for pollPeers.
	isPolling bool
	// outputs has one element per shard. Shards that run in sequence share the first.
	outputs []*output
}

// output collects the messages and results of one iteration.
type output struct {
	outbox      *transport.Outbox
	completions completionBuffer
}

func newEventLoop(set *Set) *eventLoop {
	return &eventLoop{
		set: set, cycle: newCycleClock(set.config.StartTime), handovers: make(chan struct{}, 1), stopped: make(chan struct{}),
		timer: time.NewTimer(replica.NoDeadline), timerDeadline: replica.NoDeadline, flushDeadline: replica.NoDeadline,
		pacingDeadline: replica.NoDeadline,
	}
}

// run is the loop's goroutine. It returns after the inboxes are closed.
func (l *eventLoop) run() {
	defer l.timer.Stop()
	var cycles sync.WaitGroup
	cycles.Go(l.runCycles)
	defer cycles.Wait()
	defer l.cycle.alarm.Close()
	for {
		select {
		case <-l.handovers:
		case <-l.timer.C:
			if !l.request() {
				continue
			}
		case <-l.stopped:
			return
		}
		for l.iterate() {
		}
	}
}

// runCycles begins each scheduled cycle on the goroutine that its alarm wakes.
func (l *eventLoop) runCycles() {
	for l.cycle.alarm.Wait() {
		if l.request() {
			for l.iterate() {
			}
		}
	}
}

// addWork accounts for inputs that are queued. The caller then requests an iteration.
func (l *eventLoop) addWork(work int) {
	if l.pendingWork.Add(int64(work)) > maxInlineWork && !l.load.isBatching() {
		l.wake()
	}
}

// request asks for an iteration, and reports whether the caller has become the owner.
func (l *eventLoop) request() bool { return l.state.Or(loopOwned|loopRequested)&loopOwned == 0 }

// wake causes an iteration on another goroutine.
func (l *eventLoop) wake() {
	if l.request() {
		l.handovers <- struct{}{}
	}
}

// requestDeferredIteration is wake for an input that no client waits for. Under load it needs no iteration of its own.
func (l *eventLoop) requestDeferredIteration() {
	if !l.isIterationScheduled.Load() && !l.load.isBatching() {
		l.wake()
	}
}

// runInline causes an iteration, and runs it if the loop is idle and the work is small. The caller must hold no lock.
func (l *eventLoop) runInline() {
	if l.request() {
		l.iterateInline()
	}
}

// runOrScheduleCycle is runInline for inputs that wait for the next cycle while the node batches.
func (l *eventLoop) runOrScheduleCycle() {
	if period := l.load.getCyclePeriod(); period > 0 {
		l.cycle.schedule(period)
	} else {
		l.runInline()
	}
}

// runForProposals is runOrScheduleCycle, except during a short group commit. The proposals' writes and messages would
// wait for its end anyway, and the iteration that follows it takes them.
func (l *eventLoop) runForProposals() {
	if !l.isIterationScheduled.Load() || l.set.services.WAL.SyncDelay() >= maxMessageDelay {
		l.runOrScheduleCycle()
	}
}

// iterateInline runs a few iterations as the owner, and leaves the rest to the loop's goroutine.
func (l *eventLoop) iterateInline() {
	defer crashOnPanic()
	for count := 0; count < maxInlineIterations && l.pendingWork.Load() <= maxInlineWork; count++ {
		if !l.iterate() {
			return
		}
	}
	l.handovers <- struct{}{}
}

// crashOnPanic repeats a panic on a new goroutine, where no caller can recover it. net/http would, and leave the
// process running with a loop that is owned forever.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// iterate runs one iteration as the owner. It returns true if the caller is still the owner and must run another.
func (l *eventLoop) iterate() bool {
	l.state.Store(loopOwned)
	l.isIterationScheduled.Store(false)
	now := time.Now()
	shards := l.set.shards
	l.now, l.wallClock = now.Sub(l.set.config.StartTime), now.UnixNano()+l.set.clockOffset.Load()
	l.health = l.set.services.LoadHealth()
	l.progress.beginIteration(l.now)
	roundTrip := l.set.services.Transport.MedianRoundTrip()
	l.load.update(l.now, l.set.config.ThreadCount, roundTrip)
	l.cycle.beginIteration(l.now, l.load.getCyclePeriod(), roundTrip)
	l.pollPeers()
	work := l.pendingWork.Swap(0)
	if work >= minParallelWork && len(shards) > 1 {
		// What the first output holds must precede what its shards emit through other outputs.
		l.flushMessages()
		l.outputs[0].completions.flush()
		l.runConcurrently(shards)
	} else {
		l.runInSequence(shards)
	}
	l.progress.endIteration()
	l.cycle.endIteration()

	deadline := replica.NoDeadline
	isStopped := true
	isWriting := false
	for _, s := range shards {
		deadline = min(deadline, s.timers.nextDeadline())
		isStopped = isStopped && s.isStopped
		isWriting = isWriting || s.isWriting()
		if len(s.heldLeaders) > 0 {
			l.cycle.schedule(l.cycle.period)
		}
		l.load.entryCount += s.writtenEntryCount
		s.writtenEntryCount = 0
		if s.peerEvents.isPending() {
			deadline = 0
			l.pendingWork.Add(maxInlineWork + 1)
		}
	}
	if isStopped {
		close(l.stopped) // The ownership is never released, so no iteration follows.
		return false
	}
	deadline = l.cycle.computeDeadline(l.now, deadline, roundDeadline(l.flushDeadline), l.pacingDeadline)
	if deadline <= l.now {
		l.state.Or(loopRequested) // A shard has left some due timers or peer events to the next iteration.
	} else if l.isPolling {
		// Every cycle runs. Setting the timer would wake a second thread, which would take over the next cycle.
		l.timerDeadline = replica.NoDeadline
		l.timer.Stop()
	} else if deadline < l.timerDeadline || l.timerDeadline <= l.now || l.cycle.phase != unbatched {
		l.timerDeadline = deadline
		l.timer.Reset(deadline - l.set.now())
	}
	// The end of the write usually comes first, and the timer bounds the wait.
	l.isIterationScheduled.Store(isWriting && l.cycle.phase == unbatched &&
		l.timerDeadline > l.now && l.timerDeadline <= l.now+maxBackgroundDelay)
	return !l.state.CompareAndSwap(loopOwned, 0)
}

// pollPeers takes the frames that have waited in their sockets for this cycle. They cause no cycle, so every one runs.
func (l *eventLoop) pollPeers() {
	switch peers := l.set.services.Transport; l.cycle.phase {
	case unbatched:
		if l.isPolling {
			l.isPolling = false
			peers.StopPolling()
		}
	case betweenCycles:
	default:
		l.isPolling = peers.PollMessages(func(messages []raft.Message) {
			l.set.queueMessages(transport.LaneReplication, messages, false)
		})
		if l.isPolling {
			l.cycle.schedule(l.cycle.period)
		}
	}
}

// runConcurrently lets the owner and its helpers claim one shard at a time, so that a helper whose thread is slow to
// wake delays nothing.
func (l *eventLoop) runConcurrently(shards []*shard) {
	var claimedCount atomic.Int32
	var unfinished sync.WaitGroup
	unfinished.Add(len(shards))
	claimShards := func() {
		for i := int(claimedCount.Add(1)) - 1; i < len(shards); i = int(claimedCount.Add(1)) - 1 {
			s := shards[i]
			out := l.outputs[i]
			s.processInputs(out)
			out.outbox.Flush()
			s.submitWrites()
			out.completions.flush()
			unfinished.Done()
		}
	}
	for range len(shards) - 1 {
		go claimShards()
	}
	claimShards()
	unfinished.Wait()
}

// runInSequence emits the messages first, because a commit waits for them and then for the followers' writes.
func (l *eventLoop) runInSequence(shards []*shard) {
	out := l.outputs[0]
	var isWriting, hasWritten, hasBatch, isBatchAwaited, isStopped bool
	for _, s := range shards {
		previousSequence := s.durableSequence
		s.processInputs(out)
		isWriting = isWriting || s.isWriting()
		hasWritten = hasWritten || s.durableSequence != previousSequence
		hasBatch = hasBatch || !s.batch.IsEmpty()
		isBatchAwaited = isBatchAwaited || s.isBatchAwaited
		isStopped = isStopped || s.isStopped
	}
	hasMessages := out.outbox.HasAwaitedMessages()
	holdsResults := l.cycle.phase == betweenCycles && !isStopped
	holdsWrites := l.cycle.holdWrites(l.now, hasBatch, isBatchAwaited) && !isStopped
	holdsMessages := hasMessages && !hasWritten && l.holdMessages(isWriting, hasBatch && !holdsWrites)
	if holdsMessages {
		out.outbox.FlushControl()
	} else {
		l.flushDeadline = replica.NoDeadline
		l.pacingDeadline = out.outbox.FlushDue(l.now, l.cycle.computeDeferral())
	}
	if !holdsWrites {
		for _, s := range shards {
			s.submitWrites()
		}
	}
	if !holdsResults {
		out.completions.flush()
	}
	if l.cycle.phase != unbatched && (holdsMessages || (holdsWrites && hasBatch) || !out.completions.isEmpty()) {
		l.cycle.schedule(l.cycle.period)
	}
}

// holdMessages reports whether messages wait for the next cycle or for the end of a group commit, whose
// acknowledgements go to the same peers. It sets flushDeadline.
func (l *eventLoop) holdMessages(isWriting, beginsWrite bool) bool {
	syncDelay := l.set.services.WAL.SyncDelay()
	switch phase := l.cycle.phase; {
	case phase == betweenCycles:
		return l.now < l.pacingDeadline
	case phase != unbatched && beginsWrite && syncDelay < l.cycle.period/syncDelayDivisor:
		// The next cycle, at the latest, sends them.
		l.flushDeadline = min(l.flushDeadline, l.now+1)
	case phase == unbatched && isWriting && syncDelay < maxMessageDelay:
		l.flushDeadline = min(l.flushDeadline, l.now+maxMessageDelay)
	default:
		return false
	}
	return l.now < l.flushDeadline && l.now < l.pacingDeadline
}

func (l *eventLoop) flushMessages() {
	l.outputs[0].outbox.Flush()
	l.flushDeadline = replica.NoDeadline
	l.pacingDeadline = replica.NoDeadline
}

// stop closes the inboxes and waits until every request has its answer.
func (l *eventLoop) stop() {
	for _, s := range l.set.shards {
		s.inbox.close()
	}
	<-l.stopped
}
