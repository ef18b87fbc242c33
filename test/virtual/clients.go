package virtual

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/saltmarsh/weir/client"
)

const reconnectDelay = 100 * time.Millisecond

// NewClient returns a Go client on the given host that knows the current nodes.
func (c *Cluster) NewClient(host string, options ...client.Option) *client.Client {
	sockets := c.Network.StartProcess(host)
	defaults := []client.Option{
		client.WithDialer(sockets.Dial), client.WithTLS(c.access.tlsConfig), client.WithToken(c.access.adminToken),
		client.WithCompression(false), // Tests fill disks, backlogs and links with repeated bytes.
	}
	created, err := client.New(c.listAddresses(), append(defaults, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		sockets.Exit()
		_ = created.Close() // The test may have closed it.
	})
	return created
}

// Connect returns a gRPC connection from the given host to the node. Its calls fail at once while the node refuses.
func (n *Node) Connect(host string) *grpc.ClientConn {
	return n.connectWithTLS(host, n.cluster.access.tlsConfig)
}

func (n *Node) connectWithTLS(host string, tlsConfig *tls.Config) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	sockets := n.cluster.Network.StartProcess(host)
	connection, err := grpc.NewClient("passthrough:///"+n.Settings.Address,
		grpc.WithContextDialer(sockets.Dial),
		grpc.WithTransportCredentials(transport),
		grpc.WithPerRPCCredentials(&n.cluster.access),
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
	var transport http.RoundTripper = &http.Transport{
		TLSClientConfig: c.access.tlsConfig,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return sockets.Dial(ctx, address)
		},
	}
	if c.options.IsSecure {
		transport = secureTransport{RoundTripper: transport, adminToken: c.access.adminToken}
	}
	return &http.Client{Transport: transport}
}

// DialHTTP2 returns a TLS connection from host to address that has negotiated HTTP/2. The cluster must be secure.
func (c *Cluster) DialHTTP2(host, address string) net.Conn {
	sockets := c.Network.StartProcess(host)
	c.t.Cleanup(sockets.Exit)
	socket, err := sockets.Dial(c.t.Context(), address)
	require.NoError(c.t, err)
	config := c.access.tlsConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	config.NextProtos = []string{"h2"}
	connection := tls.Client(socket, config)
	require.NoError(c.t, connection.HandshakeContext(c.t.Context()))
	return connection
}
