package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestMoveToAHungDiskDoesNotBlockALaterRepair(t *testing.T) {
	t.Parallel()
	const repairAfter = 10 * time.Second
	options := virtual.Options{NodeCount: 7, Configure: func(node *config.Node) { node.RepairAfter = repairAfter }}
	runFixture(t, options, func(t *testing.T, f fixture) {
		time.Sleep(healTime)
		replicas := f.FindReplicas(testLog)
		destination := f.ListOthers(append([]*virtual.Node{f.FindLeader(catalogLog)}, replicas...)...)[0]
		destination.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
		defer destination.Disk.SetSpeed(disk.DefaultSpeed)
		move := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: replicas[1].Name, ToNode: destination.Name}
		_, err := replicas[0].Admin.MoveReplica(f.newContext(time.Minute), move)
		require.NoError(t, err)
		replicas[2].Kill()
		time.Sleep(6 * repairAfter)
		description, err := replicas[0].Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		require.Empty(t, description.Problem)
	})
}
