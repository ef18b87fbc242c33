package fencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual"
)

func TestDecommissionedNodeLeavesItsNameToANewMachine(t *testing.T) {
	t.Parallel()
	for _, losesWAL := range []bool{false, true} {
		t.Run(fmt.Sprint("losesWAL=", losesWAL), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
				removed := f.Nodes[3]
				require.NoError(t, f.tryDecommissioning(removed))
				time.Sleep(time.Minute)
				require.NotContains(t, f.listNodeIDs(), removed.Name)
				f.Isolate(removed)
				successor := f.AddNode()
				successor.Settings.Name = removed.Name
				successor.Start()
				time.Sleep(30 * time.Second)
				expectedIDs := f.listNodeIDs()
				require.Contains(t, expectedIDs, removed.Name)
				successor.Stop()
				f.healPartition()
				if losesWAL {
					f.restartWithoutFiles(removed, "/wal/")
					require.ErrorContains(t, removed.ExitError(), "was removed from the cluster")
				} else {
					time.Sleep(30 * time.Second)
					require.True(t, removed.IsRunning(), "err=%v", removed.ExitError())
				}
				successor.Start()
				time.Sleep(30 * time.Second)
				require.Equal(t, expectedIDs, f.listNodeIDs())
				require.True(t, successor.IsRunning(), "err=%v", successor.ExitError())
			})
		})
	}
}
