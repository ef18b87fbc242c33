package node

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"runtime"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const defaultMaxAppendBytes = 1 << 20

// Config configures a Node. A zero limit takes its default.
type Config struct {
	ClusterID [16]byte
	NodeID    ids.NodeID
	// FS holds Directory. The default is vfs.OS.
	FS vfs.FS
	// Directory holds the WAL and the store. The caller has locked it.
	Directory string
	// FormerDirectories are those of earlier node IDs on this disk that still exist, newest first. A new
	// node keeps the store of the first that has one.
	FormerDirectories []string
	// PeerAddress is the listen address for other nodes. Open binds it and Close releases it.
	PeerAddress string
	// AdvertisedPeerAddress is where other nodes reach PeerAddress. The default is the bound address.
	AdvertisedPeerAddress string
	// Peers has the peer addresses known at start. The node asks these peers for the WAL position that they
	// witnessed before it sends or accepts any message.
	Peers map[ids.NodeID]string
	// Network carries the connections between nodes. The default is socket.OS.
	Network socket.Network
	// Seed determines the replicas' election timeouts and nonces, so each start needs another. The default is random.
	Seed uint64
	// PeerTLS enables mutual TLS between nodes. It serves both ends of a connection.
	PeerTLS *tls.Config
	// IsRollbackPossible means that the directory may be an old copy; see package raft. Open records it in the WAL.
	IsRollbackPossible bool
	// WitnessedPosition is that of the transport.DataLossError that caused IsRollbackPossible, or 0.
	WitnessedPosition uint64
	// CleanStopPosition, if not 0, is the WALPosition after the last Close. Any other implies IsRollbackPossible.
	CleanStopPosition uint64

	BacklogLimitBytes   int64
	BacklogLimitEntries int
	MemoryLimit         int64
	MaxAppendBytes      int
	// SegmentBytes is sequencer.Settings.SegmentBytes for the logs that the node leads.
	SegmentBytes uint64
	// MaxStoreFiles bounds the files that the store keeps open. The default is 8,192.
	MaxStoreFiles int
	// ThreadCount is the highest GOMAXPROCS that the process will have. The default is the current one.
	ThreadCount int
	// HeapUsagePercent, if not nil, returns the process's live memory as a percentage of what it can hold.
	HeapUsagePercent func() int64
	// IsStarved, if not nil, returns health.Report.IsStarved.
	IsStarved func() bool
	// GetZone is that of liveness.Config.
	GetZone func(ids.NodeID) string
	// OnLeadership, if not nil, is called when the node has become the leader of a log. It must not block.
	OnLeadership func(ids.LogID)
	// GetClusterVersion returns the newest cluster version that the node knows. It is goroutine-safe and does not
	// block. The default returns ids.MaxClusterVersion.
	GetClusterVersion func() ids.ClusterVersion
	// EncodeNewerCatalog, if not nil, returns the node's catalog if it is after the given position, and otherwise nil.
	EncodeNewerCatalog func(historyID, version uint64) []byte
	// Objects is nil, or the last source of the records that no replica has.
	Objects ObjectSource
	// Uploads, unless it is nil, makes the replicas keep their new frames for an upload.
	Uploads engine.UploadRequester
	// IsStoreLost, unless it is nil, is that of replica.Host. It is goroutine-safe and does not block.
	IsStoreLost func() bool
	// IgnoresBackup lets retention remove records that are not in the object store of the cluster.
	IgnoresBackup bool
	// ThrottleWriters sets credit.Limits.ThrottleWriters.
	ThrottleWriters bool
	FaultInjection  bool
	Logger          *slog.Logger
}

func (c Config) withDefaults() Config {
	c.FS = SelectFileSystem(c.FS, c.FaultInjection)
	c.MemoryLimit = cmp.Or(c.MemoryLimit, budget.DefaultMemoryBytes)
	c.MaxAppendBytes = cmp.Or(c.MaxAppendBytes, defaultMaxAppendBytes)
	c.ThreadCount = cmp.Or(c.ThreadCount, runtime.GOMAXPROCS(0))
	c.Network = cmp.Or(c.Network, socket.OS)
	c.Seed = cmp.Or(c.Seed, rand.Uint64())
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.HeapUsagePercent == nil {
		c.HeapUsagePercent = func() int64 { return 0 }
	}
	if c.GetClusterVersion == nil {
		c.GetClusterVersion = func() ids.ClusterVersion { return ids.MaxClusterVersion }
	}
	return c
}

// SelectFileSystem returns the file system that a node uses if Config.FS is base, which may be nil. A caller that
// passes the result as Config.FS has the node's injected faults applied to its own files too.
func SelectFileSystem(base vfs.FS, faultInjection bool) vfs.FS {
	if base == nil {
		base = vfs.OS
	}
	if _, isWrapped := base.(*vfs.FaultFS); faultInjection && !isWrapped {
		return vfs.NewFaultFS(base)
	}
	return base
}

func (c Config) deriveLimits() credit.Limits {
	limits := credit.NewLimits(c.MemoryLimit)
	limits.ReplicaBacklog.Bytes = cmp.Or(c.BacklogLimitBytes, limits.ReplicaBacklog.Bytes)
	limits.ReplicaBacklog.Entries = cmp.Or(int64(c.BacklogLimitEntries), limits.ReplicaBacklog.Entries)
	limits.MaxEntryBytes = int64(c.MaxAppendBytes + sequencer.MaxHeaderBytes)
	limits.ThrottleWriters = c.ThrottleWriters
	return limits
}
