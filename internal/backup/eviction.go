package backup

// This file removes the oldest local segments that the object store has, once this node has read them back (H4).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// One log evicts a quarter of the excess, within these bounds, before another's older segments have their turn. Each step waits
	// for a checkpoint of the log, so a fixed one could fall behind its writers.
	minEvictionStepBytes, maxEvictionStepBytes = 64 << 20, 1 << 30
	// missingRangeTimeout is how long a fill waits for the check that would spare it. After that, the node's fills use the
	// other replicas for checkInterval.
	missingRangeTimeout = 5 * time.Second
)

// computeLimit returns how much uploaded history the node may keep, if it has uploadedBytes and its disk has freeBytes. By
// default that is half of the space that nothing else uses. No setting lets it fill the disk.
func (p EvictionPolicy) computeLimit(uploadedBytes, freeBytes uint64) uint64 {
	if p.LocalHistoryBytes < 0 {
		return (uploadedBytes + freeBytes) / 2
	}
	return min(uint64(p.LocalHistoryBytes), (uploadedBytes+freeBytes)/8*7)
}

// mayEvict is false for an internal log (H6), and for one that the catalog does not list.
func mayEvict(log *catalog.Log) bool {
	return log != nil && log.ID != ids.CatalogLog && !catalog.IsInternalLog(log.Name)
}

// evictionCandidate is a log whose store begins before uploadedByte.
type evictionCandidate struct {
	log          ids.LogID
	start        store.Position
	uploadedByte uint64
}

// compareAges puts the candidate with the oldest records last.
func compareAges(a, b evictionCandidate) int {
	return cmp.Or(cmp.Compare(b.start.Timestamp, a.start.Timestamp), cmp.Compare(b.log, a.log))
}

// listEvictionCandidates returns them in the order of compareAges, with the size of their uploaded frames.
func (s *Service) listEvictionCandidates(ctx context.Context, local *node.Node) (candidates []evictionCandidate, uploadedBytes uint64) {
	state, isDiskFull := s.member.Catalog(), local.IsDiskFull()
	for _, log := range slices.Collect(local.IterateLogs) {
		history, err := local.GetLocalHistory(log)
		if err != nil || !mayEvict(state.Log(log)) {
			continue
		}
		if isDiskFull {
			// Apply may wait for the space, before the entry of the last upload.
			locations, _ := s.listOwnLocations(ctx, local, log)
			history.UploadedByte = max(history.UploadedByte, findUploadedByte(locations))
		}
		if history.Extent.Start.Byte < history.UploadedByte {
			candidates = append(candidates, evictionCandidate{log: log, start: history.Extent.Start, uploadedByte: history.UploadedByte})
			uploadedBytes += history.CountUploadedBytes()
		}
	}
	slices.SortFunc(candidates, compareAges)
	return candidates, uploadedBytes
}

// evictHistory evicts the oldest segments down to the limit. A log that fails does not stop the others, unless the store has.
func (s *Service) evictHistory(ctx context.Context, _ *bucket.Bucket) (logErr error) {
	local := s.member.Node()
	if local == nil {
		return nil
	}
	candidates, uploadedBytes := s.listEvictionCandidates(ctx, local)
	limitBytes := s.tiering.policy.computeLimit(uploadedBytes, local.GetDiskFreeBytes())
	for uploadedBytes > limitBytes && len(candidates) > 0 && ctx.Err() == nil {
		oldest := candidates[len(candidates)-1]
		candidates = candidates[:len(candidates)-1]
		excessBytes := uploadedBytes - limitBytes
		stepBytes := min(max(excessBytes/4, minEvictionStepBytes), maxEvictionStepBytes, excessBytes)
		extent, isLocal, err := s.evictFirstSegments(ctx, local, oldest, stepBytes)
		if errors.Is(err, objectstore.ErrUnknown) || errors.Is(err, objectstore.ErrWrongStore) {
			return err
		} else if err != nil && !errors.Is(err, engine.ErrUnknownLog) && !errors.Is(err, engine.ErrStaleEviction) {
			logErr = cmp.Or(logErr, fmt.Errorf("log_id=%d: %w", oldest.log, err))
		}
		if err != nil || extent.Start == extent.End {
			continue
		}
		if isLocal {
			uploadedBytes -= min(extent.End.Byte-extent.Start.Byte, uploadedBytes)
		}
		oldest.start = extent.End
		index, _ := slices.BinarySearchFunc(candidates, oldest, compareAges)
		candidates = slices.Insert(candidates, index, oldest)
	}
	return logErr
}

// evictFirstSegments evicts about sizeBytes of a log, or the missing range with which its store begins. extent may be empty.
func (s *Service) evictFirstSegments(
	ctx context.Context, local *node.Node, candidate evictionCandidate, sizeBytes uint64,
) (extent store.Extent, isLocal bool, err error) {
	log := candidate.log
	extent, isLocal, err = local.PlanEviction(log, candidate.uploadedByte, sizeBytes)
	if err != nil || extent.Start == extent.End {
		return extent, isLocal, err
	}
	locations, err := s.listOwnLocations(ctx, local, log)
	if err != nil {
		return extent, isLocal, err
	} else if findUploadedByte(locations) < extent.End.Byte {
		return extent, isLocal, engine.ErrStaleEviction
	} else if err := s.checkIdentity(ctx); err != nil {
		return extent, isLocal, err
	}
	if isLocal {
		err = s.secureRange(ctx, local, locations, extent)
	} else {
		err = s.tiering.CheckListing(ctx, locations, extent)
	}
	if err == nil {
		err = local.Evict(ctx, log, extent)
	}
	return extent, isLocal, err
}

// checkIdentity fails unless the node's URL still reaches the store that the catalog records.
func (s *Service) checkIdentity(ctx context.Context) error {
	objects := s.store.Load()
	if objects == nil {
		return errNoObjectStore
	}
	identity, err := objectstore.ReadIdentity(ctx, *objects)
	if state := s.member.Catalog(); errors.Is(err, objectstore.ErrNotFound) {
		return s.newWrongStoreError("no identity", state)
	} else if err == nil && identity.String() != state.ObjectStore {
		return s.newWrongStoreError("the identity "+identity.String(), state)
	}
	return err
}

// GetEvictableByte implements node.ObjectSource.
func (t *Tiering) GetEvictableByte(log ids.LogID) uint64 {
	s := t.service.Load()
	if s == nil || s.bucket.Load() == nil || time.Now().UnixNano() < t.fillTime.Load() {
		return 0
	}
	local := s.member.Node()
	if local == nil || !mayEvict(s.member.Catalog().Log(log)) {
		return 0
	}
	history, err := local.GetLocalHistory(log)
	if err != nil || len(history.Missing) != 1 || history.Missing[0].Start != history.Extent.Start {
		return 0
	}
	return history.UploadedByte
}

// EvictMissingRange implements node.ObjectSource.
func (t *Tiering) EvictMissingRange(ctx context.Context, log ids.LogID, missing store.Extent) bool {
	s := t.service.Load()
	local := s.member.Node()
	if local == nil {
		return false
	}
	checkContext, cancel := context.WithTimeout(ctx, missingRangeTimeout)
	defer cancel()
	extent, _, err := s.evictFirstSegments(checkContext, local, evictionCandidate{log: log, uploadedByte: missing.End.Byte}, 1)
	if ctx.Err() == nil && (errors.Is(err, objectstore.ErrUnknown) || errors.Is(err, objectstore.ErrWrongStore)) {
		t.fillTime.Store(time.Now().Add(checkInterval).UnixNano())
	}
	return err == nil && extent == missing
}
