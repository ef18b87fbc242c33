package tails

// The promises that Search checks.
const (
	ViolationLog      = "a committed entry is contradicted"
	ViolationLoss     = "no voter or listed holder has a committed range"
	ViolationMinority = "a committed range is on a minority of the voters, apart from their unrepaired faults"
	ViolationDeletion = "a deletion leaves fewer copies than voters, apart from unrepaired faults"
)

// findViolation returns the promise that the step from previous to next has broken, or "".
func findViolation(previous, next *state, onlyViolation string) string {
	isBroken := func(violation string, isKept bool) bool {
		return !isKept && (onlyViolation == "" || onlyViolation == violation)
	}
	if isBroken(ViolationLog, next.committed.hasPrefix(&previous.committed)) {
		return ViolationLog
	}
	if !next.isRangeCommitted() {
		return ""
	}
	c := next.committed.computeConfiguration()
	copies := next.selectWithCommittedRange(next.copies)
	if isBroken(ViolationLoss, copies&(c.getMembers()|c.holders) != 0) {
		return ViolationLoss
	}
	counted := copies | next.lostCopies
	// The outgoing voters alone have the ranges from before the joint entry. The new ones alone can commit a range once
	// the entry that leaves is appended.
	if isBroken(ViolationMinority, counted.isMajorityOf(c.voters) || counted.isMajorityOf(c.outgoing)) {
		return ViolationMinority
	}
	// An earlier leader may overwrite a copy that no commit has counted, which also removes the range's index.
	deleted := next.selectWithCommittedRange(previous.selectWithCommittedRange(previous.copies)) &^ counted
	wasVoterOfRange := previous.isRangeCommitted() && deleted != 0 && deleted&next.listVotersSinceRange() != 0
	if isBroken(ViolationDeletion, !wasVoterOfRange || counted.count() >= voterCount) {
		return ViolationDeletion
	}
	return ""
}

// listVotersSinceRange returns the replicas that have been voters at or after the index of the committed range.
func (s *state) listVotersSinceRange() (voters replicaSet) {
	for length := s.committed.findLast(kindRange); length <= s.committed.length; length++ {
		prefix := s.committed.getPrefix(length)
		voters |= prefix.computeConfiguration().getMembers()
	}
	return voters
}
