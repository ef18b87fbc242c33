package connlimit

import (
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/server/cpusched"
)

// switchedCore has so many runnable goroutines that nothing is granted, until isIdle is set.
type switchedCore struct{ isIdle atomic.Bool }

func (*switchedCore) CountAll() int { return 1 }

func (c *switchedCore) CountIdle() int {
	if c.isIdle.Load() {
		return 1
	}
	return math.MinInt32
}

func TestSocketIsReadOnlyAfterAGrantAndThenInOneBatch(t *testing.T) {
	core := new(switchedCore)
	limiter := NewListener(listenOnLoopback(t), 1, 1<<20, slog.New(slog.DiscardHandler))
	limiter.CPU = cpusched.New(core)
	sender, err := net.Dial("tcp", limiter.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := limiter.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	connection := accepted.(*Connection)
	_, err = sender.Write([]byte("first"))
	require.NoError(t, err)
	received := make(chan string, 1)
	go func() {
		buffer := make([]byte, 100)
		count, _ := connection.Read(buffer)
		received <- string(buffer[:count])
	}()
	require.Eventually(t, connection.IsWaitingForCPU, time.Minute, time.Millisecond)
	require.True(t, connection.TakePauseFlag(), "a heartbeat tells the client that the node is overloaded")
	_, err = sender.Write([]byte(" second"))
	require.NoError(t, err)
	time.Sleep(2 * LongQueueDelay)
	require.Empty(t, received)

	core.isIdle.Store(true)
	require.Equal(t, "first second", <-received)
	require.GreaterOrEqual(t, connection.QueueDelay(), LongQueueDelay)
	_, call := connection.BeginCall(t.Context())
	require.Equal(t, connection.QueueDelay(), call.QueueDelay())
}
