// Package epoch defines Kafka's leader epoch of a log, by which a client learns of a forced recovery.
//
// The high bits of an epoch name a history of the log: its count of recoveries, and half of their checksum. The low
// bits of a leader's epoch are leaderFlag and its term. Only a forced recovery removes committed records, so the epoch
// of a record or an offset needs no term, and has the other half of the checksum instead.
package epoch

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// Unknown is the epoch of a client that names none.
const Unknown = -1

const (
	halfChecksumBits = 10
	halfChecksumMask = 1<<halfChecksumBits - 1
	historyShift     = 16
	// leaderFlag keeps a leader's epoch above those of its records, as clients require.
	leaderFlag = 1 << (historyShift - 1)
	// maxRecoveryCount stands for this many recoveries or more. The checksum still distinguishes them.
	maxRecoveryCount = 1<<(31-historyShift-halfChecksumBits) - 1
)

// ErrEpochRequired refuses an offset that may be from before a forced recovery. Its code stops a consumer, whereas
// OFFSET_OUT_OF_RANGE would make it skip to the end of the log.
var ErrEpochRequired = fmt.Errorf("the client sends no leader epoch, so it cannot detect the log's forced recovery; "+
	"stop all such consumers, then run 'weir log update NAME --kafka-consumers-stopped': %w", kerr.PolicyViolation)

// EncodeHistory returns the epoch of the records and offsets in a recovery generation.
func EncodeHistory(generation uint32) int32 {
	count := min(ids.CountRecoveries(generation), maxRecoveryCount)
	history := count<<halfChecksumBits | generation>>halfChecksumBits&halfChecksumMask
	return int32(history<<historyShift | generation&halfChecksumMask)
}

// EncodeLeader returns the epoch of the leader of log in a raft.CompactTerm.
func EncodeLeader(log *catalog.Log, compactTerm uint32) int32 {
	forceCount, term := raft.SplitCompactTerm(compactTerm)
	if int(forceCount) < len(log.Recoveries) {
		term = 0 // The term may be from the previous history, and clients ignore an epoch that falls.
	}
	history := EncodeHistory(log.ComputeRecoveryGeneration()) >> historyShift
	return history<<historyShift | leaderFlag | int32(min(term, leaderFlag-1))
}

func countRecoveries(epoch int32) int { return int(epoch >> (historyShift + halfChecksumBits)) }

// CheckLeader fails if leaderEpoch is that of a leader in another history of log.
func CheckLeader(log *catalog.Log, leaderEpoch int32) error {
	current := EncodeHistory(log.ComputeRecoveryGeneration())
	switch {
	case leaderEpoch < 0 || leaderEpoch>>historyShift == current>>historyShift:
		return nil
	case leaderEpoch < current:
		return kerr.FencedLeaderEpoch // The client refreshes its metadata, and validates its position.
	case countRecoveries(leaderEpoch) > len(log.Recoveries):
		return kerr.UnknownLeaderEpoch // This node's catalog may be outdated.
	default:
		// The client would ignore the lower epoch in the metadata, and retry without an error.
		return fmt.Errorf("leader epoch %d is from a history that a forced recovery replaced: %w",
			leaderEpoch, kerr.PolicyViolation)
	}
}

// CheckPresence fails if clientEpoch is Unknown, and the client's offsets may be from another history of log.
func CheckPresence(log *catalog.Log, clientEpoch int32) error {
	if clientEpoch < 0 && log.RequiresLeaderEpoch() {
		return ErrEpochRequired
	}
	return nil
}

// FindGeneration returns the recovery generation of an offset with offsetEpoch, which log may not have had. Unknown
// stands for the current one.
func FindGeneration(log *catalog.Log, offsetEpoch int32) uint32 {
	for _, point := range slices.Backward(log.ListRecoveryPoints()) {
		if offsetEpoch < 0 || isInHistory(offsetEpoch, point.Generation) {
			return point.Generation
		}
	}
	if offsetEpoch < 0 || isInHistory(offsetEpoch, 0) {
		return 0
	}
	checksum := offsetEpoch>>historyShift<<halfChecksumBits | offsetEpoch&halfChecksumMask
	return ids.NewRecoveryGeneration(countRecoveries(offsetEpoch), uint32(checksum))
}

// isInHistory also accepts the epoch of a leader, which some clients attach to their offsets.
func isInHistory(epoch int32, generation uint32) bool {
	if epoch&leaderFlag != 0 {
		return epoch>>historyShift == EncodeHistory(generation)>>historyShift
	}
	return epoch == EncodeHistory(generation)
}
