package connlimit

import (
	"io"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/security"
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

func connectToCore(t *testing.T, core cpusched.Cores) (sender net.Conn, connection *Connection) {
	limiter := NewListener(listenOnLoopback(t), 1, 1<<20, slog.New(slog.DiscardHandler))
	limiter.CPU = cpusched.New(core)
	sender, err := net.Dial("tcp", limiter.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	accepted, err := limiter.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return sender, accepted.(*Connection)
}

func TestSocketIsReadOnlyAfterAGrantAndThenInOneBatch(t *testing.T) {
	core := new(switchedCore)
	sender, connection := connectToCore(t, core)
	_, err := sender.Write([]byte("first"))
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

// A client with many calls in progress fills every read, although each call waits only briefly.
func TestQueueDelayOfACallExcludesTheWaitsBeforeItWasSent(t *testing.T) {
	core := new(switchedCore)
	sender, connection := connectToCore(t, core)
	buffer := make([]byte, connection.computeReadBytes())
	var reading errgroup.Group
	reading.Go(func() error {
		_, err := io.ReadFull(connection, make([]byte, len(buffer)))
		return err
	})
	_, err := sender.Write(buffer)
	require.NoError(t, err)
	require.Eventually(t, connection.IsWaitingForCPU, time.Minute, time.Millisecond)
	time.Sleep(5 * LongQueueDelay)
	core.isIdle.Store(true)
	require.NoError(t, reading.Wait())

	sendTime := time.Now()
	_, err = sender.Write([]byte("call"))
	require.NoError(t, err)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	_, call := connection.BeginCall(t.Context())
	require.LessOrEqual(t, call.QueueDelay(), time.Since(sendTime))
}

func TestBurstOfReadsLeavesAPublishersConnectionInTheAppendClass(t *testing.T) {
	_, connection := connectToCore(t, new(switchedCore))
	connection.isAdmitted.Store(true)
	classifyAfterCalls := func(callCount int) cpusched.Class {
		for range callCount {
			connection.ChargeCall()
		}
		return connection.describeWork().Class
	}
	require.Equal(t, cpusched.Read, classifyAfterCalls(maxReadStreak+1))
	connection.RecordAppend()
	require.Equal(t, cpusched.Append, classifyAfterCalls(readsPerAppend))
	require.Equal(t, cpusched.Read, classifyAfterCalls(maxReadStreak+1))
}

func TestConnectionOfANodeIsNeverDeferred(t *testing.T) {
	_, connection := connectToCore(t, new(switchedCore))
	_, call := connection.BeginCall(t.Context())
	require.NoError(t, call.Admit(security.ClassNode, security.Caller{}))
	work := connection.describeWork()
	require.Equal(t, cpusched.Forwarded, work.Class)
	require.Equal(t, cpusched.Wait, work.Policy)
}

func TestQueueDelayIncludesAWaitBetweenTwoReads(t *testing.T) {
	core := new(switchedCore)
	core.isIdle.Store(true)
	sender, connection := connectToCore(t, core)
	exchangeBytes := func(beforeRead func()) time.Duration {
		_, err := sender.Write([]byte("call"))
		require.NoError(t, err)
		beforeRead()
		_, err = connection.Read(make([]byte, 100))
		require.NoError(t, err)
		return connection.QueueDelay()
	}
	exchangeBytes(func() {})
	core.isIdle.Store(false)
	// The second call arrives while the connection waits in the middle of its first read's calls.
	delay := exchangeBytes(func() {
		var waiting errgroup.Group
		waiting.Go(func() error {
			for !core.isIdle.Load() {
				connection.ChargeCall()
				connection.YieldCPU()
			}
			return nil
		})
		require.Eventually(t, func() bool {
			wasWaiting := connection.IsWaitingForCPU()
			time.Sleep(2 * LongQueueDelay)
			return wasWaiting && connection.IsWaitingForCPU()
		}, time.Minute, time.Millisecond)
		core.isIdle.Store(true)
		require.NoError(t, waiting.Wait())
	})
	require.GreaterOrEqual(t, delay, LongQueueDelay)
	sendTime := time.Now()
	require.LessOrEqual(t, exchangeBytes(func() {}), time.Since(sendTime), "the next call has not waited")
}
