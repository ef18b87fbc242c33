package catalog

// This file decides how a new log succeeds the deleted logs whose offsets its consumers may hold: those of its name, and those of its
// Kafka partition. A created log starts above them. A restored one has its offsets already, and is refused if they are ambiguous.

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
)

// listPredecessorNames returns the names under which a log may have had the name or the Kafka partition of l.
func (l *Log) listPredecessorNames() []string {
	if topic, index := l.Partition(); index == 0 {
		return []string{topic, FormatPartitionName(topic, 0)}
	}
	return []string{l.Name}
}

// findUnusedOffset returns an offset above all that the predecessors of log may have used.
func (s *State) findUnusedOffset(log *Log) (offset uint64) {
	for _, name := range log.listPredecessorNames() {
		offset = max(offset, s.usedOffsets.findFirstOffset(name))
	}
	return offset
}

// hasDeletedSuccessor reports whether another deleted log with the name or the Kafka partition of log has begun at firstOffset, which
// its consumers hold even if it had no record.
func (s *State) hasDeletedSuccessor(log *Log, firstOffset uint64) bool {
	return slices.ContainsFunc(log.listPredecessorNames(), func(name string) bool {
		used := s.usedOffsets.findName(name)
		return used.logID != 0 && used.logID != log.ID && used.firstOffset >= firstOffset
	})
}

// succeedPredecessors completes log, which a delta creates without an Origin.
func (s *State) succeedPredecessors(log *Log) {
	if s.ClusterVersion() < ids.ClusterVersion5 {
		log.FirstOffset = max(log.FirstOffset, s.usedOffsets.findFirstOffset(log.Name))
		return
	}
	log.FirstOffset = max(log.FirstOffset, s.findUnusedOffset(log))
	log.HistoryShift = s.chooseHistoryShift(log)
}

// hashSource identifies the log of which o is a copy.
func (o *Origin) hashSource() uint64 {
	return xxh3.HashString(fmt.Sprintf("%s/%d", o.ClusterID, o.LogID))
}

// CheckRestoredOffsets returns an ErrPrecondition if the records of source, restored as log, would have offsets that a deleted
// predecessor of log may have used for others.
func (s *State) CheckRestoredOffsets(log *Log, source *RestoreSource) error {
	if source.Origin == nil || IsInternalLog(log.Name) {
		return nil
	}
	// All logs of a name have avoided each other's offsets.
	if log.Name == source.Log.Name && (source.IsDeleted || source.Origin.ClusterID == s.ClusterID) {
		return nil
	}
	for _, name := range log.listPredecessorNames() {
		used := s.usedOffsets.findName(name)
		switch {
		case used.firstOffset <= source.Log.FirstOffset:
		case used.sourceHash == 0 && source.NextOffset < used.lowestOffset:
		case used.sourceHash == source.Origin.hashSource() && source.NextOffset <= used.lowestOffset:
		default:
			return fmt.Errorf("%w: the records of log %q have offsets that a deleted log %q has used, so its consumers would skip them; "+
				"give the log another name with --as", ErrPrecondition, source.Log.Name, name)
		}
	}
	return nil
}

// describeSuccession completes added, the entry for the deletion of log, from former, the earlier entry of that name.
func describeSuccession(added *deletedName, former deletedName, log *Log) {
	added.logID = log.ID
	added.nextHistory = log.computeNextHistory()
	added.lowestOffset = log.FirstOffset
	if former.firstOffset > 0 {
		added.sourceHash = former.sourceHash
	}
	if log.Origin != nil && (added.sourceHash == 0 || added.sourceHash == log.Origin.hashSource()) {
		added.sourceHash = log.Origin.hashSource()
		added.lowestOffset = log.findRestore().ResumeOffset
	}
	if former.firstOffset > 0 {
		added.lowestOffset = min(added.lowestOffset, former.lowestOffset)
	}
}
