package keyfiles

// This file answers a leader's searches.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

const (
	// peerSearchDelay is the time after which a search also asks the other replicas, so that a slow disk costs no deadline.
	peerSearchDelay = 50 * time.Millisecond
	// searchTimeout ends a search that nobody answers. The replica then begins another, with the appends that still wait.
	searchTimeout = 2 * time.Second
)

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

// Search implements replica.KeyFiles. It also loads the filters that are not in memory, so an idle log needs none.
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
