package reconciler

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

// Config is all that Run uses of its node. The functions are documented in packages membership and cluster.
type Config struct {
	Node              *node.Node
	Identity          *datadir.Identity
	Directory         *datadir.Directory
	Cache             *catalogsync.Cache
	DurableCopy       *catalogsync.DurableCopy
	Client            *catalogsync.Client
	Logger            *slog.Logger
	PeerCount         prometheus.Gauge
	FetchStartCatalog func(context.Context)
	CheckReplacement  func(*catalog.State) error
	IsNameReused      func(*catalog.State) bool
	IsOutdated        func(*catalog.State) bool
	IsNewReplica      func(ids.LogID, ids.ReplicaID) bool
	WasListedAtStart  func(ids.LogID, ids.ReplicaID) bool
	ListPeers         func(*catalog.State) map[ids.NodeID]string
	FindLeaders       func(context.Context, []*catalog.Log) map[ids.LogID]node.Leadership
	// FindSupersedingLeader returns the last known replica.Status.SupersedingLeader of a hosted replica.
	FindSupersedingLeader func(ids.LogID, ids.ReplicaID) ids.ReplicaID
	// IsArchivePending is set while a store awaits its archive, or the decision on one. It is cleared after the archive is listed.
	IsArchivePending *atomic.Bool
	// OnReconciled takes each durable catalog that the node's replicas reflect. Their settings are the result of
	// saved.SelectSettings with newest.
	OnReconciled func(saved, newest *catalog.State)
	// IsUnconfirmed reports whether state may be a restored copy, like the directory.
	IsUnconfirmed func(state *catalog.State) bool
}
