package safety

import (
	"context"
	"crypto/tls"
	"flag"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/process"
)

// callTimeout limits a call that is expected to succeed.
const callTimeout = time.Minute

// maxParallelTests is the default of -parallel. Each test runs several processes, beside the other packages.
const maxParallelTests = 6

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.NumCPU(), maxParallelTests))); err != nil {
		panic(err)
	}
	os.Exit(machine.RunShared(func() int { return process.RunTests(m.Run) }))
}

// testCluster adds gRPC calls to one node.
type testCluster struct {
	*process.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	return &testCluster{Cluster: process.StartCluster(t, options), t: t}
}

// dialNode returns a connection that uses gRPC's standard codec.
func (c *testCluster) dialNode(node *devcluster.Node) *grpc.ClientConn {
	c.t.Helper()
	transport := insecure.NewCredentials()
	if c.AuthorityPath != "" {
		authorities, err := pemfile.LoadAuthorities(c.AuthorityPath)
		require.NoError(c.t, err)
		transport = credentials.NewTLS(&tls.Config{RootCAs: authorities})
	}
	connection, err := grpc.NewClient("passthrough:///"+node.Address,
		grpc.WithTransportCredentials(transport), grpc.WithNoProxy())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (c *testCluster) dialAdminService(node *devcluster.Node) weirv1.AdminServiceClient {
	return weirv1.NewAdminServiceClient(c.dialNode(node))
}

func (c *testCluster) dialLogService(node *devcluster.Node) weirv1.LogServiceClient {
	return weirv1.NewLogServiceClient(c.dialNode(node))
}

// newClient returns a Go client with admin rights.
func (c *testCluster) newClient(options ...client.Option) *client.Client {
	c.t.Helper()
	// Tests fill disks and limits with repeated bytes.
	return c.NewClient(append([]client.Option{client.WithCompression(false)}, options...)...)
}

// newTokenContext returns a context whose calls carry token, unless it is empty.
func (c *testCluster) newTokenContext(token string, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

// newAdminContext returns a context whose calls have admin rights.
func (c *testCluster) newAdminContext(timeout time.Duration) context.Context {
	c.t.Helper()
	if c.TokenPath == "" {
		return c.newTokenContext("", timeout)
	}
	content, err := os.ReadFile(c.TokenPath)
	require.NoError(c.t, err)
	return c.newTokenContext(strings.TrimSpace(string(content)), timeout)
}

// createLogs creates logs with up to three replicas. settings may be nil.
func (c *testCluster) createLogs(node *devcluster.Node, settings *weirv1.LogSettings, names ...string) {
	c.t.Helper()
	request := &weirv1.CreateLogsRequest{Names: names, ReplicaCount: uint32(min(len(c.Nodes), 3)), Settings: settings}
	_, err := c.dialAdminService(node).CreateLogs(c.newAdminContext(callTimeout), request)
	require.NoError(c.t, err)
}

func (c *testCluster) describeLog(node *devcluster.Node, name string) *weirv1.DescribeLogResponse {
	c.t.Helper()
	request := &weirv1.DescribeLogRequest{Name: name}
	response, err := c.dialAdminService(node).DescribeLog(c.newAdminContext(callTimeout), request)
	require.NoError(c.t, err)
	return response
}

// appendValue appends one record with a unary call to node.
func (c *testCluster) appendValue(node *devcluster.Node, log, value string, timeout time.Duration) (uint64, error) {
	request := &weirv1.AppendRequest{Log: log, Records: []*weirv1.Record{{Value: []byte(value)}}}
	response, err := c.dialLogService(node).Append(c.newAdminContext(timeout), request)
	return response.GetOffset(), err
}

// readValues returns the values of all records of log, which retention must not have trimmed.
func (c *testCluster) readValues(node *devcluster.Node, log string) (values []string) {
	c.t.Helper()
	for _, record := range c.readRecords(node, log) {
		values = append(values, string(record.Value))
	}
	return values
}

func (c *testCluster) readRecords(node *devcluster.Node, log string) (records []*weirv1.StoredRecord) {
	c.t.Helper()
	service := c.dialLogService(node)
	for request := (&weirv1.ReadRequest{Log: log, From: new(uint64)}); ; {
		response, err := service.Read(c.newAdminContext(callTimeout), request)
		require.NoError(c.t, err)
		if len(response.Records) == 0 {
			return records
		}
		records = append(records, response.Records...)
		request.From = &response.NextOffset
	}
}
