package loadgen

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestKeepSecondsRecomputesTheStatistics(t *testing.T) {
	startTime := time.Unix(1000, 0)
	result := &Result{StartTime: startTime}
	for second := range 5 {
		var outcomes accumulator
		outcomes.record(outcomeAcknowledged, time.Duration(second+1)*100*time.Microsecond)
		result.Seconds = append(result.Seconds, Interval{
			Second: second, Breakdown: Breakdown{Statistics: outcomes.summarize(true)},
		})
	}
	late := &Result{StartTime: startTime.Add(time.Millisecond), Seconds: slices.Clone(result.Seconds)}
	require.NoError(t, late.KeepSeconds(startTime.Add(2*time.Second), startTime.Add(3*time.Second)))
	require.EqualValues(t, 1, late.Acknowledged, "a run that began 1 ms late")

	require.NoError(t, result.KeepSeconds(startTime.Add(1500*time.Millisecond), startTime.Add(3*time.Second)))
	require.EqualValues(t, 2, result.Acknowledged)
	require.InDelta(t, 0.3, result.MaxMs, 0.001)
	require.Equal(t, startTime.Add(time.Second), result.StartTime)
	require.ErrorContains(t, result.KeepSeconds(startTime.Add(time.Hour), time.Time{}), "has no second")
}

func TestLogsAreClassifiedByTheLostNodes(t *testing.T) {
	log := &weirv1.DescribeLogResponse{
		Leader: "a", Replicas: []*weirv1.ReplicaStatus{{Node: "a"}, {Node: "b"}, {Node: "c"}},
	}
	for expected, nodes := range map[string][]string{
		"led": {"a"}, "followed": {"b", "d"}, "no-majority": {"b", "c"}, "other": {"d"},
	} {
		require.Equal(t, expected, classifyLog(log, nodes))
	}
}
