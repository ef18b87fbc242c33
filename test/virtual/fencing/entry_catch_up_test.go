package fencing

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const singleCopyValue = "damaged on the others"

// damageStoresBeforeCheckpoint returns a stopped follower whose store has the only intact frame of singleCopyValue,
// two frames after a damaged one, and the path of that segment. The leader's WAL still holds the whole log.
func (f fixture) damageStoresBeforeCheckpoint() (inheritor *virtual.Node, segmentPath string) {
	const earlierValue = "damaged on the inheritor"
	inheritor = f.ListOthers(f.FindLeader(testLog))[0]
	for _, value := range []string{earlierValue, "second", singleCopyValue, "fourth", "fifth"} {
		f.appendWithoutKey(value + strings.Repeat("x", 1_000_000))
	}
	time.Sleep(time.Second)
	inheritor.Kill()
	require.NoError(f.t, inheritor.Disk.FlipBit(f.findSegmentValue(inheritor, earlierValue)))
	for _, node := range f.ListOthers(inheritor) {
		require.NoError(f.t, node.Disk.FlipBit(f.findSegmentValue(node, singleCopyValue)))
	}
	segmentPath, _ = f.findSegmentValue(inheritor, singleCopyValue)
	require.NotEmpty(f.t, segmentPath)
	// The rate limit makes the follower apply the entries one by one.
	f.Network.SetInterface(inheritor.Name, network.Conditions{}, network.Conditions{BytesPerSecond: 4 << 20})
	return inheritor, segmentPath
}

func TestCatchUpByEntriesRewritesTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		inheritor, _ := f.damageStoresBeforeCheckpoint()
		f.loseWALs(inheritor)
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
	})
}

// The padding of the follower's first flush covers the start of the intact frame. A partition begins at the index
// write of that flush, and lasts until the leader has compacted its log.
func TestInterruptedCatchUpByEntriesKeepsTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		inheritor, segmentPath := f.damageStoresBeforeCheckpoint()
		isolateOnce := sync.OnceFunc(func() { f.Isolate(inheritor) })
		inheritor.ObserveWrites(func(write disk.Write) {
			if strings.Contains(write.Path, strings.TrimSuffix(filepath.Base(segmentPath), "seg")) {
				isolateOnce()
			}
		})
		f.loseWALs(inheritor)
		time.Sleep(2 * checkpointTime)
		f.healPartition()
		var intactSegments string
		for _, node := range f.Nodes {
			path, _ := f.findSegmentValue(node, singleCopyValue)
			intactSegments += path
		}
		require.NotEmpty(t, intactSegments)
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
	})
}

// interruptCatchUp isolates a follower as in TestInterruptedCatchUpByEntriesKeepsTheOnlyIntactCopy, and restarts it from the
// checkpoint of its first entries.
func (f fixture) interruptCatchUp() {
	inheritor, segmentPath := f.damageStoresBeforeCheckpoint()
	isolateOnce := sync.OnceFunc(func() { f.Isolate(inheritor) })
	inheritor.ObserveWrites(func(write disk.Write) {
		if strings.Contains(write.Path, strings.TrimSuffix(filepath.Base(segmentPath), "seg")) {
			isolateOnce()
		}
	})
	f.loseWALs(inheritor)
	time.Sleep(2 * checkpointTime)
	inheritor.Kill()
	inheritor.Start()
}

func TestRestartAfterAnInterruptedCatchUpKeepsTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		f.interruptCatchUp()
		f.healPartition()
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
	})
}

// Only the entries in the WALs have the record, so the follower must not wait for a snapshot (imports-1).
func TestCatchUpByEntriesRewritesAFrameThatIsDamagedInEveryStore(t *testing.T) {
	t.Parallel()
	const damagedValue = "damaged in every store"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		inheritor := f.ListOthers(f.FindLeader(testLog))[0]
		for _, value := range []string{damagedValue, "second", "third", "fourth", "fifth"} {
			f.appendWithoutKey(value + strings.Repeat("x", 1_000_000))
		}
		time.Sleep(time.Second)
		inheritor.Kill()
		for _, node := range f.Nodes {
			require.NoError(t, node.Disk.FlipBit(f.findSegmentValue(node, damagedValue)))
		}
		f.loseWALs(inheritor)
		time.Sleep(2 * checkpointTime)
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
		for _, node := range f.Nodes {
			path, _ := f.findSegmentValue(node, damagedValue)
			require.NotEmpty(t, path, node.Name)
		}
	})
}
