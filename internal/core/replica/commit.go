package replica

import (
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// deadlineScanInterval spaces the scans of all pending requests for expired ones.
const deadlineScanInterval = 10 * time.Millisecond

// decision is the sequencer's result for one entry, and the log's next offset after it.
type decision struct {
	result     sequencer.Result
	nextOffset uint64
	// keys is empty unless the entry stored records.
	keys keyFilter
}

// proposal is an append that is in the log and has no answer yet.
type proposal struct {
	index, term    uint64
	time, deadline time.Duration
	token          Token
	// reliesOnKey means that the append has Timing.MinKeyWindow.
	reliesOnKey bool
}

type proposalState struct {
	// pending is in index order, and all of one term.
	pending queue[proposal]
	// scanTime is no later than the earliest deadline, to within deadlineScanInterval.
	scanTime time.Duration
}

// sequenceCommitted runs the sequencer up to the commit index, or to the first evicted payload.
func (r *Replica) sequenceCommitted(now time.Duration) {
	if r.state.IsRestoringKeys() {
		return
	}
	r.updateKeyFiles()
	previousIndex := r.sequencedIndex
	previousOffset := r.state.NextOffset()
	for commitIndex := r.core.CommitIndex(); r.sequencedIndex < commitIndex; {
		r.core.PrefetchPayload(r.sequencedIndex + 1 + payloadPrefetchDistance)
		entry := r.core.Entry(r.sequencedIndex + 1)
		if entry.IsEvicted() {
			entry.Data = r.loads.findPayload(&entry)
			if entry.Data == nil {
				r.requestSequencerLoad(now, entry.Index, commitIndex+1)
				break
			}
		}
		r.sequenceEntry(&entry)
	}
	r.loads.loaded = nil
	if r.sequencedIndex != previousIndex {
		r.updateKeyFiles()
		r.requestMaintenancePlan(now)
	}
	if r.state.NextOffset() != previousOffset {
		r.host.Notify(EventCommitted)
	}
}

func (r *Replica) sequenceEntry(entry *raft.Entry) {
	var result sequencer.Result
	if entry.Kind == raft.EntryClient || entry.Kind == raft.EntryControl {
		formerWindow := r.state.Settings().KeyWindow
		result = r.state.Sequence(entry.Index, entry.Term, entry.Data)
		if formerWindow != 0 && r.state.Settings().KeyWindow > formerWindow {
			r.maintenance.windowStartTime = r.host.Now()
		} else if r.state.Settings().KeyWindow < formerWindow {
			r.admission.windowLoweringTime = r.host.Now()
		}
	}
	decided := decision{result: result, nextOffset: r.state.NextOffset()}
	switch result.Outcome {
	case sequencer.OutcomeStored:
		decided.keys = computeKeyFilter(entry.Data)
	case sequencer.OutcomeExecuted:
		r.updateKeyFiles()
	case sequencer.OutcomeTrimmed:
		r.apply.trimIndex = entry.Index
	case sequencer.OutcomeInvalid:
		r.requireKnownPayload(entry)
	}
	r.decisions.push(decided)
	r.sequencedIndex = entry.Index
	if entry.Kind == raft.EntryConfig {
		r.host.Notify(EventConfigurationChanged)
	}
	pending := &r.proposals.pending
	if pending.length == 0 {
		return
	}
	switch first := pending.get(0); {
	case first.index == entry.Index && first.term == entry.Term:
		answer := AppendResult{Result: result, Index: entry.Index, Leader: r.core.Leader()}
		if first.reliesOnKey && result.Outcome != sequencer.OutcomeStored {
			var payload sequencer.Payload
			_ = payload.Decode(entry.Data) // Propose has validated it.
			answer.KeyLifetime = r.state.GetKeyLifetime(&payload)
		}
		if r.IsClosed() {
			// A new leader has proposed the entry before it sequenced the closing one, so the last upload may lack it.
			answer = AppendResult{Code: CodeTimeout}
		}
		r.host.CompleteAppend(pending.pop().token, answer)
	case first.index <= entry.Index || first.term < entry.Term:
		// Another leader has replaced the proposals.
		r.expireProposals(NoDeadline)
	}
}

// requireKnownPayload panics if entry cannot be decoded. Its leader decoded it before proposing it, so it has the
// format of a later release, and skipping it would lose an acknowledged append.
func (r *Replica) requireKnownPayload(entry *raft.Entry) {
	var payload sequencer.Payload
	if err := payload.Decode(entry.Data); err != nil {
		panic(fmt.Sprintf("replica=%v cannot decode the committed entry index=%d, which a later release may have written: %v", r.id, entry.Index, err))
	}
}

func (r *Replica) trackProposal(p proposal) {
	if pending := &r.proposals.pending; pending.length > 0 && pending.get(0).term != p.term {
		r.expireProposals(NoDeadline)
	}
	if r.proposals.pending.length == 0 || p.deadline < r.proposals.scanTime {
		r.proposals.scanTime = p.deadline
	}
	r.proposals.pending.push(p)
}

func (r *Replica) checkProposalDeadlines(now time.Duration) {
	if r.proposals.pending.length == 0 {
		return
	}
	// A former leader waits briefly: after a transfer, its proposals commit under its successor.
	if r.proposals.pending.get(0).term != r.leadership.leaderTerm &&
		r.isDue(now, r.leadership.handoverDeadline) {
		r.expireProposals(NoDeadline)
	} else if r.isDue(now, r.proposals.scanTime) {
		r.expireProposals(now)
		if r.proposals.pending.length > 0 {
			r.proposals.scanTime = max(r.proposals.scanTime, now+deadlineScanInterval)
			r.scheduleTick(r.proposals.scanTime)
		}
	}
}

// expireProposals answers CodeTimeout to the proposals whose deadline is not after limit.
func (r *Replica) expireProposals(limit time.Duration) {
	result := AppendResult{Code: CodeTimeout, Leader: r.getLeaderHint(r.host.Now())}
	r.proposals.scanTime = NoDeadline
	r.proposals.pending.removeFunc(func(p *proposal) bool {
		if p.deadline > limit {
			r.proposals.scanTime = min(r.proposals.scanTime, p.deadline)
			return false
		}
		r.host.CompleteAppend(p.token, result)
		return true
	})
}
