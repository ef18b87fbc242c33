package loadgen

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachGroupReportsItsSlowestLogsOnce(t *testing.T) {
	r := &run{logs: make([]logState, 100), groupNames: []string{"no-majority", "other"}}
	r.logs[0].groupIndex = 1
	for index := range r.logs {
		r.logs[index].name = fmt.Sprint(index)
		r.logs[index].recordWait(7*time.Second, time.Duration(index+1)*time.Second)
		r.logs[index].recordWait(9*time.Second, time.Millisecond)
	}
	result := &Result{SlowestLogs: r.listSlowestLogs()}
	merged, err := MergeResults(result, result)
	require.NoError(t, err)
	require.Len(t, merged.SlowestLogs, slowestLogsPerGroup+1)
	require.Equal(t, SlowLog{Log: "99", Group: "no-majority", Second: 7, WaitMs: 100_000}, merged.SlowestLogs[0])
	require.Equal(t, result.SlowestLogs, merged.SlowestLogs)
}
