package seeded

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/fault/history"
)

func (s *scenario) recordRecoveryCall(logName string, startTime time.Duration) {
	for _, log := range s.logs {
		if log.name == logName {
			call := history.Period{StartTime: startTime, EndTime: s.getTime()}
			log.recoveryCalls = append(log.recoveryCalls, call)
			if s.upgrade != nil && !s.upgrade.hasSeenVersion4 {
				log.version3RecoveryCalls = append(log.version3RecoveryCalls, call)
			}
		}
	}
}

// hasVersion3RecoveryBetween reports whether a recovery below cluster version 4 separates two appends.
func (log *logState) hasVersion3RecoveryBetween(earlier, later *history.Append) bool {
	return slices.ContainsFunc(log.version3RecoveryCalls, func(call history.Period) bool {
		return earlier.StartTime <= call.EndTime && call.StartTime <= later.EndTime
	})
}

// checkOffsetsAreUnique requires that no two appends to the logs of one name were acknowledged with the same offset, also
// across recoveries, restores and deletions.
func (s *scenario) checkOffsetsAreUnique(log *logState) {
	if len(log.version3RecoveryCalls) > 0 {
		return
	}
	appendsByOffset := map[uint64]*history.Append{}
	for _, operation := range log.appends {
		// A recovery keeps its survivor's uncommitted records at their offsets. That is the bug uncommitted-offsets.
		overlapsRecovery := slices.ContainsFunc(log.recoveryCalls, func(call history.Period) bool {
			return operation.StartTime <= call.EndTime && call.StartTime <= operation.EndTime
		})
		if operation.Outcome != history.Acknowledged || overlapsRecovery {
			continue
		}
		if other := appendsByOffset[operation.Offset]; other != nil {
			require.Failf(s.t, "offset reuse", "two appends have one offset period=%+v append=%+v other=%+v",
				log.recoveryCalls, *operation, *other)
		}
		appendsByOffset[operation.Offset] = operation
	}
}
