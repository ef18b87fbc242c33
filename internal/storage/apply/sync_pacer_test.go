package apply

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncPacerStartIntervals(t *testing.T) {
	const syncCount = 5
	for name, test := range map[string]struct {
		isUrgent                       bool
		syncDuration, expectedInterval time.Duration
	}{
		"fast disk": {false, time.Millisecond, time.Millisecond},
		"slow disk": {false, time.Second, syncStagger},
		"urgent":    {true, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pacer, startTime := newSyncPacer(), time.Now()
				var syncs sync.WaitGroup
				for index := range time.Duration(syncCount) {
					pacer.acquire()
					require.Equal(t, index*test.expectedInterval, time.Since(startTime))
					syncs.Go(func() {
						_ = pacer.run(test.isUrgent, func(func()) error { time.Sleep(test.syncDuration); return nil })
					})
				}
				syncs.Wait()
			})
		})
	}
}
