package fencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestDecommissioningWaitsForAPendingArchive(t *testing.T) {
	t.Parallel()
	for _, isInherited := range []bool{false, true} {
		t.Run(fmt.Sprint("isInherited=", isInherited), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 4, Configure: enableFaults}, func(t *testing.T, f fixture) {
				holder := f.createUnreplicatedLog()
				if isInherited {
					f.restartWithoutFiles(holder, "/wal/")
				}
				f.setFaults(holder, &weirv1.Faults{DiskFull: new(true)})
				f.Isolate(holder)
				time.Sleep(healTime)
				request := &weirv1.DeleteLogRequest{Name: unreplicatedLog, Force: true}
				_, err := f.ListOthers(holder)[0].Admin.DeleteLog(f.newContext(time.Minute), request)
				require.NoError(t, err)
				f.healPartition()
				require.NoError(t, f.tryDecommissioning(holder))
				time.Sleep(time.Minute)
				require.Contains(t, f.listNodeIDs(), holder.Name)

				f.setFaults(holder, &weirv1.Faults{DiskFull: new(false)})
				time.Sleep(healTime)
				require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
				archive := f.listArchives()[0]
				_, err = holder.Admin.DeleteArchive(t.Context(), &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id})
				require.NoError(t, err)
				time.Sleep(healTime)
				require.NotContains(t, f.listNodeIDs(), holder.Name)
			})
		})
	}
}

func TestNeedlessForceIsRefusedOnAFullDisk(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.setFaults(f.Nodes[1], &weirv1.Faults{DiskFull: new(true)})
		time.Sleep(healTime)
		require.ErrorContains(t, f.tryDeletion(f.Nodes[0], true), "without --force")
		require.NoError(t, f.tryDeletion(f.Nodes[0], false))
	})
}
