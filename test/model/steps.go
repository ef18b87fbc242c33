package model

import (
	"fmt"
	"slices"
)

// step describes a transition, for a counterexample.
type step struct {
	// format has one %d for actor and, if other is not noReplica, a second for other.
	format       string
	actor, other int
	// outcome is empty for a write that completes.
	outcome string
}

const noReplica = -1

func (s step) String() string {
	if s.other == noReplica {
		return fmt.Sprintf(s.format, s.actor) + s.outcome
	}
	return fmt.Sprintf(s.format, s.actor, s.other) + s.outcome
}

// expander enumerates the successors of one state.
type expander struct {
	*Config
	// visit receives each successor, and the promise that the step broke or "".
	visit func(next *state, taken step, violation string)
}

func (e expander) expandState(s *state) {
	for i := range e.ReplicaCount {
		e.startCandidacy(*s, i)
		e.injectLoss(s, i)
		switch s.replicas[i].role {
		case roleCandidate:
			e.finishElection(*s, i)
			for voter := range e.ReplicaCount {
				e.grantVote(s, voter, i)
			}
		case roleLeader:
			e.proposeEntry(*s, i)
			for follower := range e.ReplicaCount {
				e.replicateEntries(s, follower, i)
			}
		}
	}
}

// writeDisk visits each outcome of a write by taken.actor. If the write completes, respond delivers the response.
func (e expander) writeDisk(s *state, taken step, written disk, respond func(next *state) (violation string)) {
	previous := s.replicas[taken.actor].disk
	if written != previous && int(s.tornWriteCount) < e.TornWriteCount {
		torn := *s
		torn.tornWriteCount++
		r := &torn.replicas[taken.actor]
		r.writesSinceSave = min(2*r.writesSinceSave, 2)
		e.restartReplica(&torn, taken.actor, e.Defect.recoverUnreadableWrite(previous, written))
		tornStep := taken
		tornStep.outcome = ", but the write is torn"
		e.visit(&torn, tornStep, "")
	}

	next := *s
	r := &next.replicas[taken.actor]
	if written.term > r.term || (r.role == roleCandidate && taken.other != noReplica) {
		r.becomeFollower()
	}
	r.disk = written
	if written != previous {
		r.writesSinceSave = min(2*r.writesSinceSave, 2)
		r.hasLoss = r.hasLoss && (written.isRollbackPossible || written.voteFloor != position{})
	}
	violation := respond(&next)
	e.visit(&next, taken, violation)

	if written != previous && r.writesSinceSave == 0 && int(next.saveCount) < e.LossCount {
		next.saveCount++
		r.savedDisk = previous
		r.writesSinceSave = 1
		taken.outcome = " (a later fault undoes this write)"
		e.visit(&next, taken, violation)
	}
}

func (r *replica) becomeFollower() {
	r.role = roleFollower
	r.proposedLog = entryLog{}
	r.isUnanimous = false
	clear(r.ballots[:])
	clear(r.matchIndexes[:])
}

func (e expander) restartReplica(s *state, index int, recovered disk) {
	r := &s.replicas[index]
	r.becomeFollower()
	r.disk = recovered
	r.grantedTerm = 0
	for i := range e.ReplicaCount {
		if other := &s.replicas[i]; other.role == roleCandidate && other.ballots[index] == ballotNone {
			other.ballots[index] = ballotRestarted
		}
	}
}

func (e expander) injectLoss(s *state, index int) {
	r := &s.replicas[index]
	otherLossCount := 0
	for i := range e.ReplicaCount {
		if i != index && s.replicas[i].hasLoss {
			otherLossCount++
		}
	}
	if r.writesSinceSave == 0 || otherLossCount >= e.ReplicaCount/2 {
		return
	}
	restart := func(format string, recovered disk) {
		next := *s
		e.restartReplica(&next, index, recovered)
		next.replicas[index].savedDisk = disk{}
		next.replicas[index].writesSinceSave = 0
		next.replicas[index].hasLoss = true
		e.visit(&next, step{format: format, actor: index, other: noReplica}, "")
	}
	if r.writesSinceSave == 1 {
		restart("the last write of r%d is damaged", e.Defect.recoverUnreadableWrite(r.savedDisk, r.disk))
	}
	restart("r%d is rolled back", e.Defect.recoverRollback(r.savedDisk))
}

// recordGrant notes the vote of a replica that may be rolled back. No other replica reads grantedTerm.
func (r *replica) recordGrant() {
	if r.isRollbackPossible {
		r.grantedTerm = r.term
	}
}

