package backup

// This file tells a node where the objects of its logs are, so that it can answer for the records that it does not store.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/store"
)

var errNoObjectStore = errors.New("the node has no object store")

// EvictionPolicy says how much of the uploaded history a node keeps.
type EvictionPolicy struct {
	// LocalHistoryBytes is negative for the default, which derives from the disk.
	LocalHistoryBytes int64
	// SegmentBytes is the size at which the node's logs seal a segment.
	SegmentBytes uint64
}

// Tiering implements node.ObjectSource. It exists before its node, and answers once Service.ConnectTiering has been called.
type Tiering struct {
	*objectsource.Source
	policy       EvictionPolicy
	service      atomic.Pointer[Service]
	tailRequests tailRequester
	storeLoss    storeLossState
	// fillTime is until when missing ranges are filled without asking the store, in Unix nanoseconds.
	fillTime      atomic.Int64
	replacedBytes atomic.Uint64
	damagedLogs   damagedLogTable
	holders       holderTable
	// insufficientRoomBytes is a room that the next piece of a refill is known to exceed.
	insufficientRoomBytes atomic.Uint64
	// failedReads has, by log, the offset of an evicted record whose object a query could not use.
	failedReads sync.Map
}

// NewTiering returns the Tiering of a node that has memoryLimit.
func NewTiering(memoryLimit int64, policy EvictionPolicy) *Tiering {
	t := &Tiering{policy: policy, holders: holderTable{isCopied: map[*catalog.Log]bool{}}}
	t.storeLoss.startTime = time.Now()
	t.tailRequests.requests = make(chan struct{}, 1)
	t.Source = objectsource.New(budget.ObjectCache.ComputeBytes(memoryLimit), t.listLocations)
	return t
}

// ConnectTiering precedes Run.
func (s *Service) ConnectTiering(tiering *Tiering) {
	s.tiering = tiering
	// The default limit is far above what waits for a segment object, and so is worth no further request.
	if tiering.policy.LocalHistoryBytes >= 0 {
		s.progress.segmentLimitBytes = tiering.policy.SegmentBytes
	}
	tiering.service.Store(s)
}

// listLocations returns the objects that have records of log, by the committed entries of the local replica.
func (t *Tiering) listLocations(ctx context.Context, log ids.LogID) ([]objectsource.Location, error) {
	s := t.service.Load()
	local := t.findNode()
	if s == nil || local == nil {
		return nil, errNoObjectStore
	}
	entry := s.member.Catalog().Log(log)
	histories, firstOffset, err := listUploadedHistories(ctx, local, log)
	if err != nil {
		return nil, err
	}
	locations, err := s.locateOwnHistories(ctx, log, histories, firstOffset)
	if !slices.ContainsFunc(histories, func(history sequencer.UploadedHistory) bool { return isOrigin(entry, history) }) {
		return locations, err
	}
	// The origin has every record that the replica lacks, so it needs no object store of its own.
	origins, err := listOriginLocations(ctx, s.getSources(local, entry), entry, firstOffset)
	locations = append(locations, origins...)
	slices.SortStableFunc(locations, func(a, b objectsource.Location) int { return cmp.Compare(a.EndByte, b.EndByte) })
	return locations, err
}

// listOwnLocations returns those in the cluster's own backup. Only they permit an eviction, because no other cluster deletes them.
func (s *Service) listOwnLocations(ctx context.Context, local *node.Node, log ids.LogID) ([]objectsource.Location, error) {
	histories, firstOffset, err := listUploadedHistories(ctx, local, log)
	if err != nil {
		return nil, err
	}
	return s.locateOwnHistories(ctx, log, histories, firstOffset)
}

func listUploadedHistories(ctx context.Context, local *node.Node, log ids.LogID) ([]sequencer.UploadedHistory, uint64, error) {
	var histories []sequencer.UploadedHistory
	var firstOffset uint64
	err := local.InspectReplica(ctx, log, false, func(r *replica.Replica) {
		histories, firstOffset = r.ListUploadedHistories(), r.Position().FirstOffset
	})
	if err != nil {
		return nil, 0, fmt.Errorf("find the uploads of log_id=%d: %v", log, err) //nolint:errorlint // Its code is not that of the caller's read.
	}
	return histories, firstOffset, nil
}

