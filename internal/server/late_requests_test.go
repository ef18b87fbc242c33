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
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// delayForwarding passes what the other nodes send to node 1 through the returned Delayer.
func (f *fixture) delayForwarding(t *testing.T) *sockettest.Delayer {
	delayer := &sockettest.Delayer{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.sockets.Dial(ctx, address)
		return delayer.Wrap(connection), err
	}
	f.members[1].connection = f.connect(t, f.state.Node(1).Address, grpc.WithContextDialer(dial))
	return delayer
}

func TestForwardedAppendIsNotProposedAfterItsDeadline(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const timeout = 300 * time.Millisecond
		f := newFixture(t)
		delayer := f.delayForwarding(t)
		_, err := f.members[2].client.Append(t.Context(), newAppendRequest("first"))
		require.NoError(t, err)

		delayer.Start()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err = f.members[2].client.Append(ctx, newAppendRequest("delayed"))
		require.Error(t, err)
		delayer.Deliver()
		require.Equal(t, 1, f.getAppendCount())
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
