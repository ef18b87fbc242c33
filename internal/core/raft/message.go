package raft

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
)

// MessageType identifies a message's purpose. The values are part of the wire format.
type MessageType uint8

// The message types.
const (
	// MessageAppend carries the Entries after (Index, LogTerm). Without entries it is a probe.
	MessageAppend MessageType = iota + 1
	// MessageAppendResponse reports that the log is durable up to (Index, LogTerm).
	MessageAppendResponse
	// MessageCommit carries a commit index and has no response. If Index is not 0, (Index, LogTerm) is a committed entry.
	MessageCommit
	// MessagePreVote asks whether the receiver would vote in Term for a log ending at (Index, LogTerm).
	MessagePreVote
	MessagePreVoteResponse
	// MessageVote requests the vote of Term for a log ending at (Index, LogTerm).
	MessageVote
	MessageVoteResponse
	// MessageHeartbeat asserts leadership, for read round Sequence or in answer to MessageLeaderQuery.
	MessageHeartbeat
	MessageHeartbeatResponse
	// MessageTimeoutNow tells the transferee to start an election.
	MessageTimeoutNow
	// MessageLeaderQuery asks the receiver whether it still leads Term.
	MessageLeaderQuery
	// MessageNotLeader states that the sender does not lead Term and never will again.
	MessageNotLeader

	messageTypeLimit
)

var messageTypeNames = [messageTypeLimit]string{
	"Invalid", "Append", "AppendResponse", "Commit", "PreVote", "PreVoteResponse", "Vote", "VoteResponse",
	"Heartbeat", "HeartbeatResponse", "TimeoutNow", "LeaderQuery", "NotLeader",
}

// String returns the type's name.
func (t MessageType) String() string {
	if t >= messageTypeLimit {
		return fmt.Sprintf("MessageType(%d)", uint8(t))
	}
	return messageTypeNames[t]
}

// IsControl reports whether the type travels on the control lane, where it never queues behind entries.
func (t MessageType) IsControl() bool { return t >= MessagePreVote }

// Flags holds a message's boolean fields.
type Flags uint8

// The flags.
const (
	// FlagReject marks a refused vote, or an append that was not accepted in full.
	FlagReject Flags = 1 << iota
	// FlagUnanimousOnly marks a vote that counts only in a unanimous election, and a request for a learner's vote.
	FlagUnanimousOnly
	// FlagUnanimous marks an append from a leader for which every voter voted.
	FlagUnanimous
	// FlagUseReserve marks an append from a leader whose no-op is not committed.
	FlagUseReserve
	// FlagUrgent marks an append to a recovering or slow follower that the quorum needs.
	FlagUrgent
	// FlagRepeated marks a vote request that follows an earlier one of its term. On a MessagePreVoteResponse it
	// answers such a request while the vote is not durable.
	FlagRepeated
	// FlagDeferrable marks a message that no commit is expected to wait for. The host may delay it by some round trips.
	FlagDeferrable
	// FlagRestarted marks the vote of a replica that has not caught up with a leader since it started.
	FlagRestarted
)

// FlagLacksHistory marks an append response with LocalStatus.LacksHistory. Only an upgraded log can have it.
const FlagLacksHistory = FlagUseReserve

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

func flagIf(condition bool, flag Flags) Flags {
	if condition {
		return flag
	}
	return 0
}

// Message is the unit of communication between two replicas of one log. The protocol tolerates loss,
// duplication and reordering.
type Message struct {
	Type  MessageType
	Flags Flags
	Log   ids.LogID
	From  ids.ReplicaID
	To    ids.ReplicaID
	Term  uint64

	// Index and LogTerm name one entry; see the message types. A vote or pre-vote response names the voter's last
	// that is durable or committed, and a learner's last that is committed.
	Index   uint64
	LogTerm uint64
	// Commit is the sender's commit index.
	Commit uint64
	// Sequence is the probe epoch of an append or the read round of a heartbeat. Responses echo it.
	Sequence uint64

	// Entries and RecoveryIndex belong to MessageAppend. A RecoveryIndex above 0 asks the follower to
	// pull a snapshot that covers that index.
	Entries       []Entry
	RecoveryIndex uint64

	// The remaining fields belong to MessageAppendResponse. With FlagReject, (HintIndex, HintTerm) is
	// the follower's last entry that can match the leader's log. Credit counts from Index.
	HintIndex uint64
	HintTerm  uint64
	Credit    LogSize
	Status    LocalStatus
}

func (m *Message) position() Position { return Position{Term: m.LogTerm, Index: m.Index} }
