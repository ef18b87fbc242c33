package seeded

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// trimTimeout has room for the upload that precedes a trim.
const trimTimeout = 5 * time.Second

// trimLog removes the records below any one, as Kafka's DeleteRecords does. That one may lie inside a frame or a batch.
func (s *scenario) trimLog() {
	log := s.drawLog()
	// The calls so far are checked against contents that the request has not trimmed.
	if s.endPeriod(log, operationTimeout) != nil {
		return
	}
	contents, description := log.getLastPeriod().Contents, s.tryDescribeLog(log)
	leader := s.FindNode(description.GetLeader())
	if leader == nil || len(contents.IDs) == 0 {
		return
	}
	request := &weirv1.TrimLogRequest{Name: log.name, LogId: description.Id, BeforeOffset: contents.GetOffset(s.random.IntN(len(contents.IDs)))}
	// A request is refused until the idempotency keys of its records are no longer recent.
	for deadline := time.Now().Add(2 * idempotencyWindow); time.Now().Before(deadline); time.Sleep(operationTimeout) {
		log.requestedTrims = append(log.requestedTrims, request.BeforeOffset)
		ctx, cancel := context.WithTimeout(s.t.Context(), trimTimeout)
		response, err := leader.Admin.TrimLog(ctx, request)
		cancel()
		s.logEvent("has requested a trim", "node", leader.Name, "request", request, "error", err)
		if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION {
			log.requestedTrims = log.requestedTrims[:len(log.requestedTrims)-1]
			continue
		}
		log.allowRequestedTrims()
		if err == nil {
			require.GreaterOrEqual(s.t, response.FirstOffset, request.BeforeOffset)
			log.minFirstOffset = max(log.minFirstOffset, response.FirstOffset)
		}
		return
	}
}

// allowRequestedTrims raises maxFirstOffset, because a request that has failed may take effect at any time.
func (log *logState) allowRequestedTrims() {
	for _, offset := range log.requestedTrims {
		log.maxFirstOffset = max(log.maxFirstOffset, offset)
	}
}
