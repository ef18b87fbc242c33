package safety

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

const fileLimit = 512

func startNodeWithFileLimit(t *testing.T) (*testCluster, *devcluster.Node) {
	c := startCluster(t, devcluster.Options{NodeCount: 1, CommandPrefix: func(int) []string {
		return []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit), "sh"}
	}})
	return c, c.Nodes[0]
}

// openIdleConnections opens TCP connections that send nothing and end with the test.
func openIdleConnections(t *testing.T, address string, count int) {
	for range count {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
}

func (c *testCluster) appendBytes(service weirv1.LogServiceClient, log string, sizeBytes int) error {
	request := &weirv1.AppendRequest{Log: log, Records: []*weirv1.Record{{Value: make([]byte, sizeBytes)}}}
	_, err := service.Append(c.newAdminContext(callTimeout), request)
	return err
}

func TestMoreLogsThanFileDescriptors(t *testing.T) {
	t.Parallel()
	c, node := startNodeWithFileLimit(t)
	names := make([]string, fileLimit+100)
	for i := range names {
		names[i] = fmt.Sprint("log-", i)
	}
	c.createLogs(node, nil, names...)
	service := c.dialLogService(node)
	var appends errgroup.Group
	appends.SetLimit(8)
	for _, name := range names {
		appends.Go(func() error { return c.appendBytes(service, name, 1) })
	}
	require.NoError(t, appends.Wait())
	// Verify writes and reads the file of every log.
	response, err := c.dialAdminService(node).Verify(c.newAdminContext(callTimeout), &weirv1.VerifyRequest{})
	require.NoError(t, err)
	require.Zero(t, len(response.Failures), "%.300v", response)
	require.Len(t, c.readValues(node, names[0]), 1)
}

func TestIdleConnectionsLeaveDescriptorsForTheWAL(t *testing.T) {
	t.Parallel()
	c, node := startNodeWithFileLimit(t)
	c.createLogs(node, nil, "a")
	service := c.dialLogService(node)
	require.NoError(t, c.appendBytes(service, "a", 1))
	openIdleConnections(t, node.Address, fileLimit/2+50)
	openIdleConnections(t, node.HTTPAddress, fileLimit/2+50)
	for range 40 {
		require.NoError(t, c.appendBytes(service, "a", 200<<10))
	}
}

func TestNodeWaitsForAFileDescriptor(t *testing.T) {
	t.Parallel()
	c, node := startNodeWithFileLimit(t)
	c.createLogs(node, nil, "a")
	service := c.dialLogService(node)
	require.NoError(t, c.appendBytes(service, "a", 1))
	require.NoError(t, unix.Prlimit(node.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: fileLimit}, nil))
	var appends errgroup.Group
	appends.Go(func() (err error) {
		for i := 0; i < 15 && err == nil; i++ {
			err = c.appendBytes(service, "a", 200<<10)
		}
		return err
	})
	require.Eventually(t, func() bool { return strings.Contains(node.ReadLogTail(), "too many open files") },
		callTimeout, 10*time.Millisecond)
	require.NoError(t, unix.Prlimit(node.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: fileLimit, Max: fileLimit}, nil))
	require.NoError(t, appends.Wait())
	require.NoError(t, c.appendBytes(service, "a", 1))
}

func TestUnfinishedHandshakeDoesNotDelayStop(t *testing.T) {
	t.Parallel()
	c, node := startNodeWithFileLimit(t)
	openIdleConnections(t, node.Address, 1)
	// The node accepts this call's connection after the idle one.
	c.createLogs(node, nil, "a")
	require.NoError(t, node.Signal(syscall.SIGINT))
	select {
	case <-node.Exited():
	case <-time.After(8 * time.Second):
		t.Fatal("the node waits for the handshake's timeout of 10 s")
	}
}
