package fencing

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual"
)

// damageStores flips a bit in the first frame of each of node's store segments.
func (f fixture) damageStores(node *virtual.Node) {
	damagedCount := 0
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if filepath.Ext(path) == ".seg" {
			require.NoError(f.t, node.Disk.FlipBit(path, 20))
			damagedCount++
		}
	}
	require.NotZero(f.t, damagedCount)
}

func TestRecoveryRepairsItsSurvivorFirst(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		f.createLog(f.Nodes[0], "orders", 5)
		f.appendValues(f.Nodes[0], "orders", "a")
		time.Sleep(checkpointTime)
		survivor := f.Nodes[0]
		lagging := f.Nodes[1]
		lagging.Stop()
		f.appendValues(survivor, "orders", "b")
		time.Sleep(checkpointTime)
		f.damageStores(survivor)
		f.Isolate(survivor, lagging)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.tryRecovery(survivor, catalogLog), "the catalog continues from its copy")
		require.ErrorContains(t, f.tryRecovery(survivor, "orders"), "could not be verified or repaired")

		lagging.Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(survivor, "orders"))
		f.healPartition()
		f.requireValues("orders", "a", "b")
		f.WaitUntilHealthy()
		f.VerifyReplicas()
	})
}
