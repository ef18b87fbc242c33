package connlimit

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/security"
)

const waitTimeout, waitInterval = 30 * time.Second, 5 * time.Millisecond

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// startLimiter returns a function that connects to a limiter whose connections receive without ever releasing.
func startLimiter(t *testing.T, maxConnections int, limitBytes int64) (limiter *Listener, dial func() net.Conn) {
	limiter = NewListener(listenOnLoopback(t), maxConnections, limitBytes, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = limiter.Close() })
	go func() {
		for connection, err := limiter.Accept(); err == nil; connection, err = limiter.Accept() {
			go func(connection net.Conn) {
				defer connection.Close()
				_ = connection.(*Connection).AdmitCaller(security.ClassClient)
				if _, err := connection.Write([]byte{1}); err == nil {
					buffer := make([]byte, 32<<10)
					for count := 0; err == nil; count, err = connection.Read(buffer) {
						connection.(*Connection).HoldBytes(int64(count))
					}
				}
			}(connection)
		}
	}()
	return limiter, func() net.Conn {
		connection, err := net.Dial("tcp", limiter.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func canReceiveByte(connection net.Conn) bool {
	_, err := connection.Read(make([]byte, 1))
	return err == nil
}

func TestConnectionsBeyondTheLimitAreClosed(t *testing.T) {
	_, dial := startLimiter(t, 1, 0)
	first := dial()
	require.True(t, canReceiveByte(first))
	require.False(t, canReceiveByte(dial()))
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return canReceiveByte(dial()) }, waitTimeout, waitInterval)
}

func TestConnectionThatHoldsMostBytesIsClosed(t *testing.T) {
	const limitBytes = 1 << 20
	limiter, dial := startLimiter(t, 2, limitBytes)
	large := dial()
	small := dial()
	require.True(t, canReceiveByte(large) && canReceiveByte(small))
	_, err := large.Write(make([]byte, limitBytes*7/8))
	require.NoError(t, err)
	_, err = small.Write(make([]byte, limitBytes/4))
	require.NoError(t, err)
	require.False(t, canReceiveByte(large))
	require.Eventually(t, func() bool {
		heldBytes := limiter.heldBytes.Load()
		return heldBytes > limitBytes*3/16 && heldBytes <= limitBytes/4
	}, waitTimeout, waitInterval)
}

func TestLoneConnectionSurvivesAnExcessThatOthersCaused(t *testing.T) {
	const limitBytes = 1 << 20
	limiter := NewListener(nil, 2, limitBytes, slog.New(slog.DiscardHandler))
	limiter.SingleConnectionLimitBytes = 4 * limitBytes
	socket, _ := net.Pipe()
	lone := &Connection{Conn: socket, limiter: limiter}
	other := &Connection{limiter: limiter}
	require.Nil(t, limiter.addConnection(lone))
	require.Nil(t, limiter.addConnection(other))
	lone.isAdmitted.Store(true)
	other.isAdmitted.Store(true)
	lone.addHeldBytes(2 * limitBytes)
	other.addHeldBytes(limitBytes / 2)
	excessTime := new(time.Now())
	limiter.excessTime.Store(excessTime)
	other.ReleaseMessage(limitBytes / 2)
	limiter.evictLargestConnections(excessTime)
	require.False(t, lone.isClosed)
}

func TestConnectionDoesNotReadWhileAStreamWaits(t *testing.T) {
	limiter := NewListener(listenOnLoopback(t), 1, 1<<20, slog.New(slog.DiscardHandler))
	defer limiter.Close()
	sender, err := net.Dial("tcp", limiter.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := limiter.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = sender.Write([]byte{1})
	require.NoError(t, err)

	const waitDuration = 10 * minPausePollInterval
	connection := accepted.(*Connection)
	startTime := time.Now()
	connection.AddWaitingStreams(1)
	time.AfterFunc(waitDuration, func() { connection.AddWaitingStreams(-1) })
	require.True(t, canReceiveByte(connection))
	require.GreaterOrEqual(t, time.Since(startTime), waitDuration)
}

func TestConnectionsAreKeptForAuthenticatedCallersAndNodes(t *testing.T) {
	const maxConnections = reservedConnectionDivisor
	limiter := NewListener(listenOnLoopback(t), maxConnections, 0, slog.New(slog.DiscardHandler))
	defer limiter.Close()
	connect := func() *Connection {
		socket, _ := net.Pipe()
		connection := &Connection{Conn: socket, limiter: limiter}
		if excess := limiter.addConnection(connection); excess != nil {
			require.NotSame(t, connection, excess)
			require.False(t, excess.isAdmitted.Load())
			require.NoError(t, excess.Close())
		}
		return connection
	}
	for range 2 * maxConnections {
		require.NoError(t, connect().AdmitCaller(security.ClassAnonymous))
	}
	for range maxConnections - 1 {
		require.NoError(t, connect().AdmitCaller(security.ClassClient))
	}
	require.Equal(t, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		weirv1.ExtractError(connect().AdmitCaller(security.ClassClient)).GetCode())
	require.NoError(t, connect().AdmitCaller(security.ClassNode))
	require.Len(t, limiter.connections, maxConnections)
}
