package tails

import "fmt"

// step describes a transition. format has one %s for actor and, unless others is empty, a second one for others.
type step struct {
	format string
	actor  int
	others replicaSet
}

func (s step) String() string {
	if s.others == 0 {
		return fmt.Sprintf(s.format, newReplicaSet(s.actor))
	}
	return fmt.Sprintf(s.format, newReplicaSet(s.actor), s.others)
}

// expander enumerates the successors of one state.
type expander struct {
	*Config
	visit func(next *state, taken step)
}

func (e expander) expandState(s *state) {
	for index := range e.ReplicaCount {
		if s.destroyed.contains(index) {
			continue
		}
		e.electLeader(s, index)
		e.fetchRange(*s, index)
		e.deleteCopy(*s, index)
		e.injectFault(s, index)
		if !s.leaders.contains(index) {
			continue
		}
		e.proposeEntries(s, index)
		e.commitEntries(*s, index)
		for follower := range e.ReplicaCount {
			if follower != index && !s.destroyed.contains(follower) && s.replicas[follower].term <= s.replicas[index].term {
				e.replicateEntries(s, follower, index)
			}
		}
	}
}

func (s *state) followTerm(index int, term uint8) {
	s.replicas[index].term = term
	s.leaders &^= newReplicaSet(index)
}

func (s *state) appendEntry(leaderIndex int, kind entryKind, replicas replicaSet) {
	leader := &s.replicas[leaderIndex]
	leader.log.entries[leader.log.length] = entry{term: leader.term, kind: kind, replicas: replicas}
	leader.log.length++
}

// electLeader tries every set of voters that can elect the candidate.
func (e expander) electLeader(s *state, candidateIndex int) {
	log := &s.replicas[candidateIndex].log
	c := log.computeConfiguration()
	if int(s.electionCount) == e.ElectionCount || int(log.length) == e.LogLength || !c.getMembers().contains(candidateIndex) {
		return
	}
	var granting replicaSet
	for index := range e.ReplicaCount {
		if c.getMembers().contains(index) && !s.destroyed.contains(index) && log.isAtLeast(&s.replicas[index].log) {
			granting |= newReplicaSet(index)
		}
	}
	for voters := granting; voters != 0; voters = (voters - 1) & granting {
		if !voters.contains(candidateIndex) || (voters != c.getMembers() && !c.isQuorum(voters&^s.restricted)) {
			continue
		}
		next := *s
		next.electionCount++
		for index := range e.ReplicaCount {
			if voters.contains(index) {
				next.followTerm(index, next.electionCount+1)
			}
		}
		next.leaders |= newReplicaSet(candidateIndex)
		next.appendEntry(candidateIndex, kindEmpty, 0)
		e.visit(&next, step{format: "%s is elected by %s", actor: candidateIndex, others: voters})
	}
}

func (e expander) proposeEntries(s *state, leaderIndex int) {
	leader := &s.replicas[leaderIndex]
	log := &leader.log
	if int(log.length) == e.LogLength {
		return
	}
	propose := func(kind entryKind, replicas replicaSet, format string) {
		next := *s
		next.appendEntry(leaderIndex, kind, replicas)
		if kind == kindRange {
			next.copies |= newReplicaSet(leaderIndex)
		}
		e.visit(&next, step{format: format, actor: leaderIndex, others: replicas})
	}
	if log.findLast(kindRange) == 0 {
		propose(kindRange, 0, "%s proposes the range")
	}
	c := log.computeConfiguration()
	hasCommittedInTerm := leader.term == 1 || s.committed.getLastTerm() == leader.term
	if !hasCommittedInTerm || !log.hasPrefix(&s.committed) || c.index > s.committed.length {
		return
	}
	if c.outgoing != 0 {
		propose(kindLeave, 0, "%s leaves the joint configuration")
		return
	}
	if c.holders != 0 && e.Defect.canRelease(s, log) {
		propose(kindRelease, c.holders, "%s releases %s")
	}
	for voters := replicaSet(0); voters < 1<<e.ReplicaCount && int(c.changeCount) < e.ChangeCount; voters++ {
		if voters.count() == voterCount && voters != c.voters && e.Defect.canEnterJoint(s, log, voters) {
			propose(kindJoint, voters, "%s proposes the voters %s")
		}
	}
}

