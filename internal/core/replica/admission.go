package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// admissionPollInterval is how often waiting appends look for room that other replicas have freed.
	admissionPollInterval = 10 * time.Millisecond
	// waitingOverheadBytes is charged for each waiting append, so that tiny ones are bounded too.
	waitingOverheadBytes = 128
	// uncommittedWindowDivisor keeps the uncommitted suffix to this fraction of the backlog limit, so that
	// after a failover the followers can take all of it.
	uncommittedWindowDivisor = 4
	// An append with a long timeout waits for its followers' credit for up to 1/longWaitDivisor of that. A slow disk
	// returns credit only with each group commit, and a publisher that is refused in between loses its window.
	longWaitDivisor = 20
	// maxHandoverWait replaces credit.Limits.MaxAdmissionWait during a change of leader, which is no sign of too much
	// load. On fast disks it outlasts a transfer that times out. It is below the time after which a client suspects the
	// node.
	maxHandoverWait = 750 * time.Millisecond
)

// CanTakeOverInTime reports whether a node with fsyncDelay can become a log's leader before the appends that wait for
// the hand-over are refused.
func CanTakeOverInTime(fsyncDelay time.Duration) bool {
	const handoverFsyncCount = 4
	return handoverFsyncCount*fsyncDelay < maxHandoverWait
}

// Cause is why a leader refused an append.
type Cause uint8

// The causes.
const (
	CauseNone Cause = iota
	// CauseHandover means that leadership is being transferred, or that the leader's no-op is not committed.
	CauseHandover
	// CauseUncommitted means that too much is waiting for its commit.
	CauseUncommitted
	// CauseLate means that the append reached the leader too late; see computeProposalDeadline.
	CauseLate
	// CauseBacklog and CauseQuorumCredit mean that the leader, or the followers that it needs, have no credit.
	CauseBacklog
	CauseQuorumCredit
	// CauseThrottle is the limit of credit.Limits.ThrottleWriters.
	CauseThrottle
	// CauseKeys, CauseProducers and CauseCursors mean that a member's node has no credit.Room for more of them.
	CauseKeys
	CauseProducers
	CauseCursors
	CauseDiskFull
	// CauseKeySearch means that the search of the key files for the append's idempotency key has not ended.
	CauseKeySearch
	// CauseClosed means that the log is being deleted.
	CauseClosed
)

// refusal is why an append cannot be proposed now. The zero value admits it.
type refusal struct {
	code  Code
	cause Cause
	// canWait means that the cause may pass within the wait for admission.
	canWait bool
}

var (
	refuseNotLeader      = refusal{code: CodeNotLeader}
	refuseCandidate      = refusal{code: CodeNotLeader, cause: CauseHandover, canWait: true}
	refuseHandover       = refusal{code: CodeBusy, cause: CauseHandover, canWait: true}
	refuseUncommitted    = refusal{code: CodeBusy, cause: CauseUncommitted, canWait: true}
	refuseLate           = refusal{code: CodeBusy, cause: CauseLate}
	refuseBacklog        = refusal{code: CodeBusy, cause: CauseBacklog, canWait: true}
	refuseQuorumCredit   = refusal{code: CodeBusy, cause: CauseQuorumCredit, canWait: true}
	refuseThrottle       = refusal{code: CodeBusy, cause: CauseThrottle, canWait: true}
	refuseDiskFull       = refusal{code: CodeDiskFull, cause: CauseDiskFull, canWait: true}
	refuseShortKeyWindow = refusal{code: CodeShortKeyWindow}
)

// Timing says when an append may be proposed.
type Timing struct {
	// SendTime and Deadline are on the host's clock. SendTime matters only for an append with an idempotency key.
	// One from before the start of the replica may stand for any earlier time.
	SendTime, Deadline time.Duration
	// MinKeyWindow, if not 0, is the time for which the client relies on the key to deduplicate its attempts.
	MinKeyWindow time.Duration
}

