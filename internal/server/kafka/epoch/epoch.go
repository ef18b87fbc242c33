// Package epoch defines Kafka's leader epoch of a log, by which a client learns of a forced recovery.
//
// The high bits of an epoch are the catalog.Log.ComputeHistoryNumber of a history, which has half of its checksum. The low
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
	halfChecksumBits = catalog.HistoryChecksumBits
	halfChecksumMask = 1<<halfChecksumBits - 1
	historyShift     = 16
	// leaderFlag keeps a leader's epoch above those of its records, as clients require.
	leaderFlag = 1 << (historyShift - 1)
)

// ErrEpochRequired refuses an offset that may be from before a forced recovery. Its code stops a consumer, whereas
// OFFSET_OUT_OF_RANGE would make it skip to the end of the log.
var ErrEpochRequired = fmt.Errorf("the client sends no leader epoch, so it cannot detect the log's forced recovery; "+
	"stop all such consumers, then run 'weir log update NAME --kafka-consumers-stopped': %w", kerr.PolicyViolation)

// EncodeHistory returns the epoch of the records and offsets in a recovery generation of log.
func EncodeHistory(log *catalog.Log, generation uint32) int32 {
	return int32(log.ComputeHistoryNumber(generation)<<historyShift | generation&halfChecksumMask)
}

// EncodePresentHistory is EncodeHistory for the last generation of log.
func EncodePresentHistory(log *catalog.Log) int32 {
	return EncodeHistory(log, log.ComputeRecoveryGeneration())
}

// EncodeLeader returns the epoch of the leader of log in a raft.CompactTerm.
func EncodeLeader(log *catalog.Log, compactTerm uint32) int32 {
	forceCount, term := raft.SplitCompactTerm(compactTerm)
	if int(forceCount) < len(log.Recoveries) {
		term = 0 // The term may be from the previous history, and clients ignore an epoch that falls.
	}
	history := EncodePresentHistory(log) >> historyShift
	return history<<historyShift | leaderFlag | int32(min(term, leaderFlag-1))
}

// removeShift returns the unshifted history number of an epoch that log has not had, but no earlier one than its first.
func removeShift(log *catalog.Log, epoch int32) uint32 {
	history := uint32(epoch >> historyShift)
	if shift := log.FindHistoryShift(len(log.Recoveries)); history > shift {
		return history - shift
	}
	return history - uint32(log.HistoryShift)
}

// CheckLeader fails if leaderEpoch is that of a leader in another history of log.
func CheckLeader(log *catalog.Log, leaderEpoch int32) error {
	current := EncodePresentHistory(log)
	switch {
	case leaderEpoch < 0 || leaderEpoch>>historyShift == current>>historyShift:
		return nil
	case leaderEpoch < current:
		return kerr.FencedLeaderEpoch // The client refreshes its metadata, and validates its position.
	case int(removeShift(log, leaderEpoch)>>halfChecksumBits) > len(log.Recoveries):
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
		if offsetEpoch < 0 || isInHistory(log, offsetEpoch, point.Generation) {
			return point.Generation
		}
	}
	// An offset with the epoch of a deleted predecessor is either below the log's first, or from its own records.
	if offsetEpoch>>historyShift < int32(log.HistoryShift) || isInHistory(log, offsetEpoch, 0) {
		return 0
	}
	history := removeShift(log, offsetEpoch)
	return ids.NewRecoveryGeneration(int(history>>halfChecksumBits), history<<halfChecksumBits|uint32(offsetEpoch&halfChecksumMask))
}

// FindCommittedGeneration is FindGeneration for a commit of offset. Without an epoch it fails only if offset may follow a lost record.
func FindCommittedGeneration(log *catalog.Log, offset uint64, offsetEpoch int32) (generation uint32, err error) {
	if CheckPresence(log, offsetEpoch) == nil {
		return FindGeneration(log, offsetEpoch), nil
	}
	points := log.ListRecoveryPoints()
	generation = ids.FindOffsetGeneration(points, offset, 0)
	if offset > ids.FindSharedOffset(points, generation) {
		return 0, ErrEpochRequired
	}
	return generation, nil
}

// isInHistory also accepts the epoch of a leader, which some clients attach to their offsets.
func isInHistory(log *catalog.Log, epoch int32, generation uint32) bool {
	if epoch&leaderFlag != 0 {
		return epoch>>historyShift == EncodeHistory(log, generation)>>historyShift
	}
	return epoch == EncodeHistory(log, generation)
}
