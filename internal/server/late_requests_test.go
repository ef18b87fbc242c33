package server

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/socket/sockettest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// delayForwarding passes what the other nodes send to node 1 through the returned Delayer.
func (f *fixture) delayForwarding(t *testing.T) *sockettest.Delayer {
	delayer := &sockettest.Delayer{}
	f.members[1].connection = f.connectThrough(t, 1, delayer)
	return delayer
}

func (f *fixture) connectThrough(t *testing.T, member ids.NodeID, delayer *sockettest.Delayer) *grpc.ClientConn {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.sockets.Dial(ctx, address)
		return delayer.Wrap(connection), err
	}
	return f.connect(t, f.state.Node(member).Address, grpc.WithContextDialer(dial))
}

// countProposalsOfLateAppend delivers a forwarded append just after its caller's deadline. firstHopDelay passes before the
// forwarding node receives it.
func countProposalsOfLateAppend(t *testing.T, firstHopDelay time.Duration, hasSendTime bool) int {
	const timeout = 300 * time.Millisecond
	f := newFixture(t)
	delayer := f.delayForwarding(t)
	var firstHop sockettest.Delayer
	caller := weirv1.NewLogServiceClient(f.connectThrough(t, 2, &firstHop))
	_, err := caller.Append(t.Context(), newAppendRequest("first"))
	require.NoError(t, err)
	request := newAppendRequest("delayed")
	if hasSendTime {
		request.SendTime = f.members[2].server.logs.clock.readTime()
	}

	delayer.Start()
	if firstHopDelay > 0 {
		firstHop.Start()
		time.AfterFunc(firstHopDelay, firstHop.Deliver)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err = caller.Append(ctx, request)
	require.Error(t, err)
	delayer.Deliver()
	return f.getAppendCount() - 1
}

func TestForwardedAppendIsNotProposedAfterItsDeadline(t *testing.T) {
	t.Run("real time", func(t *testing.T) {
		t.Parallel()
		require.Zero(t, countProposalsOfLateAppend(t, 0, true))
	})
	t.Run("prompt first hop", func(t *testing.T) {
		bubble.RunParallel(t, func(t *testing.T) { require.Zero(t, countProposalsOfLateAppend(t, 0, false)) })
	})
	t.Run("delayed first hop", func(t *testing.T) {
		bubble.RunParallel(t, func(t *testing.T) { require.Zero(t, countProposalsOfLateAppend(t, 150*time.Millisecond, true)) })
	})
	t.Run("delayed first hop without a send time", func(t *testing.T) {
		bubble.RunParallel(t, func(t *testing.T) {
			count := countProposalsOfLateAppend(t, 150*time.Millisecond, false)
			knownbug.ExpectFailure(t, "journal-10", func(t require.TestingT) { require.Zero(t, count) })
		})
	})
}

// cursorLeader is a Node that accepts any update without a fencing token, and each token once.
type cursorLeader struct {
	*fakeMember
	updateCount atomic.Uint64
	offset      atomic.Uint64
}

func (l *cursorLeader) UpdateCursor(_ context.Context, update node.CursorUpdate) (uint64, error) {
	token := l.updateCount.Load() + 1
	if update.FencingToken != nil && *update.FencingToken != token {
		return 0, &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED, FencingToken: token}
	}
	l.offset.Store(*update.Offset)
	return l.updateCount.Add(1) + 1, nil
}

func TestForwardedCursorUpdateIsFenced(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		leader := &cursorLeader{fakeMember: f.members[1]}
		f.members[1].server.logs.localNode = func() Node { return leader }
		delayer := f.delayForwarding(t)
		setCursor := func(member ids.NodeID, offset uint64, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			request := &weirv1.SetCursorRequest{Log: testLogName, Name: "ledger", Offset: offset}
			_, err := f.members[member].client.SetCursor(ctx, request)
			return err
		}
		require.NoError(t, setCursor(2, 1, time.Minute))
		delayer.Start()
		require.Error(t, setCursor(2, 2, 300*time.Millisecond))
		require.NoError(t, setCursor(1, 3, time.Minute))
		delayer.Deliver()
		require.EqualValues(t, 3, leader.offset.Load())
	})
}
