package keyfiles

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrowthIsPredictedLongBeforeTheDiskIsFull(t *testing.T) {
	const window, keysPerMinute = 7 * 24 * time.Hour, 120_000
	const windowBytes = int64(window/time.Minute) * keysPerMinute * diskBytesPerKey
	synctest.Test(t, func(t *testing.T) {
		var usage diskUsage
		addKeysFor := func(duration time.Duration) {
			for range duration / time.Minute {
				time.Sleep(time.Minute)
				usage.addKeys(keysPerMinute, window)
				usage.storedBytes += keysPerMinute * diskBytesPerKey
			}
		}
		// A disk for half of the window would be full after 84 hours.
		addKeysFor(6 * time.Hour)
		require.Greater(t, usage.storedBytes+usage.predictGrowthBytes(window), windowBytes/2)
		addKeysFor(window / 2)
		require.InEpsilon(t, windowBytes, usage.storedBytes+usage.predictGrowthBytes(window), 0.01)
		time.Sleep(window / 8)
		require.Zero(t, usage.predictGrowthBytes(window))
	})
}
