package publishers

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	testLog         = "payments"
	publisherHost   = "publisher"
	idleClientCount = 64
)

// trafficMeter counts what clients do to their sockets.
type trafficMeter struct{ connectionCount, openCount, writeCount atomic.Int64 }

type meteredSocket struct {
	net.Conn
	meter    *trafficMeter
	isClosed atomic.Bool
}

func (s *meteredSocket) Write(data []byte) (int, error) {
	s.meter.writeCount.Add(1)
	return s.Conn.Write(data)
}

func (s *meteredSocket) Close() error {
	wasClosed := s.isClosed.Swap(true)
	if !wasClosed {
		s.meter.openCount.Add(-1)
	}
	return s.Conn.Close()
}

// newDialer returns the option that connects a client from publisherHost through m.
func (m *trafficMeter) newDialer(c *virtual.Cluster) client.Option {
	process := c.Network.StartProcess(publisherHost)
	return client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := process.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		m.connectionCount.Add(1)
		m.openCount.Add(1)
		return &meteredSocket{Conn: connection, meter: m}, nil
	})
}

// addIdleClients gives each node so many streams that a new client uses an entry node.
func addIdleClients(t *testing.T, c *virtual.Cluster) {
	for _, node := range c.Nodes {
		for range idleClientCount {
			stream, err := node.Logs.AppendStream(t.Context())
			require.NoError(t, err)
			_, err = stream.Recv()
			require.NoError(t, err)
		}
	}
}

// newClientOf returns a client that is given only server.
func newClientOf(c *virtual.Cluster, server *virtual.Node, options ...client.Option) *client.Client {
	return newClientOnHost(c, publisherHost, server, options...)
}

func newClientOnHost(c *virtual.Cluster, host string, server *virtual.Node, options ...client.Option) *client.Client {
	all := c.Nodes
	c.Nodes = []*virtual.Node{server}
	defer func() { c.Nodes = all }()
	return c.NewClient(host, options...)
}

func withEntryHeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, weirv1.EntryHeader, weirv1.EntryRequired)
}

func newKeyedBatch(key string) client.Batch {
	return client.Batch{Records: []client.Record{{Value: []byte(key)}}, IdempotencyKey: key}
}

func listValues(t *testing.T, c *virtual.Cluster, log string) (values []string) {
	page, err := c.Client.Read(t.Context(), log, client.Position{}, 0)
	require.NoError(t, err)
	for _, record := range page.Records {
		values = append(values, string(record.Value))
	}
	return values
}

func createLogWithWindow(t *testing.T, c *virtual.Cluster, window time.Duration) {
	_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
		Names: []string{testLog}, Settings: &weirv1.LogSettings{IdempotencyWindowMs: uint64(window.Milliseconds())},
	})
	require.NoError(t, err)
	c.FindLeader(testLog)
}
