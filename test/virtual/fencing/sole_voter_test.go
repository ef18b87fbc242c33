package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual"
)

// runWithRestoredFounder restores a cluster's only node, without other join addresses, to before the call of change.
func runWithRestoredFounder(t *testing.T, change, test func(fixture)) {
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		founder := c.Nodes[0]
		c.CreateLogs(1, testLog)
		f.appendValues(founder, testLog, "shared")
		backup := founder.Disk.Clone()
		change(f)
		founder.Kill()
		require.NoError(t, founder.Disk.RestoreFiles(backup, false))
		founder.Settings.Join = []string{founder.Settings.Address}
		founder.Start()
		time.Sleep(healTime)
		require.Error(t, f.tryAppend(founder, testLog, "second history"))
		require.Contains(t, f.fetchStatus().Problems[0].Message, "may be an old copy")
		test(f)
	})
}

func TestRestoredSoleVoterWaitsForNodesThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	runWithRestoredFounder(t, func(f fixture) {
		f.AddNode().Start()
		f.AddNode().Start()
		time.Sleep(time.Minute)
		f.moveReplicas(f.Nodes[1:2])
		f.appendValues(f.Nodes[1], testLog, "moved")
	}, func(f fixture) {
		f.Nodes[0].Stop()
		f.Nodes[0].Settings.Join = nil
		f.Nodes[0].Start()
		time.Sleep(healTime)
		f.requireValues(testLog, "shared", "moved")
	})
}

func TestOperatorAcceptsARestoredSoleVoter(t *testing.T) {
	t.Parallel()
	runWithRestoredFounder(t, func(f fixture) { f.appendValues(f.Nodes[0], testLog, "lost") }, func(f fixture) {
		require.NoError(f.t, f.tryRecovery(f.Nodes[0], catalogLog))
		f.appendValues(f.Nodes[0], testLog, "accepted")
		f.requireValues(testLog, "shared", "accepted")
	})
}
