package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// Host is how one replica acts on the world. No method may block or call back into the replica. Pointer and
// slice arguments are valid only during the call unless stated otherwise; entry payloads are immutable and
// may be kept.
type Host interface {
	// Now returns the monotonic time. It may be cached for one batch of inputs.
	Now() time.Duration
	// WallClock returns Unix nanoseconds. It is used only for record timestamps.
	WallClock() int64
	// ClusterVersion limits the formats that the replica may propose or send. It may be lower after a restart.
	ClusterVersion() ids.ClusterVersion
	// GetFirstStoredOffset returns sequencer.Policy.FirstStoredOffset, or 0 if only applied trims remove records.
	GetFirstStoredOffset() uint64
	// IsStoreLost reports whether the node's object store may lack what the upload marks of any log name. A change causes no input.
	IsStoreLost() bool
	// SearchTrim asks the store for search, and answers with OnTrimSearched. The replica repeats an unanswered search.
	SearchTrim(search sequencer.TrimSearch)
	// GetHealth returns the latest known health of a peer or of the local node, which nobody may modify.
	// While the node of a replica's leader is not healthy, the host calls Flush several times a second.
	GetHealth(node ids.NodeID) *health.Report
	// GetDistance is that of raft.Host.
	GetDistance(node ids.NodeID) time.Duration
	// GetLinkDelay returns how long messages wait behind entries on a slow link to or from node, or 0.
	GetLinkDelay(node ids.NodeID) time.Duration

	// Send delivers message to message.To, or loses it and later causes OnLinkReset on both ends.
	Send(message *raft.Message)
	// IsCongested reports whether entries for node must wait for its send queue. isCatchUp means that they
	// are already committed. It is called before each message with entries.
	IsCongested(node ids.NodeID, isCatchUp bool) bool

	// WriteEntries appends entries to the WAL, replacing any suffix from entries[0].Index. Like the other
	// writes it returns a sequence number that is not zero and never decreases; writes become durable in
	// order, and the host then calls OnDurable.
	WriteEntries(entries []raft.Entry) uint64
	// WriteHardState stores the term, vote and commit index.
	WriteHardState(state raft.HardState) uint64
	// WriteSnapshot stores checkpoint as the log's new beginning. It drops the entries up to
	// checkpoint.Index and, unless keepSuffix is true, the later ones too.
	WriteSnapshot(checkpoint *checkpoint.Checkpoint, keepSuffix bool) uint64
	// LoadEntries reads durable entries in [low, high) from the WAL: at least one, and about maxBytes. The
	// host answers with exactly one OnEntriesLoaded. A replica has at most one load in flight. isDeferrable
	// means that it serves only a follower that no quorum needs.
	LoadEntries(low, high uint64, maxBytes int, isDeferrable bool)
	// ShouldDeferLoads reports whether another deferrable load would delay the node's commits.
	ShouldDeferLoads() bool
	// ReleaseEntries lets the WAL drop the entries up to and including index.
	ReleaseEntries(index uint64)

	// Apply hands over committed, locally durable entries. The host owns task until it answers with
	// OnApplied, after which the replica reuses task.Entries. A replica has at most one task in flight.
	Apply(task checkpoint.ApplyTask)
	// RequestCheckpoint asks for a durable checkpoint of the applied index. OnCheckpoint must follow.
	// hasPriority means that the replica needs the credit soon.
	RequestCheckpoint(hasPriority bool)

	// StartRecovery starts a snapshot transfer, or updates the parameters of the running one. The transfer
	// ends with OnSnapshotReady; the replica calls StartRecovery again if it needs another one.
	StartRecovery(recovery SnapshotRequest)
	// CancelRecovery stops the transfer, if one is running. The bytes received so far stay.
	CancelRecovery()
	// FinishInstall answers OnSnapshotReady: true once the write of WriteSnapshot is durable, or false at
	// once if the replica has no use for the snapshot.
	FinishInstall(accepted bool)

	// CompleteAppend is called exactly once per Propose, possibly from within it.
	CompleteAppend(token Token, result AppendResult)
	// CompleteRead is called exactly once per ReadBarrier, possibly from within it. It may call the
	// replica's read-only methods, such as Tail and Cursors.
	CompleteRead(token Token, result ReadResult)
	// Notify reports an event. It may call the replica's read-only methods.
	Notify(event Event)
}

