package snapshot

import (
	"context"
	"log/slog"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Store is the part of *engine.Engine that transfers use. Its methods are documented there.
type Store interface {
	Snapshot(log ids.LogID) (checkpoint checkpoint.Checkpoint, end store.Position, err error)
	Status(log ids.LogID) (engine.Status, error)
	Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error)
	ImportPosition(log ids.LogID) (store.Position, error)
	PredictFileOffset(log ids.LogID, streamByte uint64) uint64
	Import(ctx context.Context, log ids.LogID, chunk store.Chunk) (store.Position, error)
	AnnounceSourceTrim(log ids.LogID, trim engine.SourceTrim)
	TrimImport(ctx context.Context, log ids.LogID, firstOffset uint64) error
	DiscardImport(log ids.LogID) error
	Install(ctx context.Context, log ids.LogID, checkpoint checkpoint.Checkpoint) error
	CanCreateTail(log ids.LogID) bool
	CreateTail(log ids.LogID, from store.Position) (engine.Tail, error)
	FindAcknowledgedEnd(log ids.LogID) (engine.AcknowledgedEnd, error)
	InstallTail(ctx context.Context, log ids.LogID, tail engine.Tail, acknowledged engine.AcknowledgedEnd) error
}

// Config configures a Manager.
type Config struct {
	Node     ids.NodeID
	Endpoint *transfer.Endpoint
	Fetcher  *fetcher.Fetcher
	// Store is the node's *engine.Engine.
	Store Store
	// PeerStatus is liveness.Monitor.Peer.
	PeerStatus func(node ids.NodeID) liveness.PeerStatus
	// GetMoveRateLimit returns the bytes per second by which the moves from this node may together gain on the writers
	// of their logs, or 0 for no limit.
	GetMoveRateLimit func() float64
	// EncodeNewerCatalog, if not nil, returns the node's catalog if it is after the given position, and otherwise nil.
	EncodeNewerCatalog func(historyID, version uint64) []byte
	// SegmentBytes is the node's size of segments, or 0 for the default.
	SegmentBytes uint64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Request asks for one snapshot of a log.
type Request struct {
	Log ids.LogID
	// TargetIndex is the lowest index that is worth installing.
	TargetIndex uint64
	// Sources are the other nodes that host the log, the leader included. The manager keeps the slice.
	Sources []ids.NodeID
	// Leader is the node of the log's leader, or zero. It is used when no follower is as good.
	Leader ids.NodeID
	// Urgent says that the log has no quorum without this replica. It goes first and is not paced.
	Urgent bool
	// AllowsTail lets the snapshot skip the records after those that the replica has acknowledged. It needs cluster version 4.
	AllowsTail bool
}

// Progress describes a recovery.
type Progress struct {
	Log ids.LogID
	// Source is zero while the recovery waits for its first transfer.
	Source ids.NodeID
	// ReceivedBytes counts the bytes of this recovery, and RemainingBytes those that the source is ahead.
	ReceivedBytes, RemainingBytes uint64
	// PositionByte is the position in the stream that the transfer has reached.
	PositionByte uint64
	// TransferRate (R) and WriteRate (W) are in bytes per second, and zero until measured.
	TransferRate, WriteRate float64
	// Only ListProgress sets the next two fields. IsTransferring is false while the recovery waits for its turn.
	IsTransferring bool
	// EstimatedBytes is RemainingBytes, corrected for that wait.
	EstimatedBytes uint64
	// TimeLeft is RemainingBytes / (R - W) if HasTimeLeft, which needs both rates, and R > W.
	TimeLeft    time.Duration
	HasTimeLeft bool
	// Diverging says that R <= W, so the recovery cannot finish at the current rates.
	Diverging bool
	// LastError is the reason for the latest failure, and empty once the transfer moves again.
	LastError string
}

// Stats holds counters since the start of the manager, and the current number of recoveries.
type Stats struct {
	ReceivedBytes, SentBytes, InstalledCount uint64
	RecoveryCount                            int
}
