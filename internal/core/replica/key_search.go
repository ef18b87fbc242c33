package replica

// This file gives each keyed append a sequencer.KeySearch before the leader proposes it. An append whose search needs a disk waits in
// the admission queue, so those after it keep their order. One search at a time serves all that wait.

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

// completeKeySearch sets request.keySearch if that needs no disk, and reports whether it suffices for the next proposal.
func (r *Replica) completeKeySearch(request *waitingAppend, payload *sequencer.Payload) (isComplete bool) {
	if !payload.HasKey() {
		return true
	}
	requiredEnd := r.getRequiredKeyEnd()
	if request.keySearch.End >= requiredEnd {
		return true
	}
	if r.keyFiles.host == nil {
		return false
	}
	if searchedEnd, isAbsent := r.keyFiles.host.ProveAbsent(r.state.KeyFloor(), requiredEnd, payload.Key); isAbsent {
		request.keySearch = sequencer.KeySearch{End: searchedEnd}
	} else {
		request.keySearch = r.state.SearchRecentKeys(payload.Key)
	}
	return request.keySearch.End >= requiredEnd
}

// startKeySearch searches the key files for the waiting appends that need it.
func (r *Replica) startKeySearch(now time.Duration) {
	k := &r.keyFiles
	if now < k.searchTime || k.published.Nonce == 0 {
		return
	}
	var hashes []sequencer.KeyHash
	for position := 0; position < r.admission.waiting.length && len(hashes) < maxSearchedKeys; position++ {
		request := r.admission.waiting.get(position)
		var payload sequencer.Payload
		_ = payload.Decode(request.data) // Propose has validated it.
		if !r.completeKeySearch(request, &payload) {
			hashes = append(hashes, payload.Key)
		}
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
	for position := range r.admission.waiting.length {
		request := r.admission.waiting.get(position)
		var payload sequencer.Payload
		_ = payload.Decode(request.data) // Propose has validated it.
		if search := results[payload.Key]; search.End > request.keySearch.End {
			request.keySearch = search
		}
	}
}
