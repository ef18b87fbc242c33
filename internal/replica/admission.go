package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/flow"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/raft"
	"github.com/saltmarsh/weir/internal/sequencer"
)

const (
	// admissionPollInterval is how often waiting appends look for room that other replicas have freed.
	admissionPollInterval = 10 * time.Millisecond
	// waitingOverheadBytes is charged for each waiting append, so that tiny ones are bounded too.
	waitingOverheadBytes = 128
	// uncommittedWindowDivisor keeps the uncommitted suffix to this fraction of the backlog limit, so that
	// after a failover the followers can take all of it.
	uncommittedWindowDivisor = 4
	// commitDelayMargin is how many times the current commit delay must fit in an append's remaining time.
	commitDelayMargin = 3
)

// refusal is why an append cannot be proposed now. The zero value admits it.
type refusal struct {
	code       Code
	retryAfter time.Duration
	// canWait means that the cause may pass within flow.Limits.MaxAdmissionWait.
	canWait bool
}

var (
	refuseNotLeader = refusal{code: CodeNotLeader}
	// refuseTransient is for causes that pass within a round trip or an fsync.
	refuseTransient = refusal{code: CodeBusy, retryAfter: 50 * time.Millisecond, canWait: true}
	// refuseBacklog is for causes that pass at the pace of apply.
	refuseBacklog  = refusal{code: CodeBusy, retryAfter: 200 * time.Millisecond, canWait: true}
	refuseLate     = refusal{code: CodeBusy, retryAfter: 100 * time.Millisecond}
	refuseKeys     = refusal{code: CodeBusy, retryAfter: time.Second}
	refuseDiskFull = refusal{code: CodeDiskFull, retryAfter: time.Second, canWait: true}
)

type waitingAppend struct {
	data     []byte
	token    Token
	deadline time.Duration
	// waitDeadline is when the append gets busy.
	waitDeadline time.Duration
}

type admissionState struct {
	waiting queue[waitingAppend]
	// refused keeps appends that the sequencer would reject as a gap from using up credit under overload.
	refused sequencer.RefusalTable[refusal]
	// diskCheckTime is when hasDiskSpace must ask the host again.
	diskCheckTime time.Duration
}

// Propose appends a sequencer payload. The replica takes ownership of data. deadline is on the host's clock.
func (r *Replica) Propose(data []byte, deadline time.Duration, token Token) {
	var payload sequencer.Payload
	// The catalog's entries are sized by the system, so a lower limit on clients' appends does not bind them.
	if int64(len(data)) > r.limits.MaxEntryBytes && !r.account.IsExempt() || payload.Decode(data) != nil {
		r.host.CompleteAppend(token, AppendResult{Code: CodeInvalid})
		return
	}
	now := r.host.Now()
	// An append may wait for a quarter of its time, so that it can still commit or be retried afterwards.
	request := waitingAppend{data: data, token: token, deadline: deadline, waitDeadline: now + min(r.limits.MaxAdmissionWait, (deadline-now)/4)}
	cause := refuseTransient
	if r.admission.waiting.length == 0 {
		if cause = r.tryPropose(now, &request, &payload); cause.code == CodeOK {
			return
		}
	}
	waitingBytes := int64(len(data)) + waitingOverheadBytes
	if !cause.canWait || r.account.AvailableBytes(flow.Waiting) < waitingBytes {
		r.refuse(now, token, &payload.Producer, cause)
		return
	}
	r.account.SetUsed(flow.Waiting, r.account.Used(flow.Waiting)+waitingBytes)
	r.admission.waiting.push(request)
}

func (r *Replica) popWaiting() waitingAppend {
	request := r.admission.waiting.pop()
	r.account.SetUsed(flow.Waiting, r.account.Used(flow.Waiting)-int64(len(request.data))-waitingOverheadBytes)
	return request
}

