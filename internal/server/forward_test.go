package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/forward"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestEveryNodeAcceptsUnaryCalls(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		expectedOffset := uint64(0)
		for _, leader := range []uint32{1, 3} {
			f.leader.Store(leader)
			for id := ids.NodeID(1); id <= 4; id++ {
				appended, err := f.members[id].client.Append(t.Context(), newAppendRequest("a"))
				require.NoError(t, err, "leader=%d node=%d", leader, id)
				require.Equal(t, expectedOffset, appended.Offset)
				expectedOffset++
				page, err := f.members[id].client.Read(t.Context(), &weirv1.ReadRequest{Log: testLogName})
				require.NoError(t, err)
				require.Len(t, page.Records, int(expectedOffset))
			}
		}
	})
}

func TestForwardedCallKeepsItsToken(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		require.Equal(t, 200,
			f.members[2].sendHTTP(t, "POST", recordsPath, appendBody, "Authorization", "Bearer secret").statusCode)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Equal(t, []string{"Bearer secret"}, f.authorization)
	})
}

func TestForwardedCallIsNotForwardedAgain(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.members[2].client.Append(metadata.AppendToOutgoingContext(t.Context(), forward.Header, "1"),
			newAppendRequest("a"))
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, err)
		require.Equal(t, f.state.Node(1).Address, weirv1.ExtractError(err).LeaderAddress)
	})
}

// Node 2 has a replica, node 3 becomes the leader, and node 4 has no replica.
func TestCallsLeaveAFrozenLeader(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		for id := ids.NodeID(2); id <= 4; id++ {
			f := newFixture(t)
			f.members[1].isFrozen.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			appended, err := f.members[id].client.Append(ctx, newAppendRequest("a"))
			require.NoError(t, err)
			require.Equal(t, 2, f.getAppendCount())
			require.Zero(t, appended.Offset)
			require.False(t, appended.Duplicate)

			f.leader.Store(1)
			page, err := f.members[id].client.Read(ctx, &weirv1.ReadRequest{Log: testLogName})
			require.NoError(t, err)
			require.Len(t, page.Records, 1)
		}
	})
}

func TestCursorWriteWithUnknownOutcomeIsNotSentAgain(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		f.members[1].isFrozen.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := f.members[2].client.SetCursor(ctx, &weirv1.SetCursorRequest{Log: testLogName, Name: "reader"})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_TIMEOUT, err)
	})
}

func TestRefusalAfterAnUnknownOutcomeIsATimeout(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		for _, code := range []weirv1.ErrorCode{
			weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
		} {
			f := newFixture(t)
			f.members[1].isFrozen.Store(true)
			f.setAppendInterceptor(func(node.Append) error {
				if f.appendCount == 1 {
					return nil
				}
				return weirv1.Errorf(code, "refused")
			})
			_, err := f.members[2].client.Append(t.Context(), newAppendRequest("a"))
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_TIMEOUT, err)
			if code == weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED {
				require.Equal(t, 2, f.getAppendCount(), "an attempt with another loan could store a duplicate")
			}
		}
	})
}

func TestExpiredProducerOfAForwardedAppendIsReplaced(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		f.setAppendInterceptor(func(request node.Append) error {
			if request.Producer.BeginIndex < 7 {
				return &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED, CommitIndex: 7}
			}
			return nil
		})
		for expectedOffset := range uint64(2) {
			appended, err := f.members[2].client.Append(t.Context(), newAppendRequest("a"))
			require.NoError(t, err)
			require.Equal(t, expectedOffset, appended.Offset)
		}
		require.Equal(t, 3, f.getAppendCount())
	})
}

func TestForwardedAppendRegistersItsProducerFirst(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		f.registrationErrors = []weirv1.ErrorCode{
			weirv1.ErrorCode_ERROR_CODE_TIMEOUT, weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
		}
		for expectedOffset := range uint64(2) {
			appended, err := f.members[2].client.Append(t.Context(), newAppendRequest("a"))
			require.NoError(t, err)
			require.Equal(t, expectedOffset, appended.Offset)
		}
		require.Equal(t, 2, f.getAppendCount())
		require.Equal(t, 3, f.registrationCount, "the unknown one is repeated, and the second append needs none")
	})
}

func TestAppendThatWasNeverSentFollowsTheNewLeader(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		f.members[1].server.grpcServer.Stop()
		time.AfterFunc(100*time.Millisecond, func() { f.leader.Store(3) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.members[2].client.Append(ctx, newAppendRequest("a"))
		require.NoError(t, err)
		require.Equal(t, 1, f.getAppendCount())
	})
}

func TestGetRoutes(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		response, err := f.members[2].client.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{
			Logs: []string{"../x", testLogName, "absent", "_catalog"},
		})
		require.NoError(t, err)
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, response.Routes[0].Error.GetCode())
		require.Equal(t, uint64(testLogID), response.Routes[1].LogId)
		require.Equal(t, f.state.Node(1).Address, response.Routes[1].LeaderAddress)
		require.Len(t, response.Routes[1].ReplicaAddresses, 3)
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, response.Routes[2].Error.GetCode())
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, response.Routes[3].Error.GetCode())
	})
}