func (s *Service) locateOwnHistories(
	ctx context.Context, log ids.LogID, histories []sequencer.UploadedHistory, firstOffset uint64,
) ([]objectsource.Location, error) {
	target, err := s.getReadableBucket(ctx)
	if err != nil {
		return nil, err
	}
	own := slices.DeleteFunc(slices.Clone(histories), func(history sequencer.UploadedHistory) bool {
		return isOrigin(s.member.Catalog().Log(log), history)
	})
	return createLocations(target, log, own, firstOffset), nil
}

func createLocations(target *bucket.Bucket, log ids.LogID, histories []sequencer.UploadedHistory, firstOffset uint64) (locations []objectsource.Location) {
	for _, history := range histories {
		locations = append(locations, objectsource.Location{
			Bucket: target, Log: log, History: bucket.History{Generation: history.Generation, Nonce: history.Nonce},
			EndByte: history.EndByte, EndOffset: history.EndOffset, FirstOffset: firstOffset,
		})
	}
	return locations
}

// getReadableBucket does not wait for the check of the store, which a full one would fail. Each object proves its own cluster.
func (s *Service) getReadableBucket(ctx context.Context) (*bucket.Bucket, error) {
	if target := s.bucket.Load(); target != nil {
		return target, nil
	}
	state := s.member.Catalog()
	if s.stores.URL == "" || state.ObjectStore == "" {
		return nil, errNoObjectStore
	}
	objects, err := s.getStore(ctx, state)
	if err != nil {
		return nil, err
	}
	return bucket.New(objects, s.stores.getEnvelopeOptions(), state.ClusterID), nil
}

// IsEvicted implements node.ObjectSource.
func (t *Tiering) IsEvicted(log ids.LogID, offset uint64) bool {
	local := t.findNode()
	if local == nil {
		return false
	}
	history, err := local.GetLocalHistory(log)
	return err == nil && history.HasEvictedRecords() && offset < history.Extent.Start.Offset
}

// findNode returns nil before ConnectTiering, and while the node does not run.
func (t *Tiering) findNode() *node.Node {
	if s := t.service.Load(); s != nil {
		return s.member.Node()
	}
	return nil
}

// MayEvict implements node.ObjectSource.
func (t *Tiering) MayEvict(log ids.LogID) bool {
	s := t.service.Load()
	return s != nil && s.member.Catalog().ObjectStore != "" && mayEvict(s.member.Catalog().Log(log))
}

// ShouldHold implements node.ObjectSource. The node starts its replicas before ConnectTiering.
func (t *Tiering) ShouldHold(log ids.LogID) bool {
	s := t.service.Load()
	return s == nil || (t.MayEvict(log) && !s.member.Catalog().IsLogDeleted(log))
}

// describeEvictionFailure returns weirv1.NodeBackupStatus.EvictionError.
func (s *Service) describeEvictionFailure(local *node.Node) string {
	cause := s.failures.describeFirst(jobCheck, jobCheck)
	if s.stores.URL == "" {
		cause = errNoObjectStore.Error()
	}
	// A cluster that has never had a store has evicted nothing, which saves the visit of each replica.
	if local == nil || s.member.Catalog().ObjectStore == "" {
		return s.failures.describeFirst(jobAudit, jobEviction)
	} else if cause == "" {
		return cmp.Or(s.failures.describeFirst(jobAudit, jobEviction), s.describeRefill(local))
	}
	isDependent := map[ids.LogID]bool{}
	for _, log := range s.listDependentLogs(local) {
		isDependent[log.ID] = true
	}
	for log := range local.IterateLogs {
		if history, err := local.GetLocalHistory(log); err == nil && history.HasEvictedRecords() && !isDependent[log] {
			return "may be unable to read the records that only the object store has: " + cause
		}
	}
	return ""
}

// findUploadedByte returns how far locations reach.
func findUploadedByte(locations []objectsource.Location) uint64 {
	if len(locations) == 0 {
		return 0
	}
	return slices.MaxFunc(locations, func(a, b objectsource.Location) int { return cmp.Compare(a.EndByte, b.EndByte) }).EndByte
}

// VerifyPrefix reads the retained records of log before end from the objects, and fails unless their hash chain reaches it.
func (t *Tiering) VerifyPrefix(ctx context.Context, log ids.LogID, end store.Position) error {
	locations, err := t.listLocations(ctx, log)
	if err != nil || (len(locations) > 0 && locations[0].FirstOffset >= end.Offset) {
		return err
	}
	start, err := t.FindRetainedStart(ctx, locations)
	if err == nil {
		_, err = t.CheckFrames(ctx, locations, store.Extent{Start: start, End: end})
	}
	return err
}
