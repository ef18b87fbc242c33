package replica

// This file chooses between the two hashes of an idempotency key. An entry has sequencer.HashLegacyKey before the log's upgrade entry, as
// v0.3.0 expects, and sequencer.HashKey after it. While a key from before that entry may be live, the leader also searches for the legacy
// hash, and passes a match like one from a key file. No such key is added after the upgrade entry, so that result cannot become stale.

import "github.com/saltmarsh/weir/internal/core/sequencer"

// legacyKey is the state of an append's search for its legacy hash.
type legacyKey struct {
	// hash is zero for an append that has only the hash in its payload, which is then used as it is.
	hash sequencer.KeyHash
	// currentHash is the one with which the payload has arrived.
	currentHash sequencer.KeyHash
	search      sequencer.KeySearch
}

// hasSequencedEarlierTerms reports whether the state of a leader has all entries of its predecessors.
func (r *Replica) hasSequencedEarlierTerms() bool {
	return r.sequencedIndex >= r.maintenance.termStartIndex && !r.state.IsRestoringKeys()
}

// selectKeyHash puts the hash into the payload of request that its position in the log requires. It must follow proposeSettings.
// It reports false until the leader knows that position, and all keys from before the upgrade entry.
func (r *Replica) selectKeyHash(request *waitingAppend, payload *sequencer.Payload) (isSelected bool) {
	legacy := &request.legacyKey
	if legacy.hash == (sequencer.KeyHash{}) {
		return true
	}
	m := &r.maintenance
	switch isUpgrading := r.sequencedIndex < m.settingsIndex; {
	case r.state.IsUpgraded():
		payload.SetKey(request.data, legacy.currentHash)
	case !r.hasSequencedEarlierTerms(), isUpgrading && (r.state.KeyCount() > 0 || r.sequencedIndex < m.legacyKeyIndex):
		return false
	case isUpgrading:
		payload.SetKey(request.data, legacy.currentHash)
	default:
		payload.SetKey(request.data, legacy.hash)
		m.legacyKeyIndex = r.core.LastIndex() + 1
	}
	return true
}

// needsLegacySearch reports whether the key of request may have been stored under its legacy hash before the upgrade entry.
func (r *Replica) needsLegacySearch(request *waitingAppend) bool {
	return request.legacyKey.hash != sequencer.KeyHash{} && r.state.MayHaveLegacyKeys()
}

// getKeySearch returns what the entry of request gets, once completeKeySearch has succeeded.
func (r *Replica) getKeySearch(request *waitingAppend) sequencer.KeySearch {
	search, match := request.keySearch, request.legacyKey.search.Match
	if search.Match == (sequencer.Key{}) && match != (sequencer.Key{}) && !match.HasCreationTime {
		search.End, search.Match = max(search.End, 1), match // A search that ends at 0 is not attached.
	}
	return search
}
