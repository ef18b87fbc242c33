package seeded

import (
	"context"
	"maps"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/virtual"
)

// forcedChange is a restore, a forced recovery or a forced deletion. Each acknowledged append from the period before it
// on must afterwards be in the log or in an archive, unless the operator has erased it.
type forcedChange struct {
	// keptOffset is the end of the records that must be in the log itself.
	keptOffset uint64
	// recoveryTime is when the request of forceRecovery has returned, or 0 for another change.
	recoveryTime time.Duration
	// The operator may have erased every copy of the records from erasedOffset on that were sent before erasureTime.
	erasedOffset uint64
	erasureTime  time.Duration
	// erasedHistory is what the survivor lacks, and no preserved replica had with its history.
	erasedHistory offsetRange
	// trimmedOffset is the end of the records that retention may have removed before the change.
	trimmedOffset uint64
}

// endedPeriod has the contents of a log at the end of a period, and the change that precedes the period, or nil.
type endedPeriod struct {
	history.Contents
	change *forcedChange
	// trimmedOffset is the end of the records that retention has removed.
	trimmedOffset uint64
}

func (log *logState) getLastPeriod() endedPeriod { return log.periods[len(log.periods)-1] }

func containsCall(period history.Period, startTime, endTime time.Duration) bool {
	return startTime >= period.StartTime && endTime < period.EndTime
}

func (log *logState) listAcknowledged(period history.Period) (operations []*history.Append) {
	for _, operation := range log.appends {
		if operation.Outcome == history.Acknowledged && containsCall(period, operation.StartTime, operation.EndTime) {
			operations = append(operations, operation)
		}
	}
	return operations
}

// endPeriod reads the whole log. If beginPeriod follows, no promise is checked for the calls between the two.
func (s *scenario) endPeriod(log *logState, timeout time.Duration) error {
	return virtual.Retry(s.t.Context(), timeout, func(ctx context.Context) error {
		period := history.Period{StartTime: log.periodStartTime, EndTime: s.getTime()}
		contents, err := s.readRecords(ctx, log)
		if err != nil {
			return err
		}
		require.GreaterOrEqual(s.t, contents.FirstOffset, log.minFirstOffset, "a confirmed trim was undone")
		if fromOffset := max(log.maxFirstOffset, log.lostPrefixEnd); contents.FirstOffset > fromOffset {
			if err := s.requireOnlyGapBetween(ctx, log, fromOffset, contents.FirstOffset); err != nil {
				return err
			}
		}
		if contents.EndOffset() == 0 {
			contents.CreationOffset, err = s.fetchCreationOffset(ctx, log)
			if err != nil {
				return err
			}
		}
		contents.Period = period
		log.periods = append(log.periods, endedPeriod{
			Contents: contents, change: log.change, trimmedOffset: min(contents.FirstOffset, log.maxFirstOffset),
		})
		return nil
	})
}

// fetchCreationOffset returns the offset at which log was created, which the refusal of a lower one names.
func (s *scenario) fetchCreationOffset(ctx context.Context, log *logState) (uint64, error) {
	_, err := s.drawMember().Logs.Read(ctx, &weirv1.ReadRequest{Log: log.name, From: new(uint64(1)), Limit: 1})
	switch refusal := weirv1.ExtractError(err); {
	case refusal.GetCode() == weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE:
		return 0, nil
	case refusal.GetFirstOffset() > 0:
		return refusal.FirstOffset, nil
	default:
		return 0, err
	}
}

// requireOnlyGapBetween requires that log has removed no record from fromOffset up to firstOffset. It returns the error of
// a read that shows neither.
func (s *scenario) requireOnlyGapBetween(ctx context.Context, log *logState, fromOffset, firstOffset uint64) error {
	node := s.drawMember()
	// A read passes a gap.
	_, err := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: log.name, From: &fromOffset, Limit: 1})
	if fromOffset > 0 && weirv1.ExtractError(err).GetRecoveryGeneration() > 0 {
		// A forced recovery has lost the end of an earlier trim. The lost offsets must then extend to firstOffset.
		_, err = node.Logs.Read(ctx, &weirv1.ReadRequest{Log: log.name, From: new(firstOffset - 1), Limit: 1})
		if weirv1.ExtractError(err).GetRecoveryGeneration() > 0 {
			return nil
		}
	}
	refusal := weirv1.ExtractError(err)
	require.NotEqual(s.t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, refusal.GetCode(), "a log without retention was trimmed: %v", err)
	if refusal.GetFirstOffset() != 0 {
		return nil
	}
	return err
}

func (s *scenario) beginPeriod(log *logState, change *forcedChange) {
	s.logEvent("begins a period", "log", log.name, "change", change)
	log.periodStartTime = s.getTime()
	log.change, log.minFirstOffset = change, 0
}

func (s *scenario) readRecords(ctx context.Context, log *logState) (contents history.Contents, err error) {
	request := &weirv1.ReadRequest{Log: log.name}
	for node := s.drawMember(); ; {
		page, err := node.Logs.Read(ctx, request)
		if err != nil {
			return contents, err
		}
		if request.From == nil {
			contents.FirstOffset = page.FirstOffset
			request.From = new(page.FirstOffset)
		}
		for _, record := range page.Records {
			if page.RecoveryGeneration == 0 {
				require.Equal(s.t, *request.From, record.Offset)
			}
			require.GreaterOrEqual(s.t, record.Offset, *request.From)
			contents.AddRecord(record.Offset, s.history.IdentifyValue(record.Value))
			*request.From = record.Offset + 1
		}
		if *request.From >= page.EndOffset {
			return contents, nil
		}
	}
}

// checkPeriods checks all calls on log, and returns how many acknowledgements and reads that covers.
func (s *scenario) checkPeriods(log *logState) (acknowledgedCount, readCount int) {
	var former history.Contents
	for index, period := range log.periods {
		// changeRetention ends a period without beginning another.
		if index > 0 && log.periods[index-1].Period.StartTime != period.Period.StartTime {
			former = log.periods[index-1].Contents
		}
		if period.change != nil {
			period.Recovery = s.describeRecovery(log, former, period)
		}
		verdict := s.history.Check(map[uint32]history.Contents{log.index: period.Contents})
		require.Empty(s.t, verdict.Examples, "violations=%v period=%+v", verdict.Counts, period.Period)
		s.checkLookups(log, period.Contents)
		s.checkTrims(log, period)
		s.checkContinuations(log, period)
		acknowledgedCount += verdict.AcknowledgedCount
		readCount += verdict.ReadCount
	}
	return acknowledgedCount, readCount
}

// describeRecovery returns what the change before period must have kept of former and of the later appends.
func (s *scenario) describeRecovery(log *logState, former history.Contents, period endedPeriod) *history.Recovery {
	change := period.change
	recovery := &history.Recovery{FormerStartTime: former.Period.StartTime, IsArchived: maps.Clone(s.isArchived)}
	if period.FirstOffset >= former.FirstOffset {
		endIndex := former.CountRecordsBelow(change.keptOffset)
		recovery.KeptIDs = former.IDs[min(former.CountRecordsBelow(period.trimmedOffset), endIndex):endIndex]
	}
	trimmedOffset := max(period.trimmedOffset, change.trimmedOffset)
	for id, operation := range log.appends {
		isErased := (operation.Offset >= change.erasedOffset || change.erasedHistory.contains(operation.Offset)) &&
			operation.StartTime < change.erasureTime
		if isErased || operation.Offset < trimmedOffset {
			recovery.IsArchived[id] = true
		}
	}
	return recovery
}
