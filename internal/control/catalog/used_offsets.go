package catalog

// This file keeps the offsets of a log name from being used twice; see journal/offset-reuse.md.

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// skippedOffsets is more than a log can have used unnoticed: three years of a million records per second.
	skippedOffsets = 100_000_000_000_000
	// skipUnit is the resolution of a skip. It keeps the first offsets after one readable.
	skipUnit = 100_000_000
	// maxFirstOffset leaves room below 2^63, because Kafka's offsets are signed.
	maxFirstOffset = 1 << 62

	// maxRecentNames is the number of deleted names whose offsets are kept separately.
	maxRecentNames = 1 << 14
	// These two define a stored Bloom filter. Its false positive rate is 0.04% at 100,000 names, and 1% at 210,000.
	nameFilterBytes     = 256 << 10
	nameFilterHashCount = 5
)

// skipOffsets returns an offset beyond all that a log can have used since it ended at offset. seed separates the results
// of histories that do not know each other.
func skipOffsets(offset, seed uint64) uint64 {
	return (offset+skippedOffsets)/skipUnit*skipUnit + seed%(1<<nonceRandomBits)*skipUnit
}

// MinOffset returns the lowest offset that a new record of the log may get.
func (l *Log) MinOffset() uint64 {
	offset := l.FirstOffset
	for _, recovery := range l.Recoveries {
		offset = max(offset, recovery.ResumeOffset)
	}
	return offset
}

// IsFormerOffset reports whether offset belongs to a deleted log of the same name. Offset 0 is the start of every log.
func (l *Log) IsFormerOffset(offset uint64) bool { return 0 < offset && offset < l.FirstOffset }

// ResolveStartOffset returns 0 if offset is FirstOffset and a recovery has found the log without records, and otherwise offset. A
// consumer at FirstOffset has read no record, although that offset then lies among those that the recovery has skipped.
func (l *Log) ResolveStartOffset(offset uint64) uint64 {
	if offset == l.FirstOffset && slices.ContainsFunc(l.Recoveries, func(recovery Recovery) bool { return recovery.Offset < offset }) {
		return 0
	}
	return offset
}

// ChooseResumeOffset returns the ResumeOffset of recovery, which is about to be recorded for log.
func (s *State) ChooseResumeOffset(log *Log, recovery Recovery) uint64 {
	if s.ClusterVersion() < ids.ClusterVersion4 {
		return 0
	}
	return skipOffsets(max(recovery.Offset, log.MinOffset()), recovery.Nonce)
}

// CheckNameReuse returns an ErrPrecondition if a new log called name cannot avoid the offsets of its predecessors.
func (s *State) CheckNameReuse(name string) error {
	isDeleted := func(tombstone Tombstone) bool { return tombstone.Name == name }
	if s.ClusterVersion() < ids.ClusterVersion4 && slices.ContainsFunc(s.tombstones, isDeleted) {
		return fmt.Errorf("%w: a new log %q would repeat the offsets of the deleted one; "+
			"upgrade or decommission the nodes that run v0.3.0, or choose another name", ErrPrecondition, name)
	}
	if offset := s.usedOffsets.findFirstOffset(name); offset > maxFirstOffset {
		return fmt.Errorf("%w: log %q would start at offset %d, the limit is %d; choose another name",
			ErrPrecondition, name, offset, uint64(maxFirstOffset))
	}
	return nil
}

// usedOffsets maps a log name to an offset that is above all that its deleted logs have used, or to 0. Its size is
// bounded, so beyond maxRecentNames the result may be higher than necessary, but never lower. Its slices are immutable.
type usedOffsets struct {
	// recentNames is ordered by the time of the last deletion.
	recentNames []deletedName
	// filter is empty, or a Bloom filter of the names that were evicted from recentNames. filterOffset is their maximum.
	filter       []byte
	filterOffset uint64
	// commonOffset applies to every name, because a recovery of the catalog may have lost logs of any name.
	commonOffset uint64
}

type deletedName struct {
	hash, firstOffset uint64
	// logID is that of the last deleted log of the name, or 0 if a cluster version below 5 has deleted it.
	logID ids.LogID
	// Below lowestOffset, the logs of the name have had no records but those of the restored log with sourceHash, if that is not 0.
	// Both are 0 if that is unknown.
	lowestOffset, sourceHash uint64
	// nextHistory is the lowest Log.ComputeHistoryNumber for a successor.
	nextHistory uint32
}

func listFilterBits(hash uint64) (bits [nameFilterHashCount]uint32) {
	for index := range bits {
		bits[index] = (uint32(hash) + uint32(index)*uint32(hash>>32|1)) % (8 * nameFilterBytes)
	}
	return bits
}

// findName returns what is known of the deleted logs called name, without commonOffset.
func (u *usedOffsets) findName(name string) deletedName {
	hash := xxh3.HashString(name)
	if index := slices.IndexFunc(u.recentNames, func(entry deletedName) bool { return entry.hash == hash }); index >= 0 {
		return u.recentNames[index]
	}
	for _, bit := range listFilterBits(hash) {
		if len(u.filter) != nameFilterBytes || u.filter[bit/8]&(1<<(bit%8)) == 0 {
			return deletedName{}
		}
	}
	return deletedName{firstOffset: u.filterOffset}
}

