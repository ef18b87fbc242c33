package sequencer

import (
	"fmt"
	"sort"
)

// restoreStepKeys is how many keys one call of Restore or RestoreKeys inserts, which takes about 4 ms.
const restoreStepKeys = 8192

// KeySuffix holds, in offset order, at least those keys from FirstOffset on that are recent in an encoded state.
type KeySuffix struct {
	// FirstOffset is above 0 only for a State that has sequenced the same history at least up to it.
	FirstOffset uint64
	Keys        []Key
}

// RestoreState returns the state that an AppliedState encoded. keys must hold, in offset order, at least
// the keys that were recent in that state; the others are ignored. Empty data is an empty log.
func RestoreState(data []byte, keys []Key) (*State, error) {
	state := &State{}
	if err := state.Restore(data, KeySuffix{Keys: keys}); err != nil {
		return nil, err
	}
	state.restoreAllKeys()
	return state, nil
}

// Restore replaces s with the state that an AppliedState encoded, and keeps the live keys below suffix.FirstOffset. It
// retains suffix.Keys, of which it inserts only the first; see RestoreKeys. An error leaves s unchanged.
func (s *State) Restore(data []byte, suffix KeySuffix) error {
	var restored logState
	if err := restored.decode(data); err != nil {
		return err
	}
	knownOffset := s.NextOffset()
	if suffix.FirstOffset > knownOffset {
		return fmt.Errorf("keys begin at offset=%d, beyond nextOffset=%d", suffix.FirstOffset, knownOffset)
	}
	if suffix.FirstOffset == 0 {
		*s, knownOffset = State{}, 0
	}
	s.logState = restored
	s.keys.expire(&s.logState)
	s.pendingKeys.push(selectKeys(suffix.Keys, knownOffset, s.NextOffset()))
	s.RestoreKeys()
	return nil
}

// RestoreKeys inserts a bounded number of the keys that Restore has left, and reports whether that was the last. An
// event loop calls it until then, because Sequence would insert all the rest at once.
func (s *State) RestoreKeys() (isComplete bool) {
	for range min(s.pendingKeys.count, restoreStepKeys) {
		if key := s.pendingKeys.pop(); s.IsKeyRecent(key) {
			if s.keys.expiredCount > 0 {
				s.keys.expire(&s.logState) // This frees expired keys as fast as new ones arrive.
			} else if s.keys.count == 0 {
				s.keys.reserveIndex(1 + s.pendingKeys.count)
			}
			if !key.HasCreationTime {
				s.keys.limitExpiry(key.TimeSeconds)
			}
			s.keys.insert(key)
		}
	}
	return !s.IsRestoringKeys()
}

// IsRestoringKeys reports whether RestoreKeys has work left.
func (s *State) IsRestoringKeys() bool { return s.pendingKeys.count > 0 }

func (s *State) restoreAllKeys() {
	for s.IsRestoringKeys() {
		s.RestoreKeys()
	}
}

// selectKeys returns the keys with offsets in [low, high).
func selectKeys(keys []Key, low, high uint64) []Key {
	findPosition := func(offset uint64) int {
		return sort.Search(len(keys), func(i int) bool { return keys[i].Offset >= offset })
	}
	return keys[findPosition(low):findPosition(max(low, high))]
}

// keyQueue is a queue of keys that copies none of the slices that it is given.
type keyQueue struct {
	slices [][]Key
	count  int
}

func (q *keyQueue) push(keys []Key) {
	if len(keys) > 0 {
		q.slices = append(q.slices, keys)
		q.count += len(keys)
	}
}

func (q *keyQueue) pop() *Key {
	key := &q.slices[0][0]
	q.count--
	q.slices[0] = q.slices[0][1:]
	if len(q.slices[0]) == 0 {
		q.slices[0] = nil
		q.slices = q.slices[1:]
	}
	return key
}
