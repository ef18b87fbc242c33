package transport

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentConnectionsDoNotDelayAPeerBeyondItsTimeout(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	b.setPeerNodes(a)
	for range 3 * maxConcurrentHandshakes {
		dialRaw(t, b)
	}
	c := dialRaw(t, b)
	require.NoError(t, a.exchangeHellos(c, &peer{id: b.id}, LaneControl))
}

func TestHandshakesOfTheHostWithTheMostAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots handshakeSlots
		newPipe := func() *connection {
			socket, _ := net.Pipe()
			return newConnection(socket, nil, nil)
		}
		peer := newPipe()
		require.True(t, slots.tryAcquire(peer, "10.0.0.1"))
		for range maxConcurrentHandshakes - 1 {
			require.True(t, slots.tryAcquire(newPipe(), "10.0.0.9"))
		}
		require.False(t, slots.tryAcquire(newPipe(), "10.0.0.9"))
		evicted := slots.pending[1].connection
		time.Sleep(minHandshakeDuration)
		require.True(t, slots.tryAcquire(newPipe(), "10.0.0.9"))
		require.Len(t, slots.pending, maxConcurrentHandshakes)
		require.Same(t, peer, slots.pending[0].connection)
		<-evicted.closed
	})
}

func TestOversizedHandshakeIsClosedBeforeItsTimeout(t *testing.T) {
	n := newTestNode(t, 1, withNewAuthority(t))
	n.setPeerNodes()
	c := dialRaw(t, n)
	// Three TLS records of 16 KiB hold the start of a ClientHello of 60 KiB.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 16<<10-4)...)
	require.NoError(t, c.SetDeadline(time.Now().Add(handshakeTimeout*9/10)))
	_, err := c.Write(bytes.Repeat(record, 3))
	if err == nil {
		_, err = io.ReadAll(c)
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
