package server

import (
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/security"
)

const waitTimeout, waitInterval = 30 * time.Second, 5 * time.Millisecond

// dialWithSmallWindow returns a connection that buffers only 64 KiB for each stream.
func dialWithSmallWindow(t *testing.T, f *fixture) *grpc.ClientConn {
	connection, err := grpc.NewClient(f.state.Node(1).Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func appendValues(t *testing.T, f *fixture, count, valueBytes int) {
	for range count {
		_, err := f.members[1].client.Append(t.Context(), newAppendRequest(strings.Repeat("v", valueBytes)))
		require.NoError(t, err)
	}
}

func TestStuckTailReadersHoldBoundedMemory(t *testing.T) {
	const readerCount = 1000
	f := newFixture(t)
	appendValues(t, f, 500, 4<<10)
	connection, budget := dialWithSmallWindow(t, f), f.members[1].server.responses
	for range readerCount {
		stream, err := weirv1.NewLogServiceClient(connection).Tail(t.Context(), &weirv1.TailRequest{Log: testLogName})
		require.NoError(t, err)
		_, err = stream.Header()
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return budget.usedBytes.Load() >= readerCount*minReadBytes }, waitTimeout, waitInterval)
	require.Less(t, budget.usedBytes.Load(), anyResponseFactor*budget.limitBytes)

	page, err := f.members[1].client.Read(t.Context(), &weirv1.ReadRequest{Log: testLogName})
	require.NoError(t, err, "another reader still makes progress")
	require.NotEmpty(t, page.Records)
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return budget.usedBytes.Load() == 0 }, waitTimeout, waitInterval)
}

func TestUnreceivedUnaryResponsesOfLargeRecordsAreBounded(t *testing.T) {
	f := newFixture(t)
	appendValues(t, f, 1, 512<<10)
	connection, budget := dialWithSmallWindow(t, f), f.members[1].server.responses
	for range 100 {
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, weirv1.LogService_Read_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&weirv1.ReadRequest{Log: testLogName}))
		_, _ = stream.Header() // It waits for the response or the refusal.
	}
	require.LessOrEqual(t, budget.usedBytes.Load(), (largeResponseFactor+1)*budget.limitBytes)
	_, err := f.members[1].client.Read(t.Context(), &weirv1.ReadRequest{Log: testLogName})
	requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_BUSY, err)

	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { runtime.GC(); return budget.usedBytes.Load() == 0 }, waitTimeout, waitInterval)
}

// More than the receive budget passes through one connection, which would be closed if any call kept its charge.
func TestFinishedCallsReleaseTheirReceivedBytes(t *testing.T) {
	const requestCount = 64
	f := newFixture(t)
	stream, err := f.members[2].client.AppendStream(t.Context())
	require.NoError(t, err)
	request := newAppendRequest(strings.Repeat("v", 1<<20))
	request.Log = "absent"
	for range requestCount {
		_, err := f.members[2].client.Append(t.Context(), request)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
		require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{{Records: request.Records}}}))
	}
	for resultCount := 0; resultCount < requestCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		resultCount += len(response.Results)
	}
}

// startLimiter returns a function that connects to a limiter whose connections receive without ever releasing.
func startLimiter(t *testing.T, maxConnections int, limitBytes int64) (limiter *connectionLimiter, dial func() net.Conn) {
	limiter = newConnectionLimiter(listenOnLoopback(t), maxConnections, limitBytes, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = limiter.Close() })
	go func() {
		for connection, err := limiter.Accept(); err == nil; connection, err = limiter.Accept() {
			go func(connection net.Conn) {
				defer connection.Close()
				_ = connection.(*limitedConnection).admitCaller(security.ClassClient)
				if _, err := connection.Write([]byte{1}); err == nil {
					_, _ = io.Copy(io.Discard, connection)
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
	large, small := dial(), dial()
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
	limiter := newConnectionLimiter(nil, 2, limitBytes, slog.New(slog.DiscardHandler))
	limiter.loneLimitBytes = 4 * limitBytes
	socket, _ := net.Pipe()
	lone, other := &limitedConnection{Conn: socket, limiter: limiter}, &limitedConnection{limiter: limiter}
	require.Nil(t, limiter.addConnection(lone))
	require.Nil(t, limiter.addConnection(other))
	lone.addHeldBytes(2 * limitBytes)
	other.addHeldBytes(limitBytes / 2)
	excessTime := new(time.Now())
	limiter.excessTime.Store(excessTime)
	other.releaseMessage(limitBytes / 2)
	limiter.endExcess(excessTime)
	require.False(t, lone.isClosed)
}

func TestConnectionDoesNotReadWhileAStreamWaits(t *testing.T) {
	limiter := newConnectionLimiter(listenOnLoopback(t), 1, 1<<20, slog.New(slog.DiscardHandler))
	defer limiter.Close()
	sender, err := net.Dial("tcp", limiter.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := limiter.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = sender.Write([]byte{1})
	require.NoError(t, err)

	const waitDuration = 10 * pausePollInterval
	connection, startTime := accepted.(*limitedConnection), time.Now()
	connection.addWaitingStreams(1)
	time.AfterFunc(waitDuration, func() { connection.addWaitingStreams(-1) })
	require.True(t, canReceiveByte(connection))
	require.GreaterOrEqual(t, time.Since(startTime), waitDuration)
}

func TestOnlyTailsThatAreBehindWaitForACatchUpSlot(t *testing.T) {
	f := newFixture(t)
	appendValues(t, f, 4, firstTailBytes)
	client, slots := f.members[1].client, f.members[1].server.logs.catchUpSlots
	for range cap(slots) {
		slots <- struct{}{}
	}
	openTail := func(from uint64) <-chan uint64 {
		stream, err := client.Tail(t.Context(), &weirv1.TailRequest{Log: testLogName, From: &from})
		require.NoError(t, err)
		offsets := make(chan uint64, 8)
		go func() {
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				for _, stored := range response.Records {
					offsets <- stored.Offset
				}
			}
		}()
		return offsets
	}
	behind, current := openTail(0), openTail(4)
	require.Zero(t, <-behind)
	appendValues(t, f, 1, 1)
	require.Equal(t, uint64(4), <-current)
	require.Empty(t, behind)
	<-slots
	require.Equal(t, uint64(1), <-behind)
}
