package seeded

import (
	"errors"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

// continuation is two records that a consumer with a plain offset has received in succession, with no refusal between.
// The consumer keeps running while its log is recreated, recovered or restored.
type continuation struct {
	previous, next history.Observation
	// uncommitted is the record between them that isRetriedUncommittedRecord has explained in an earlier period, or nil.
	uncommitted *history.Append
}

func (c *consumer) recordContinuation(records []client.StoredRecord, err error) {
	if err != nil && !errors.Is(err, client.ErrTimeout) {
		c.lastRecord.ID = history.InvalidID
	}
	if observations := c.identifyRecords(records); len(observations) > 0 {
		if c.lastRecord.ID != history.InvalidID {
			c.log.continuations = append(c.log.continuations, continuation{previous: c.lastRecord, next: observations[0]})
		}
		c.lastRecord = observations[len(observations)-1]
	}
}

// checkContinuations requires that the consumer has passed no acknowledged record of period without an error.
func (s *scenario) checkContinuations(log *logState, period endedPeriod) {
	for stepIndex, step := range log.continuations {
		index := period.CountRecordsBelow(step.next.Offset)
		if id, _ := period.FindID(step.next.Offset); id != step.next.ID || index == 0 || period.IDs[index-1] == step.previous.ID {
			continue
		}
		// A recovery also keeps its survivor's uncommitted records, at offsets that the lost majority may have used.
		skipped := log.appends[period.IDs[index-1]]
		if skipped == step.uncommitted || log.isRetriedUncommittedRecord(skipped, period.GetOffset(index-1), period.change) {
			log.continuations[stepIndex].uncommitted = skipped
			s.t.Logf("known bug uncommitted-offsets: the consumer has skipped append=%+v", *skipped)
			continue
		}
		if period.GetOffset(index-1) <= step.previous.Offset && log.hasVersion3RecoveryBetween(log.appends[step.previous.ID], skipped) {
			s.t.Logf("known bug former-offsets: the consumer has skipped append=%+v", *skipped)
			continue
		}
		require.NotEqual(s.t, history.Acknowledged, skipped.Outcome, "the consumer has skipped append=%+v after append=%+v",
			*skipped, *log.appends[step.previous.ID])
	}
}

// isRetriedUncommittedRecord reports whether change has kept operation at offset among its survivor's uncommitted records,
// while the lost majority has acknowledged a retry at another offset.
func (log *logState) isRetriedUncommittedRecord(operation *history.Append, offset uint64, change *forcedChange) bool {
	return change != nil && operation.Outcome == history.Acknowledged && operation.Offset != offset &&
		offset >= change.keptOffset && operation.StartTime < change.recoveryTime
}
