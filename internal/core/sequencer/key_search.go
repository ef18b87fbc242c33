package sequencer

// This file carries a leader's search of its key files in the entry of an append, so that no replica reads a disk to sequence it.

import "encoding/binary"

// The trailer follows the records: the match's payloadHash u64, offset u64 and time u32 as in a Key, and then end u64.
const (
	keySearchBytes = 8
	keyMatchBytes  = EncodedKeyBytes - len(KeyHash{})
	// KeySearchCapacityBytes is the spare capacity with which AttachKeySearch copies no payload unless there is a match.
	KeySearchCapacityBytes = keySearchBytes
)

// KeySearch is the result of a search for an append's idempotency key among the offsets from KeyFloor to End.
type KeySearch struct {
	End uint64
	// Match is the key with the highest offset, or the zero value. It may have expired.
	Match Key
}

// SizeBytes returns what AttachKeySearch adds to a payload.
func (k *KeySearch) SizeBytes() int {
	switch {
	case k.End == 0:
		return 0
	case k.Match == Key{}:
		return keySearchBytes
	default:
		return keySearchBytes + keyMatchBytes
	}
}

// AttachKeySearch returns the keyed append in data with search, unless that is the zero value. It modifies data, and must follow Stamp.
func AttachKeySearch(data []byte, search *KeySearch) []byte {
	if search.End == 0 {
		return data
	}
	if search.Match != (Key{}) {
		var encoded encodedKey
		data = append(setFlag(data, flagKeyMatch), AppendKey(encoded[:0], &search.Match)[len(KeyHash{}):]...)
	}
	return binary.LittleEndian.AppendUint64(setFlag(data, flagKeySearch), search.End)
}

// DetachKeySearch restores the argument of AttachKeySearch.
func DetachKeySearch(data []byte) {
	binary.LittleEndian.PutUint16(data[2:], binary.LittleEndian.Uint16(data[2:])&^(flagKeySearch|flagKeyMatch))
	setFlag(data, 0)
}

func getKeySearchBytes(flags uint16) int {
	return int(flags/flagKeySearch&1)*keySearchBytes + int(flags/flagKeyMatch&1)*keyMatchBytes
}

// getKeySearch returns the zero value for a payload without a search.
func (p *Payload) getKeySearch() (search KeySearch) {
	if len(p.keySearch) < keySearchBytes {
		return search
	}
	if len(p.keySearch) == keyMatchBytes+keySearchBytes {
		var encoded encodedKey
		copy(encoded[copy(encoded[:], p.Key[:]):], p.keySearch)
		search.Match = encoded.decode()
	}
	if len(p.keySearch) != keyMatchBytes {
		search.End = binary.LittleEndian.Uint64(p.keySearch[len(p.keySearch)-keySearchBytes:])
	}
	return search
}

// lacksKeySearch reports whether the key of payload may be in a key file that its leader has not searched.
func (s *logState) lacksKeySearch(payload *Payload) bool {
	return payload.HasKey() && s.HasFiledKeys() && payload.getKeySearch().End < s.keyFiles.recentFloor
}

// findKey returns the live key of payload. The key in s is newer than that of the search.
func (s *State) findKey(payload *Payload) (key Key, found bool) {
	if key, found := s.keys.find(payload.Key); found || len(payload.keySearch) <= keySearchBytes {
		return key, found
	}
	key = payload.getKeySearch().Match
	return key, s.IsKeyLive(&key)
}

// SearchRecentKeys returns a complete search for hash if s holds that key, and otherwise the zero value.
func (s *State) SearchRecentKeys(hash KeyHash) KeySearch {
	if key, found := s.keys.find(hash); found && !s.IsRestoringKeys() {
		return KeySearch{End: s.end.offset, Match: key}
	}
	return KeySearch{}
}
