package fetcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ErrUnavailable means that no reachable source has the data. A later call may succeed. The error wraps no source's error, so
// a source's trim or absence never passes for the log's.
var ErrUnavailable = errors.New("no reachable node has the data")

// Source has ranges of logs. Each method fails with store.ErrNotLocal for what it lacks.
type Source interface {
	// FindPieceStart returns a position before end from which the source has all frames up to end. It is the start of a
	// segment about sizeBytes before end if possible, and need not precede stream byte minByte.
	FindPieceStart(ctx context.Context, log ids.LogID, end store.Position, minByte, sizeBytes uint64) (store.Position, error)
	// FetchFrames passes a non-empty prefix of extent to handle, in order and as requests of class to the local disk scheduler.
	// A chunk is valid only during the call.
	FetchFrames(ctx context.Context, log ids.LogID, extent store.Extent, class iosched.Class, handle func(store.Chunk) error) error
	// RunQuery answers q, or its beginning.
	RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error)
}

// ObjectSource is the Source for the object store. It leaves the local disk scheduler to the handler of FetchFrames.
type ObjectSource interface {
	Source
	// IsEvicted reports whether the local store begins after the record of log at offset. It does not block.
	IsEvicted(log ids.LogID, offset uint64) bool
	// GetEvictableByte returns the stream byte up to which the only missing range of log need not be filled, or 0. It does not block.
	GetEvictableByte(log ids.LogID) uint64
	// EvictMissingRange checks the objects of that range, which ends at or before that byte, and reports whether the store now
	// begins after it.
	EvictMissingRange(ctx context.Context, log ids.LogID, missing store.Extent) bool
}

// Store is the part of *engine.Engine that the fetcher uses. Its methods are documented there.
type Store interface {
	Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error)
	ExportUnapplied(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error)
	RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error)
	GetAppliedEnd(log ids.LogID) (store.Position, error)
	ContradictsPosition(log ids.LogID, position store.Position) bool
	ListMissingRanges(log ids.LogID) []store.Extent
	FindPieceStart(log ids.LogID, end store.Position, minByte, sizeBytes uint64) (store.Position, error)
	OpenPiece(log ids.LogID, extent store.Extent) (*engine.Piece, error)
}

// Placement says where the history of a log is, as far as the local replica knows.
type Placement struct {
	// Replicas are the other members and the listed holders.
	Replicas   []ids.ReplicaID
	VoterCount int
	// DefersHistory means that the local replica is lent, and does not fill its missing ranges yet.
	DefersHistory bool

	// isMove means that as many reachable nodes as the log has voters have the range. The filler sets it.
	isMove bool
}

func (p Placement) listNodes() (nodes []ids.NodeID) {
	for _, id := range p.Replicas {
		if id == p.findReplica(id.Node()) {
			nodes = append(nodes, id.Node())
		}
	}
	return nodes
}

// findReplica returns the newest of the replicas on node, which is the one that it hosts. A former ID stays a member after a renewal.
func (p Placement) findReplica(node ids.NodeID) (newest ids.ReplicaID) {
	for _, id := range p.Replicas {
		if id.Node() == node && id.Generation() >= newest.Generation() {
			newest = id
		}
	}
	return newest
}

