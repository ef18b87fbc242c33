package memory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/sys/goruntime"
)

const memoryBytes = budget.DefaultMemoryBytes

func sumShares(kind budget.Kind, limitBytes, percent int64) (sumBytes int64) {
	for share := range budget.ShareCount {
		if share.Definition().Kind == kind {
			sumBytes += ComputeBytes(share, limitBytes, percent)
		}
	}
	return sumBytes
}

// A new or larger share must keep these relations, because pressure can lower only the shrinkable ones.
func TestSharesFitTheMemoryLimit(t *testing.T) {
	for _, limitBytes := range []int64{128 << 20, 256 << 20, memoryBytes, 64 << 30} {
		runtimeBytes := goruntime.ComputeRuntimeLimit(limitBytes)
		require.Less(t, sumShares(budget.Retained, limitBytes, 100), runtimeBytes)
		require.Less(t, sumShares(budget.Shrinkable, limitBytes, 100), runtimeBytes*pressureStartPercent/100,
			"full caches alone must cause no pressure")
		require.Less(t, sumShares(budget.Transient, limitBytes, 100)+sumShares(budget.Shrinkable, limitBytes, 100)+
			sumShares(budget.Retained, limitBytes, 100), limitBytes)
		// The write buffer and the kept frames borrow only what is free.
		borrowedBytes := budget.ExtraWriteBuffer.ComputeBytes(limitBytes) + budget.KeptFrames.ComputeBytes(limitBytes)
		require.LessOrEqual(t, sumShares(budget.Nested, limitBytes, 100)-borrowedBytes, budget.EntryCache.ComputeBytes(limitBytes))
	}
}

func TestAllSharesFitThreeQuarters(t *testing.T) {
	sumBytes := sumShares(budget.Transient, memoryBytes, 100) + sumShares(budget.Shrinkable, memoryBytes, 0)
	require.Less(t, sumBytes, int64(memoryBytes*3/4))
}

func TestReplicasAndLogsAtTheirLimitsFitTheirShares(t *testing.T) {
	require.LessOrEqual(t, int64(memoryBytes/budget.BytesPerReplica*budget.IdleReplicaBytes), budget.Replicas.ComputeBytes(memoryBytes))
	require.LessOrEqual(t, int64(memoryBytes/budget.BytesPerLog*budget.CatalogEntryBytes), budget.Catalog.ComputeBytes(memoryBytes))
}

func TestReplicasTakeTheirMemoryFromTheEntryCache(t *testing.T) {
	require.EqualValues(t, memoryBytes*9/32, ComputeCacheBytes(memoryBytes, 100, 0))
	require.EqualValues(t, (memoryBytes*9/32-5000*budget.IdleReplicaBytes)/2, ComputeCacheBytes(memoryBytes, 50, 5000))
	require.EqualValues(t, memoryBytes*3/32, ComputeCacheBytes(memoryBytes, 100, 1_000_000))
	for replicaCount, expectedBytes := range map[int64]int64{5000: memoryBytes / 32, 1_000_000: 0} {
		leaderBytes, followerBytes := ComputeKeptFrameBytes(memoryBytes, 100, replicaCount)
		require.Equal(t, expectedBytes, leaderBytes)
		require.Equal(t, expectedBytes, followerBytes)
	}
}

func TestSharesFallAtOnceAndRecoverSlowly(t *testing.T) {
	require.EqualValues(t, 100, ComputePercent(100, pressureStartPercent))
	require.EqualValues(t, 40, ComputePercent(100, 90))
	require.EqualValues(t, 0, ComputePercent(100, 130))
	require.EqualValues(t, recoveryPercent, ComputePercent(0, 10))
}

// The caches are always full here, and the heap usage is measured only at every fifth step.
func TestFeedbackKeepsTheHeapWithinTheRuntimeLimit(t *testing.T) {
	runtimeBytes := goruntime.ComputeRuntimeLimit(memoryBytes)
	for _, otherPercent := range []int64{30, 50, 70, 90} {
		percent := int64(100)
		var usagePercent int64
		for step := range 300 {
			if step%5 == 0 {
				usagePercent = otherPercent + sumShares(budget.Shrinkable, memoryBytes, percent)*100/runtimeBytes
			}
			previousPercent := percent
			percent = ComputePercent(percent, usagePercent)
			if step >= 100 {
				require.Less(t, usagePercent, int64(100), "otherPercent=%d", otherPercent)
				require.InDelta(t, previousPercent, percent, 10*recoveryPercent, "otherPercent=%d", otherPercent)
				require.Positive(t, percent)
			}
		}
	}
}

func TestWriteBufferTakesOnlyWhatTheCacheLeaves(t *testing.T) {
	require.EqualValues(t, memoryBytes*7/64, ComputeWriteBufferBytes(memoryBytes, 100, memoryBytes))
	require.EqualValues(t, memoryBytes*7/128, ComputeWriteBufferBytes(memoryBytes, 50, memoryBytes))
	require.EqualValues(t, memoryBytes/64+1000, ComputeWriteBufferBytes(memoryBytes, 100, 1000))
	require.EqualValues(t, memoryBytes/128, ComputeWriteBufferBytes(memoryBytes, 50, -1))
}
