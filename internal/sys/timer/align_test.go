package timer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedTimersExpireTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := <-AfterAligned(time.Second)
		long := AfterAligned(200 * time.Millisecond)
		time.Sleep(130 * time.Millisecond)
		require.Equal(t, first.Add(200*time.Millisecond), <-AfterAligned(100*time.Millisecond))
		require.Equal(t, first.Add(200*time.Millisecond), <-long)
	})
}
