package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestMessagesDoNotWaitForAGroupCommitThatStalls(t *testing.T) {
	const fsyncDelay = time.Second
	c := startTestCluster(t)
	leader := c.nodes[c.appendRecords(0, 20, 10)]
	require.NoError(t, leader.SetFaults(Faults{FsyncDelay: new(fsyncDelay)}))
	ctx, cancel := context.WithTimeout(t.Context(), fsyncDelay/2)
	defer cancel()
	// The second append finds the first one's write in progress, and no later input follows it.
	for range 2 {
		_, err := leader.Append(ctx, Append{Log: testLog, Records: []*weirv1.Record{createRecord(0, 10)}})
		require.NoError(t, err)
	}
}

// The first proposals start a timer and a write that stalls, so the later ones request no iteration of their own.
func TestProposalsDoNotWaitForAGroupCommitThatStalls(t *testing.T) {
	const fsyncDelay, proposalCount = time.Second, 20
	c := startTestCluster(t)
	leader := c.nodes[c.appendRecords(0, 20, 10)]
	require.NoError(t, leader.SetFaults(Faults{FsyncDelay: new(fsyncDelay)}))
	sink := make(collectingSink, proposalCount)
	for range proposalCount {
		leader.SubmitAppends([]Append{{Log: testLog, Records: []*weirv1.Record{createRecord(0, 10)}}}, sink)
	}
	ctx, cancel := context.WithTimeout(t.Context(), fsyncDelay/2)
	defer cancel()
	for range proposalCount {
		select {
		case result := <-sink:
			require.NoError(t, result.Err)
		case <-ctx.Done():
			t.Fatal("a proposal waited for the group commit")
		}
	}
}
