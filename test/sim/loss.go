package sim

// This file holds the faults in which a node keeps its ID and loses writes that were durable, or could have been.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// keepIdentity records on the disk what a WAL still knows about a write whose data is unreadable.
func (w *walWrite) keepIdentity() {
	m := w.host.member
	d := &m.disk
	if w.hardState != nil {
		d.hardState.Term = w.hardState.Term
		d.hardState.Vote = w.hardState.Vote
	}
	if w.last.Reaches(d.voteFloor) {
		d.voteFloor = w.last
	}
	if w.last.Reaches(m.missing) {
		m.missing = w.last
	}
}

// tearLastWrite ends the running group commit with its data unreadable. Nothing in it was acknowledged.
func (n *node) tearLastWrite() {
	// A wiped disk may have held the same entries, so the log would rightly wait for an operator.
	isWiped := func(m *member) bool { return !m.isDeleted && m.node.isWiped }
	if slices.ContainsFunc(n.members, func(m *member) bool { return slices.ContainsFunc(m.log.members, isWiped) }) {
		return
	}
	n.simulation.record("torn last write", n.id)
	for _, write := range n.pendingWrites[:n.syncingCount] {
		write.keepIdentity()
	}
}

// damageLastWrite makes the victim crash after a coming group commit, which is then unreadable.
func damageLastWrite(s *simulation, victim *node) {
	victim.isDamageDue = true
	if s.drawBoolean(0.5) {
		cutRandomLinks(s, victim)
	}
}

// canLoseWrite reports whether another disk holds whatever write helps to commit.
func canLoseWrite(write walWrite) bool {
	m := write.host.member
	hasLostState := func(other *member) bool { return !other.isDeleted && other.isLost() }
	return !m.disk.hasSoleVoter() && !write.host.written.hasSoleVoter() &&
		!m.log.hasMissingEntries() && !slices.ContainsFunc(m.log.members, hasLostState)
}

// prepareDamage returns nil, or a function that crashes the node and makes the group commit synced unreadable.
func (n *node) prepareDamage(synced []walWrite) (damage func()) {
	s := n.simulation
	if !n.isDamageDue || !s.hasFaults || s.drawBoolean(0.5) ||
		slices.ContainsFunc(synced, func(write walWrite) bool { return !canLoseWrite(write) }) {
		return nil
	}
	n.isDamageDue = false
	var earlierDisks []disk
	for _, write := range synced {
		earlierDisks = append(earlierDisks, write.host.member.disk.clone())
	}
	return func() {
		s.record("damaged last write", n.id)
		n.pendingWrites = nil
		n.syncingCount = 0
		crashNode(s, n)
		for i, write := range synced {
			m := write.host.member
			m.replaceDisk(earlierDisks[i])
		}
		for _, write := range synced {
			write.keepIdentity()
		}
		if leader := synced[0].host.log.findLeader(); leader != nil && s.drawBoolean(0.7) {
			s.schedule(s.drawDuration(2*s.networkDelay), func() {
				choose[fault](s, crashNode, isolateNode)(s, leader.node)
			})
		}
	}
}

func (m *member) replaceDisk(replacement disk) {
	m.lostDisks = append(m.lostDisks, m.disk)
	m.disk = replacement
}

// hasMissingEntries reports whether a member has yet to regain entries or records that it has lost.
func (log *logState) hasMissingEntries() bool {
	return slices.ContainsFunc(log.members, func(m *member) bool {
		return m.hasMissingEntries() || (!m.isDeleted && len(m.lostDisks) > 0 && len(m.disk.missingIndexes) > 0)
	})
}

func (m *member) hasMissingEntries() bool {
	return !m.isDeleted && !m.disk.getLastPosition().Reaches(m.missing)
}

// scheduleRestore copies the victim's disk, and later calls restore if every log can bear the loss of that disk.
func (s *simulation) scheduleRestore(victim *node, restore func(backups []disk)) {
	members := slices.Clone(victim.members)
	var backups []disk
	for _, m := range members {
		backups = append(backups, m.disk.clone())
	}
	s.scheduleRepair(func() {
		switch {
		case !s.hasFaults || !s.canLoseDisk(victim) || !slices.Equal(members, victim.members):
		case slices.ContainsFunc(backups, func(d disk) bool { return d.hasSoleVoter() }):
			// A former sole voter would be unanimous by itself. The catalog or the peers' record of the node's WAL
			// position reveals such a rollback, and the node then continues under a new ID.
			wipeDisk(s, victim)
		default:
			restore(backups)
		}
	})
}

// rollBackDisk restores an old copy of a node's disk. The node notices that a rollback is possible.
func rollBackDisk(s *simulation, victim *node) {
	s.scheduleRestore(victim, func(backups []disk) {
		s.record("disk rollback", victim.id)
		crashNode(s, victim)
		for i, m := range victim.members {
			m.replaceDisk(backups[i])
			m.isRollbackPossible = true
		}
		s.replaceLostMembers(victim)
	})
}

// rollBackDiskWithoutTrace restores an old copy of a node's disk during an outage of all nodes, and no node notices.
// That loses nothing while a node that can contradict the copy is reachable, so only the witnesses of each log are
// exempt from suspicion until the victim has caught up.
func rollBackDiskWithoutTrace(s *simulation, victim *node) {
	isolateNode(s, choose(s, s.nodes...))
	s.scheduleRestore(victim, func(backups []disk) {
		// A connection delivers nothing to a later process.
		if s.reorders {
			return
		}
		s.record("rollback without trace", victim.id)
		crashAllNodes(s, victim)
		for i, m := range victim.members {
			m.missing = raft.Position{Term: m.disk.hardState.Term + 1}
			m.witnesses = m.selectWitnesses()
			m.replaceDisk(backups[i])
		}
		s.untracedMembers = append(s.untracedMembers, victim.members...)
	})
}

// selectWitnesses returns the nodes of the other voter with the most up-to-date durable log and of one with the highest
// term. They are usually the same.
func (m *member) selectWitnesses() []*node {
	var longest, latest *member
	for _, other := range m.log.members {
		if other == m || !slices.Contains(m.log.target, other.id) {
			continue
		}
		if longest == nil || other.disk.getLastPosition().Reaches(longest.disk.getLastPosition()) {
			longest = other
		}
		if latest == nil || other.disk.hardState.Term > latest.disk.hardState.Term {
			latest = other
		}
	}
	if latest.disk.hardState.Term == longest.disk.hardState.Term {
		return []*node{longest.node}
	}
	return []*node{longest.node, latest.node}
}

func (s *simulation) isWitness(n *node) bool {
	return slices.ContainsFunc(s.untracedMembers, func(m *member) bool { return slices.Contains(m.witnesses, n) })
}

// pruneUntracedMembers removes the victims of rollBackDiskWithoutTrace that have caught up. Their witnesses may then be
// suspected again.
func (s *simulation) pruneUntracedMembers() {
	formerCount := len(s.untracedMembers)
	s.untracedMembers = slices.DeleteFunc(s.untracedMembers, func(m *member) bool { return !m.hasMissingEntries() })
	if len(s.untracedMembers) < formerCount {
		s.scheduleDetection()
	}
}
