package admin

import (
	"context"
	"fmt"
	"os"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/outcomes"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// reportTimeout is how long a report waits for one node, or for the catalog's leader.
	reportTimeout = time.Second
	// surveyTimeoutPerNode is added for each node that is asked. The answers wait for the asking node's CPU, which
	// may have a TLS handshake to make with each.
	surveyTimeoutPerNode = 4 * time.Millisecond
	// surveyTimeoutPerReplica is added for each replica of the node that has to report most. It is about ten times its cost.
	surveyTimeoutPerReplica = 30 * time.Microsecond
	// propagationTimeout is how long a change waits for the nodes to act on it. It has been committed by then.
	propagationTimeout = 2 * time.Second
	pollInterval       = 50 * time.Millisecond
)

// Service is the admin API of one node. Its errors are *weirv1.Error values or gRPC statuses. The exported
// fields may be set before it serves.
type Service struct {
	weirv1.UnimplementedAdminServiceServer
	// Version is the program version that node statuses report.
	Version string
	// RequireTokens makes InitCluster create the first admin token.
	RequireTokens bool
	// Exit is called shortly after an injected power loss. By default it ends the process at once.
	Exit func()
	// Network is nil without fault injection.
	Network *socket.FaultyNetwork
	// Backup serves the calls about the object store.
	Backup *backup.Service
	// Outcomes is where the server counts appends.
	Outcomes *outcomes.Window
	// Audit is the node's audit log, or nil.
	Audit *audit.Log

	cluster *cluster.Cluster
}

// New returns the service of the node that member runs.
func New(member *cluster.Cluster) *Service {
	return &Service{cluster: member, Outcomes: outcomes.NewWindow(), Exit: func() { os.Exit(1) }}
}

// commitChange is Cluster.UpdateCatalog for a caller whose token must be in the version that the change follows.
func (s *Service) commitChange(
	ctx context.Context, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	return s.cluster.UpdateCatalogAs(ctx, security.GetTokenHash(ctx), addRevocationCheck(ctx, build))
}

// commitCreation is commitChange for a delta that only creates up to logCount logs.
func (s *Service) commitCreation(
	ctx context.Context, logCount int, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	return s.cluster.CreateLogsAs(ctx, security.GetTokenHash(ctx), logCount, addRevocationCheck(ctx, build))
}

func addRevocationCheck(ctx context.Context, build func(*catalog.State) (catalog.Delta, error)) func(*catalog.State) (catalog.Delta, error) {
	return func(state *catalog.State) (catalog.Delta, error) {
		if err := security.CheckRevocation(ctx, state); err != nil {
			return catalog.Delta{}, err
		}
		return build(state)
	}
}

// updateCatalog commits a change and waits for the nodes to act on it, so that the caller's next request
// sees it at any reachable node.
func (s *Service) updateCatalog(ctx context.Context, build func(*catalog.State) (catalog.Delta, error)) error {
	state, err := s.commitChange(ctx, build)
	if err != nil {
		return cluster.ConvertError(err)
	}
	s.waitForPropagation(ctx, state)
	return nil
}

func (s *Service) waitForPropagation(ctx context.Context, state *catalog.State) {
	s.cluster.WaitForNodes(ctx, state.NodeIDs(), state.Position(), 0, propagationTimeout)
}

func (s *Service) getLocalNode() (*node.Node, error) {
	if local := s.cluster.Node(); local != nil {
		return local, nil
	}
	return nil, cluster.ConvertError(fmt.Errorf("%w: node %s is starting or has not joined a cluster",
		cluster.ErrUnavailable, s.cluster.Name()))
}

func (s *Service) dialNode(id ids.NodeID) (weirv1.AdminServiceClient, error) {
	connection, err := s.cluster.Connection(id)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	return weirv1.NewAdminServiceClient(connection), nil
}
