package socket

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDelayKeepsOrderAndOutlastsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewFaultyNetwork(nil)
		local, remote := net.Pipe()
		faulty := newFaultyConnection(network, local)
		startTime := time.Now()
		for index, delay := range []time.Duration{time.Second, time.Second, 0} {
			network.SetDelay(delay)
			_, err := faulty.Write([]byte{byte(index)})
			require.NoError(t, err)
		}
		require.NoError(t, faulty.Close())
		require.Zero(t, time.Since(startTime))
		received, err := io.ReadAll(remote)
		require.NoError(t, err)
		require.Equal(t, []byte{0, 1, 2}, received)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestConnectionsShareTheRateInEachDirection(t *testing.T) {
	for _, isSending := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			network := NewFaultyNetwork(nil)
			network.SetRate(100_000)
			data := bytes.Repeat([]byte("0123456789"), 10_000)
			startTime := time.Now()
			var transfers sync.WaitGroup
			for range 3 {
				sender, receiver := net.Pipe()
				if isSending {
					sender = newFaultyConnection(network, sender)
				} else {
					receiver = newFaultyConnection(network, receiver)
				}
				transfers.Go(func() {
					_, err := sender.Write(data)
					assert.NoError(t, err)
					assert.NoError(t, sender.Close())
				})
				transfers.Go(func() {
					received, err := io.ReadAll(receiver)
					assert.NoError(t, err)
					assert.Equal(t, data, received)
				})
			}
			transfers.Wait()
			require.InDelta(t, 3, time.Since(startTime).Seconds(), 0.01, "isSending=%v", isSending)
		})
	}
}
