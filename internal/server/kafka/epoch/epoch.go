// Package epoch defines Kafka's leader epoch of a log. Its high bits count the log's forced recoveries, and the others
// are the raft.CompactTerm of the leader.
//
// Only a forced recovery removes committed records. Records and offsets therefore carry the first epoch of the history
// in which the client obtained them, whoever led when they were appended.
package epoch

import "github.com/saltmarsh/weir/internal/core/raft"

// Unknown is the epoch, and the recovery count, of a client that names none.
const Unknown = -1

// saturatedCount stands for this many recoveries or more.
const saturatedCount = 1<<(31-raft.CompactTermBits) - 1

// Encode returns the epoch of a leader or, with a compactTerm of 0, the first epoch of a history.
func Encode(recoveryCount int, compactTerm uint32) int32 {
	return int32(min(recoveryCount, saturatedCount))<<raft.CompactTermBits | int32(compactTerm)
}

// CountRecoveries returns the recoveryCount of Encode, or Unknown.
func CountRecoveries(epoch int32) int {
	count := int(epoch >> raft.CompactTermBits)
	if count < 0 || count == saturatedCount {
		return Unknown
	}
	return count
}
