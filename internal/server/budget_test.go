package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

const waitTimeout, waitInterval = 30 * time.Second, 5 * time.Millisecond

// dialWithSmallWindow returns a connection that buffers only 64 KiB for each stream.
func dialWithSmallWindow(t *testing.T, f *fixture) *grpc.ClientConn {
	return f.connect(t, f.state.Node(1).Address, grpc.WithStaticStreamWindowSize(64<<10))
}

func appendValues(t *testing.T, f *fixture, count, valueBytes int) {
	for range count {
		_, err := f.members[1].client.Append(t.Context(), newAppendRequest(strings.Repeat("v", valueBytes)))
		require.NoError(t, err)
	}
}

func TestStuckTailReadersHoldBoundedMemory(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const readerCount = 1000
		f := newFixture(t)
		appendValues(t, f, 500, 4<<10)
		connection := dialWithSmallWindow(t, f)
		budget := f.members[1].server.responses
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
	})
}

func TestUnreceivedUnaryResponsesOfLargeRecordsAreBounded(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		appendValues(t, f, 1, 512<<10)
		connection := dialWithSmallWindow(t, f)
		budget := f.members[1].server.responses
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
		require.Eventually(t, func() bool { return budget.usedBytes.Load() == 0 }, waitTimeout, waitInterval)
	})
}

// More than the receive budget passes through one connection, which would be closed if any call kept its charge.
func TestFinishedCallsReleaseTheirReceivedBytes(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const requestCount = 64
		f := newFixture(t)
		stream, err := f.members[2].client.AppendStream(t.Context())
		require.NoError(t, err)
		request := newAppendRequest(strings.Repeat("v", 1<<20))
		request.Log = "absent"
		for range requestCount {
			_, err := f.members[2].client.Append(t.Context(), request)
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{
				Appends: []*weirv1.StreamAppend{{Records: request.Records}},
			}))
		}
		for resultCount := 0; resultCount < requestCount; {
			response, err := stream.Recv()
			require.NoError(t, err)
			resultCount += len(response.Results)
		}
	})
}

func TestOnlyTailsThatAreBehindWaitForACatchUpSlot(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		appendValues(t, f, 4, firstTailBytes)
		client := f.members[1].client
		slots := f.members[1].server.logs.catchUpSlots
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
		behind := openTail(0)
		current := openTail(4)
		require.Zero(t, <-behind)
		appendValues(t, f, 1, 1)
		require.Equal(t, uint64(4), <-current)
		require.Empty(t, behind)
		<-slots
		require.Equal(t, uint64(1), <-behind)
	})
}

// gRPC would queue 64 KiB of heartbeats for the stream.
func TestUnreadAppendStreamQueuesOneChargedResponse(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		stream, err := weirv1.NewLogServiceClient(dialWithSmallWindow(t, f)).AppendStream(t.Context())
		require.NoError(t, err)
		budget := f.members[1].server.responses
		// Each refusal takes over 50 bytes, so they fill the client's window.
		for range 2000 {
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{{}}}))
			time.Sleep(time.Millisecond)
		}
		require.Greater(t, budget.usedBytes.Load(), int64(1000*resultBytes))
	})
}
