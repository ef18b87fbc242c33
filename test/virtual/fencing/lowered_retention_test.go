package fencing

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const largeValueBytes = 1_000_000

// appendLargeValue returns once the value is in a file and a trim may remove it.
func (f fixture) appendLargeValue(t *testing.T) {
	f.appendWithoutKey(strings.Repeat("x", largeValueBytes))
	time.Sleep(replica.DefaultKeyWindow + checkpointTime) // A key keeps its record until it moves to a file.
	require.True(t, f.hasLargeSegment())
}

func (f fixture) hasLargeSegment() bool {
	return slices.ContainsFunc(f.Nodes, func(node *virtual.Node) bool {
		return slices.ContainsFunc(node.Disk.ListFiles(virtual.DataDirectory), func(path string) bool {
			info, _ := node.Disk.Files().Stat(path)
			return filepath.Ext(path) == ".seg" && info.Size > largeValueBytes
		})
	})
}

func (f fixture) setDisksFull(isFull bool) {
	for _, node := range f.Nodes {
		f.setFaults(node, &weirv1.Faults{DiskFull: &isFull})
	}
	time.Sleep(healTime)
}

func (f fixture) trySetRetention(retention time.Duration) error {
	request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(retention.Milliseconds())), Confirm: true}
	_, err := f.Nodes[0].Admin.UpdateLog(f.newContext(time.Minute), request)
	return err
}

func TestLoweredRetentionFreesAFullDisk(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		f.setDisksFull(true)
		require.NoError(t, f.trySetRetention(time.Second))
		time.Sleep(checkpointTime)
		require.False(t, f.hasLargeSegment())
	})
}

func TestRevertedRetentionRemovesNothingOnAFullDisk(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		const retention = 5 * time.Minute
		f.appendLargeValue(t)
		f.setDisksFull(true)
		// No node can save either change, and the second restores the settings of the saved catalog.
		require.NoError(t, f.trySetRetention(retention))
		require.NoError(t, f.trySetRetention(0))
		time.Sleep(retention)
		f.setDisksFull(false)
		f.requireValues(testLog, "shared", strings.Repeat("x", largeValueBytes))
	})
}

func TestLoweredRetentionFreesAFullDiskWithBufferedRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		f.appendWithoutKey(strings.Repeat("y", largeValueBytes/10))
		f.setDisksFull(true)
		require.NoError(t, f.trySetRetention(time.Second))
		time.Sleep(checkpointTime)
		require.False(t, f.hasLargeSegment())

		f.setDisksFull(false)
		f.appendValues(f.Nodes[0], testLog, "later")
		f.requireValues(testLog, "later")
	})
}

func (f fixture) fillDisksWithUnappliedRecords(t *testing.T) {
	f.appendLargeValue(t)
	limitApply := func(bytesPerSecond uint64) {
		for _, node := range f.Nodes {
			f.setFaults(node, &weirv1.Faults{ApplyBytesPerSecond: &bytesPerSecond})
		}
	}
	limitApply(largeValueBytes / 2)
	for range 5 {
		f.appendWithoutKey(strings.Repeat("y", largeValueBytes))
	}
	f.setDisksFull(true)
	limitApply(0)
}

func TestLoweredRetentionFreesAFullDiskWithUnappliedRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.fillDisksWithUnappliedRecords(t)
		require.NoError(t, f.trySetRetention(time.Second))
		time.Sleep(checkpointTime)
		require.False(t, f.hasLargeSegment())

		f.setDisksFull(false)
		f.appendValues(f.Nodes[0], testLog, "later")
		f.requireValues(testLog, "later")
	})
}

// The trim waits for a segment object, which the leader must upload although it cannot apply the new retention.
func TestLoweredRetentionFreesAFullDiskThatWaitsForUploads(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults, HasBackup: true}, func(t *testing.T, f fixture) {
		f.fillDisksWithUnappliedRecords(t)
		require.NoError(t, f.trySetRetention(time.Second))
		time.Sleep(time.Minute)
		require.False(t, f.hasLargeSegment())
	})
}

func TestLoweredRetentionFreesTheFullDiskOfALaggingFollower(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		f.setFaults(f.ListOthers(f.FindLeader(testLog))[1], &weirv1.Faults{DiskFull: new(true)})
		time.Sleep(healTime)
		f.appendWithoutKey("missed")
		require.NoError(t, f.trySetRetention(time.Minute))
		for range 6 {
			f.appendWithoutKey(strings.Repeat("y", largeValueBytes/100))
			time.Sleep(time.Minute / 2)
		}
		require.False(t, f.hasLargeSegment())

		f.setDisksFull(false)
		time.Sleep(checkpointTime)
		require.False(t, f.hasLargeSegment())
	})
}

func TestLostReplicaIsReplacedBesideAFullFollowerThatLacksAnAppend(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		leader := f.FindLeader(testLog)
		full, lost := f.ListOthers(leader)[0], f.ListOthers(leader)[1]
		tryAppend := func() error {
			request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{Value: make([]byte, largeValueBytes)}}}
			_, err := leader.Logs.Append(f.newContext(2*time.Second), request)
			return err
		}
		lost.Kill()
		time.Sleep(healTime)
		// The append is on its way while the follower finds that its disk is full. That takes up to 300 ms: a node
		// measures its free space every 200 ms, and its health every 100 ms.
		f.Network.SetLink(leader.Name, full.Name, network.Conditions{Delay: 400 * time.Millisecond})
		time.Sleep(healTime)
		result := make(chan error, 1)
		go func() { result <- tryAppend() }()
		f.setFaults(full, &weirv1.Faults{DiskFull: new(true)})
		require.Error(t, <-result)
		f.Network.Heal()
		f.restartWithoutFiles(lost, "")
		time.Sleep(time.Minute)
		require.NoError(t, tryAppend())

		f.setFaults(full, &weirv1.Faults{DiskFull: new(false)})
		time.Sleep(healTime)
		require.NoError(t, tryAppend())
	})
}
