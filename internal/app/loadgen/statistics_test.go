package loadgen

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
)

func TestLateAcknowledgementIsTimedOut(t *testing.T) {
	require.Equal(t, outcomeAcknowledged, classifyOutcome(nil, time.Second, time.Second))
	require.Equal(t, outcomeTimedOut, classifyOutcome(nil, time.Second+1, time.Second))
	require.Equal(t, outcomeBusy, classifyOutcome(client.ErrBusy, 0, time.Second))
	require.Equal(t, outcomeFailed, classifyOutcome(errNeverSent, 0, time.Second))
}

func TestMergeResultsUsesHistograms(t *testing.T) {
	createResult := func(count int, latency time.Duration) *Result {
		var outcomes accumulator
		for range count {
			outcomes.record(outcomeAcknowledged, latency)
		}
		outcomes.record(outcomeBusy, 0)
		summary := outcomes.summarize(true)
		breakdown := Breakdown{Statistics: summary, Groups: map[string]Statistics{"n1": summary}}
		encoded, err := json.Marshal(Result{
			Breakdown: breakdown, Seconds: []Interval{{Breakdown: breakdown}}, Verify: &Verification{Lost: 1},
		})
		require.NoError(t, err)
		decoded := &Result{}
		require.NoError(t, json.Unmarshal(encoded, decoded))
		return decoded
	}
	fast := createResult(995, time.Millisecond)
	slow := createResult(5, time.Second)
	merged, err := MergeResults(fast, slow)
	require.NoError(t, err)
	for _, summary := range []Statistics{merged.Statistics, merged.Groups["n1"], merged.Seconds[0].Statistics} {
		require.Equal(t, []int64{1002, 1000, 2}, []int64{summary.Offered, summary.Acknowledged, summary.Busy})
		require.InEpsilon(t, 1, summary.P99Ms, 0.01)
		require.InEpsilon(t, 1000, summary.P999Ms, 0.01)
	}
	require.ErrorContains(t, merged.CheckCorrectness(), "lost=2")

	slow.Histogram = ""
	_, err = MergeResults(fast, slow)
	require.ErrorContains(t, err, "no histogram")
}
