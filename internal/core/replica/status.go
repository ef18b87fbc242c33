package replica

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// Role is a replica's part in its group.
type Role string

// The roles.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLearner   Role = "learner"
)

// FlowState says how a replica receives its log.
type FlowState string

const (
	// StateReplicating means that the replica receives entries.
	StateReplicating FlowState = "replicating"
	// StatePaused means that the leader has stopped sending entries.
	StatePaused FlowState = "paused"
	// StateRecovering means that the replica receives a snapshot, or replays its WAL after a restart.
	StateRecovering FlowState = "recovering"
	// StateStandby means that the replica takes no entries while it fetches its history, but is a spare; see standby.go.
	StateStandby FlowState = "standby"
)

// Status is a copy of a replica's state.
type Status struct {
	ID     ids.ReplicaID
	Leader ids.ReplicaID
	Role   Role
	State  FlowState
	Term   uint64
	// IsRollbackPossible means that the replica's disk may have lost any amount of state.
	IsRollbackPossible bool
	// VoteFloor is an entry that the replica may have acknowledged and lost, or the zero value.
	VoteFloor raft.Position
	// Diverged is Replica.IsDiverged.
	Diverged bool
	// Divergence is nil unless a leader or a snapshot has contradicted a committed entry.
	Divergence *raft.Divergence
	// SupersedingLeader is raft.Raft.SupersedingLeader.
	SupersedingLeader ids.ReplicaID
	// Configuration is the latest one in the log, which is in effect. CommittedConfiguration may be older.
	Configuration, CommittedConfiguration raft.Configuration

	LastIndex, CommitIndex, AppliedIndex, CheckpointIndex uint64
	// LastTerm is the term of the entry at LastIndex.
	LastTerm                               uint64
	FirstOffset, AppliedOffset, NextOffset uint64
	// Gaps is Position.Gaps.
	Gaps sequencer.Gaps
	// Settings are those that the log has committed, or the zero value until its present history has begun.
	Settings sequencer.Settings
	// UploadedOffset is the end of the records that a restore would return, as far as the log knows.
	// UploadedIndex is that of their checkpoint, or 0.
	UploadedOffset, UploadedIndex uint64
	// FormerUploads is sequencer.State.FormerUploads.
	FormerUploads sequencer.UploadedHistory
	// KeyUpload is the zero value unless a key object is due.
	KeyUpload sequencer.KeyUpload
	// CommittedBytes and AppliedBytes count the records ever committed and applied here. The lag of a replica
	// is the leader's CommittedBytes minus that replica's AppliedBytes.
	CommittedBytes, AppliedBytes uint64
	// RetainedBytes is the part of CommittedBytes from FirstOffset on, which is what retention limits.
	RetainedBytes uint64
	// Backlog is the client entries beyond CheckpointIndex.
	Backlog raft.LogSize
	// ApplyBehind is the time since apply was last up to date with the committed entries.
	ApplyBehind time.Duration
	// Cursors maps each named cursor to its offset.
	Cursors map[string]uint64
	// FullResources lists the state for which the local node has little or no more room in this log.
	FullResources []credit.Resource

	// LacksHistory means that the replica votes without some old records. DefersHistory means that it is not to fetch them now.
	LacksHistory, DefersHistory bool
	// PostponedBytes estimates the records that the replica has missed while it fetches its history without following.
	PostponedBytes uint64

	// The remaining fields are set only on a leader.
	Followers []FollowerStatus
	// DurableIndex and TermStartIndex are those of raft.Raft.
	DurableIndex, TermStartIndex uint64
	// HasHistoryOnAllVoters is raft.Raft.HasHistoryOnAllVoters.
	HasHistoryOnAllVoters bool
	// IsTransferSlow means that every quorum needs fsyncs that make a leadership transfer fail appends.
	IsTransferSlow bool
	// StallCause is why the log cannot commit appends now.
	StallCause StallCause
	// WriteLimit is the limit on writers in bytes per second under credit.Limits.ThrottleWriters, or zero.
	WriteLimit int64
}

