package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The listeners keep serving while a node closes its replicas to open them again.
func TestStoppedShardsAnswerEachRead(t *testing.T) {
	set := startTestLeader(t)
	set.StopLoop()
	reads := []LogRead{{Log: testLog}, {Log: testLog + 1}}
	views, errs := set.CaptureViews(reads, 0)
	require.Len(t, views, len(reads))
	require.Equal(t, []error{ErrClosed, ErrClosed}, errs)
	require.Equal(t, errs, set.ConfirmLeaderships(t.Context(), reads))
}
