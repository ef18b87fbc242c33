package replica

// This file gives each keyed append a sequencer.KeySearch before the leader proposes it. An append whose search needs a disk waits in
// the admission queue, so its producer's later ones keep their order. One search at a time serves all that wait.

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

const (
	// maxSearchedKeys bounds one search, so that its result is not late for the first of its appends.
	maxSearchedKeys = 128
	// searchRetryDelay follows a search that has failed.
	searchRetryDelay = 50 * time.Millisecond
)

var refuseKeySearch = refusal{code: CodeBusy, cause: CauseKeySearch, canWait: true}

// completeKeySearch completes the searches of request as far as that needs no disk, and reports whether they suffice for the next proposal.
// It adds the hashes that need a disk to pending, unless that is nil.
func (r *Replica) completeKeySearch(request *waitingAppend, pending *[]sequencer.KeyHash) (isComplete bool) {
	legacy := &request.legacyKey
	if legacy.currentHash == (sequencer.KeyHash{}) {
		return true
	}
	isComplete = r.searchMemory(legacy.currentHash, &request.keySearch, pending)
	if !r.needsLegacySearch(request) {
		return isComplete
	}
	// The sequencer does not look for this hash among the recent keys.
	if recent := r.state.SearchRecentKeys(legacy.hash); recent.End > 0 {
		legacy.search = recent
	}
	return r.searchMemory(legacy.hash, &legacy.search, pending) && isComplete && !r.state.IsRestoringKeys()
}

// searchMemory is completeKeySearch for one hash.
func (r *Replica) searchMemory(hash sequencer.KeyHash, search *sequencer.KeySearch, pending *[]sequencer.KeyHash) (isComplete bool) {
	requiredEnd := r.getRequiredKeyEnd()
	if search.End >= requiredEnd || r.keyFiles.host == nil {
		return search.End >= requiredEnd
	}
	if searchedEnd, isAbsent := r.keyFiles.host.ProveAbsent(r.state.KeyFloor(), requiredEnd, hash); isAbsent {
		*search = sequencer.KeySearch{End: searchedEnd}
	} else {
		*search = r.state.SearchRecentKeys(hash)
	}
	if search.End < requiredEnd && pending != nil {
		*pending = append(*pending, hash)
	}
	return search.End >= requiredEnd
}

// startKeySearch searches the key files for the waiting appends that need it.
func (r *Replica) startKeySearch(now time.Duration) {
	k := &r.keyFiles
	if now < k.searchTime || k.published.Nonce == 0 {
		return
	}
	var hashes []sequencer.KeyHash
	for position := 0; position < r.admission.waiting.length && len(hashes) < maxSearchedKeys; position++ {
		r.completeKeySearch(r.admission.waiting.get(position), &hashes)
	}
	if len(hashes) > 0 {
		k.searchTime = NoDeadline
		k.host.Search(r.state.KeyFloor(), r.getRequiredKeyEnd(), hashes)
	}
}

// OnKeysSearched answers KeyFiles.Search with the result for each of its hashes, or with nil if it has failed.
func (r *Replica) OnKeysSearched(results map[sequencer.KeyHash]sequencer.KeySearch) {
	r.keyFiles.searchTime = 0
	if results == nil {
		r.keyFiles.searchTime = r.host.Now() + searchRetryDelay
		return
	}
	takeResult := func(hash sequencer.KeyHash, search *sequencer.KeySearch) {
		if result := results[hash]; result.End > search.End {
			*search = result
		}
	}
	for position := range r.admission.waiting.length {
		request := r.admission.waiting.get(position)
		takeResult(request.legacyKey.currentHash, &request.keySearch)
		takeResult(request.legacyKey.hash, &request.legacyKey.search)
	}
}

// admitBehindKeySearch lets the appends of other producers pass a first one whose search is slow or has failed. It scans the queue at
// most once per admissionPollInterval. Appends without a producer count as those of one, because they may share a stream.
func (r *Replica) admitBehindKeySearch(now time.Duration) {
	k, waiting := &r.keyFiles, &r.admission.waiting
	if now < max(k.passTime, waiting.get(0).arrivalTime+admissionPollInterval) {
		return
	}
	k.passTime = now + admissionPollInterval
	isBlocked := map[uint64]bool{}
	// After any other refusal, the rest keeps its order.
	canPass := true
	waiting.removeFunc(func(request *waitingAppend) bool {
		var payload sequencer.Payload
		_ = payload.Decode(request.data) // Propose has validated it.
		isOrdered := payload.Producer.ID != 0 || payload.Command == sequencer.CommandAppend
		if !canPass || (isOrdered && isBlocked[payload.Producer.ID]) {
			return false
		}
		refused := r.tryPropose(now, request, &payload)
		if refused.code == CodeOK {
			r.releaseWaiting(request)
			return true
		}
		isBlocked[payload.Producer.ID] = true
		canPass = refused == refuseKeySearch || !refused.canWait
		return false
	})
}
