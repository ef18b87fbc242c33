package keyfiles

// This file answers a leader's searches, and keeps its filters in memory. A follower has none; journal/key-files.md compares that.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

const (
	// peerSearchDelay is the time after which a search also asks the other replicas, so that a slow disk costs no deadline.
	peerSearchDelay = 50 * time.Millisecond
	// searchTimeout ends a search that nobody answers. The replica then begins another, with the appends that still wait.
	searchTimeout = 2 * time.Second
	// filterCheckInterval spaces the loads of a log's filters, and the evictions of those that were not used in between.
	filterCheckInterval = 10 * time.Second
)

type filterState struct {
	loadJob job
	// loadTime is the earliest time of the next load, or zero while the log keeps no filters.
	loadTime time.Time
	// isShort means that the budget has not admitted all filters.
	isShort bool
}

type searchResults = map[sequencer.KeyHash]sequencer.KeySearch

// ProveAbsent implements replica.KeyFiles.
func (l *Log) ProveAbsent(start, end uint64, hash sequencer.KeyHash) (searchedEnd uint64, isAbsent bool) {
	set := l.set.Load()
	if set == nil {
		return 0, false
	}
	if !l.isUsed.Load() {
		l.isUsed.Store(true)
	}
	return set.ProveAbsent(keyindex.Range{Start: start, End: end}, hash)
}

// Search implements replica.KeyFiles. The first search of a term also loads the filters, so an idle log has none.
func (l *Log) Search(start, end uint64, hashes []sequencer.KeyHash) {
	l.manager.searchedKeyCount.Add(int64(len(hashes)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); now.After(l.filters.loadTime) {
		l.filters.loadTime = now.Add(filterCheckInterval)
		l.requestJob(&l.filters.loadJob, "load filters", l.manager.loadSlots, l.loadFilters)
	}
	l.startGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, searchTimeout)
		defer cancel()
		results := l.searchReplicas(ctx, keyindex.Range{Start: start, End: end}, hashes)
		l.host.PostAndWake(func(r *replica.Replica) { r.OnKeysSearched(results) })
	})
}

// searchReplicas returns the first answer of the local files and the peers, or nil. The local search may hang in a read.
func (l *Log) searchReplicas(ctx context.Context, required keyindex.Range, hashes []sequencer.KeyHash) searchResults {
	isDiskSlow := &l.manager.isDiskSlow
	localAnswer, peerAnswer := make(chan searchResults, 1), make(chan searchResults, 1)
	l.jobs.Go(func() {
		startTime := time.Now()
		results, err := l.searchFiles(ctx, required, hashes)
		if err == nil && time.Since(startTime) < peerSearchDelay {
			isDiskSlow.Store(false)
		}
		localAnswer <- results
	})
	startPeerSearch := sync.OnceFunc(func() { l.jobs.Go(func() { peerAnswer <- l.searchPeers(ctx, required, hashes) }) })
	if isDiskSlow.Load() {
		startPeerSearch()
	}
	delay := time.NewTimer(peerSearchDelay)
	defer delay.Stop()
	var results searchResults
	for pendingCount := 2; results == nil && pendingCount > 0; {
		select {
		case results = <-localAnswer:
			delay.Stop()
			pendingCount--
		case results = <-peerAnswer:
			pendingCount--
		case <-delay.C:
			isDiskSlow.Store(true)
		case <-ctx.Done():
			return nil
		}
		if results == nil {
			startPeerSearch()
		}
	}
	return results
}

func (l *Log) searchFiles(ctx context.Context, required keyindex.Range, hashes []sequencer.KeyHash) (searchResults, error) {
	if err := l.manager.searchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.manager.searchSlots.Release(1)
	set, err := l.openSet(ctx, l.getState().Nonce)
	if err != nil {
		return nil, err
	}
	formerEnd := set.GetCoveredEnd(required.Start)
	keys, searchedEnd, err := set.Lookup(ctx, required, hashes)
	if errors.Is(err, keyindex.ErrCorrupt) && set.GetCoveredEnd(required.Start) < formerEnd {
		l.reportDamage(err)
	} else if set.GetCoveredEnd(required.Start) < formerEnd {
		l.reportChange()
	}
	if err != nil {
		return nil, err
	}
	return buildResults(hashes, keys, searchedEnd), nil
}

func buildResults(hashes []sequencer.KeyHash, keys []sequencer.Key, searchedEnd uint64) searchResults {
	results := make(searchResults, len(hashes))
	for index, hash := range hashes {
		results[hash] = sequencer.KeySearch{End: searchedEnd, Match: keys[index]}
	}
	return results
}

func (l *Log) loadFilters(ctx context.Context, _ int) error {
	set, err := l.openSet(ctx, l.getState().Nonce)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	if l.state.IsLeader {
		set.SetResidency(keyindex.FiltersResident)
	}
	l.mutex.Unlock()
	// Appends wait for the disk until this ends.
	isComplete, err := set.LoadResidentSections(ctx, iosched.WAL)
	if !isComplete && err == nil && l.manager.evictIdleFilters() {
		isComplete, err = set.LoadResidentSections(ctx, iosched.WAL)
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
	l.filters.loadTime, l.filters.isShort = time.Time{}, false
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