// ToleratesVoterLoss reports whether a leader's log would still commit within timeout after the loss of any one voter.
func (s Status) ToleratesVoterLoss(timeout time.Duration) bool {
	usable := []ids.ReplicaID{s.ID}
	for _, follower := range s.Followers {
		if follower.CanAcknowledge(timeout) {
			usable = append(usable, follower.ID)
		}
	}
	return !slices.ContainsFunc(usable, func(lost ids.ReplicaID) bool {
		return !s.Configuration.HasQuorum(func(id ids.ReplicaID) bool { return id != lost && slices.Contains(usable, id) })
	})
}

// CountHistoryCopies returns the number of replicas that a leader reaches, and that have every record.
func (s *Status) CountHistoryCopies() (count int) {
	if !s.LacksHistory {
		count++
	}
	for _, follower := range s.Followers {
		if follower.HasHistory && !follower.Suspected && follower.State == StateReplicating {
			count++
		}
	}
	return count
}

// FollowerStatus is a leader's view of another replica.
type FollowerStatus struct {
	ID         ids.ReplicaID
	State      FlowState
	Suspected  bool
	MatchIndex uint64
	// HasHistory is raft.FollowerStatus.HasHistory.
	HasHistory bool
	// LagBytes is estimated from the leader's commit index and the follower's applied index.
	LagBytes uint64
	// PauseCount counts the follower's pauses as a voter in this term, and the imports that have replaced pauses.
	PauseCount uint32
	// ImportedByte is the stream position that the follower's snapshot transfer has reached, or zero. LagBytes does
	// not account for it; see EstimateImportedBytes.
	ImportedByte uint64
	// IsNodeHealthy, IsDiskFull and FsyncDelay are from the last health report of the follower's node.
	IsNodeHealthy, IsDiskFull bool
	FsyncDelay                time.Duration
}

// CanAcknowledge reports whether the follower receives entries or would as soon as its log needed that, and its disk takes
// them within timeout.
func (f *FollowerStatus) CanAcknowledge(timeout time.Duration) bool {
	return !f.Suspected && (f.State == StateReplicating || f.State == StateStandby) && !f.IsDiskFull && f.FsyncDelay < timeout
}

// EstimateImportedBytes converts the stream position of a snapshot transfer to the unit of Status.AppliedBytes,
// which excludes the frames' headers. It scales by a replica that stores appliedBytes in streamBytes.
func EstimateImportedBytes(positionByte, appliedBytes, streamBytes uint64) uint64 {
	return uint64(float64(min(positionByte, streamBytes)) / float64(max(streamBytes, 1)) * float64(appliedBytes))
}

