package goruntime

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUsageIncludesEmptySlotsOfSpans(t *testing.T) {
	const totalBytes, objectBytes, objectsPerSpan = 64 << 20, 512, 16
	objects := make([]*[objectBytes]byte, totalBytes/objectBytes)
	for index := range objects {
		objects[index] = new([objectBytes]byte)
	}
	for index := range objects {
		if index%objectsPerSpan != 0 {
			objects[index] = nil
		}
	}
	runtime.GC()
	usage := Usage{limitBytes: totalBytes}
	usage.update(readMetric("/gc/heap/live:bytes"))
	require.GreaterOrEqual(t, usage.GetPercent(), int64(90))
	runtime.KeepAlive(objects)
}

func TestNewGoroutinesStartCollection(t *testing.T) {
	const goroutineCount = 100
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	usage := Usage{limitBytes: goroutineCount * limitBytesPerGoroutine}
	collected := make(chan struct{})
	go func() {
		usage.waitForCollection()
		close(collected)
	}()
	select {
	case <-collected:
		require.Fail(t, "a collection started without new goroutines")
	case <-time.After(3 * pollInterval):
	}
	for range 2 * goroutineCount {
		go func() { <-t.Context().Done() }()
	}
	select {
	case <-collected:
	case <-time.After(10 * time.Second):
		require.Fail(t, "no collection started within 10s of the new goroutines")
	}
}

func TestLowestUsageThatShedsLoadStartsCollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	usage := Usage{limitBytes: 1 << 30}
	usage.percent.Store(PressureStartPercent + 1)
	require.Eventually(t, func() bool {
		usage.waitForCollection()
		return true
	}, 10*refreshInterval, time.Millisecond)
}

func TestCollectionIsNoticedWhileNoCleanupRuns(t *testing.T) {
	// Each collection occupies one more of the runtime's goroutines for cleanups.
	for range runtime.GOMAXPROCS(0) {
		runtime.AddCleanup(new(*byte), func(ended <-chan struct{}) { <-ended }, t.Context().Done())
		runtime.GC()
	}
	usage := Usage{limitBytes: 1 << 30}
	usage.percent.Store(100)
	require.Eventually(t, func() bool {
		usage.waitForCollection()
		return true
	}, 10*refreshInterval, time.Millisecond)
}
