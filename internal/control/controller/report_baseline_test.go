package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
)

func TestOnlyACallAfterTheReportOfATermMayChangeVoters(t *testing.T) {
	var baseline ReportBaseline
	report := func(term uint64) (reportID uint64) {
		response := &clusterv1.ReconcileLeadersResponse{Logs: []*clusterv1.LeaderReport{{LogId: 7, Term: term}}}
		baseline.OmitUnchanged(0, response)
		return response.ReportId
	}
	require.False(t, baseline.HasReportedTerm(0, 7, 1))
	formerID := report(1)
	require.False(t, baseline.HasReportedTerm(formerID, 7, 2))
	newestID := report(2)
	require.False(t, baseline.HasReportedTerm(formerID, 7, 2), "the call was delayed")
	require.True(t, baseline.HasReportedTerm(newestID, 7, 2))
}
