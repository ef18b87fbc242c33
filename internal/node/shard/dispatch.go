package shard

// This file groups the inputs of an iteration by replica. Each replica then runs once, while the state of the next
// ones is being prefetched. With thousands of logs that state is not in the CPU's cache; see journal/append-cpu.md.

import (
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

const (
	// prefetchStride is how many replicas run between two depths of one replica's prefetch.
	prefetchStride = 2
	// proposalPrefetchBytes is how much of a proposal's payload is prefetched. The CPU continues from there by itself.
	proposalPrefetchBytes = 2 << 10
	// visitsPerProgressReport spaces the readings of the clock in a long iteration.
	visitsPerProgressReport = 256
)

// dispatchedInput is a message or a proposal. Those of one replica form a list in order of arrival.
type dispatchedInput struct {
	hosted   *HostedReplica
	message  *raft.Message
	proposal *proposal
	next     *dispatchedInput
}

// replicaInputs is what one replica has to handle in the running iteration.
type replicaInputs struct {
	// durableSequence is the newest of its writes that has become durable, or 0.
	durableSequence uint64
	first, last     *dispatchedInput
	isTimerDue      bool
	// isDeferrable means that the last message has raft.FlagDeferrable.
	isDeferrable bool
}

// prefetchAhead starts to load the replicas that run after hosted[position]. An element may be nil.
func prefetchAhead(hosted []*HostedReplica, position int) {
	for depth := range replica.PrefetchDepth {
		i := position + (replica.PrefetchDepth-depth)*prefetchStride
		if i < 0 || i >= len(hosted) || hosted[i] == nil || hosted[i].replica == nil {
			continue
		}
		hosted[i].replica.Prefetch(depth)
		if first := hosted[i].inputs.first; first != nil && depth == 1 {
			first.prefetch()
		}
	}
}

func (i *dispatchedInput) prefetch() {
	if i.proposal != nil {
		prefetch.Slice(i.proposal.data[:min(len(i.proposal.data), proposalPrefetchBytes)])
	} else if len(i.message.Entries) > 0 {
		prefetch.Object(&i.message.Entries[0])
	}
}

// visitWithPrefetch calls visit with each position of hosted, in order.
func (s *shard) visitWithPrefetch(hosted []*HostedReplica, visit func(position int)) {
	if len(hosted) == 0 {
		return
	}
	for position := -replica.PrefetchDepth * prefetchStride; position < len(hosted); position++ {
		prefetchAhead(hosted, position)
		if position >= 0 {
			visit(position)
			if (position+1)%visitsPerProgressReport == 0 {
				s.set.loop.progress.advance(s.set.now())
			}
		}
	}
}

func (s *shard) runTasks(batch *inputs) {
	for _, hosted := range batch.taskTargets {
		prefetch.Object(hosted)
	}
	s.visitWithPrefetch(batch.taskTargets, func(position int) { batch.tasks[position]() })
}

// dispatchInputs drops a message for a replica that is not running. Its sender retransmits.
func (s *shard) dispatchInputs(batch *inputs) {
	for _, messages := range batch.messages {
		for i := range messages {
			if hosted := s.replicas[messages[i].Log]; hosted != nil {
				prefetch.Object(hosted)
				s.dispatched = append(s.dispatched, dispatchedInput{hosted: hosted, message: &messages[i]})
			} else {
				s.sendAbstention(&messages[i])
			}
		}
	}
	for i := range batch.proposals {
		p := &batch.proposals[i]
		if hosted := s.replicas[p.log]; hosted != nil {
			prefetch.Object(hosted)
			s.dispatched = append(s.dispatched, dispatchedInput{hosted: hosted, proposal: p})
		} else {
			s.completeAppend(p.token, &replica.AppendResult{Code: replica.CodeNotLeader})
		}
	}
	for i := range s.dispatched {
		input := &s.dispatched[i]
		input.hosted.touch()
		if list := &input.hosted.inputs; list.last == nil {
			list.first = input
			list.last = input
		} else {
			list.last.next, list.last = input, input
		}
	}
}

// sendAbstention answers a request for the vote of a replica that this node lacks, cannot start, or has not
// started yet and whose log is not ahead.
func (s *shard) sendAbstention(request *raft.Message) {
	response, isNeeded := raft.NewAbstention(request)
	candidate := raft.Position{Term: request.LogTerm, Index: request.Index}
	if isNeeded && candidate.Reaches(s.unstartedLogs[request.Log]) {
		s.outbox.Send(&response)
	}
}

func (s *shard) dispatchDurableWrites(durableSequence uint64) {
	s.durableSequence = durableSequence
	count := 0
	for ; count < len(s.pendingWrites) && s.pendingWrites[count].sequence <= durableSequence; count++ {
		prefetch.Object(s.pendingWrites[count].hosted)
	}
	for _, write := range s.pendingWrites[:count] {
		write.hosted.inputs.durableSequence = write.sequence
		if write.isOfLeader && s.set.loop.cycle.phase == betweenCycles {
			s.heldLeaders = append(s.heldLeaders, write.hosted)
		} else {
			write.hosted.touch()
		}
	}
	remainingCount := copy(s.pendingWrites, s.pendingWrites[count:])
	clear(s.pendingWrites[remainingCount:])
	s.pendingWrites = s.pendingWrites[:remainingCount]
}

// dispatchHeldLeaders runs the leaders whose writes became durable before this cycle. The followers' responses come
// later than that, so one run handles both, and the responses of this node's own followers leave sooner.
func (s *shard) dispatchHeldLeaders() {
	for _, hosted := range s.heldLeaders {
		hosted.touch()
	}
	clear(s.heldLeaders)
	s.heldLeaders = s.heldLeaders[:0]
}

// dispatchTimers gives the timers about half of an iteration. Many expire together, and appends must not wait for
// all of them.
func (s *shard) dispatchTimers() {
	cycle := s.set.loop.cycle
	count := max(minTicksPerIteration, len(s.dirty))
	if cycle.phase == betweenCycles && cycle.timerDelay == 0 {
		count = max(count, minTicksBetweenPeriods)
	}
	for range count {
		hosted := s.timers.popDue(s.now - cycle.timerDelay)
		if hosted == nil {
			return
		}
		hosted.touch()
		hosted.inputs.isTimerDue = true
	}
}

func (s *shard) runDirtyReplicas() {
	s.visitWithPrefetch(s.dirty, func(position int) { s.dirty[position].run() })
	clear(s.dirty)
	clear(s.dispatched)
	s.dirty = s.dirty[:0]
	s.dispatched = s.dispatched[:0]
}

// run passes the replica its inputs, flushes it and arms its timer.
func (h *HostedReplica) run() {
	if r := h.replica; r != nil {
		if h.inputs.durableSequence != 0 {
			r.OnDurable(h.inputs.durableSequence)
		}
		for input := h.inputs.first; input != nil; input = input.next {
			if p := input.proposal; p != nil {
				r.ProposeWithTiming(p.data, p.legacyKey, p.timing, p.token)
			} else if input.message.To == h.id {
				h.inputs.isDeferrable = input.message.Flags.Has(raft.FlagDeferrable)
				r.Step(input.message)
			} else {
				h.shard.sendAbstention(input.message)
			}
		}
		if h.inputs.isTimerDue {
			r.Tick()
		}
		for r.Flush(); h.updatePeers(); {
			r.Flush()
		}
		h.shard.timers.schedule(h, r.NextDeadline())
	}
	h.isDirty = false
	h.runCount.Add(1)
	h.inputs = replicaInputs{}
}