type waitingAppend struct {
	Timing
	data        []byte
	token       Token
	arrivalTime time.Duration
	// keySearch is valid for a proposal if it reaches getRequiredKeyEnd.
	keySearch sequencer.KeySearch
	legacyKey legacyKey
}

// computeWaitDeadline returns when request is refused for cause. The rest of its time is for a commit or a retry.
func (r *Replica) computeWaitDeadline(request *waitingAppend, cause Cause) time.Duration {
	timeout := request.Deadline - request.arrivalTime
	if cause == CauseKeySearch {
		return request.arrivalTime + timeout/2
	}
	if cause == CauseHandover || (cause == CauseQuorumCredit && request.arrivalTime < r.leadership.standbyEndTime) {
		return request.arrivalTime + min(maxHandoverWait+r.computeHandoverDelay(), timeout/2)
	}
	wait := min(r.limits.MaxAdmissionWait, timeout/4)
	if cause == CauseQuorumCredit {
		wait = max(wait, min(timeout/longWaitDivisor, maxHandoverWait))
	}
	return request.arrivalTime + wait
}

type admissionState struct {
	waiting queue[waitingAppend]
	// waitRefusal is why the first of waiting was last not proposed.
	waitRefusal refusal
	// refused keeps appends that the sequencer would reject as a gap from using up credit under overload.
	refused sequencer.RefusalTable[refusal]
	// diskCheckTime is when hasDiskSpace must ask the host again.
	diskCheckTime time.Duration
	// windowLoweringTime is when the replica last proposed or sequenced a shorter key window.
	windowLoweringTime time.Duration
}

// Propose appends a sequencer payload. The replica takes ownership of data. deadline is on the host's clock.
func (r *Replica) Propose(data []byte, deadline time.Duration, token Token) {
	r.ProposeWithTiming(data, sequencer.KeyHash{}, Timing{SendTime: r.host.Now(), Deadline: deadline}, token)
}

// ProposeWithTiming is Propose for a request from a client. legacyHash is sequencer.HashLegacyKey of its idempotency key.
func (r *Replica) ProposeWithTiming(data []byte, legacyHash sequencer.KeyHash, timing Timing, token Token) {
	var payload sequencer.Payload
	// The catalog's entries are sized by the system, so a lower limit on clients' appends does not bind them.
	if (int64(len(data)) > r.limits.MaxEntryBytes && !r.account.IsExempt()) || payload.Decode(data) != nil {
		r.host.CompleteAppend(token, AppendResult{Code: CodeInvalid})
		return
	}
	isAnswered := r.answerRegistration(&payload.Producer, token)
	if isAnswered {
		return
	}
	now := r.host.Now()
	request := waitingAppend{Timing: timing, data: data, token: token, arrivalTime: now}
	if payload.HasKey() {
		request.legacyKey = legacyKey{hash: legacyHash, currentHash: payload.Key}
	}
	refused := r.admission.waitRefusal
	if r.admission.waiting.length == 0 {
		refused = r.tryPropose(now, &request, &payload)
		if refused.code == CodeOK {
			return
		}
	}
	waitingBytes := int64(len(data)) + waitingOverheadBytes
	if !refused.canWait || r.account.AvailableBytes(credit.Waiting) < waitingBytes {
		r.refuse(now, token, &payload.Producer, refused)
		return
	}
	r.account.SetUsed(credit.Waiting, r.account.Used(credit.Waiting)+waitingBytes)
	request.token.Reservation.IsDelayIgnored = true
	r.admission.waiting.push(request)
	r.admission.waitRefusal = refused
}

func (r *Replica) popWaiting() waitingAppend {
	request := r.admission.waiting.pop()
	r.releaseWaiting(&request)
	return request
}

func (r *Replica) releaseWaiting(request *waitingAppend) {
	r.account.SetUsed(credit.Waiting, r.account.Used(credit.Waiting)-int64(len(request.data))-waitingOverheadBytes)
}

