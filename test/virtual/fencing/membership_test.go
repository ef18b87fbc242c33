package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestShrinkAfterARecoveryIsNoRecovery(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		survivor := f.Nodes[2]
		f.isolateAndRecover(survivor, catalogLog)
		f.healPartition()
		time.Sleep(time.Minute)
		require.Len(t, f.FindReplicas(catalogLog), 3)
		require.NoError(t, f.tryDecommissioning(survivor))
		time.Sleep(time.Minute)
		description := f.describeLog(catalogLog)
		require.Len(t, description.Replicas, 1)
		require.Len(t, description.RecoveryOffsets, 1)
	})
}

func TestRecoveryOfARestoredSurvivorIsRecordedAgain(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 2}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		voter := f.FindLeader(catalogLog)
		backups := f.backUpNodes(backupSet{}, voter)
		for index := range 2 {
			f.restoreNodes(backups, voter)
			f.recoverLogs(voter, catalogLog)
			time.Sleep(healTime)
			require.Len(t, f.describeLog(catalogLog).RecoveryOffsets, index+1)
		}
	})
}

func TestNodeLearnsTheNewAddressOfTheCatalogsOnlyVoter(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 2}, func(t *testing.T, c *virtual.Cluster) {
		voter := c.FindLeader(catalogLog)
		voter.Stop()
		voter.Settings.Address, voter.Settings.PeerAddress = voter.Name+":8400", voter.Name+":8401"
		voter.Start()
		time.Sleep(3 * healTime)
		response, err := c.ListOthers(voter)[0].Admin.ListNodes(t.Context(), &weirv1.ListNodesRequest{})
		require.NoError(t, err)
		require.Equal(t, voter.Settings.Address, response.Nodes[0].Address)
	})
}
