package store

// This file lets key lookups use a segment whose index cannot be rebuilt, because a frame that no index file covers is
// damaged. The keys of that frame are unknown, but those before and after it are not.

import (
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// loadIndexSuffix returns the index of v after its last unindexed damage, and the position from which it is complete.
// The first such damage is at position invalid. The Timestamp of start and of the first block start is a lower bound.
func (v view) loadIndexSuffix(invalid Position, isNeeded func(section int) bool) (x *index, start Position) {
	rebuilt := v.rebuildSuffix(invalid)
	x = newFilteredIndex(rebuilt.start, isNeeded)
	x.addBlocks(rebuilt.block, rebuilt.end.Byte)
	v.addRecentIndex(x)
	return x, rebuilt.start
}

// rebuildSuffix indexes the frames after position invalid whose hash chain reaches recentStart, which may be none. It
// keeps the result, and extends it when recentStart advances.
func (v view) rebuildSuffix(invalid Position) *rebuiltIndex {
	v.rebuildMutex.Lock()
	defer v.rebuildMutex.Unlock()
	if earlier := v.rebuiltSuffix.Load(); earlier != nil {
		if extended, err := v.extendSuffix(earlier); err == nil {
			return extended
		}
	}
	if start, found := v.findRunEndingAt(invalid, v.recentStart, false); found {
		if rebuilt, err := v.extendSuffix(&rebuiltIndex{start: start, end: start}); err == nil {
			return rebuilt
		}
	}
	return &rebuiltIndex{start: v.recentStart, end: v.recentStart}
}

func (v view) extendSuffix(earlier *rebuiltIndex) (*rebuiltIndex, error) {
	if earlier.end == v.recentStart {
		return earlier, nil
	}
	added, err := v.indexFrames(iosched.ClientRead, earlier.end, v.recentStart)
	if err != nil {
		return nil, err
	}
	extended := &rebuiltIndex{start: earlier.start, end: added.end, block: slices.Concat(earlier.block, added.block)}
	v.rebuiltSuffix.Store(extended)
	return extended, nil
}

// searchDamagedSegment is searchSegment after the rebuild of the index has failed with indexErr and returned partial. It
// returns indexErr, after the later matches, if the query selects a frame whose keys are unknown.
func (k *keySearch) searchDamagedSegment(v view, partial *index, indexErr error) (needsMore bool, err error) {
	if !errors.Is(indexErr, ErrCorrupt) || errors.Is(indexErr, ErrDiverged) {
		return false, indexErr
	}
	v.store.reportDamage()
	if v.limit <= partial.gapStart.Byte {
		return k.searchKeys(v, partial.keys, func() []Position { return partial.starts })
	}
	bucket := getBucket(hashKey(k.key))
	suffix, start := v.loadIndexSuffix(partial.gapStart, func(section int) bool { return section == bucket })
	needsMore, err = k.searchKeys(v, suffix.keys, func() []Position { return suffix.starts })
	if needsMore && err == nil && k.From < start.Offset {
		return false, indexErr
	}
	return needsMore, err
}
