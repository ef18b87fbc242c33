package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
)

type collectingSink chan AppendResult

func (s collectingSink) CompleteAppends(results []AppendResult) {
	for _, result := range results {
		s <- result
	}
}

func TestStalledShardRefusesAppendsWithoutEncodingThem(t *testing.T) {
	c := startTestCluster(t)
	leader := c.nodes[c.appendRecords(0, 1, 10)]
	stalled := make(chan struct{})
	resumed := make(chan struct{})
	leader.FindReplica(testLog).Post(func(*replica.Replica) { close(stalled); <-resumed })
	<-stalled
	appends := make([]Append, 1000)
	for i := range appends {
		appends[i] = Append{Log: testLog, Records: []*weirv1.Record{createRecord(0, 16<<10)}}
	}
	sink := make(collectingSink, 3*len(appends))
	leader.SubmitAppends(appends, sink)
	refusedCount := len(sink)
	allocationCount := testing.AllocsPerRun(1, func() { leader.SubmitAppends(appends, sink) })
	immediateCount := len(sink)
	close(resumed)

	require.Greater(t, refusedCount, len(appends)/2)
	require.Less(t, refusedCount, len(appends))
	require.Equal(t, refusedCount+2*len(appends), immediateCount)
	require.Less(t, allocationCount, float64(len(appends)/2))
	for i := range cap(sink) {
		if result := <-sink; i < immediateCount {
			require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, extractCode(result.Err))
		}
	}
	_, err := c.callLeader(func(ctx context.Context, n *Node) error {
		_, err := n.Append(ctx, appends[0])
		return err
	})
	require.NoError(t, err)
}
