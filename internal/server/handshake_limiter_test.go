package server

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakesBeyondTheRateWaitAndThenFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount, endedCount atomic.Int64
		config := limitHandshakes(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			startedCount.Add(1)
			return &tls.Config{}, nil
		}}, 1)
		var handshakes sync.WaitGroup
		for range 1000 {
			handshakes.Go(func() {
				_, _ = config.GetConfigForClient(&tls.ClientHelloInfo{})
				endedCount.Add(1)
			})
		}
		synctest.Wait()
		require.EqualValues(t, 50, endedCount.Load())
		handshakes.Wait()
		require.InDelta(t, 550, startedCount.Load(), 1)
	})
}
