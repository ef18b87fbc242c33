package virtual

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/saltmarsh/weir/client"
)

const reconnectDelay = 100 * time.Millisecond

// NewClient returns a Go client on the given host that knows the current nodes.
func (c *Cluster) NewClient(host string, options ...client.Option) *client.Client {
	sockets := c.Network.StartProcess(host)
	created, err := client.New(c.listAddresses(), append([]client.Option{client.WithDialer(sockets.Dial)}, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		sockets.Exit()
		_ = created.Close() // The test may have closed it.
	})
	return created
}

// Connect returns a gRPC connection from the given host to the node. Its calls fail at once while the node refuses.
func (n *Node) Connect(host string) *grpc.ClientConn {
	sockets := n.cluster.Network.StartProcess(host)
	connection, err := grpc.NewClient("passthrough:///"+n.Settings.Address,
		grpc.WithContextDialer(sockets.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: reconnectDelay, Multiplier: 1, MaxDelay: reconnectDelay},
			MinConnectTimeout: 2 * time.Second,
		}))
	require.NoError(n.cluster.t, err)
	n.cluster.t.Cleanup(func() {
		sockets.Exit()
		_ = connection.Close() // The test may have closed it.
	})
	return connection
}

// NewHTTPClient returns an HTTP client on the given host. A node serves at "http://" + Settings.HTTPAddress.
func (c *Cluster) NewHTTPClient(host string) *http.Client {
	sockets := c.Network.StartProcess(host)
	c.t.Cleanup(sockets.Exit)
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return sockets.Dial(ctx, address) },
	}}
}
