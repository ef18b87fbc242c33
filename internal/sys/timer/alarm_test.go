package timer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlarmExpiresAtTheTimeOfTheLatestSet(t *testing.T) {
	test := func(t *testing.T) {
		alarm := NewAlarm()
		for _, delay := range []time.Duration{time.Millisecond, -time.Millisecond, 0} {
			alarm.Set(time.Now().Add(time.Hour))
			wakeTime := time.Now().Add(delay)
			go alarm.Set(wakeTime)
			require.True(t, alarm.Wait())
			require.False(t, time.Now().Before(wakeTime))
			require.Less(t, time.Since(wakeTime), time.Hour/2)
		}
		go alarm.Close()
		require.False(t, alarm.Wait())
	}
	t.Run("real time", test)
	synctest.Test(t, test)
}