// admitWaiting proposes or refuses the waiting appends in order of arrival.
func (r *Replica) admitWaiting(now time.Duration) {
	defer r.expireRefusals(now)
	for r.admission.waiting.length > 0 {
		request := r.admission.waiting.get(0)
		var payload sequencer.Payload
		_ = payload.Decode(request.data) // Propose has validated it.
		refused := r.tryPropose(now, request, &payload)
		if waitDeadline := r.computeWaitDeadline(request, refused.cause); refused.canWait && now < waitDeadline {
			r.admission.waitRefusal = refused
			r.scheduleTick(min(waitDeadline, now+admissionPollInterval))
			if refused == refuseKeySearch {
				r.startKeySearch(now)
				r.admitBehindKeySearch(now)
			}
			return
		}
		// Busy would make a client shrink its window, which then takes many slow commits to grow again.
		if refused == refuseHandover && r.isLeaderChanging(now) {
			refused = refuseNotLeader
		}
		if token := r.popWaiting().token; refused.code != CodeOK {
			r.refuse(now, token, &payload.Producer, refused)
		}
	}
}

// computeProposalDeadline returns when request is too late. A repeat of its idempotency key can be stored at any time
// after request.SendTime, and be forgotten after the shortest window that the log has had since then.
func (r *Replica) computeProposalDeadline(now time.Duration, request *waitingAppend, payload *sequencer.Payload) time.Duration {
	if !payload.HasKey() {
		return request.Deadline
	}
	window := sequencer.MinKeyWindow
	// Log time is never faster than a clock, so the state shows whether a key that is younger than the request has expired.
	isAgeKnown := request.SendTime >= r.creationTime && r.state.IsUpgraded()
	if request.SendTime >= r.maintenance.windowStartTime || (isAgeKnown && r.state.HasKeysOfPeriod(now-request.SendTime)) {
		window = max(window, r.computeKeyWindow())
	}
	return min(request.Deadline, request.SendTime+window)
}

// isOlderThanWindow reports whether only the log's state, and no window of this leader, can show that request is not late.
func (r *Replica) isOlderThanWindow(now time.Duration, request *waitingAppend, payload *sequencer.Payload) bool {
	return payload.HasKey() && request.SendTime < r.maintenance.windowStartTime && now >= request.SendTime+sequencer.MinKeyWindow
}

// checkKeyWindow enforces request.MinKeyWindow. It must follow proposeSettings.
func (r *Replica) checkKeyWindow(request *waitingAppend) refusal {
	switch window := request.MinKeyWindow; {
	case window == 0:
		return refusal{}
	case r.computeKeyWindow() < window || !r.state.HasKeysOfPeriod(window):
		return refuseShortKeyWindow
	case request.SendTime < r.admission.windowLoweringTime:
		return refuseLate // Another attempt may have been answered by a key that has now ended.
	default:
		return refusal{}
	}
}

func (r *Replica) tryPropose(now time.Duration, request *waitingAppend, payload *sequencer.Payload) refusal {
	isSearched := !r.isLeader() || r.completeKeySearch(request, nil)
	keySearch := r.getKeySearch(request)
	if !r.state.IsUpgraded() && r.state.ContainsKey(request.legacyKey.hash) {
		payload.Key = request.legacyKey.hash // A repeat needs no memory.
	}
	size := int64(len(request.data) + keySearch.SizeBytes())
	if refused := r.checkAdmission(now, size, r.computeProposalDeadline(now, request, payload), payload); refused.code != CodeOK {
		return refused
	}
	if !r.proposeSettings(now) || (payload.NeedsUpgrade() && !r.canUpgrade()) {
		return refuseHandover
	}
	if refused := r.checkKeyWindow(request); refused.code != CodeOK {
		return refused
	}
	if !r.selectKeyHash(request, payload) || (r.isOlderThanWindow(now, request, payload) && !r.hasSequencedEarlierTerms()) {
		return refuseHandover
	}
	if !isSearched {
		return refuseKeySearch
	}
	payload.Stamp(request.data, r.host.WallClock(), now, r.settings.KeyWindow)
	if payload.HasKey() && r.canRecordKeyWindow() {
		sequencer.RecordKeyWindow(request.data)
	}
	index, err := r.core.Propose(raft.EntryClient, sequencer.AttachKeySearch(request.data, &keySearch))
	if err != nil {
		sequencer.DetachKeySearch(request.data)
		return refuseHandover
	}
	r.needsCoreFlush = true
	r.trackProposal(proposal{
		index: index, term: r.core.Term(), time: now, deadline: request.Deadline, token: request.token,
		reliesOnKey: request.MinKeyWindow > 0,
	})
	r.updateAccount()
	r.recovery.throttle.consume(size)
	r.stall.isRefusing = false
	r.admission.refused.Remove(&payload.Producer)
	return refusal{}
}

