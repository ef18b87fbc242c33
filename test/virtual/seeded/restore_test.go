package seeded

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// restoreCluster copies the members at once or in turn, restores the copies and recovers every log. One member may
// keep its disk, and start with the others or after the recovery. Only what the restore has erased may be lost.
func (s *scenario) restoreCluster() {
	s.restoreHealth()
	for _, log := range s.logs {
		require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	}
	nodes := s.shuffleNodes(s.members)
	restoredCount := len(nodes) - s.random.IntN(2)
	backups := map[*virtual.Node]*disk.Disk{}
	for group := range slices.Chunk(nodes[:restoredCount], drawElement(s.random, 1, restoredCount)) {
		for _, node := range group {
			node.Stop()
		}
		for _, node := range group {
			backups[node] = node.Disk.Clone()
		}
		s.restoreHealth()
	}
	s.sleepBetween(0, 2*time.Second)
	s.crashNodes(nodes...)
	s.logEvent("restores the disks", "nodes", virtual.ListNames(nodes[:restoredCount]...))
	for node, backup := range backups {
		require.NoError(s.t, node.Disk.RestoreFiles(backup, false))
	}
	for _, node := range nodes[:drawElement(s.random, restoredCount, len(nodes))] {
		s.startNode(node)
	}
	time.Sleep(5 * time.Second)
	// The first call after a power loss finds a broken connection.
	s.WaitUntil(nodes[0].Name+" answers", func(ctx context.Context) error {
		_, err := nodes[0].Admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{})
		return err
	})
	restoreTime := s.getTime()
	require.True(s.t, s.requestRecovery(nodes[0], catalogLogName).GetRecovered())
	for _, log := range s.logs {
		require.True(s.t, s.requestRecovery(nodes[0], log.name).GetRecovered(), log.name)
	}
	s.restoreHealth()
	for _, log := range s.logs {
		keptIDs := log.contents[len(log.contents)-1].IDs
		s.beginPeriod(log, &history.Recovery{KeptIDs: keptIDs, FormerStartTime: restoreTime, IsArchived: s.isArchived})
	}
}