// Config configures a Fetcher.
type Config struct {
	Endpoint  *transfer.Endpoint
	Store     Store
	Scheduler *iosched.Scheduler
	// FindPlacements leaves out the logs without a running replica. It may block.
	FindPlacements func(logs ...ids.LogID) map[ids.LogID]Placement
	// GetHostedReplica returns the ID of the node's replica of log, or 0.
	GetHostedReplica  func(log ids.LogID) ids.ReplicaID
	GetClusterVersion func() ids.ClusterVersion
	// GetMoveRateLimit is that of snapshot.Config.
	GetMoveRateLimit func() float64
	// Objects, if not nil, is tried after the nodes.
	Objects ObjectSource
	// OpenFile, if not nil, serves FetchFiles.
	OpenFile func(log ids.LogID, name []byte) (io.ReadCloser, error)
	// PieceBytes is about how much of a missing range is fetched and synced as a unit, if segments are smaller. The default is 64 MiB.
	PieceBytes uint64
	// MemoryBytes bounds the answers that the node builds for others and receives from them.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Stats holds counters since the start of the node.
type Stats struct {
	ReceivedBytes, SentBytes uint64
	// FilledBytes counts the frames that were stored for missing ranges.
	FilledBytes uint64
}

// Fetcher fetches for one node, and serves the fetchers of the others. Its methods are safe for concurrent use.
type Fetcher struct {
	config                         Config
	receivedBytes, sentBytes       atomic.Uint64
	filledBytes                    atomic.Uint64
	receivedAnswers, servedAnswers answerBudget
	requests                       fillRequests
	// filledLogs maps each log whose pieces are open to a channel that is closed afterwards.
	filledLogs sync.Map
}

// New returns a Fetcher. It precedes the start of config.Endpoint.
func New(config Config) *Fetcher {
	config.PieceBytes = cmp.Or(config.PieceBytes, 64<<20)
	f := &Fetcher{
		config: config, receivedAnswers: newAnswerBudget(config.MemoryBytes / 2), servedAnswers: newAnswerBudget(config.MemoryBytes / 2),
	}
	f.requests.signal = make(chan struct{}, 1)
	config.Endpoint.SetHandler(transfer.RequestPiece, f.servePieceStart)
	config.Endpoint.SetHandler(transfer.RequestQuery, f.serveQuery)
	config.Endpoint.SetHandler(transfer.RequestRange, f.serveRange)
	config.Endpoint.SetHandler(transfer.RequestFile, f.serveFile)
	return f
}

// Stats returns the current counters.
func (f *Fetcher) Stats() Stats {
	return Stats{ReceivedBytes: f.receivedBytes.Load(), SentBytes: f.sentBytes.Load(), FilledBytes: f.filledBytes.Load()}
}

// findPlacement returns no replicas while a node may not know the requests.
func (f *Fetcher) findPlacement(log ids.LogID) Placement {
	if f.config.GetClusterVersion() < ids.ClusterVersion4 {
		return Placement{}
	}
	return f.config.FindPlacements(log)[log]
}

// sourceIterator yields each source of a log once: the nodes that are not suspected, cheapest first, and then the others.
// One goroutine owns it.
type sourceIterator struct {
	fetcher   *Fetcher
	log       ids.LogID
	placement Placement
	nodes     []ids.NodeID
	others    []Source
	// prefersOthers reverses that order.
	prefersOthers bool
	failures      []error
}

func (f *Fetcher) iterateSources(log ids.LogID, placement Placement) *sourceIterator {
	sources := &sourceIterator{fetcher: f, log: log, placement: placement, nodes: placement.listNodes()}
	if f.config.Objects != nil {
		sources.others = []Source{f.config.Objects}
	}
	return sources
}

// attempt is the use of one source. Its ctx also ends if the source becomes suspected.
type attempt struct {
	Source
	ctx    context.Context
	cancel context.CancelCauseFunc
	// claim is nil unless Source is a *peerSource.
	claim *transfer.Claim
	// isSlow makes finish count the attempt as a failure of the node.
	isSlow bool
}

// claimNext returns nil if no source remains.
func (s *sourceIterator) claimNext(ctx context.Context) *attempt {
	next := &attempt{}
	next.ctx, next.cancel = context.WithCancelCause(ctx)
	if !s.prefersOthers || len(s.others) == 0 {
		next.claim = s.fetcher.config.Endpoint.ClaimSource(s.nodes, func(ids.NodeID) int { return 0 }, next.cancel)
	}
	if next.claim != nil {
		node := next.claim.Node
		s.nodes = slices.DeleteFunc(s.nodes, func(other ids.NodeID) bool { return other == node })
		next.Source = &peerSource{fetcher: s.fetcher, replica: s.placement.findReplica(node), isMove: s.placement.isMove}
	} else if len(s.others) > 0 {
		next.Source, s.others = s.others[0], s.others[1:]
	} else {
		next.cancel(nil)
		return nil
	}
	return next
}

// finish ends the attempt, whose result is err.
func (a *attempt) finish(err error) {
	if a.claim != nil {
		isStreamFailure := errors.Is(err, transfer.ErrStreamFailed) && a.ctx.Err() == nil
		a.claim.Release(isStreamFailure || a.isSlow)
	}
	a.cancel(nil)
}

func (s *sourceIterator) recordFailure(failed *attempt, err error) {
	if failed.claim != nil {
		err = fmt.Errorf("node=%d: %w", failed.claim.Node, err)
	}
	s.failures = append(s.failures, err)
}

// explainFailure returns the error of a request that no source has served.
func (s *sourceIterator) explainFailure(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: log=%d unreachableNodes=%v failures=%q", ErrUnavailable, s.log, s.nodes, s.failures)
}

// tryEach calls use for one source after another until it returns nil. A node that it leaves for a stalled disk gets another
// attempt, because it may be the only holder.
func (s *sourceIterator) tryEach(ctx context.Context, use func(*attempt) error) error {
	for stallCount := 0; ctx.Err() == nil; {
		next := s.claimNext(ctx)
		if next == nil {
			break
		} else if next.claim != nil {
			next.claim.LimitStalls(false, stallCount)
		}
		err := use(next)
		if errors.Is(context.Cause(next.ctx), transfer.ErrSourceStalled) {
			next.isSlow = true
			s.nodes = append(s.nodes, next.claim.Node)
			stallCount++
		}
		next.finish(err)
		if err == nil {
			return nil
		}
		s.recordFailure(next, err)
	}
	return s.explainFailure(ctx)
}

// errOvertaken ends an attempt because a later one has succeeded.
var errOvertaken = errors.New("another source has answered first")
