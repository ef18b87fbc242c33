package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/forcedrecovery"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// ErrUnavailable means that the node is not a member yet, or that the catalog's leader did not respond.
var ErrUnavailable = catalogsync.ErrUnavailable

const defaultRepairAfter = 5 * time.Minute

// Config configures a Cluster.
type Config struct {
	Name          string
	Zone          string
	DataDirectory string
	// FS holds DataDirectory. The default is vfs.OS.
	FS vfs.FS
	// Address, PeerAddress and HTTPAddress are the addresses by which others reach this node.
	Address     string
	PeerAddress string
	HTTPAddress string
	// KafkaAddress is empty if the node has no Kafka listener.
	KafkaAddress string
	// Join lists the gRPC addresses of nodes that may be members. It may include this node.
	Join []string
	// LookupHost returns the addresses of a host in Join. If it is nil, each host is dialed by its name.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// LendAfter is how long a node may be absent before its logs get replicas on loan. Zero selects the default.
	LendAfter time.Duration
	// RepairAfter is how long a node may be unreachable before its replicas are replaced.
	RepairAfter time.Duration
	// TrustsVersion1Directory is the argument isTrusted of migrate.ConvertDirectory.
	TrustsVersion1Directory bool
	// GetVersionLimit returns the highest cluster version that the node lets its cluster start at or rise to. The default
	// returns ids.MaxClusterVersion. A test returns a lower one to stand in for an older program.
	GetVersionLimit func() ids.ClusterVersion
	// DialOptions apply to connections to other nodes. Without transport credentials they are plaintext.
	DialOptions []grpc.DialOption
	// GetDistance, if not nil, returns the round trip to the farthest node that DialOptions have connected to.
	GetDistance func() time.Duration
	Logger      *slog.Logger
	// Node is the template for the node. ClusterID, NodeID, FS, Directory, Peers and IsRollbackPossible are filled in,
	// and so are PeerAddress and Logger if they are empty.
	Node node.Config
}

// Cluster is one node's membership.
type Cluster struct {
	*catalogsync.Client
	Recovery *forcedrecovery.Coordinator

	config      Config
	logger      *slog.Logger
	directory   *datadir.Directory
	catalog     *catalogsync.Cache
	durableCopy *catalogsync.DurableCopy
	connections *rpc.Pool
	member      *membership.Member
	metrics     *metrics
	// tunnels holds the connections that pass through a third node.
	tunnels *rpc.Pool

	session atomic.Pointer[session]

	// announcedNodes maps a node ID to an announcement of addresses that the catalog does not have yet.
	announcedNodes sync.Map
	silentHosts    silentHosts

	// isWaitingAfterRestore is true while checkSoleVoters waits. Clearing it ends the wait.
	isWaitingAfterRestore atomic.Bool
	// suspectsNewReplicas is true from the evidence of a rollback until the session has its startCatalog.
	suspectsNewReplicas atomic.Bool

	// hasLostCatalog is true while handleStateLoss waits. recoveryMutex serialises the calls that end the wait.
	hasLostCatalog atomic.Bool
	recoveryMutex  iolock.Mutex

	// stopping is set once the node hands over its logs.
	stopping atomic.Bool
	cancel   context.CancelFunc
	stopped  chan struct{}
	failed   chan error
	// closeErr is the error of closing the node. It is set before stopped is closed.
	closeErr error
}

// Open locks the data directory and starts the node in the background. It does not wait for other nodes.
func Open(config Config) (*Cluster, error) {
	if err := validateNames(config.Name, config.Zone); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.RepairAfter == 0 {
		config.RepairAfter = defaultRepairAfter
	}
	if config.GetVersionLimit == nil {
		config.GetVersionLimit = func() ids.ClusterVersion { return ids.MaxClusterVersion }
	}
	config.Node.FS = node.SelectFileSystem(config.FS, config.Node.FaultInjection)
	directory, err := datadir.Open(config.Node.FS, config.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		config: config, logger: config.Logger, directory: directory,
		catalog: catalogsync.NewCache(),
		stopped: make(chan struct{}), failed: make(chan error, 1),
	}
	c.connections = rpc.NewPool(clusterHeader{c}, config.DialOptions)
	c.tunnels = rpc.NewPool(clusterHeader{c},
		append(slices.Clip(config.DialOptions), grpc.WithContextDialer(c.dialTunnel)))
	c.Client = catalogsync.NewClient(catalogsync.Config{
		Cache: c.catalog, DialNode: c.dialNodeOverAnyPath, FindLocalLeader: c.findCatalogLeader,
		NewNotMemberError: func() error { return c.member.NewNotMemberError() },
	})
	c.Recovery = &forcedrecovery.Coordinator{Cache: c.catalog, Client: c.Client, Dial: c.dialNode, WaitForNodes: c.WaitForNodes}
	c.durableCopy = &catalogsync.DurableCopy{Directory: directory, Cache: c.catalog, Logger: c.logger}
	c.metrics = newMetrics(c)
	c.member, err = membership.Load(membership.Config{
		Name: config.Name, Join: config.Join, ListJoinAddresses: c.listJoinAddresses, ResolveAddress: c.resolveAddress,
		Directory: directory, Cache: c.catalog, DurableCopy: c.durableCopy, Client: c.Client, Logger: c.logger,
		Connect: c.connections.Connect, DescribeSelf: c.describeSelf, IsServing: func() bool { return c.Node() != nil },
		GetVersionLimit: config.GetVersionLimit,
	})
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	go func() {
		defer close(c.stopped)
		if err := c.runSessions(ctx); ctx.Err() == nil {
			c.failed <- err
		}
	}()
	return c, nil
}

