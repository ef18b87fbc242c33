package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The pause before a background pass over all replicas is scrubPausePerGiB for what the previous pass verified,
	// and at least minScrubPause. That is up to 1.5 TB a day.
	minScrubPause    = time.Hour
	scrubPausePerGiB = time.Minute
	// repairQueueLength bounds the logs that wait for repair. A later read reports a dropped one again.
	repairQueueLength = 64
	// repairRetryDelay keeps the readers of a log that no peer can repair from occupying the disk.
	repairRetryDelay = time.Second
	// failedRepairInterval is the period of retryFailedRepairs.
	failedRepairInterval = 5 * time.Second
)

// scrubReplicas verifies the stored bytes of every replica and repairs damage from peers, until the node closes.
func (n *Node) scrubReplicas() {
	var verifiedBytes uint64
	for timer.Wait(n.ctx, max(minScrubPause, time.Duration(verifiedBytes>>30)*scrubPausePerGiB)) {
		verifiedBytes = 0
		for log := range n.IterateLogs {
			n.scrubReplica(log, iosched.Maintenance)
			keyFileBytes, _ := n.verifyKeyFiles(n.ctx, log, iosched.Maintenance) // The repair of a range logs its failure.
			verifiedBytes += uint64(keyFileBytes)
			if status, err := n.engine.Status(log); err == nil {
				verifiedBytes += status.StoredBytes
			}
		}
	}
}

// damagedFrame is a position at which a read has failed.
type damagedFrame struct {
	log   ids.LogID
	start store.Position
}

// reportDamage schedules a repair of log if err says that its stored bytes are corrupt. The frame that err names goes first, and
// a scrub looks for more.
func (n *Node) reportDamage(log ids.LogID, err error) {
	if !errors.Is(err, store.ErrCorrupt) {
		return
	}
	if damage, hasPosition := errors.AsType[*store.DamagedFrameError](err); hasPosition {
		select {
		case n.damagedFrames <- damagedFrame{log: log, start: damage.Start}:
			return
		default:
		}
	}
	n.requestScrub(log)
}

func (n *Node) requestScrub(log ids.LogID) {
	select {
	case n.damagedLogs <- log:
	default:
	}
}

// repairDamagedFrames does not wait for a scrub, whose duration grows with the log.
func (n *Node) repairDamagedFrames() {
	var failed damagedFrame
	var failureTime time.Duration
	for {
		select {
		case frame := <-n.damagedFrames:
			if (frame != failed || n.now()-failureTime >= repairRetryDelay) && !n.repairAt(frame.log, frame.start) {
				failed, failureTime = frame, n.now()
			}
			n.requestScrub(frame.log)
		case <-n.ctx.Done():
			return
		}
	}
}

// snapshotStore reports the damage that a transfer finds. If no other source is reachable, the recovery cannot
// continue until this one has repaired itself.
type snapshotStore struct {
	*engine.Engine
	node *Node
}

func (s snapshotStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	chunk, err := s.Engine.Export(log, from, buffer)
	// The retries of a peer with the same damage would otherwise cause a scrub each.
	if err != nil && !slices.ContainsFunc(s.ListDamage(log), func(damaged store.Extent) bool { return damaged.Contains(from) }) {
		s.node.reportDamage(log, &store.DamagedFrameError{Start: from, Cause: err})
	}
	return chunk, err
}

// AnnounceSourceTrim skips a log without a retention. The system trims its own logs once later records or a saved catalog
// supersede the earlier ones, which a forced recovery of this replica would still need.
func (s snapshotStore) AnnounceSourceTrim(log ids.LogID, trim engine.SourceTrim) {
	var hasRetention bool
	err := s.node.InspectReplica(s.node.ctx, log, false, func(r *replica.Replica) { hasRetention = r.HasRetention() })
	if err == nil && hasRetention {
		s.Engine.AnnounceSourceTrim(log, trim)
	}
}

func (s snapshotStore) Install(ctx context.Context, log ids.LogID, checkpoint checkpoint.Checkpoint) error {
	return s.finishInstall(log, s.Engine.Install(ctx, log, checkpoint))
}

func (s snapshotStore) InstallTail(ctx context.Context, log ids.LogID, tail engine.Tail, acknowledged engine.AcknowledgedEnd) error {
	return s.finishInstall(log, s.Engine.InstallTail(ctx, log, tail, acknowledged))
}

func (s snapshotStore) CreateTail(log ids.LogID, from store.Position) (engine.Tail, error) {
	tail, err := s.Engine.CreateTail(log, from)
	s.node.reportDamage(log, err)
	return tail, err
}