func (r *Replica) checkAdmission(
	now time.Duration, size int64, deadline time.Duration, payload *sequencer.Payload,
) refusal {
	if !r.isLeader() {
		if r.isTakingOver() {
			return refuseCandidate
		}
		return refuseNotLeader
	}
	if refused, found := r.admission.refused.Find(now, &payload.Producer); found {
		refused.canWait = false
		return refused
	}
	if r.settings.IsClosing || r.IsClosed() {
		return refuseClosed
	}
	// Full disks also delay commits, so they are checked first: the error then names the cause.
	if !r.hasDiskSpace(now) {
		return refuseDiskFull
	}
	if now >= deadline {
		return refuseLate
	}
	if !r.core.HasCommittedInTerm() || r.core.Transferee() != 0 {
		return refuseHandover
	}
	if refused := r.checkStateMemory(now, payload); refused.code != CodeOK {
		return refused
	}
	entry := raft.LogSize{Bytes: size, Entries: 1}
	uncommitted := r.getClientSize(r.core.CommitIndex(), r.core.LastIndex())
	if uncommitted.Entries > 0 &&
		!uncommitted.Add(entry).Fits(r.limits.ReplicaBacklog.Divide(uncommittedWindowDivisor)) {
		return refuseUncommitted
	}
	if r.account.AvailableBytes(credit.Uncommitted) < size {
		return refuseUncommitted
	}
	r.credit.isStarved = !entry.Fits(r.account.LeaderCredit())
	if r.credit.isStarved {
		return refuseBacklog
	}
	if r.credit.isNeeded && !entry.Fits(r.account.LimitToWALRate(entry, credit.Needed)) {
		return refuseBacklog
	}
	if !r.core.CheckQuorumCredit(int(size)) {
		if r.awaitsFirstResponse(now) {
			return refuseHandover
		}
		return refuseQuorumCredit
	}
	if !r.recovery.throttle.hasTokens(now) {
		return refuseThrottle
	}
	return refusal{}
}

// hasDiskSpace reports whether the leader and a quorum can store entries. Credit alone does not tell,
// because a follower reports it only in a response, which may be from before its disk filled.
func (r *Replica) hasDiskSpace(now time.Duration) bool {
	if now < r.admission.diskCheckTime || r.account.IsExempt() {
		return true
	}
	hasSpace := func(id ids.ReplicaID) bool { return !r.host.GetHealth(id.Node()).IsDiskFull }
	if configuration, _ := r.core.Configuration(); !hasSpace(r.id) || !configuration.HasQuorum(hasSpace) {
		return false
	}
	r.admission.diskCheckTime = now + admissionPollInterval
	return true
}

func (r *Replica) refuse(now time.Duration, token Token, producer *sequencer.Producer, refused refusal) {
	if r.isLeader() {
		r.admission.refused.Add(now, producer, refused)
		r.stall.recordRefusal(now, refused.cause)
	} else {
		r.core.VerifyLeader(now)
	}
	leader := r.getLeaderHint(now)
	if refused.code == CodeNotLeader && leader == r.id {
		leader = 0
	}
	r.host.CompleteAppend(token, AppendResult{Code: refused.code, Cause: refused.cause, Leader: leader})
}
