package seeded

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// Both limits keep more than idempotencyWindow, for which keys may hold the records anyway.
	retentionAge   = 7 * time.Second
	retentionBytes = 28 << 10
	// maxRecordBytes is the most that one record counts toward retentionBytes.
	maxRecordBytes = valueBytes + 12
)

// trimObservation is the range of a log according to one read.
type trimObservation struct {
	startTime, endTime     time.Duration
	firstOffset, endOffset uint64
}

// hasAgeLimit selects between retentionAge and retentionBytes.
func (log *logState) hasAgeLimit() bool { return log.index%2 == 0 }

// changeRetention gives a log a limit, or removes the one that it has, and changes its idempotency window.
func (s *scenario) changeRetention() { s.changeRetentionOfLog(s.drawLog()) }

func (s *scenario) changeRetentionOfLog(log *logState) {
	// The calls so far are checked against contents that the new limit has not trimmed.
	if log.isRetentionUnknown || s.endPeriod(log, operationTimeout) != nil {
		return
	}
	request := &weirv1.UpdateLogRequest{Name: log.name, Confirm: true, RetentionMs: new(uint64), RetentionBytes: new(uint64)}
	request.IdempotencyWindowMs = new(uint64(idempotencyWindow.Milliseconds()))
	hadLimit := log.mayTrim()
	switch {
	case hadLimit:
		// Only a log without a limit gets a longer window, whose keys would hide an early removal.
		*request.IdempotencyWindowMs *= 2
	case log.hasAgeLimit():
		*request.RetentionMs = uint64(retentionAge.Milliseconds())
	default:
		*request.RetentionBytes = retentionBytes
	}
	log.maxFirstOffset = math.MaxUint64
	log.isRetentionUnknown = tryOperation(s, adminClient.UpdateLog, request) == nil
	if hadLimit && !log.isRetentionUnknown && s.endPeriod(log, operationTimeout) == nil {
		log.maxFirstOffset = log.getLastPeriod().FirstOffset
		log.allowRequestedTrims()
	}
}

func (log *logState) mayTrim() bool { return log.maxFirstOffset == math.MaxUint64 }

// stepClock shifts the wall clock of a node until its next restart, by up to a day in either direction.
func (s *scenario) stepClock() {
	node := s.drawMember()
	if !node.Settings.FaultInjection {
		return
	}
	if leader := s.FindNode(s.tryDescribeLog(s.drawLog()).GetLeader()); leader != nil {
		node = leader
	}
	s.hasSteppedClock = true
	offset := drawDuration(s.random, -24*time.Hour, 24*time.Hour)
	ctx, cancel := context.WithTimeout(s.t.Context(), operationTimeout)
	defer cancel()
	faults := &weirv1.Faults{ClockOffsetNanos: new(offset.Nanoseconds())}
	_, err := node.Admin.SetFaults(ctx, &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
	s.logEvent("has stepped the clock", "node", node.Name, "offset", offset, "error", err)
}

// checkTrims requires that no read within period missed a record that was within the limit of log.
func (s *scenario) checkTrims(log *logState, ended endedPeriod) {
	period := ended.Period
	acknowledged := log.listAcknowledged(period)
	for _, operation := range acknowledged {
		require.False(s.t, ended.trimmedOffset <= operation.Offset && operation.Offset < ended.FirstOffset,
			"a log without retention lacks append=%+v", *operation)
	}
	for _, trim := range log.trims {
		if !containsCall(period, trim.startTime, trim.endTime) || trim.firstOffset == log.lostPrefixEnd ||
			slices.Contains(log.requestedTrims, trim.firstOffset) {
			continue
		}
		if !log.hasAgeLimit() {
			laterTrimmedCount := max(min(ended.FirstOffset, trim.endOffset), trim.firstOffset) - trim.firstOffset
			recordCount := laterTrimmedCount + uint64(ended.CountRecordsBelow(trim.endOffset)-ended.CountRecordsBelow(trim.firstOffset))
			require.GreaterOrEqual(s.t, recordCount*maxRecordBytes, uint64(retentionBytes),
				"retention removed records within its size period=%+v read=%+v", period, trim)
			continue
		}
		for _, operation := range acknowledged {
			if operation.Offset < trim.firstOffset && trim.endTime < operation.StartTime+retentionAge {
				require.Failf(s.t, "early removal", "retention removed a record within its age period=%+v read=%+v append=%+v",
					period, trim, *operation)
			}
		}
	}
}
