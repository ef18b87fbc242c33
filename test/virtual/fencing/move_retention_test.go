package fencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLeaderThatCannotSaveAFinishedMoveTrims(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4, Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		leader, replicas := f.FindLeader(testLog), f.FindReplicas(testLog)
		source := replicas[(slices.Index(replicas, leader)+1)%len(replicas)]
		f.setFaults(leader, &weirv1.Faults{DiskFull: new(true)})
		f.moveReplicas(f.ListOthers(source))
		f.setDisksFull(true)
		// A node with the only full disk gives up its leadership.
		_, err := f.Admin().TransferLeader(f.newContext(time.Minute), &weirv1.TransferLeaderRequest{Log: testLog, ToNode: leader.Name})
		require.NoError(t, err)
		require.NoError(t, f.trySetRetention(time.Second))
		time.Sleep(checkpointTime)
		require.Equal(t, leader.Name, f.FindLeader(testLog).Name)
		require.False(t, f.hasFirstSegment(leader))
	})
}

func TestSoleReplicaWithDamagedExpiredRecordsMoves(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.appendRepeatedly(unreplicatedLog, 10*keptValueCount, smallValueBytes)
		f.lowerSizeLimit(unreplicatedLog)
		time.Sleep(replica.DefaultKeyWindow)
		f.requireKeptValueCount(unreplicatedLog)
		path, fileOffset := f.findSegmentValue(holder, "only")
		require.NoError(t, holder.Disk.Files().SetUnreadable(path, fileOffset, 1))
		target := f.ListOthers(holder)[0]
		f.moveSoleReplica(unreplicatedLog, target)
		require.Equal(t, target.Name, f.FindLeader(unreplicatedLog).Name)
		f.requireKeptValueCount(unreplicatedLog)
	})
}