func (s snapshotStore) finishInstall(log ids.LogID, err error) error {
	s.node.reportDamage(log, err)
	if err == nil && s.CountUnconvertedBytes(log) > 0 {
		s.node.requestConversion()
	}
	return err
}

func (n *Node) repairDamagedLogs() {
	repairTimes := map[ids.LogID]time.Duration{}
	for {
		select {
		case log := <-n.damagedLogs:
			if n.now()-repairTimes[log] >= repairRetryDelay {
				n.scrubReplica(log, iosched.Snapshot)
				repairTimes[log] = n.now()
			}
		case <-n.ctx.Done():
			return
		}
	}
}

// retryFailedRepairs repairs known damage once a peer can supply the frames, until the node closes. Each round costs
// one request per damaged log and peer, and successive rounds rotate through a log's damaged positions.
func (n *Node) retryFailedRepairs() {
	roundCount := 0
	n.repeat(failedRepairInterval, func() {
		roundCount++
		for log := range n.IterateLogs {
			if damage := n.engine.ListDamage(log); len(damage) > 0 && n.repairAt(log, damage[roundCount%len(damage)].Start) {
				n.scrubReplica(log, iosched.Snapshot) // That damage may have hidden more.
			}
		}
	})
}

// repairAt reports whether the frame at start is intact afterwards. A scrub logs the failures.
func (n *Node) repairAt(log ids.LogID, start store.Position) bool {
	sources := n.listChunkSources(n.ctx, log, nil)
	if len(sources) == 0 {
		return false
	}
	repairedBytes, err := n.engine.RepairAt(log, start, sources...)
	n.metrics.repairedBytes.Add(float64(repairedBytes))
	if repairedBytes > 0 {
		n.config.Logger.Warn("repaired damaged frames from another replica", "log", log, "offset", start.Offset, "bytes", repairedBytes)
	}
	return err == nil
}

func (n *Node) scrubReplica(log ids.LogID, class iosched.Class) {
	repairedBytes, err := n.engine.Scrub(n.ctx, log, class, n.listChunkSources(n.ctx, log, nil)...)
	n.metrics.repairedBytes.Add(float64(repairedBytes))
	// A replica may have been deleted or trimmed meanwhile.
	isGone := errors.Is(err, engine.ErrUnknownLog) || (errors.Is(err, store.ErrTrimmed) && !errors.Is(err, store.ErrCorrupt))
	if err != nil && !isGone && n.ctx.Err() == nil {
		n.metrics.scrubFailures.Inc()
		n.config.Logger.Error("cannot verify or repair stored records", "log", log, "error", err)
	}
}

// RepairRecords verifies all records that the node has stored of log, with or without a running replica. It repairs
// them from the nodes of sources, by default the replica's peers. See FindDamagedOffset for its error.
func (n *Node) RepairRecords(ctx context.Context, log ids.LogID, sources ...ids.NodeID) error {
	repairedBytes, err := n.engine.ScrubStores(ctx, log, iosched.Snapshot, n.listChunkSources(ctx, log, sources)...)
	n.metrics.repairedBytes.Add(float64(repairedBytes))
	return err
}

// FindDamagedOffset returns the first damaged offset if err says that RepairRecords has read all records and could not
// repair some.
func FindDamagedOffset(err error) (offset uint64, isDamage bool) {
	if damage, found := errors.AsType[*repair.DamageError](err); found {
		return damage.Offset, true
	}
	return 0, false
}

// listChunkSources returns a source for each other node of peers, by default those of the replica of log. Each asks
// the remaining ones if its own has no chunk, and then the object store.
func (n *Node) listChunkSources(ctx context.Context, log ids.LogID, peers []ids.NodeID) []repair.Source {
	if len(peers) == 0 {
		for _, status := range n.ReplicaStatuses(log) {
			for _, member := range status.Configuration.Members() {
				peers = append(peers, member.Node())
			}
		}
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(id ids.NodeID) bool { return id == n.config.NodeID })
	hasObjects := n.config.Objects != nil && n.config.Objects.MayEvict(log)
	sources := make([]repair.Source, len(peers))
	if len(peers) == 0 && hasObjects {
		sources = make([]repair.Source, 1)
	}
	for index := range sources {
		sources[index] = func(from store.Position) (store.Chunk, error) {
			chunk, err := n.fetcher.FetchChunk(ctx, log, slices.Concat(peers[index:], peers[:index]), from)
			if hasObjects && (err != nil || chunk.Start != from) {
				if uploaded, objectErr := n.config.Objects.FetchDamagedFrames(ctx, log, from); objectErr == nil && uploaded.Start == from {
					return uploaded, nil
				}
			}
			return chunk, err
		}
	}
	return sources
}
