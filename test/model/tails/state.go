package tails

import "math/bits"

const (
	maxReplicaCount = 5
	maxLogLength    = 10
	voterCount      = 3
	// replicaNames has the three first voters, and then the replicas that can be lent.
	replicaNames = "ABCLM"
)

// replicaSet has one bit for each replica's index.
type replicaSet uint8

const firstVoters replicaSet = 1<<voterCount - 1

func newReplicaSet(index int) replicaSet { return 1 << index }

func (s replicaSet) contains(index int) bool { return s&newReplicaSet(index) != 0 }

func (s replicaSet) count() int { return bits.OnesCount8(uint8(s)) }

func (s replicaSet) isMajorityOf(voters replicaSet) bool {
	return (s & voters).count() > voters.count()/2
}

func (s replicaSet) String() string {
	var names []byte
	for index := range maxReplicaCount {
		if s.contains(index) {
			names = append(names, replicaNames[index])
		}
	}
	return string(names)
}

type entryKind uint8

const (
	// kindEmpty is the first entry of a term.
	kindEmpty entryKind = iota
	// kindRange holds the records.
	kindRange
	// kindJoint begins a change to the voters in entry.replicas, and kindLeave completes it.
	kindJoint
	kindLeave
	// kindRelease permits the removed replicas in entry.replicas to delete their copies.
	kindRelease
)

type entry struct {
	term     uint8
	kind     entryKind
	replicas replicaSet
}

// entryLog has zero values from length on, so that equal logs compare equal.
type entryLog struct {
	entries [maxLogLength]entry
	length  uint8
}

func (l entryLog) getPrefix(length uint8) entryLog {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l *entryLog) hasPrefix(prefix *entryLog) bool {
	return prefix.length <= l.length && l.getPrefix(prefix.length) == *prefix
}

func (l *entryLog) getLastTerm() uint8 {
	if l.length == 0 {
		return 0
	}
	return l.entries[l.length-1].term
}

func (l *entryLog) isAtLeast(other *entryLog) bool {
	if l.getLastTerm() != other.getLastTerm() {
		return l.getLastTerm() > other.getLastTerm()
	}
	return l.length >= other.length
}

// findLast returns the index, from 1, of the last entry of kind, or 0.
func (l *entryLog) findLast(kind entryKind) uint8 {
	for index := l.length; index > 0; index-- {
		if l.entries[index-1].kind == kind {
			return index
		}
	}
	return 0
}

// configuration is the membership at the end of a log. It takes effect when its entry is appended.
type configuration struct {
	// outgoing is empty unless the configuration is joint.
	voters, outgoing replicaSet
	// holders were removed and must keep their copies. released may delete them.
	holders, released replicaSet
	// index is that of the last entry that changed any of the above, and changeCount counts the entries of kindJoint.
	index, changeCount uint8
}

func (l *entryLog) computeConfiguration() configuration {
	c := configuration{voters: firstVoters}
	for index, current := range l.entries[:l.length] {
		switch current.kind {
		case kindJoint:
			c.outgoing = c.voters
			c.voters = current.replicas
			c.holders &^= c.voters
			c.released &^= c.voters
			c.changeCount++
		case kindLeave:
			c.holders |= c.outgoing &^ c.voters
			c.outgoing = 0
		case kindRelease:
			c.holders &^= current.replicas
			c.released |= current.replicas
		default:
			continue
		}
		c.index = uint8(index + 1)
	}
	return c
}

func (c configuration) getMembers() replicaSet { return c.voters | c.outgoing }

func (c configuration) isQuorum(replicas replicaSet) bool {
	return replicas.isMajorityOf(c.voters) && (c.outgoing == 0 || replicas.isMajorityOf(c.outgoing))
}

type replica struct {
	log  entryLog
	term uint8
}

type state struct {
	replicas [maxReplicaCount]replica
	// committed is the longest log that a leader has committed.
	committed entryLog
	// leaders may have been replaced without knowing it.
	leaders replicaSet
	// copies have the records of the range in their logs.
	copies replicaSet
	// restricted were rolled back, and their votes count only in a unanimous election. destroyed take no further step.
	restricted, destroyed replicaSet
	// lostCopies had the range before their unrepaired faults. A leader may still believe their reports.
	lostCopies replicaSet

	electionCount, faultCount uint8
}

func newInitialState() state {
	s := state{leaders: newReplicaSet(0)}
	for index := range s.replicas {
		s.replicas[index].term = 1
	}
	return s
}

func (s *state) isRangeCommitted() bool { return s.committed.findLast(kindRange) != 0 }

// selectWithCommittedRange returns those of replicas whose logs have the range's committed entry.
func (s *state) selectWithCommittedRange(replicas replicaSet) (selected replicaSet) {
	prefix := s.committed.getPrefix(s.committed.findLast(kindRange))
	for index := range s.replicas {
		if replicas.contains(index) && s.replicas[index].log.hasPrefix(&prefix) {
			selected |= newReplicaSet(index)
		}
	}
	return selected
}

// replaceLog keeps the replica's copy only if log has the same entry of the range as its present log.
func (s *state) replaceLog(index int, log entryLog) {
	previous := &s.replicas[index].log
	if prefix := previous.getPrefix(previous.findLast(kindRange)); !log.hasPrefix(&prefix) {
		s.copies &^= newReplicaSet(index)
	}
	*previous = log
}
