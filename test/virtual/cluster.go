package virtual

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual/bubble"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	// ClientHost is the host of Cluster.Client.
	ClientHost = "client"
	// OperatorHost is the host from which the methods of Cluster, and Node.Admin, call the nodes.
	OperatorHost = "operator"

	defaultNodeCount = 3
	// waitTimeout limits WaitUntil, and attemptTimeout each of its attempts.
	waitTimeout    = 2 * time.Minute
	attemptTimeout = 15 * time.Second
	// The interval between the attempts of WaitUntil doubles from minPollInterval to maxPollInterval.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// Options describes a cluster. The zero value is three nodes with the default settings.
type Options struct {
	NodeCount int
	// Zones are assigned to the nodes in turn.
	Zones []string
	// GetZoneRoundTrip, if not nil, returns the distance between two zones. Network.Heal removes it. ClientHost and
	// OperatorHost are in the first zone.
	GetZoneRoundTrip func(zone, otherZone string) time.Duration
	Seed             uint64
	// IsSecure enables TLS and tokens. The clients that the cluster creates then have the first admin token.
	IsSecure bool
	// GetVersionLimit, if not nil, is that of cluster.Config for every node. Its result must never decrease.
	GetVersionLimit func() ids.ClusterVersion
	// OnFileCreation, if not nil, is disk.Hooks.AfterCreation for every node, whose disk it also gets.
	OnFileCreation func(nodeName string, nodeDisk *disk.Disk, path string)
	// HasBackup gives the nodes Cluster.ObjectStore as their --object-store.
	HasBackup bool
	// ObjectStoreRequests is that of filelimit.Budget for every node.
	ObjectStoreRequests int
	// Configure, if not nil, changes the settings of each new node.
	Configure func(*config.Node)
}

// Cluster is a set of nodes on one network. Its methods fail the test, so call them from the test's goroutine.
type Cluster struct {
	// Nodes are named n1, n2 and so on. A node's name is also that of its host.
	Nodes   []*Node
	Network *network.Network
	// ObjectStore is nil without Options.HasBackup.
	ObjectStore *ObjectStore
	// Client has the default options.
	Client *client.Client
	// Logger writes between the messages of the nodes, which a failed test prints.
	Logger *slog.Logger

	t       *testing.T
	options Options
	access  access
}

// Run forms a cluster, calls test once that is healthy, and ends every node and client afterwards.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	t.Helper()
	bubble.Run(t, func(t *testing.T) {
		c := &Cluster{Network: network.New(options.Seed), Logger: newLogger(t), t: t, options: options}
		if options.HasBackup {
			c.connectObjectStore(newObjectStore(t))
		}
		c.formCluster()
		test(t, c)
	})
}

func (c *Cluster) formCluster() {
	for range cmp.Or(c.options.NodeCount, defaultNodeCount) {
		c.AddNode()
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	founder := weirv1.NewAdminServiceClient(c.Nodes[0].connectWithTLS(OperatorHost, c.Nodes[0].loadNodeTLS()))
	founding, err := founder.InitCluster(c.t.Context(), &weirv1.InitClusterRequest{})
	require.NoError(c.t, err)
	c.access.adminToken = founding.AdminToken
	c.Client = c.NewClient(ClientHost)
	c.WaitUntil("every node has joined", func(ctx context.Context) error {
		response, err := c.Nodes[0].Admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		nodeCount := len(response.Nodes)
		voters := slices.DeleteFunc(response.Nodes, func(node *weirv1.Node) bool { return !node.CatalogVoter })
		if nodeCount < len(c.Nodes) || (nodeCount >= 3 && len(voters) < 3) {
			return fmt.Errorf("nodeCount=%d catalogVoterCount=%d", nodeCount, len(voters))
		}
		return nil
	})
	c.WaitUntilHealthy()
}

// WaitUntil repeats check until it returns nil, and fails the test after waitTimeout.
func (c *Cluster) WaitUntil(condition string, check func(context.Context) error) {
	c.t.Helper()
	require.NoError(c.t, Retry(c.t.Context(), waitTimeout, check), "waited %v until %s", waitTimeout, condition)
}

// Retry repeats attempt until it returns nil or timeout has passed, and returns its last result.
func Retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	deadline := time.Now().Add(timeout)
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, min(timeout, attemptTimeout))
		err := attempt(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
		time.Sleep(interval)
	}
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// ListNames returns the names of nodes, which are also their hosts.
func ListNames(nodes ...*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// ListOthers returns the nodes of the cluster that are not among nodes.
func (c *Cluster) ListOthers(nodes ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return slices.Contains(nodes, node) })
}

// Isolate drops the packets between nodes and the other nodes, until Network.Heal. Clients still reach both sides.
func (c *Cluster) Isolate(nodes ...*Node) {
	c.Network.SetLinks(ListNames(nodes...), ListNames(c.ListOthers(nodes...)...), network.Conditions{IsDropping: true})
}

func (c *Cluster) listAddresses() (addresses []string) {
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Settings.Address)
	}
	return addresses
}
