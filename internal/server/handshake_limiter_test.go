package server

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// writeOnlyConnection is a client that never reads, so the server's first write blocks.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestHandshakesComputeInTurnAndNoClientKeepsASlot(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	bubble.Run(t, func(t *testing.T) {
		var startedCount atomic.Int64
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			startedCount.Add(1)
			time.Sleep(time.Second)
			return &tls.Config{Certificates: certificateSource.TLS.Certificates}, nil
		}}
		limiter := newHandshakeLimiter(config, 4)
		for range 10 {
			clientEnd, serverEnd := net.Pipe()
			defer clientEnd.Close()
			go func() { _, _, _ = limiter.ServerHandshake(serverEnd) }()
			require.Error(t, tls.Client(writeOnlyConnection{clientEnd}, &tls.Config{ServerName: "node"}).Handshake())
		}
		synctest.Wait()
		require.EqualValues(t, 2, startedCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, 6, startedCount.Load(), "those that start within maxHandshakeWait")
	})
}