// admitWaiting proposes or refuses the waiting appends in order of arrival.
func (r *Replica) admitWaiting(now time.Duration) {
	for r.admission.waiting.length > 0 {
		request := r.admission.waiting.get(0)
		var payload sequencer.Payload
		_ = payload.Decode(request.data) // Propose has validated it.
		cause := r.tryPropose(now, request, &payload)
		if cause.canWait && now < request.waitDeadline {
			r.scheduleTick(min(request.waitDeadline, now+admissionPollInterval))
			return
		}
		if token := r.popWaiting().token; cause.code != CodeOK {
			r.refuse(now, token, &payload.Producer, cause)
		}
	}
}

func (r *Replica) tryPropose(now time.Duration, request *waitingAppend, payload *sequencer.Payload) refusal {
	size := int64(len(request.data))
	if cause := r.checkAdmission(now, size, request.deadline, payload); cause.code != CodeOK {
		return cause
	}
	payload.Stamp(request.data, r.host.WallClock(), now, r.settings.KeyWindow)
	index, err := r.core.Propose(raft.EntryClient, request.data)
	if err != nil {
		return refuseTransient
	}
	r.needsCoreFlush = true
	r.trackProposal(proposal{index: index, term: r.core.Term(), time: now, deadline: request.deadline, token: request.token})
	r.updateAccount()
	r.recovery.throttle.consume(size)
	r.admission.refused.Remove(&payload.Producer)
	return refusal{}
}

func (r *Replica) checkAdmission(now time.Duration, size int64, deadline time.Duration, payload *sequencer.Payload) refusal {
	if !r.isLeader() {
		return refuseNotLeader
	}
	if cause, found := r.admission.refused.Find(now, &payload.Producer); found {
		cause.canWait = false
		return cause
	}
	// Full disks also delay commits, so they are checked first: the error then names the cause.
	if !r.hasDiskSpace(now) {
		return refuseDiskFull
	}
	// The oldest uncommitted append has waited this long, so a new one probably will too.
	var commitDelay time.Duration
	if r.proposals.pending.length > 0 {
		commitDelay = now - r.proposals.pending.get(0).time
	}
	if now+commitDelayMargin*commitDelay >= deadline {
		return refuseLate
	}
	if !r.core.HasCommittedInTerm() || r.core.Transferee() != 0 {
		return refuseTransient
	}
	if payload.HasKey() && r.account.AvailableBytes(flow.Keys) < sequencer.KeyMemoryBytes && !r.state.ContainsKey(payload.Key) {
		return refuseKeys
	}
	entry := flow.Amount{Bytes: size, Entries: 1}
	uncommitted := r.getClientSize(r.core.CommitIndex(), r.core.LastIndex())
	if uncommitted.Entries > 0 && !uncommitted.Add(entry).Fits(r.limits.ReplicaBacklog.Divide(uncommittedWindowDivisor)) {
		return refuseTransient
	}
	if r.account.AvailableBytes(flow.Uncommitted) < size {
		return refuseTransient
	}
	if r.credit.isStarved = !entry.Fits(r.account.LeaderCredit()); r.credit.isStarved {
		return refuseBacklog
	}
	if !r.core.CheckQuorumCredit(int(size)) || !r.recovery.throttle.hasTokens(now) {
		return refuseBacklog
	}
	return refusal{}
}

// hasDiskSpace reports whether the leader and a quorum can store entries. Credit alone does not tell,
// because a follower reports it only in a response, which may be from before its disk filled.
func (r *Replica) hasDiskSpace(now time.Duration) bool {
	if now < r.admission.diskCheckTime || r.account.IsExempt() {
		return true
	}
	hasSpace := func(id ids.ReplicaID) bool { return !r.host.GetHealth(id.Node()).DiskFull }
	if configuration, _ := r.core.Configuration(); !hasSpace(r.id) || !configuration.HasQuorum(hasSpace) {
		return false
	}
	r.admission.diskCheckTime = now + admissionPollInterval
	return true
}

func (r *Replica) refuse(now time.Duration, token Token, producer *sequencer.Producer, cause refusal) {
	if cause.code == CodeNotLeader {
		r.core.VerifyLeader(now)
	} else {
		r.admission.refused.Add(now, producer, cause)
	}
	r.host.CompleteAppend(token, AppendResult{Code: cause.code, RetryAfter: cause.retryAfter, Leader: r.getLeaderHint(now)})
}
