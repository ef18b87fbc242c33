package server

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/saltmarsh/weir/internal/sys/socket/sockettest"
)

// delayForwarding passes what the other nodes send to node 1 through the returned Delayer.
func (f *fixture) delayForwarding(t *testing.T) *sockettest.Delayer {
	delayer := &sockettest.Delayer{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return delayer.Wrap(connection), err
	}
	connection, err := grpc.NewClient(f.state.Node(1).Address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dial))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	f.members[1].connection = connection
	return delayer
}

func TestForwardedAppendIsNotProposedAfterItsDeadline(t *testing.T) {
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
}