// Token identifies a request to the host. The replica only hands it back.
type Token struct {
	Owner       any
	ID          uint64
	Reservation admission.Reservation
}

// Code says how a request ended.
type Code uint8

const (
	// CodeOK means that the entry committed, or that the read barrier passed.
	CodeOK Code = iota
	// CodeBusy means that the request was refused and will never take effect.
	CodeBusy
	// CodeNotLeader means that the request was refused because this replica does not lead.
	CodeNotLeader
	// CodeTimeout means that the deadline passed or leadership was lost first. An append may still commit.
	CodeTimeout
	// CodeInvalid means that the payload is malformed or exceeds credit.Limits.MaxEntryBytes.
	CodeInvalid
	// CodeDiskFull means that the append was refused because too many of the log's disks are full.
	CodeDiskFull
	// CodeShortKeyWindow means that the append was refused because the log's keys do not cover Timing.MinKeyWindow.
	CodeShortKeyWindow
)

// AppendResult is the answer to Propose.
type AppendResult struct {
	Code Code
	// Result is the sequencer's decision if Code is CodeOK.
	Result sequencer.Result
	// Index is the entry's index if Code is CodeOK. A producer may use it as its BeginIndex.
	Index uint64
	// Leader is the leader that this replica knows, or zero.
	Leader ids.ReplicaID
	// Cause is set with CodeBusy and CodeDiskFull.
	Cause Cause
	// KeyLifetime is set if an append with Timing.MinKeyWindow met its key: the time from its proposal to the key's expiry.
	KeyLifetime time.Duration
}

// ReadResult is the answer to ReadBarrier.
type ReadResult struct {
	Code   Code
	Leader ids.ReplicaID
	// Position includes every append that was acknowledged before the barrier, if Code is CodeOK.
	Position
}

// Position describes the committed records that a replica knows.
type Position struct {
	// Index is the last entry that the sequencer has decided.
	Index uint64
	// The records in [FirstOffset, NextOffset) are readable: from the store below AppliedOffset, and from
	// Tail after it.
	FirstOffset, AppliedOffset, NextOffset uint64
	// Gaps has the offsets below NextOffset that no record has.
	Gaps sequencer.Gaps
}

// SnapshotRequest holds the parameters of a snapshot transfer.
type SnapshotRequest struct {
	// TargetIndex is the lowest checkpoint index that is of use. The transfer should go on to the source's
	// newest checkpoint.
	TargetIndex uint64
	// Leader always has TargetIndex sooner or later. Sources lists the other replicas, the leader included,
	// and may be kept.
	Leader  ids.ReplicaID
	Sources []ids.ReplicaID
	// Urgent means that the log cannot commit without this replica.
	Urgent bool
	// AllowsTail lets the transfer skip old records, if the source's checkpoint follows the log's upgrade entry.
	AllowsTail bool
}

// Event is something that a host counts or reacts to.
type Event uint8

const (
	// EventLeaderChanged means that Leader returns a new value.
	EventLeaderChanged Event = iota + 1
	// EventCommitted means that Position().NextOffset has advanced.
	EventCommitted
	// EventElection means that the replica campaigned after a suspected failure.
	EventElection
	// EventLeaderTransfer means that the replica began to transfer its leadership.
	EventLeaderTransfer
	// EventPaused means that the replica stopped replicating and needs a snapshot.
	EventPaused
	// EventSnapshotInstalled means that a snapshot is durably installed.
	EventSnapshotInstalled
	// EventConfigurationChanged means that a configuration entry has committed.
	EventConfigurationChanged
	// EventTrimDurable means that the trim to Position().FirstOffset is committed and locally durable. It may be far
	// from being applied.
	EventTrimDurable
)
