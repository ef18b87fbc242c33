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
	previousID history.ID
	next       history.Observation
}

func (c *consumer) recordContinuation(records []client.StoredRecord, err error) {
	if err != nil && !errors.Is(err, client.ErrTimeout) {
		c.lastID = history.InvalidID
	}
	if observations := c.identifyRecords(records); len(observations) > 0 {
		if c.lastID != history.InvalidID {
			c.log.continuations = append(c.log.continuations, continuation{previousID: c.lastID, next: observations[0]})
		}
		c.lastID = observations[len(observations)-1].ID
	}
}

// checkContinuations requires that the consumer has passed no acknowledged record of period without an error.
func (s *scenario) checkContinuations(log *logState, period endedPeriod) {
	for _, step := range log.continuations {
		index := period.CountRecordsBelow(step.next.Offset)
		if id, _ := period.FindID(step.next.Offset); id != step.next.ID || index == 0 || period.IDs[index-1] == step.previousID {
			continue
		}
		// A recovery also keeps its survivor's uncommitted records, at offsets that the lost majority may have used.
		skipped := log.appends[period.IDs[index-1]]
		if period.change != nil && skipped.Offset != period.GetOffset(index-1) && skipped.StartTime < period.Period.StartTime {
			// That majority has acknowledged a retry of such a record at another offset. This is the bug uncommitted-offsets too.
			continue
		}
		require.NotEqual(s.t, history.Acknowledged, skipped.Outcome, "the consumer has skipped append=%+v after append=%+v",
			*skipped, *log.appends[step.previousID])
	}
}
