package kafka

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"
)

// The audit record takes remote_address from the peer. AuthInfo would make the guard look for a node's certificate.
func TestChangeCarriesOnlyTheClientAddress(t *testing.T) {
	address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 40000}
	sender := call{session: session{clientAddress: address}}
	ctx, cancel := sender.beginChange(t.Context())
	defer cancel()
	remote, _ := peer.FromContext(ctx)
	require.Equal(t, &peer.Peer{Addr: address}, remote)
}
