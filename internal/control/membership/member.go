package membership

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

var errNotMember = fmt.Errorf("%w: this node has not joined a cluster: run 'weir cluster init' once, or start it with --join", catalogsync.ErrUnavailable)

// Config is all that a Member uses of its node.
type Config struct {
	Name string
	// Join lists the gRPC addresses of nodes that may be members. ListJoinAddresses adds those in the catalog.
	Join              []string
	ListJoinAddresses func() []string
	// ResolveAddress returns the addresses of all nodes that one join address names.
	ResolveAddress func(ctx context.Context, address string) []string
	Directory      *datadir.Directory
	Cache          *catalogsync.Cache
	DurableCopy    *catalogsync.DurableCopy
	Client         *catalogsync.Client
	Logger         *slog.Logger
	// Connect returns a shared connection.
	Connect      func(address string) (*grpc.ClientConn, error)
	DescribeSelf func() catalog.Node
	// IsServing reports whether the node is open.
	IsServing func() bool
	// GetVersionLimit returns the cluster version at which Init founds a cluster.
	GetVersionLimit func() ids.ClusterVersion
}

// Member holds the identity of one node. It is safe for concurrent use.
type Member struct {
	config Config
	joins  joinQueue
	// identityMutex serialises changes of identity.
	identityMutex iolock.Mutex
	identity      atomic.Pointer[datadir.Identity]
	// initialized wakes the join loop after Init.
	initialized chan struct{}
}

// Load reads the identity and fills config.Cache, or gives an empty directory its identity.
func Load(config Config) (*Member, error) {
	m := &Member{config: config, initialized: make(chan struct{}, 1)}
	return m, m.loadMembership()
}

// Identity returns the current identity, which is immutable.
func (m *Member) Identity() *datadir.Identity { return m.identity.Load() }
