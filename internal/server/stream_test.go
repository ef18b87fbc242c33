package server

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/forward"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// exchangeAppends sends one request, closes the sending side and returns the results by request ID.
func exchangeAppends(
	t *testing.T, member *fakeMember, appends ...*weirv1.StreamAppend,
) map[uint64]*weirv1.AppendResult {
	stream, err := member.client.AppendStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: appends}))
	require.NoError(t, stream.CloseSend())
	results := make(map[uint64]*weirv1.AppendResult)
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			require.Len(t, results, len(appends))
			return results
		}
		require.NoError(t, err)
		for _, result := range response.Results {
			require.Nil(t, results[result.RequestId], "second result for requestID=%d", result.RequestId)
			results[result.RequestId] = result
		}
	}
}

func TestAppendStreamKeepsOrderBeyondPendingLimit(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		appends := make([]*weirv1.StreamAppend, maxPendingAppends+1024+1)
		for index := range appends {
			appends[index] = &weirv1.StreamAppend{
				RequestId: uint64(index), LogId: uint64(testLogID), Records: []*weirv1.Record{{}},
			}
		}
		for requestID, result := range exchangeAppends(t, f.members[1], appends...) {
			if result.Error != nil || result.Offset != requestID {
				t.Fatalf("requestID=%d: result=%v", requestID, result)
			}
		}
	})
}

func TestFewStreamsDecodeAtOnce(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		submittedCount := &f.members[1].submissionCount
		resumed := make(chan struct{})
		f.interceptAppend = func(node.Append) error {
			<-resumed
			return nil
		}
		const streamCount = 2 * maxDecodingStreams
		for range streamCount {
			stream, err := f.members[1].client.AppendStream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{
				Appends: []*weirv1.StreamAppend{{LogId: uint64(testLogID)}},
			}))
		}
		require.Eventually(t, func() bool { return submittedCount.Load() >= maxDecodingStreams }, waitTimeout, waitInterval)
		time.Sleep(50 * time.Millisecond)
		blockedCount := submittedCount.Load()
		close(resumed)
		require.EqualValues(t, maxDecodingStreams, blockedCount)
		require.Eventually(t, func() bool { return submittedCount.Load() == streamCount }, waitTimeout, waitInterval)
	})
}

func TestStreamOfAnEntryNodeDecodesWhilePublishersHoldAllSlots(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		resumed := make(chan struct{})
		defer close(resumed)
		f.interceptAppend = func(node.Append) error {
			<-resumed
			return nil
		}
		for index := range int64(maxDecodingStreams + 1) {
			ctx := t.Context()
			if index == maxDecodingStreams {
				ctx = metadata.AppendToOutgoingContext(ctx, forward.Header, "1")
			}
			stream, err := f.members[1].client.AppendStream(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{{LogId: uint64(testLogID)}}}))
			require.Eventually(t, func() bool { return f.members[1].submissionCount.Load() > index }, waitTimeout, waitInterval)
		}
	})
}

func TestAppendStreamRedirectsAndProtectsTheCatalog(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		results := exchangeAppends(t, f.members[2],
			&weirv1.StreamAppend{RequestId: 1, LogId: uint64(testLogID)},
			&weirv1.StreamAppend{RequestId: 2, LogId: uint64(ids.CatalogLog)})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, results[1].Error.GetCode())
		require.Equal(t, f.state.Node(1).Address, results[1].Error.GetLeaderAddress())
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, results[2].Error.GetCode())
	})
}

func TestOverloadedNodeAnswersRefusalsInFewResponses(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const appendCount = 200
		f := newFixture(t)
		f.interceptAppend = func(node.Append) error { return newBusyError("the node is overloaded") }
		f.members[1].isOverloaded.Store(true)
		stream, err := f.members[1].client.AppendStream(t.Context())
		require.NoError(t, err)
		startTime := time.Now()
		for requestID := range uint64(appendCount) {
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{
				Appends: []*weirv1.StreamAppend{{RequestId: requestID, LogId: uint64(testLogID)}},
			}))
			timer.Sleep(100 * time.Microsecond)
		}
		responseCount := 0
		for resultCount := 0; resultCount < appendCount; {
			response, err := stream.Recv()
			require.NoError(t, err)
			resultCount = resultCount + len(response.Results)
			responseCount = responseCount + min(len(response.Results), 1)
		}
		require.LessOrEqual(t, responseCount, 1+int(time.Since(startTime)/connlimit.CoalescingDelay))
	})
}

func TestAppendStreamSendsHeartbeatsBeforeTheNodeJoins(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		f.members[1].isJoined.Store(false)
		stream, err := f.members[1].client.AppendStream(t.Context())
		require.NoError(t, err)
		for range 3 {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Results)
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{}))
		}
		results := exchangeAppends(t, f.members[1], &weirv1.StreamAppend{LogId: uint64(testLogID)})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, results[0].Error.GetCode())
	})
}

// The stream is silent while it is idle, and sends heartbeats while the rest of a large request is on its way.
func TestAppendStreamSendsHeartbeatsOnlyWithUnprocessedBytes(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		stream, err := f.members[1].client.AppendStream(t.Context())
		require.NoError(t, err)
		var responseCount atomic.Int64
		go func() {
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
				responseCount.Add(1)
			}
		}()
		require.Eventually(t, func() bool { return responseCount.Load() == 1 }, waitTimeout, waitInterval)
		time.Sleep(3 * weirv1.AppendHeartbeatInterval)
		require.EqualValues(t, 1, responseCount.Load())

		sweeper := &f.members[1].server.logs.heartbeats
		sweeper.mutex.Lock()
		for call := range sweeper.silences {
			call.connection.HoldBytes(1)
		}
		sweeper.mutex.Unlock()
		require.Eventually(t, func() bool { return responseCount.Load() > 3 }, weirv1.IdleHeartbeatInterval, waitInterval)
	})
}

func TestTailFollowsAppendsUntilLeadershipMoves(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		client := f.members[1].client
		_, err := client.Append(t.Context(), newAppendRequest("a"))
		require.NoError(t, err)
		// A client with an append stream is redirected.
		appends, err := client.AppendStream(t.Context())
		require.NoError(t, err)
		_, err = appends.Recv()
		require.NoError(t, err)
		stream, err := client.Tail(t.Context(), &weirv1.TailRequest{Log: testLogName, From: new(uint64(1))})
		require.NoError(t, err)
		for range 2 { // The start of the stream, then a heartbeat.
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Records)
			require.Equal(t, uint64(1), response.NextOffset)
		}
		for _, value := range []string{"b", "c"} {
			_, err := client.Append(t.Context(), newAppendRequest(value))
			require.NoError(t, err)
		}
		var values []string
		for len(values) < 2 {
			response, err := stream.Recv()
			require.NoError(t, err)
			for _, stored := range response.Records {
				values = append(values, string(stored.Value))
			}
		}
		require.Equal(t, []string{"b", "c"}, values)

		f.leader.Store(2)
		for err == nil {
			_, err = stream.Recv()
		}
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, err)
		require.Equal(t, f.state.Node(2).Address, weirv1.ExtractError(err).LeaderAddress)
	})
}
