package iolock

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadersShareAndWritersExcludeInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex Mutex
		measureThreeHolders := func(lock, unlock func()) time.Duration {
			startTime := time.Now()
			var holders sync.WaitGroup
			for range 3 {
				holders.Go(func() {
					lock()
					defer unlock()
					time.Sleep(time.Second)
				})
			}
			synctest.Wait()
			require.False(t, mutex.TryLock())
			holders.Wait()
			return time.Since(startTime)
		}
		require.Equal(t, time.Second, measureThreeHolders(mutex.RLock, mutex.RUnlock))
		require.Equal(t, 3*time.Second, measureThreeHolders(mutex.Lock, mutex.Unlock))
		require.True(t, mutex.TryLock())
	})
}