func (u *usedOffsets) findFirstOffset(name string) uint64 {
	return max(u.commonOffset, u.findName(name).firstOffset)
}

func (u *usedOffsets) addName(name string, firstOffset uint64) {
	added := deletedName{hash: xxh3.HashString(name), firstOffset: max(firstOffset, u.findFirstOffset(name))}
	names := append(make([]deletedName, 0, len(u.recentNames)+1), u.recentNames...)
	u.recentNames = append(slices.DeleteFunc(names, func(entry deletedName) bool { return entry.hash == added.hash }), added)
	if len(u.recentNames) <= maxRecentNames {
		return
	}
	// Each eviction copies the filter, so it takes many names.
	const evictedCount = maxRecentNames / 8
	filter := make([]byte, nameFilterBytes)
	copy(filter, u.filter)
	for _, entry := range u.recentNames[:evictedCount] {
		if entry.firstOffset == 0 {
			continue // Its logs have had no record.
		}
		u.filterOffset = max(u.filterOffset, entry.firstOffset)
		for _, bit := range listFilterBits(entry.hash) {
			filter[bit/8] |= 1 << (bit % 8)
		}
	}
	u.filter = filter
	u.recentNames = u.recentNames[evictedCount:]
}

// recordDeletion notes the offsets of log, which delta deletes.
func (s *State) recordDeletion(log *Log, delta *Delta) {
	if log == nil || s.ClusterVersion() < ids.ClusterVersion4 {
		return
	}
	former := s.usedOffsets.findName(log.Name)
	switch endOffset, isKnown := delta.EndOffsets[uint64(log.ID)]; {
	case !isKnown:
		s.usedOffsets.addName(log.Name, skipOffsets(log.MinOffset(), uint64(log.ID)))
	case endOffset == log.FirstOffset && s.ClusterVersion() >= ids.ClusterVersion5:
		// The log has had no record, so its consumers may continue with the next record of that offset.
		s.usedOffsets.addName(log.Name, endOffset)
	case endOffset > 0:
		// A consumer that has read every record holds endOffset itself.
		s.usedOffsets.addName(log.Name, endOffset+1)
	}
	if names := s.usedOffsets.recentNames; s.ClusterVersion() >= ids.ClusterVersion5 {
		describeSuccession(&names[len(names)-1], former, log) // addName has copied the slice.
	}
}

// FindLastDeletedLog returns the ID of the last deleted log called name, or 0 if s has not recorded it.
func (s *State) FindLastDeletedLog(name string) ids.LogID { return s.usedOffsets.findName(name).logID }

// recordEarlierDeletions notes the names that tombstones have kept until cluster version 4.
func (s *State) recordEarlierDeletions() {
	for _, tombstone := range s.tombstones {
		s.usedOffsets.addName(tombstone.Name, skippedOffsets)
	}
	s.tombstones = slices.DeleteFunc(slices.Clone(s.tombstones), func(tombstone Tombstone) bool { return tombstone.ID == 0 })
}

// skipLostOffsets makes every later log start beyond the offsets of the history that recovery replaces.
func (s *State) skipLostOffsets(recovery Recovery, logs []*Log) {
	if s.ClusterVersion() < ids.ClusterVersion4 {
		return
	}
	offset := max(s.usedOffsets.commonOffset, s.usedOffsets.filterOffset)
	for _, entry := range s.usedOffsets.recentNames {
		offset = max(offset, entry.firstOffset)
	}
	for _, log := range logs {
		offset = max(offset, log.MinOffset())
	}
	// That history may itself have skipped offsets.
	s.usedOffsets.commonOffset = skipOffsets(offset+2*skippedOffsets, recovery.Nonce)
}

// toMessage returns nil for the zero value, so that the encoding below cluster version 4 is that of v0.3.0.
func (u *usedOffsets) toMessage() *catalogv1.UsedOffsets {
	if len(u.recentNames) == 0 && u.commonOffset == 0 {
		return nil
	}
	message := &catalogv1.UsedOffsets{Filter: u.filter, FilterOffset: u.filterOffset, CommonOffset: u.commonOffset}
	message.RecentNames = convertAll(u.recentNames, func(entry deletedName) *catalogv1.DeletedName {
		return &catalogv1.DeletedName{
			Hash: entry.hash, FirstOffset: entry.firstOffset, LogId: uint64(entry.logID),
			LowestOffset: entry.lowestOffset, SourceHash: entry.sourceHash, NextHistory: entry.nextHistory,
		}
	})
	return message
}

func parseUsedOffsets(message *catalogv1.UsedOffsets) usedOffsets {
	return usedOffsets{
		recentNames: convertAll(message.GetRecentNames(), func(entry *catalogv1.DeletedName) deletedName {
			return deletedName{
				hash: entry.Hash, firstOffset: entry.FirstOffset, logID: ids.LogID(entry.LogId),
				lowestOffset: entry.LowestOffset, sourceHash: entry.SourceHash, nextHistory: entry.NextHistory,
			}
		}),
		filter: message.GetFilter(), filterOffset: message.GetFilterOffset(), commonOffset: message.GetCommonOffset(),
	}
}
