package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionHasTheKeepalive(t *testing.T) {
	listener, err := OS.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := OS.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := SetKeepalive(listener, net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, FindRawSocket(accepted).Control(func(descriptor uintptr) {
		idleSeconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		require.NoError(t, err)
		require.Equal(t, 2, idleSeconds)
	}))
}
