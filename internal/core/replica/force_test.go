package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// A transfer from the former group ends after ForceSoleVoter and before the forced replica leads.
func TestSnapshotOfFormerGroupDoesNotUndoForce(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.stopNode(3)
	for range 5 {
		require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
	}
	c.runFor(time.Second)
	saved := c.getMember(1, firstLog).createCheckpoint()
	c.stopNode(1)
	c.stopNode(2)
	c.startNode(3)

	survivor := c.getMember(3, firstLog)
	survivor.drive(func(r *Replica) { r.ForceSoleVoter(0) })
	survivor.drive(func(r *Replica) { r.OnSnapshotReady(saved, sequencer.KeySuffix{}) })
	c.runFor(time.Second)
	require.Equal(t, RoleLeader, survivor.replica.Status().Role)
}
