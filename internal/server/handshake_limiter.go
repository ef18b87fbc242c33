package server

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// maxHandshakeWait is below the Go client's connect timeout, so that no handshake is computed for a client that has left.
const maxHandshakeWait = 2500 * time.Millisecond

// A slot stays taken for handshakePauseFactor times its computation, up to maxHandshakePause. The rest of a new
// connection, in the kernel and in gRPC, takes about that much.
const handshakePauseFactor, maxHandshakePause = 2, 20 * time.Millisecond

// handshakeLimiter bounds the TLS handshakes that compute at one time. Thousands of them would fill the scheduler's
// queues, so that the clients of established connections time out and need handshakes too.
type handshakeLimiter struct {
	credentials.TransportCredentials
	// slots has an element for each handshake from its ClientHello to the pause after its first write.
	// No client can prolong that.
	slots chan struct{}
}

// newHandshakeLimiter gives handshakes half of the threads. config must have GetConfigForClient.
func newHandshakeLimiter(config *tls.Config, threadCount int) handshakeLimiter {
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*handshakeConnection).acquireSlot(); err != nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return handshakeLimiter{credentials.NewTLS(limited), make(chan struct{}, max(threadCount/2, 1))}
}

// ServerHandshake implements credentials.TransportCredentials.
func (l handshakeLimiter) ServerHandshake(netConn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection := &handshakeConnection{Conn: netConn, slots: l.slots}
	defer connection.releaseSlot()
	return l.TransportCredentials.ServerHandshake(connection)
}

type handshakeConnection struct {
	net.Conn
	slots   chan struct{}
	hasSlot atomic.Bool
	// startTime is when hasSlot was set.
	startTime time.Time
}

func (c *handshakeConnection) acquireSlot() error {
	select {
	case c.slots <- struct{}{}:
		c.startTime = time.Now()
		c.hasSlot.Store(true)
		return nil
	case <-time.After(maxHandshakeWait):
		return fmt.Errorf("other TLS handshakes have delayed this one for %v", maxHandshakeWait)
	}
}

func (c *handshakeConnection) releaseSlot() {
	hadSlot := c.hasSlot.Swap(false)
	if hadSlot {
		time.AfterFunc(min(handshakePauseFactor*time.Since(c.startTime), maxHandshakePause), func() { <-c.slots })
	}
}

// Write implements net.Conn.
func (c *handshakeConnection) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}