func validateNames(name, zone string) error {
	if err := catalog.ValidateName("node", name); err != nil || zone == "" {
		return err
	}
	return catalog.ValidateName("zone", zone)
}

// Close stops the node and releases the data directory. It must be called once.
func (c *Cluster) Close() error {
	c.cancel()
	<-c.stopped
	return errors.Join(c.closeErr, c.connections.Close(), c.tunnels.Close(), c.directory.Close())
}

// Init founds a cluster; see membership.Member.Init.
func (c *Cluster) Init(ctx context.Context, tokens ...catalog.Token) (string, error) {
	return c.member.Init(ctx, tokens...)
}

func (c *Cluster) findCatalogLeader() ids.NodeID {
	if local := c.Node(); local != nil {
		return local.Leader(ids.CatalogLog)
	}
	return 0
}

// Failed delivers the error that stopped the node for good, such as a failed fsync. The process should exit.
func (c *Cluster) Failed() <-chan error { return c.failed }

// Register adds the node-to-node service to server, which must listen at Config.Address.
func (c *Cluster) Register(server grpc.ServiceRegistrar) {
	clusterv1.RegisterClusterServiceServer(server, &service{cluster: c})
}

// Name returns the node's name.
func (c *Cluster) Name() string { return c.config.Name }

// NodeID returns the node's ID, or zero if it has not joined.
func (c *Cluster) NodeID() ids.NodeID { return c.member.Identity().NodeID }

// Node returns the open node, or nil. It changes when the node joins again, so callers must not keep it.
func (c *Cluster) Node() *node.Node {
	if s := c.session.Load(); s != nil {
		return s.node
	}
	return nil
}

// Catalog returns the newest catalog that this node knows, without locking. It is never nil.
func (c *Cluster) Catalog() *catalog.State { return c.catalog.State() }

// CatalogChanged returns a channel that is closed at the next change of Catalog.
func (c *Cluster) CatalogChanged() <-chan struct{} { return c.catalog.Changed.Next() }

// ClusterVersion returns the cluster version of Catalog.
func (c *Cluster) ClusterVersion() ids.ClusterVersion { return c.Catalog().ClusterVersion() }

// Ready reports whether the node is a member, has started its replicas, and has not begun to stop.
func (c *Cluster) Ready() bool {
	s := c.session.Load()
	return s != nil && s.reconciled.Load() != nil && c.Catalog().Node(s.identity.NodeID) != nil && !c.stopping.Load()
}

// ResolveLog returns the user log with the given name. It asks the catalog's leader only if the local
// copy lacks the name, so catalog.ErrLogNotFound is definite.
func (c *Cluster) ResolveLog(ctx context.Context, name string) (*catalog.Log, error) {
	if log := c.Catalog().LogByName(name); log != nil {
		return log, nil
	}
	if err := catalog.ValidateLogName("log", name); err != nil {
		return nil, err
	}
	state, err := c.SyncCatalog(ctx)
	if err != nil {
		return nil, fmt.Errorf("log %q is not in this node's copy of the catalog: %w", name, err)
	}
	return state.FindLog(name)
}

// Connection returns a shared connection to a node's gRPC address. The caller must not close it.
func (c *Cluster) Connection(id ids.NodeID) (*grpc.ClientConn, error) {
	return c.getConnection(c.connections, id)
}

func (c *Cluster) getConnection(pool *rpc.Pool, id ids.NodeID) (*grpc.ClientConn, error) {
	member := c.lookUpNode(c.Catalog(), id)
	if member == nil {
		return nil, fmt.Errorf("%w: node ID %d", catalog.ErrNodeNotFound, id)
	}
	return pool.Connect(member.Address)
}

// announcementExpiry outlasts the interval at which a node repeats its announcement. One that has returned to its
// recorded addresses announces nothing.
const announcementExpiry = time.Minute

type announcement struct {
	node       catalog.Node
	receivedAt time.Time
}

// lookUpNode is State.Node with the newest addresses, so that a catalog whose voters have all changed
// their addresses can still form a majority and record the change.
func (c *Cluster) lookUpNode(state *catalog.State, id ids.NodeID) *catalog.Node {
	member := state.Node(id)
	if member == nil {
		return nil
	}
	if id == c.NodeID() {
		self := c.describeSelf()
		return &self
	}
	if value, ok := c.announcedNodes.Load(id); ok {
		announced := value.(announcement)
		if !membership.HasSameAttributes(member, &announced.node) &&
			time.Since(announced.receivedAt) < announcementExpiry {
			return &announced.node
		}
		c.announcedNodes.CompareAndDelete(id, value)
	}
	return member
}

func (c *Cluster) describeSelf() catalog.Node {
	self := c.member.Identity()
	return catalog.Node{
		ID: self.NodeID, DiskID: self.DiskID, Name: c.config.Name, Zone: c.config.Zone,
		Address: c.config.Address, PeerAddress: c.config.PeerAddress, HTTPAddress: c.config.HTTPAddress,
		MemoryLimitBytes: c.config.Node.MemoryLimit, KafkaAddress: c.config.KafkaAddress,
	}
}