// commitEntries commits the longest prefix of the leader's log that ends in its term and that a quorum has in that term.
func (e expander) commitEntries(s state, leaderIndex int) {
	leader := &s.replicas[leaderIndex]
	c := leader.log.computeConfiguration()
	for length := leader.log.length; length > 0 && leader.log.entries[length-1].term == leader.term; length-- {
		prefix := leader.log.getPrefix(length)
		if s.committed.hasPrefix(&prefix) {
			return
		}
		var matching replicaSet
		for index := range e.ReplicaCount {
			if s.replicas[index].log.hasPrefix(&prefix) && !s.destroyed.contains(index) {
				matching |= newReplicaSet(index)
			}
		}
		if c.isQuorum(matching) {
			s.committed = prefix
			e.visit(&s, step{format: "%s commits", actor: leaderIndex})
			return
		}
	}
}

// replicateEntries gives the follower the leader's next entry, or a tail. Every replica outside the voters is a learner.
func (e expander) replicateEntries(s *state, followerIndex, leaderIndex int) {
	follower := newReplicaSet(followerIndex)
	leader := &s.replicas[leaderIndex]
	followerLog := &s.replicas[followerIndex].log
	var matchLength uint8
	for matchLength < min(followerLog.length, leader.log.length) && followerLog.entries[matchLength] == leader.log.entries[matchLength] {
		matchLength++
	}
	if matchLength == leader.log.length {
		e.endRestriction(*s, followerIndex, leaderIndex)
		return
	}
	isRange := leader.log.entries[matchLength].kind == kindRange
	if !isRange || s.copies.contains(leaderIndex) {
		next := *s
		next.followTerm(followerIndex, leader.term)
		next.replaceLog(followerIndex, leader.log.getPrefix(matchLength+1))
		if isRange {
			next.copies |= follower
		}
		e.visit(&next, step{format: "%s sends an entry to %s", actor: leaderIndex, others: follower})
	}
	// Only the shortest tail that passes the range is sent. A longer one equals it followed by single entries.
	if tail := &s.committed; matchLength < tail.length && tail.findLast(kindRange) != 0 && leader.log.hasPrefix(tail) {
		next := *s
		next.followTerm(followerIndex, leader.term)
		e.Defect.installTail(&next, followerIndex, tail.getPrefix(max(matchLength+1, tail.findLast(kindRange))))
		e.visit(&next, step{format: "%s sends a tail to %s", actor: leaderIndex, others: follower})
	}
}

func (e expander) endRestriction(s state, index, leaderIndex int) {
	isNewestLeader := s.replicas[leaderIndex].term == s.electionCount+1
	if s.restricted.contains(index) && isNewestLeader && e.Defect.canEndRestriction(&s, index) {
		s.restricted &^= newReplicaSet(index)
		s.lostCopies &^= newReplicaSet(index)
		e.visit(&s, step{format: "%s is trusted again", actor: index})
	}
}

func (e expander) fetchRange(s state, index int) {
	lacking := newReplicaSet(index) &^ s.copies
	if s.isRangeCommitted() && s.selectWithCommittedRange(lacking) != 0 && s.selectWithCommittedRange(s.copies) != 0 {
		s.copies |= lacking
		e.visit(&s, step{format: "%s fetches the range", actor: index})
	}
}

// deleteCopy leaves the log, so that a replica which returns by mistake is caught by its missing copy and not by its vote.
func (e expander) deleteCopy(s state, index int) {
	if s.copies.contains(index) && e.Defect.canDelete(&s, index) {
		s.copies &^= newReplicaSet(index)
		e.visit(&s, step{format: "%s deletes its copy", actor: index})
	}
}

func (e expander) injectFault(s *state, index int) {
	hasUnrepairedFault := s.restricted != 0 || s.destroyed&s.committed.computeConfiguration().getMembers() != 0
	if int(s.faultCount) == e.FaultCount || hasUnrepairedFault {
		return
	}
	target := newReplicaSet(index)
	hit := *s
	hit.faultCount++
	hit.leaders &^= target
	if s.isRangeCommitted() {
		hit.lostCopies |= s.selectWithCommittedRange(s.copies & target)
	}
	hit.copies &^= target

	destroyed := hit
	destroyed.destroyed |= target
	destroyed.replicas[index] = replica{}
	e.visit(&destroyed, step{format: "%s is destroyed", actor: index})

	// An old disk has any prefix of the log. Having lost the fetched range too is the worse case.
	hit.restricted |= target
	log := s.replicas[index].log
	for length := range log.length + 1 {
		rolledBack := hit
		rolledBack.replicas[index].log = log.getPrefix(length)
		if rolledBack.replicas[index].log.findLast(kindRange) == 0 || s.isRangeCommitted() {
			e.visit(&rolledBack, step{format: "%s is rolled back", actor: index})
		}
	}
}
