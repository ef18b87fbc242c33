package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	testHost      = "127.0.0.1"
	dataDirectory = "/data"
	waitTimeout   = time.Minute
	// maxAppendBytes is the lowest valid limit, which the catalog's own appends must be free to exceed.
	maxAppendBytes = 1 << 10
)

// testNode is a whole node in this process, without the client data API.
type testNode struct {
	t       *testing.T
	config  cluster.Config
	disk    *disk.Disk
	member  *cluster.Cluster // nil while the node is stopped
	admin   *Service
	server  *grpc.Server
	cluster *testCluster
}

type testCluster struct {
	t           *testing.T
	nodes       []*testNode
	repairAfter time.Duration
	sockets     *network.Process
	portCount   int
}

// allocateAddress returns an address that no node of the cluster has had.
func (c *testCluster) allocateAddress() string {
	c.portCount++
	return net.JoinHostPort(testHost, strconv.Itoa(7400+c.portCount))
}

// startCluster starts nodes n1, n2, ... and waits until their cluster is healthy. It must be called in a bubble.
func startCluster(t *testing.T, nodeCount int, repairAfter time.Duration) *testCluster {
	c := &testCluster{t: t, repairAfter: repairAfter, sockets: network.New(0).StartProcess(testHost)}
	for range nodeCount {
		c.addNode()
	}
	for _, n := range c.nodes {
		n.start()
	}
	_, err := c.nodes[0].admin.InitCluster(t.Context(), &weirv1.InitClusterRequest{})
	require.NoError(t, err)
	c.waitUntilHealthy()
	return c
}

// addNode configures a node without starting it.
func (c *testCluster) addNode() *testNode {
	name := fmt.Sprint("n", len(c.nodes)+1)
	n := &testNode{t: c.t, cluster: c, disk: disk.New(), config: cluster.Config{
		Name: name, DataDirectory: dataDirectory, RepairAfter: c.repairAfter,
		Address: c.allocateAddress(), PeerAddress: c.allocateAddress(),
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(c.sockets.Dial)},
		Logger:      slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
		Node: node.Config{
			FaultInjection: true, MemoryLimit: 128 << 20, MaxAppendBytes: maxAppendBytes,
			Network: c.sockets, ThreadCount: 4, Seed: uint64(len(c.nodes) + 1),
		},
	}}
	c.t.Cleanup(n.stop)
	c.nodes = append(c.nodes, n)
	return n
}

func (n *testNode) start() {
	n.config.Join = nil
	for _, other := range n.cluster.nodes {
		n.config.Join = append(n.config.Join, other.config.Address)
	}
	n.config.FS = n.disk.Mount(disk.Hooks{})
	listener, err := n.cluster.sockets.Listen(n.config.Address)
	require.NoError(n.t, err)
	n.member, err = cluster.Open(n.config)
	require.NoError(n.t, err)
	n.admin, n.server = New(n.member), grpc.NewServer()
	n.member.Register(n.server)
	weirv1.RegisterAdminServiceServer(n.server, n.admin)
	go func(server *grpc.Server) { _ = server.Serve(listener) }(n.server)
}

func (n *testNode) stop() {
	if n.member != nil {
		n.server.Stop()
		select {
		case err := <-n.member.Failed():
			assert.NoError(n.t, err, "node=%s", n.config.Name)
		default:
		}
		assert.NoError(n.t, n.member.Close())
		n.member = nil
	}
}

func (n *testNode) destroy() {
	n.stop()
	n.disk = disk.New()
}

// listFiles returns the paths of the files that match pattern, which is relative to the data directory.
func (n *testNode) listFiles(pattern string) []string {
	return slices.DeleteFunc(n.disk.ListFiles(dataDirectory), func(path string) bool {
		isMatch, err := filepath.Match(filepath.Join(dataDirectory, pattern), path)
		require.NoError(n.t, err)
		return !isMatch
	})
}

// getAdmin returns the service of the first running node.
func (c *testCluster) getAdmin() *Service {
	for _, n := range c.nodes {
		if n.member != nil {
			return n.admin
		}
	}
	require.FailNow(c.t, "no node is running")
	return nil
}

