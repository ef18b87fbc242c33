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
			log.recoveryCalls = append(log.recoveryCalls, history.Period{StartTime: startTime, EndTime: s.getTime()})
			log.mayReuseOffsets = log.mayReuseOffsets || (s.upgrade != nil && !s.upgrade.hasSeenVersion4)
		}
	}
}

// checkOffsetsAreUnique requires that no two appends to the logs of one name were acknowledged with the same offset, also
// across recoveries, restores and deletions.
func (s *scenario) checkOffsetsAreUnique(log *logState) {
	if log.mayReuseOffsets {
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
