package tails

// Defect is one deviation from the rules. The search must find a violation for each.
type Defect string

const (
	// NoDefect is the rules themselves.
	NoDefect Defect = ""

	ChangeWithoutHistory Defect = "the voters change whoever has the range"
	CountAtEarlierIndex  Defect = "the copies are counted up to an index before the commit index"
	CountEarlierTerms    Defect = "a copy counts although its replica has not followed this leader"
	CountRemovedHolders  Defect = "a removed holder counts as a voter's copy"
	TailDropsEntries     Defect = "a tail replaces acknowledged entries"
	TailEndsRestriction  Defect = "a tail ends a rolled-back replica's restriction"
	ReleaseAfterMajority Defect = "a holder is released once a majority has the range"
	DeleteOnRemoval      Defect = "a removed replica deletes its copy without a release"
	ReturnAfterRelease   Defect = "a released replica becomes a voter again"
)

// getReportedCopies returns the replicas that may have told the leader with log that they have every range up to index.
// A replica that has not reached that leader's term could still let an earlier leader overwrite its copy.
func (d Defect) getReportedCopies(s *state, log *entryLog, index uint8) replicaSet {
	if rangeIndex := log.findLast(kindRange); rangeIndex == 0 || rangeIndex > index {
		return ^replicaSet(0)
	}
	copies := s.selectWithCommittedRange(s.copies)
	for replicaIndex, reporter := range s.replicas {
		if reporter.term < log.getLastTerm() && d != CountEarlierTerms {
			copies &^= newReplicaSet(replicaIndex)
		}
	}
	return copies | s.lostCopies
}

// canEnterJoint reports whether the leader with log may begin a change to voters. Leaving needs no condition: whatever
// commits after the joint entry is appended needs acknowledgements from the new voters, and a tail passes only committed entries.
func (d Defect) canEnterJoint(s *state, log *entryLog, voters replicaSet) bool {
	c := log.computeConfiguration()
	if voters&c.released != 0 && d != ReturnAfterRelease {
		return false
	}
	copies := d.getReportedCopies(s, log, s.committed.length)
	switch d {
	case ChangeWithoutHistory:
		return true
	case CountAtEarlierIndex:
		return d.getReportedCopies(s, log, max(s.committed.length, 1)-1).isMajorityOf(voters)
	case CountRemovedHolders:
		return (copies & (voters | c.voters | c.holders)).count() > voterCount/2
	default:
		return copies.isMajorityOf(voters)
	}
}

// canRelease reports whether the leader with log may permit the holders to delete their copies.
func (d Defect) canRelease(s *state, log *entryLog) bool {
	c := log.computeConfiguration()
	copies := d.getReportedCopies(s, log, log.findLast(kindLeave))
	return c.voters&^copies == 0 || (copies.isMajorityOf(c.voters) && d == ReleaseAfterMajority)
}

// canDelete reports whether the replica at index may delete its copy, by what its own log says.
func (d Defect) canDelete(s *state, index int) bool {
	log := &s.replicas[index].log
	c := log.computeConfiguration()
	prefix := log.getPrefix(c.index)
	if !s.committed.hasPrefix(&prefix) {
		return false
	}
	return c.released.contains(index) || (c.holders.contains(index) && d == DeleteOnRemoval)
}

// installTail gives the replica at index the committed log tail without its records.
func (d Defect) installTail(s *state, index int, tail entryLog) {
	s.replaceLog(index, tail)
	if d == TailDropsEntries {
		s.copies &^= newReplicaSet(index)
	}
}

// canEndRestriction reports whether the restricted replica at index, which has the log of the newest leader, may vote again.
func (d Defect) canEndRestriction(s *state, index int) bool {
	return s.copies.contains(index) || s.replicas[index].log.findLast(kindRange) == 0 || d == TailEndsRestriction
}
