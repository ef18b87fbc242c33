package model

import (
	"cmp"
	"slices"
)

const (
	maxReplicaCount = 5
	maxLogLength    = 3
)

// entryLog holds the term of each entry, followed by zeros.
type entryLog [maxLogLength]uint8

// position names an entry. The zero value precedes all entries.
type position struct{ term, index uint8 }

func (p position) isAtLeast(other position) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) >= 0
}

func (l entryLog) getLast() (last position) {
	for i, term := range l {
		if term != 0 {
			last = position{term: term, index: uint8(i + 1)}
		}
	}
	return last
}

func (l entryLog) getPrefix(length uint8) entryLog {
	clear(l[length:])
	return l
}

func (l entryLog) hasPrefix(prefix entryLog) bool {
	return l.getPrefix(prefix.getLast().index) == prefix
}

// disk is the durable state of a replica.
type disk struct {
	term uint8
	// vote is the candidate's index plus 1, or 0.
	vote uint8
	log  entryLog
	// voteFloor is the last entry of an unreadable write. It is zero once log is at least as up to date.
	voteFloor          position
	isRollbackPossible bool
}

type role uint8

const (
	roleFollower role = iota
	roleCandidate
	roleLeader
)

// ballot is what a candidate knows of one voter.
type ballot uint8

const (
	// ballotNone means that the process which runs now can still receive the candidate's first request.
	ballotNone ballot = iota
	// ballotRestarted means that the voter has restarted, so that only a repeated request can reach it.
	ballotRestarted
	// ballotDoubtful counts only in a unanimous election.
	ballotDoubtful
	ballotTrusted
)

type replica struct {
	disk
	role role
	// grantedTerm is the newest term in which this process has voted.
	grantedTerm uint8
	// proposedLog is a leader's log in memory, which it sends in parallel with its own write.
	proposedLog entryLog
	isUnanimous bool
	// ballots is zero unless role is roleCandidate, and matchIndexes unless it is roleLeader.
	ballots      [maxReplicaCount]ballot
	matchIndexes [maxReplicaCount]uint8

	// The remaining fields belong to the fault injector. No rule reads them.

	// savedDisk is the state to which a fault can return, if writesSinceSave is positive. That count stops at 2.
	savedDisk       disk
	writesSinceSave uint8
	// hasLoss is true from a damaged write or a rollback until the replica is trusted again.
	hasLoss bool
}

type state struct {
	replicas [maxReplicaCount]replica
	// acknowledgedLog is the longest log that a leader has committed.
	acknowledgedLog                           entryLog
	candidacyCount, tornWriteCount, saveCount uint8
}

// computeSortKey summarises the fields that do not depend on the numbering of the replicas.
func (r *replica) computeSortKey() (key uint64) {
	for _, field := range [...]uint8{
		uint8(r.role), r.term, min(r.vote, 1), r.log[0], r.log[1], r.log[2], r.voteFloor.term, r.voteFloor.index,
		r.grantedTerm, r.writesSinceSave, r.savedDisk.term, r.savedDisk.log[0], r.savedDisk.log[1],
	} {
		key = key<<3 | uint64(field)
	}
	for _, flag := range [...]bool{r.isRollbackPossible, r.hasLoss} {
		key <<= 1
		if flag {
			key |= 1
		}
	}
	return key
}

// sortReplicas renumbers the replicas, so that most states which differ only in the numbering become equal.
func (s *state) sortReplicas(replicaCount int) state {
	var keys [maxReplicaCount]uint64
	var order [maxReplicaCount]int
	for i := range replicaCount {
		order[i] = i
		keys[i] = s.replicas[i].computeSortKey() << 12
		for _, other := range s.replicas[:replicaCount] {
			keys[i] += (uint64(other.ballots[i]) + 4*uint64(other.matchIndexes[i])) << other.term
		}
	}
	slices.SortStableFunc(order[:replicaCount], func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	return s.renumberReplicas(order[:replicaCount])
}

// renumberReplicas returns s with replica order[i] at index i.
func (s *state) renumberReplicas(order []int) state {
	var newVotes [maxReplicaCount + 1]uint8
	for newIndex, oldIndex := range order {
		newVotes[oldIndex+1] = uint8(newIndex + 1)
	}
	sorted := *s
	for newIndex, oldIndex := range order {
		source := &s.replicas[oldIndex]
		target := &sorted.replicas[newIndex]
		*target = *source
		target.vote = newVotes[source.vote]
		target.savedDisk.vote = newVotes[source.savedDisk.vote]
		for newVoter, oldVoter := range order {
			target.ballots[newVoter] = source.ballots[oldVoter]
			target.matchIndexes[newVoter] = source.matchIndexes[oldVoter]
		}
	}
	return sorted
}
