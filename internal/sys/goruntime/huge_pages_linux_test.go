package goruntime

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getPeakResidentBytes(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Maxrss << 10
}

func TestPopulatedMemoryFollowsTheHeapGoal(t *testing.T) {
	const limitBytes, liveBytes = 2 << 30, 64 << 20
	probe, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	if unix.Madvise(probe, unix.MADV_HUGEPAGE) != nil || unix.Madvise(probe, unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("the kernel lacks MADV_HUGEPAGE or MADV_POPULATE_WRITE")
	}
	Configure(limitBytes)
	live := make([]byte, liveBytes)
	live[liveBytes/2] = 1
	require.Eventually(t, func() bool {
		runtime.GC()
		return getPeakResidentBytes(t) >= 4*liveBytes
	}, time.Minute, 100*time.Millisecond)
	require.Less(t, getPeakResidentBytes(t), int64(limitBytes/2))
	require.EqualValues(t, 1, live[liveBytes/2])
}