// Status returns a copy of the replica's state.
func (r *Replica) Status() Status {
	configuration, _ := r.core.Configuration()
	commitIndex := r.core.CommitIndex()
	committedBytes := r.state.TotalBytes()
	unappliedBytes := uint64(r.getClientSize(r.apply.appliedIndex, r.sequencedIndex).Bytes)
	status := Status{
		ID: r.id, Leader: r.core.Leader(), Role: getMemberRole(configuration, r.id), State: StateReplicating,
		Term: r.core.Term(), IsRollbackPossible: r.core.IsRollbackPossible(), SupersedingLeader: r.core.SupersedingLeader(),
		VoteFloor: r.core.VoteFloor(), Diverged: r.core.IsDiverged(), Divergence: r.core.Divergence(),
		Configuration: configuration, CommittedConfiguration: r.core.ConfigurationAt(commitIndex),
		LastIndex: r.core.LastIndex(), CommitIndex: commitIndex,
		AppliedIndex: r.apply.appliedIndex, CheckpointIndex: r.apply.checkpointIndex,
		FirstOffset: r.state.FirstOffset(), AppliedOffset: r.apply.appliedOffset, NextOffset: r.state.NextOffset(),
		CommittedBytes: committedBytes, AppliedBytes: committedBytes - min(unappliedBytes, committedBytes),
		RetainedBytes: r.state.RetainedBytes(),
		Backlog:       r.account.Backlog(), Cursors: r.state.Cursors(), Gaps: r.state.Gaps(),
		FullResources: r.listFullResources(), LacksHistory: r.lacksHistory(), DefersHistory: r.defersHistory(),
	}
	status.FormerUploads = r.state.FormerUploads()
	status.LastTerm, _ = r.core.TermAt(status.LastIndex)
	if r.state.HasHistory(status.Term) {
		status.Settings = r.state.Settings()
		if uploaded := r.state.Uploads().GetRestorableEnd(); !r.settings.NeedsReupload {
			status.UploadedOffset, status.UploadedIndex = uploaded.Offset, uploaded.Index
		}
		status.KeyUpload = r.state.PlanKeyUpload()
	}
	if r.apply.isApplying {
		status.ApplyBehind = r.host.Now() - r.apply.behindTime
	}
	// A replica that is replaying would acknowledge nothing as a leader, so the next node must not stop yet.
	isReplaying := r.sequencedIndex < min(r.replayIndex, commitIndex) || r.state.IsRestoringKeys()
	if r.recovery.request.TargetIndex > 0 || r.recovery.isInstalling || isReplaying || r.awaitsHistory() {
		status.State = StateRecovering
	}
	if leaderIndex := r.core.LeaderCommitIndex(); r.awaitsHistory() && leaderIndex > r.sequencedIndex {
		status.PostponedBytes = uint64(float64(leaderIndex-r.sequencedIndex) * r.standby.entryBytes)
	}
	if r.isSpareStandby() && status.State == StateRecovering && !isReplaying {
		status.State = StateStandby
	}
	switch r.core.Role() {
	case raft.RolePreCandidate, raft.RoleCandidate:
		status.Role = RoleCandidate
	case raft.RoleLeader:
		status.Role = RoleLeader
		status.WriteLimit = int64(r.recovery.throttle.bytesPerSecond)
		r.addFollowerStatuses(&status)
	}
	return status
}

func getMemberRole(configuration raft.Configuration, id ids.ReplicaID) Role {
	if configuration.IsVoter(id) {
		return RoleFollower
	}
	return RoleLearner
}

var flowStates = [...]FlowState{
	raft.FollowerReplicating: StateReplicating, raft.FollowerPaused: StatePaused, raft.FollowerRecovering: StateRecovering,
}

func (r *Replica) addFollowerStatuses(status *Status) {
	healthy := []ids.ReplicaID{r.id}
	for _, follower := range r.getFollowers() {
		if follower.Reachable && follower.State == raft.FollowerReplicating {
			healthy = append(healthy, follower.ID)
		}
		appliedIndex := min(follower.Applied, status.CommitIndex)
		lagBytes := uint64(r.getClientSize(appliedIndex, status.CommitIndex).Bytes)
		if compactedIndex := r.core.FirstIndex() - 1; appliedIndex < compactedIndex {
			lagBytes += (compactedIndex - appliedIndex) * (status.CommittedBytes / r.sequencedIndex)
		}
		report := r.host.GetHealth(follower.ID.Node())
		state := flowStates[follower.State]
		if follower.Health == hintStandby && state != StateReplicating {
			state = StateStandby
		}
		status.Followers = append(status.Followers, FollowerStatus{
			ID: follower.ID, State: state,
			Suspected: !follower.Reachable, MatchIndex: follower.Match, HasHistory: follower.HasHistory,
			LagBytes: lagBytes, ImportedByte: follower.ImportedByte,
			PauseCount:    follower.PauseCount + r.leadership.imports[follower.ID].count,
			IsNodeHealthy: report.State == health.Healthy, IsDiskFull: report.IsDiskFull, FsyncDelay: report.FsyncDelay,
		})
	}
	isHealthy := func(id ids.ReplicaID) bool { return slices.Contains(healthy, id) }
	status.StallCause = r.findStallCause(status.Configuration.HasQuorum(isHealthy))
	status.DurableIndex, status.TermStartIndex = r.core.DurableIndex(), r.core.TermStartIndex()
	status.HasHistoryOnAllVoters = r.core.HasHistoryOnAllVoters()
	status.IsTransferSlow = r.isTransferSlow()
}

// Term returns the current Raft term.
func (r *Replica) Term() uint64 { return r.core.Term() }
