package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestAppendIsShedInTheSecondHalfOfItsTimeout(t *testing.T) {
	busy := &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY}
	timeout := &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_TIMEOUT}
	for name, test := range map[string]struct {
		lastFailure              *weirv1.Error
		queueLength              int
		retriesEnabled, expected bool
	}{
		"busy log":                 {busy, 1, true, true},
		"behind a full window":     {nil, maxWindow + 1, true, true},
		"within the window":        {nil, maxWindow, true, false},
		"retry after an outage":    {timeout, maxWindow + 1, true, false},
		"timeouts without retries": {timeout, 1, false, true},
	} {
		p := newProducer(&Client{config: config{retriesEnabled: test.retriesEnabled}}, "payments")
		p.lastFailure = test.lastFailure
		p.queue = make([]*pendingAppend, test.queueLength)
		pending := &pendingAppend{submitTime: time.Minute, deadline: time.Minute + 2*time.Second}
		require.False(t, p.shouldShed(pending, time.Minute+time.Second-1), name)
		require.Equal(t, test.expected, p.shouldShed(pending, time.Minute+time.Second), name)
		pending.uncertain = true
		require.False(t, p.shouldShed(pending, time.Minute+time.Second), name)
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
		p.decideAppend(&pendingAppend{state: stateOrphaned}, AppendResult{}, nil, p.resumeTime)
	}
	require.Equal(t, largeWindow+10, p.window)
}

func TestWindowGrowsAtMostOncePerAcknowledgement(t *testing.T) {
	for _, testCase := range []struct {
		window, expectedGrowth int
		now                    time.Duration
	}{
		{window: 1, expectedGrowth: 16},
		{window: 1, now: windowRecoveryDelay, expectedGrowth: 16},
		{window: largeWindow, expectedGrowth: 16 / largeWindowGrowthCount},
		{window: largeWindow, now: windowRecoveryDelay, expectedGrowth: 16},
	} {
		p := &producer{window: testCase.window}
		for range 16 {
			p.handleResult(attempt{pending: &pendingAppend{}}, &weirv1.AppendResult{}, testCase.now)
		}
		require.Equal(t, testCase.window+testCase.expectedGrowth, p.window)
	}
}
