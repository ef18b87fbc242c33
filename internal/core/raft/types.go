package raft

import (
	"cmp"
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// EntryKind tells what an entry's Data holds and whether the entry consumes credit.
type EntryKind uint8

// The values are part of the wire and disk formats.
const (
	EntryClient  EntryKind = iota // an append; the only kind that consumes credit
	EntryNoop                     // the first entry of a leader's term
	EntryConfig                   // an encoded Configuration, effective on append
	EntryControl                  // a state machine command that bypasses credit
)

// Entry is one element of the replicated log.
type Entry struct {
	Index uint64
	Term  uint64
	Kind  EntryKind
	// Size is the length of the payload, also after eviction.
	Size uint32
	// Data is immutable once proposed. It is nil when a client entry's payload has been evicted.
	Data []byte
}

// IsEvicted reports whether the payload must be read from the WAL.
func (e *Entry) IsEvicted() bool { return e.Data == nil && e.Size > 0 }

// Position identifies an entry, and so a log that ends with it.
type Position struct {
	Term  uint64
	Index uint64
}

// Reaches reports whether a log that ends at p is at least as up to date as one that ends at other.
func (p Position) Reaches(other Position) bool {
	return p.Term > other.Term || (p.Term == other.Term && p.Index >= other.Index)
}

// HardState is the state that a replica persists beside its entries. Commit is a lower bound, written
// only when Term or Vote changes.
type HardState struct {
	Term   uint64
	Vote   ids.ReplicaID
	Commit uint64
}

// Snapshot describes the committed log prefix that the state machine durably covers.
type Snapshot struct {
	Index         uint64
	Term          uint64
	Configuration Configuration
}

// LocalStatus is the state of a replica's state machine, which a follower reports to its leader.
type LocalStatus struct {
	Applied      uint64
	Checkpointed uint64 // durably applied index
	// ImportedByte is the stream position that a running snapshot transfer has reached, or 0.
	ImportedByte uint64
	// KeyFileEnd is the offset up to which the replica has durable key files. It is 0 until an upgraded log has the first.
	KeyFileEnd uint64
	// RequiredKeyFileEnd is the KeyFileEnd below which a leader counts no history for a member. It is not sent.
	RequiredKeyFileEnd uint64
	// Health is 0 for a healthy replica; higher is slower. The core forwards it to the leader, and
	// delays the campaign of a replica whose Health is not 0.
	Health uint8
	// LacksHistory means that the replica lacks records of entries that a snapshot has replaced. It travels as
	// FlagLacksHistory, and delays the replica's campaign. Call Raft.ReportStatus when it changes.
	LacksHistory bool
}

// Role is a replica's role in its current term.
type Role uint8

// The roles. A learner has RoleFollower.
const (
	RoleFollower Role = iota
	RolePreCandidate
	RoleCandidate
	RoleLeader
)

// String returns the role's lower-case name.
func (r Role) String() string {
	return [...]string{"follower", "pre-candidate", "candidate", "leader"}[r]
}

// FollowerState tells how a leader brings one follower up to date.
type FollowerState uint8

// The follower states.
const (
	// FollowerReplicating receives entries as far as its credit allows.
	FollowerReplicating FollowerState = iota
	// FollowerPaused receives no entries, pulls a snapshot, and pins nothing on the leader.
	FollowerPaused
	// FollowerRecovering pulls a further snapshot while the leader pins the entries after its target.
	FollowerRecovering
)

// String returns the state's lower-case name.
func (s FollowerState) String() string { return [...]string{"replicating", "paused", "recovering"}[s] }

// FollowerStatus is a leader's view of one other member.
type FollowerStatus struct {
	ID    ids.ReplicaID
	State FollowerState
	// Match is the highest index known to be durable on the follower and equal to the leader's entry.
	Match uint64
	// Credit is the follower's credit beyond the leader's last index. It is negative if the follower
	// cannot accept all the entries that the leader already has.
	Credit LogSize
	// Reachable is false if the follower's node is suspected or the follower does not respond.
	Reachable bool
	// Required is true if the other reachable, replicating voters do not form a quorum.
	Required bool
	// PauseCount counts the follower's pauses as a voter in this term.
	PauseCount uint32
	// HasHistory is true if the follower has reported in this term that it lacks no record up to Match.
	HasHistory bool
	LocalStatus
}

// SnapshotRequest is a leader's request that this replica pull a snapshot.
type SnapshotRequest struct {
	// TargetIndex is the lowest useful snapshot index, or 0 if no snapshot is needed. The leader's
	// checkpoint covers it. It may change while a transfer is running.
	TargetIndex uint64
	// Urgent is true if the log has no quorum without this replica.
	Urgent bool
}

// Host connects the core to its surroundings. No method may block or call a mutating method of Raft.
// A Message, and any slice of entries, is valid only during the call; Entry.Data stays valid.
//
// Writes become durable in call order. Each returns a sequence number, greater than 0 and not lower than
// any before it, that the host later passes to Raft.OnDurable.
type Host interface {
	// Send transmits message, or drops it.
	Send(message *Message)
	// IsCongested reports whether entries for node must wait for its send queue. isCatchUp means that they
	// are already committed. It is called before each message with entries.
	IsCongested(node ids.NodeID, isCatchUp bool) bool
	// WriteEntries replaces the log from entries[0].Index onward.
	WriteEntries(entries []Entry) (sequence uint64)
	// WriteHardState replaces the hard state.
	WriteHardState(state HardState) (sequence uint64)
	// WriteSnapshot is called from InstallSnapshot. It atomically records the snapshot's checkpoint and
	// drops the entries up to its index, or all entries if keepSuffix is false.
	WriteSnapshot(snapshot Snapshot, keepSuffix bool) (sequence uint64)
	// LoadEntries reads the entries in [low, high), or a non-empty prefix of about
	// maxBytes. The host calls Raft.OnEntriesLoaded exactly once, with no entries on failure.
	LoadEntries(low, high uint64, maxBytes int)
	// AvailableCredit returns how much this replica may append beyond its last index. useReserve is
	// true while the leader is waiting for the first commit of its term.
	AvailableCredit(useReserve bool) LogSize
	// LocalStatus returns the state machine's progress and health.
	LocalStatus() LocalStatus
	// FindCommittedEntry returns the last committed entry of a term up to maxTerm that the host knows, or the zero value.
	FindCommittedEntry(maxTerm uint64) Position
	// IsSuspected reports whether the failure detector suspects node.
	IsSuspected(node ids.NodeID) bool
	// HasFailed reports whether node answers too late to lead. It may still be reachable, and needed for a quorum.
	// The host calls Flush after the result for the leader has become true.
	HasFailed(node ids.NodeID) bool
	// IsStalled reports whether the disk of node is too slow to lead, and much slower than those of its peers.
	IsStalled(node ids.NodeID) bool
	// IsDiskFull reports whether node refuses entries for lack of disk space.
	IsDiskFull(node ids.NodeID) bool
	// QueueDelay returns how long messages may wait on node, which can be the local one. It is 0 without overload.
	QueueDelay(node ids.NodeID) time.Duration
	// GetDistance returns the round trip to node without any queue, or 0 if it is unknown or node is the local one.
	GetDistance(node ids.NodeID) time.Duration
	// FsyncDelay returns the recent duration of an fsync on node, or 0 if it is unknown.
	FsyncDelay(node ids.NodeID) time.Duration
}

// Errors of the operations that need a leader. After any of them nothing was appended.
var (
	ErrNotLeader            = errors.New("raft: replica is not the leader")
	ErrTransferring         = errors.New("raft: leadership transfer in progress")
	ErrConfigurationPending = errors.New("raft: previous configuration or the leader's no-op is not committed")
	ErrInvalidConfiguration = errors.New("raft: invalid configuration")
	ErrHistoryMissing       = errors.New("raft: too few voters have the log's history for this configuration")
	ErrInvalidTransferee    = errors.New("raft: transferee is not a reachable, replicating voter")
)

// Options holds the timeouts, which timeout.go extends, and the limits. A zero field takes the default given in its comment.
type Options struct {
	// CampaignInterval is the minimum time between pre-votes; the maximum is twice that. Default 50ms.
	CampaignInterval time.Duration
	// ElectionTimeout is the minimum time allowed for one election. Default 300ms.
	ElectionTimeout time.Duration
	// ProbeInterval is the time after which a leader probes a follower that owes a response. It doubles
	// up to ResponseTimeout while the follower makes no progress. Default 150ms.
	ProbeInterval time.Duration
	// ResponseTimeout is the silence after which a probed follower or a queried leader counts as
	// unreachable. Default 1s.
	ResponseTimeout time.Duration
	// CommitNoticeDelay is the longest that a new commit index waits for an append to carry it. Only a follower's
	// apply waits for that. Default 150ms.
	CommitNoticeDelay time.Duration
	// TransferTimeout limits each phase of a leadership transfer: the last commit, and the start of the election.
	// Default 500ms.
	TransferTimeout time.Duration
	// MaxMessageBytes limits the payload of a message, which holds at least one entry. Default 128 KiB, with
	// which a frame stays within the transport's reused buffers.
	MaxMessageBytes int64
	// MaxInflightBytes limits the unacknowledged payload per follower. Default 16 MiB.
	MaxInflightBytes int64
	// PauseLag is the distance behind the commit index beyond which a follower without credit is
	// paused. It resumes within half that distance. Default 8 MiB or 12,500 entries.
	PauseLag LogSize
	// MaxPin limits the checkpointed entries that a leader retains for a follower. Default 32 MiB or
	// 50,000 entries.
	MaxPin LogSize
}

func (o Options) withDefaults() Options {
	o.CampaignInterval = cmp.Or(o.CampaignInterval, 50*time.Millisecond)
	o.ElectionTimeout = cmp.Or(o.ElectionTimeout, 300*time.Millisecond)
	o.ProbeInterval = cmp.Or(o.ProbeInterval, 150*time.Millisecond)
	o.ResponseTimeout = cmp.Or(o.ResponseTimeout, time.Second)
	o.CommitNoticeDelay = cmp.Or(o.CommitNoticeDelay, 150*time.Millisecond)
	o.TransferTimeout = cmp.Or(o.TransferTimeout, 500*time.Millisecond)
	o.MaxMessageBytes = cmp.Or(o.MaxMessageBytes, 128<<10)
	o.MaxInflightBytes = cmp.Or(o.MaxInflightBytes, 16<<20)
	o.PauseLag = cmp.Or(o.PauseLag, LogSize{8 << 20, 12_500})
	o.MaxPin = cmp.Or(o.MaxPin, LogSize{32 << 20, 50_000})
	return o
}

// Config holds a replica's identity and durable state.
type Config struct {
	Log ids.LogID
	ID  ids.ReplicaID
	// Seed, with Log and ID, determines the randomized timeouts.
	Seed    uint64
	Options Options
	// Scratch is optional.
	Scratch *Scratch

	HardState HardState
	// Snapshot is the newest checkpoint. A founding member without a checkpoint has index 0 and the
	// log's initial configuration, at every start. A replica that was added later has the zero value.
	Snapshot Snapshot
	// Entries follow Snapshot.Index without a gap. Client entries may be evicted.
	Entries []Entry
	// IsRollbackPossible marks a disk that may have been rolled back. The replica's vote counts only in a unanimous
	// election, and it follows only the winner of one. The mark ends once it has caught up with that leader.
	// The mark cannot protect a log that is rolled back to a time when this replica was its only member;
	// the host must detect that, or call SetOtherReplicas with a catalog that was not rolled back.
	IsRollbackPossible bool
	// VoteFloor is the last entry of an unreadable write that the replica may have acknowledged. HardState must include
	// that write's term and vote. Until the durable log reaches the floor, a vote for a log that does not reach it
	// counts only in a unanimous election.
	VoteFloor Position
	// IsLossAccepted lets the replica win a unanimous election although every copy of a committed entry may be lost.
	// Without it, such a log has no leader until ForceSoleVoter. Only simulations set it: no client learns of the loss.
	IsLossAccepted bool
}
