package store

// This file keeps, in memory only, the damage that a repair has left.

import "slices"

// DamagedFrameError says where a repair must begin. Cause wraps ErrCorrupt.
type DamagedFrameError struct {
	Start Position
	Cause error
}

func (e *DamagedFrameError) Error() string { return e.Cause.Error() }

func (e *DamagedFrameError) Unwrap() error { return e.Cause }

// RecordDamage notes that the frame at damaged.Start is corrupt, and that verification resumes at damaged.End. The entry
// lasts until Verify accepts that frame or the frame is removed.
func (s *Store) RecordDamage(damaged Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clearDamage(0, s.getStart().Byte)
	s.clearDamage(damaged.Start.Byte, damaged.End.Byte)
	s.damage = slices.Insert(s.damage, s.findDamageIndex(damaged.Start.Byte), damaged)
}

// ListDamage returns, in stream order, the recorded damage that starts within extent and reaches firstOffset.
func (s *Store) ListDamage(extent Extent, firstOffset uint64) (damage []Extent) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, damaged := range s.damage[s.findDamageIndex(extent.Start.Byte):s.findDamageIndex(extent.End.Byte)] {
		if damaged.End.Offset > firstOffset {
			damage = append(damage, damaged)
		}
	}
	return damage
}

// clearDamage removes the entries that start in [fromByte, endByte). It requires mutex.
func (s *Store) clearDamage(fromByte, endByte uint64) {
	if fromByte < endByte {
		s.damage = slices.Delete(s.damage, s.findDamageIndex(fromByte), s.findDamageIndex(endByte))
	}
}

// findDamageIndex returns the number of entries that start before streamByte. It requires mutex.
func (s *Store) findDamageIndex(streamByte uint64) int {
	index, _ := slices.BinarySearchFunc(s.damage, Position{Byte: streamByte},
		func(damaged Extent, target Position) int { return compareBytes(damaged.Start, target) })
	return index
}
