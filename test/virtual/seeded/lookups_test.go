package seeded

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	recordKeyCount = 4
	lookupLimit    = 5
)

// lookup is one successful key lookup. Its records are newest first.
type lookup struct {
	startTime, endTime time.Duration
	key                byte
	records            []history.Observation
}

func computeRecordKey(id history.ID) byte { return byte(id % recordKeyCount) }

func (c *consumer) lookUpKey(ctx context.Context, key byte) {
	call := lookup{startTime: c.getTime(), key: key}
	records, err := c.client.LookupKey(ctx, c.log.name, []byte{key}, lookupLimit)
	c.requireKnownError(err)
	if err == nil {
		call.endTime = c.getTime()
		call.records = c.identifyRecords(records)
		c.log.lookups = append(c.log.lookups, call)
	}
}

// checkLookups requires that each lookup returned the newest records of its key in a prefix of contents, and that this
// prefix has every append that was acknowledged before the lookup began.
func (s *scenario) checkLookups(log *logState, contents history.Contents) {
	acknowledged := log.listAcknowledged(contents.Period)
	for _, call := range log.lookups {
		if !containsCall(contents.Period, call.startTime, call.endTime) {
			continue
		}
		var endOffset uint64
		for _, operation := range acknowledged {
			if operation.EndTime < call.startTime {
				endOffset = max(endOffset, operation.Offset+1)
			}
		}
		var expected, actual []history.Observation
		for _, record := range call.records {
			endOffset = max(endOffset, record.Offset+1)
			if record.Offset >= contents.FirstOffset {
				actual = append(actual, record)
			}
		}
		for index, id := range slices.Backward(contents.IDs) {
			offset := contents.GetOffset(index)
			if offset < endOffset && computeRecordKey(id) == call.key && len(expected) < lookupLimit {
				expected = append(expected, history.Observation{Offset: offset, ID: id})
			}
		}
		require.Equal(s.t, expected, actual, "wrong key lookup (P2) period=%+v log=%s lookup=%+v",
			contents.Period, log.name, call)
	}
}
