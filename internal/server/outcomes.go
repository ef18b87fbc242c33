package server

import (
	"context"
	"maps"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/outcomes"
)

// ReportOutcomes ignores the names of logs that do not exist, or to which the caller may not append.
func (s *logService) ReportOutcomes(
	ctx context.Context, request *weirv1.ReportOutcomesRequest,
) (*weirv1.ReportOutcomesResponse, error) {
	counts := request.GetOutcomes()
	if counts == nil || len(counts.LatencyCounts) > outcomes.BucketCount ||
		len(counts.MissedCountsByLog) > outcomes.MaxLogs {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
			"outcomes must be set, with at most %d latency_counts and %d logs", outcomes.BucketCount, outcomes.MaxLogs)
	}
	caller := s.guard.GetCaller(ctx)
	reported := maps.Clone(counts.MissedCountsByLog)
	clear(counts.MissedCountsByLog)
	for name, count := range reported {
		// name aliases the request's buffer, which the window must not retain.
		if log := s.cluster.Catalog().LogByName(name); log != nil && caller.HasRight(catalog.RightAppend, name) {
			counts.MissedCountsByLog[log.Name] = count
		}
	}
	s.outcomes.Add(counts)
	return &weirv1.ReportOutcomesResponse{}, nil
}

func isMiss(failure *weirv1.Error) bool {
	return failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_BUSY ||
		failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_TIMEOUT
}

// countUnaryAppend counts an append at the node that its publisher called.
func (s *logService) countUnaryAppend(log string, timeout, latency time.Duration, err error) {
	if err == nil {
		s.outcomes.AddAcknowledgement(latency)
		return
	}
	state := s.cluster.Catalog()
	if timeout >= outcomes.MinTimeout && isMiss(convertError(state, err)) && state.LogByName(log) != nil {
		s.outcomes.Add(&weirv1.AppendOutcomes{
			MissedCount: 1, MissedCountsByLog: map[string]uint64{strings.Clone(log): 1},
		})
	}
}

// countStreamResults counts the attempts of a stream whose client does not report. Their latency is unknown.
func (s *logService) countStreamResults(results []*weirv1.AppendResult) {
	var counts weirv1.AppendOutcomes
	for _, result := range results {
		if result.Error == nil {
			counts.AcknowledgedCount++
		} else if isMiss(result.Error) {
			counts.MissedCount++
		}
	}
	s.outcomes.Add(&counts)
}

// CountAppend adds the result of one append to the cluster's status.
func (g *Gateway) CountAppend(log string, timeout, latency time.Duration, err error) {
	g.server.logs.countUnaryAppend(log, timeout, latency, err)
}
