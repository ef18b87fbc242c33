package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestQueueIsTooLongOnlyIfItCannotDrainInTime(t *testing.T) {
	for _, test := range []struct {
		windowCount   int
		roundTripTime time.Duration
		expected      bool
	}{
		{minRefusedWindows - 1, time.Second, false},
		{100, 0, false},
		{24, 40 * time.Millisecond, false},
		{25, 40 * time.Millisecond, true},
	} {
		p := &producer{queue: make([]*pendingAppend, test.windowCount*maxWindow), roundTripTime: test.roundTripTime}
		actual := p.isQueueTooLong(&pendingAppend{submitTime: time.Minute, deadline: time.Minute + 2*time.Second})
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestBusyPausesOnlyASmallWindow(t *testing.T) {
	const now, retryDelay = time.Minute, 50 * time.Millisecond
	busy := &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY, RetryAfterMs: uint32(retryDelay.Milliseconds())}
	p := &producer{window: maxWindow, inFlightCount: maxWindow}
	for expectedWindow := maxWindow / 2; expectedWindow >= 1; expectedWindow /= 2 {
		p.interrupted = false
		p.interruptRound(busy, now)
		require.Equal(t, expectedWindow, p.window)
		if p.window >= largeWindow {
			require.Equal(t, now, p.resumeTime)
		} else {
			require.Greater(t, p.resumeTime, now+retryDelay)
		}
	}
	for range largeWindow - 1 + 10*largeWindowGrowthCount {
		p.decideAppend(&pendingAppend{state: stateOrphaned}, AppendResult{}, nil)
	}
	require.Equal(t, largeWindow+10, p.window)
}