func (c *testCluster) waitUntil(check func(t *assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, waitTimeout, 20*time.Millisecond)
}

func (c *testCluster) waitForStatus(check func(t *assert.CollectT, status *weirv1.GetStatusResponse)) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		status, err := c.getAdmin().GetStatus(c.t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		check(t, status)
	})
}

// waitUntilHealthy waits until exactly the running nodes form a cluster without problems.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
		require.Empty(t, status.Problems)
		runningCount := 0
		for _, n := range c.nodes {
			if n.member != nil {
				require.True(t, n.member.Ready())
				runningCount++
			}
		}
		require.Len(t, status.Nodes, runningCount)
	})
}

func (c *testCluster) createLogs(replicaCount uint32, names ...string) {
	c.t.Helper()
	_, err := c.getAdmin().CreateLogs(c.t.Context(), &weirv1.CreateLogsRequest{
		Names: names, ReplicaCount: replicaCount,
	})
	require.NoError(c.t, err)
}

func (c *testCluster) describeLog(name string) *weirv1.DescribeLogResponse {
	c.t.Helper()
	description, err := c.getAdmin().DescribeLog(c.t.Context(), &weirv1.DescribeLogRequest{Name: name})
	require.NoError(c.t, err)
	return description
}

// waitForLeader returns the node name of the log's leader. CreateLogs may return before there is one.
func (c *testCluster) waitForLeader(name string) (leader string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		description, err := c.getAdmin().DescribeLog(c.t.Context(), &weirv1.DescribeLogRequest{Name: name})
		require.NoError(t, err)
		leader = description.Leader
		require.NotEmpty(t, leader)
	})
	return leader
}

// callLeader repeats call on the log's leader until it succeeds.
func (c *testCluster) callLeader(
	name string, call func(ctx context.Context, leader *node.Node, request node.ReadRequest) error,
) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		for _, n := range c.nodes {
			if n.member == nil {
				continue
			}
			local := n.member.Node()
			log := n.member.Catalog().LogByName(name)
			if local != nil && log != nil && local.Leader(log.ID) == n.member.NodeID() {
				require.NoError(t, call(ctx, local, node.ReadRequest{Log: log.ID, Linearizable: true}))
				return
			}
		}
		require.Fail(t, "no leader", "log=%s", name)
	})
}

// appendValues appends each value once, because the value is also its idempotency key.
func (c *testCluster) appendValues(name string, values ...string) {
	c.t.Helper()
	for _, value := range values {
		c.callLeader(name, func(ctx context.Context, leader *node.Node, request node.ReadRequest) error {
			_, err := leader.Append(ctx, node.Append{
				Log: request.Log, IdempotencyKey: value, Records: []*weirv1.Record{{Value: []byte(value)}},
			})
			return err
		})
	}
}

func (c *testCluster) requireValues(name string, expected ...string) {
	c.t.Helper()
	var result node.ReadResult
	c.callLeader(name, func(ctx context.Context, leader *node.Node, request node.ReadRequest) (err error) {
		result, err = leader.Read(ctx, request)
		return err
	})
	var actual []string
	for _, stored := range result.Records {
		actual = append(actual, string(stored.Value))
	}
	require.Equal(c.t, expected, actual)
}

func (c *testCluster) requireVerified() {
	c.t.Helper()
	response, err := c.getAdmin().Verify(c.t.Context(), &weirv1.VerifyRequest{})
	require.NoError(c.t, err)
	require.Empty(c.t, response.Failures)
}

func requireErrorCode(t *testing.T, expected weirv1.ErrorCode, err error) {
	t.Helper()
	require.Equal(t, expected, weirv1.ExtractError(err).GetCode(), "err=%v", err)
}

func listCauses(status *weirv1.GetStatusResponse) (causes []string) {
	for _, problem := range status.Problems {
		causes = append(causes, problem.Cause+":"+problem.Node)
	}
	return causes
}