func (e expander) startCandidacy(s state, index int) {
	written := s.replicas[index].disk
	if int(s.candidacyCount) == e.CandidacyCount || !e.Defect.canCampaign(&written, s.replicas[:e.ReplicaCount]) {
		return
	}
	s.candidacyCount++
	written.term++
	written.vote = uint8(index + 1)
	e.writeDisk(&s, step{format: "r%d campaigns", actor: index, other: noReplica}, written, func(next *state) string {
		r := &next.replicas[index]
		r.role = roleCandidate
		r.recordGrant()
		r.ballots[index] = e.Defect.computeBallot(&r.disk, r.log.getLast())
		if e.Defect == TrustOwnVote {
			r.ballots[index] = ballotTrusted
		}
		return ""
	})
}

func (e expander) grantVote(s *state, voterIndex, candidateIndex int) {
	voter := &s.replicas[voterIndex]
	candidate := &s.replicas[candidateIndex]
	if candidate.ballots[voterIndex] >= ballotDoubtful ||
		!e.Defect.canGrant(voter, candidate, voterIndex, candidateIndex) {
		return
	}
	written := voter.disk
	written.term = candidate.term
	written.vote = uint8(candidateIndex + 1)
	taken := step{format: "r%d votes for r%d", actor: voterIndex, other: candidateIndex}
	e.writeDisk(s, taken, written, func(next *state) string {
		if written != voter.disk {
			next.replicas[voterIndex].recordGrant()
		}
		next.replicas[candidateIndex].ballots[voterIndex] = e.Defect.computeBallot(&written, candidate.log.getLast())
		return ""
	})
}

func (e expander) finishElection(s state, index int) {
	r := &s.replicas[index]
	isElected, isUnanimous := e.Defect.countBallots(r.ballots[:e.ReplicaCount])
	if !isElected {
		return
	}
	violation := ""
	for _, other := range s.replicas[:e.ReplicaCount] {
		// Equal terms must imply equal entries, because a log holds only the terms.
		if slices.Contains(other.log[:], r.term) || slices.Contains(other.proposedLog[:], r.term) {
			violation = ViolationSecondLeader
		}
	}
	if r.term >= s.acknowledgedLog.getLast().term && !r.log.hasPrefix(s.acknowledgedLog) {
		violation = ViolationLoss
	}
	clear(r.ballots[:])
	r.role = roleLeader
	r.isUnanimous = isUnanimous
	r.proposedLog = r.log
	e.visit(&s, step{format: "r%d is elected", actor: index, other: noReplica}, violation)
}

func (e expander) proposeEntry(s state, index int) {
	r := &s.replicas[index]
	length := r.proposedLog.getLast().index
	if int(length) < e.LogLength {
		r.proposedLog[length] = r.term
		e.visit(&s, step{format: "r%d proposes an entry", actor: index, other: noReplica}, "")
	}
}

// replicateEntries stores each prefix of the leader's log on the follower, which may be the leader itself.
func (e expander) replicateEntries(s *state, followerIndex, leaderIndex int) {
	follower := &s.replicas[followerIndex]
	leader := &s.replicas[leaderIndex]
	if !e.Defect.canFollow(follower, leader) {
		return
	}
	taken := step{format: "r%d stores entries of r%d", actor: followerIndex, other: leaderIndex}
	for length := uint8(1); length <= leader.proposedLog.getLast().index; length++ {
		written := e.Defect.storeLog(follower.disk, leader.term, leader.proposedLog.getPrefix(length))
		e.writeDisk(s, taken, written, func(next *state) string {
			// The leader keeps a match that a fault has undone, as it does until it hears of the restart.
			match := &next.replicas[leaderIndex].matchIndexes[followerIndex]
			*match = max(*match, length)
			return e.commitEntries(next, &next.replicas[leaderIndex])
		})
	}
}

func (e expander) commitEntries(s *state, leader *replica) (violation string) {
	matchIndexes := leader.matchIndexes
	slices.Sort(matchIndexes[:e.ReplicaCount])
	committed := leader.proposedLog.getPrefix(matchIndexes[e.ReplicaCount/2])
	switch {
	case committed.getLast().term != leader.term, s.acknowledgedLog.hasPrefix(committed):
	case committed.hasPrefix(s.acknowledgedLog):
		s.acknowledgedLog = committed
	default:
		return ViolationLoss
	}
	return ""
}

// canElectWithAllReplicas reports whether some replica wins a new term in which all replicas answer.
func (e expander) canElectWithAllReplicas(s *state) bool {
	replicas := s.replicas[:e.ReplicaCount]
	return slices.ContainsFunc(replicas, func(candidate replica) bool {
		var ballots [maxReplicaCount]ballot
		last := candidate.log.getLast()
		for i := range replicas {
			if last.isAtLeast(replicas[i].log.getLast()) {
				ballots[i] = e.Defect.computeBallot(&replicas[i].disk, last)
			}
		}
		isElected, _ := e.Defect.countBallots(ballots[:e.ReplicaCount])
		return isElected
	})
}
