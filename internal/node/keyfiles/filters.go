package keyfiles

// This file decides whose filters are in memory. A leader needs its own. A follower that is getting keys has them too, so that a failover
// reads none, but only in memory that the leaders leave free. journal/key-files.md compares the alternatives.

import (
	"context"
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

const (
	// filterCheckInterval spaces the loads of a log's filters, and the evictions of those that were not used in between.
	filterCheckInterval = 10 * time.Second
	// A follower keeps its filters while 1/reserveDivisor of the budget is free for the leaders' next files, and loads them if twice
	// that stays free.
	reserveDivisor = 8
	// fileBytesPerFilterByte is about the ratio of a file to its filters and indexes.
	fileBytesPerFilterByte = 15
)

type filterState struct {
	loadJob, followerJob job
	// isResident means that the set keeps filters, as far as the budget admits them.
	isResident bool
	// loadTime is the earliest time of the next load, or zero if a search must start one.
	loadTime time.Time
	// isShort means that the budget has not admitted all filters.
	isShort bool
}

// keepFilters requires l.mutex.
func (l *Log) keepFilters(set *keyindex.Set) {
	l.filters.isResident = true
	set.SetResidency(keyindex.FiltersResident)
}

func (m *Manager) hasFreeFilterBytes(sizeBytes int64) bool {
	isFree := m.filterBudget.TryAcquire(sizeBytes)
	if isFree {
		m.filterBudget.Release(sizeBytes)
	}
	return isFree
}

// updateFollowerFilters follows each write of a file.
func (l *Log) updateFollowerFilters(set *keyindex.Set) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m := l.manager
	switch reserveBytes := m.config.FilterBytes / reserveDivisor; {
	case l.state.IsLeader || l.state.IsDeferred:
	case l.filters.isResident:
		if !m.hasFreeFilterBytes(reserveBytes) {
			l.releaseFilters()
		}
	case m.hasFreeFilterBytes(2*reserveBytes + l.usage.storedBytes/fileBytesPerFilterByte):
		l.keepFilters(set)
		l.requestJob(&l.filters.followerJob, "load filters", m.mergeSlots, func(ctx context.Context, _ int) error {
			// A leader loads what is missing, so this is not repeated.
			if _, err := set.LoadResidentSections(ctx, iosched.Snapshot); errors.Is(err, keyindex.ErrCorrupt) {
				l.reportDamage(err)
			}
			return nil
		})
	}
}

// evictFollowerFilters reports whether any follower had filters.
func (m *Manager) evictFollowerFilters() (hasEvicted bool) {
	for _, l := range m.listLogs() {
		l.mutex.Lock()
		if l.filters.isResident && !l.state.IsLeader {
			l.releaseFilters()
			hasEvicted = true
		}
		l.mutex.Unlock()
	}
	return hasEvicted
}

func (l *Log) loadFilters(ctx context.Context, _ int) error {
	set, err := l.openSet(ctx, l.getState().Nonce)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	if l.state.IsLeader {
		l.keepFilters(set)
	}
	l.mutex.Unlock()
	// Appends wait for the disk until this ends.
	isComplete, err := set.LoadResidentSections(ctx, iosched.WAL)
	for _, evict := range []func() bool{l.manager.evictFollowerFilters, l.manager.evictIdleFilters} {
		if !isComplete && err == nil && evict() {
			isComplete, err = set.LoadResidentSections(ctx, iosched.WAL)
		}
	}
	if errors.Is(err, keyindex.ErrCorrupt) {
		l.reportDamage(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.filters.isShort = l.state.IsLeader && !isComplete && err == nil
	return err
}

// releaseFilters requires l.mutex.
func (l *Log) releaseFilters() {
	l.filters.loadTime, l.filters.isShort, l.filters.isResident = time.Time{}, false, false
	if set := l.set.Load(); set != nil {
		set.SetResidency(keyindex.NothingResident)
	}
}

// evictIdleFilters frees the filters that no append has needed since its last run, and reports whether that run was due.
func (m *Manager) evictIdleFilters() bool {
	now := time.Now()
	m.mutex.Lock()
	isDue := now.After(m.evictionTime)
	if isDue {
		m.evictionTime = now.Add(filterCheckInterval)
	}
	m.mutex.Unlock()
	if !isDue {
		return false
	}
	for _, l := range m.listLogs() {
		if !l.isUsed.Swap(false) {
			l.mutex.Lock()
			l.releaseFilters()
			l.mutex.Unlock()
		}
	}
	return true
}
