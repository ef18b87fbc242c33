package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestDecommissioningWaitsForArchivesThatTheNodeCannotReport(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	const repairAfter = 2 * time.Minute
	options := virtual.Options{NodeCount: 5, Configure: func(node *config.Node) { node.RepairAfter = repairAfter }}
	for name, createArchive := range map[string]func(f fixture, holder *virtual.Node){
		"new controller": func(f fixture, holder *virtual.Node) {
			f.forceDeletion(unreplicatedLog)
			killNodes(f.Nodes...)
			for _, node := range f.ListOthers(holder) {
				node.Start()
			}
		},
		"later deletion": func(f fixture, holder *virtual.Node) {
			holder.Kill()
			f.forceDeletion(unreplicatedLog)
		},
		"later recovery": func(f fixture, holder *virtual.Node) {
			f.moveSoleReplica(unreplicatedLog, f.Nodes[2])
			f.moveReplicas([]*virtual.Node{f.Nodes[0], f.Nodes[1], holder})
			killNodes(f.Nodes[1], holder)
			time.Sleep(healTime)
			f.recoverLogs(f.Nodes[0], testLog)
			f.Nodes[1].Start()
		},
		"hung disk": func(f fixture, holder *virtual.Node) {
			holder.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
			require.NoError(f.t, f.tryDeletion(f.Nodes[0], false)) // The holder blocks in the save of this catalog.
			require.False(f.t, f.fetchStatus().Nodes[4].ArchivesPending)
			f.forceDeletion(unreplicatedLog)
			require.True(f.t, f.fetchStatus().Nodes[4].ArchivesPending)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, options, func(t *testing.T, f fixture) {
				holder := f.Nodes[4]
				f.createUnreplicatedLog()
				f.moveSoleReplica(unreplicatedLog, holder)
				createArchive(f, holder)
				time.Sleep(healTime)
				require.NoError(t, f.tryDecommissioning(holder))
				time.Sleep(time.Minute)
				require.Contains(t, f.listNodeIDs(), holder.Name)
				time.Sleep(repairAfter)
				require.NotContains(t, f.listNodeIDs(), holder.Name)
				holder.Kill()
			})
		})
	}
}
