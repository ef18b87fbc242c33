package sim

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const controllerInterval = 100 * time.Millisecond

// logState is one log: its history, its replicas, and the catalog's part in its membership.
type logState struct {
	oracle
	id ids.LogID
	// revisions holds each of the settings that the catalog has had, and newestRevision is the last that has committed.
	revisions      []replica.Settings
	newestRevision uint64
	// members holds every replica that the log has had, indexed by generation-1.
	members   []*member
	target    []ids.ReplicaID
	producers [producerCount]sequencer.Producer
	// isChanging is true while the controller runs.
	isChanging bool
	// loanCount counts the running calls of lendReplica, which keep the removed members.
	loanCount  int
	isInternal bool
}

func (s *simulation) createLog(id ids.LogID) {
	log := &logState{id: id, isInternal: id == ids.CatalogLog}
	s.addRevision(log)
	for i := range log.producers {
		log.producers[i] = sequencer.Producer{
			ID: uint64(i + 1), Sequence: ids.FirstSequence, FirstUnacknowledged: ids.FirstSequence,
		}
	}
	for _, position := range s.random.Perm(len(s.nodes))[:s.voterCount] {
		log.target = append(log.target, log.addMember(s.nodes[position]).id)
	}
	initial := raft.Configuration{Voters: slices.Clone(log.target)}
	for _, m := range log.members {
		m.disk.checkpoint.Configuration = initial
	}
	log.oracle = newOracle(initial)
	s.logs = append(s.logs, log)
}

func (log *logState) addMember(n *node) *member {
	m := &member{log: log, node: n, id: ids.NewReplicaID(n.id, uint32(len(log.members)+1))}
	m.fetchSettings()
	log.members, n.members = append(log.members, m), append(n.members, m)
	if n.isUp {
		n.schedule(n.simulation.drawDuration(200*time.Millisecond), func() {
			if !m.isDeleted {
				m.open()
			}
		})
	}
	return m
}

func (log *logState) findMember(id ids.ReplicaID) *member { return log.members[id.Generation()-1] }

func (log *logState) listRunningHosts() (hosts []*host) {
	for _, m := range log.members {
		if m.host != nil && m.node.isRunning() {
			hosts = append(hosts, m.host)
		}
	}
	return hosts
}

// findLeader returns the running leader with the highest term, or nil.
func (log *logState) findLeader() (leader *host) {
	for _, h := range log.listRunningHosts() {
		if h.core.Role() == raft.RoleLeader && (leader == nil || h.core.Term() > leader.core.Term()) {
			leader = h
		}
	}
	return leader
}

func (m *member) isLost() bool { return m.node.isWiped || m.isRollbackPossible }

// addTargetVoter creates a replica on a random node that has none, and reports whether there was such a node.
func (s *simulation) addTargetVoter(log *logState) bool {
	free := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return n.isWiped || slices.ContainsFunc(n.members, func(m *member) bool { return m.log == log })
	})
	if len(free) > 0 {
		log.target = append(log.target, log.addMember(choose(s, free...)).id)
	}
	return len(free) > 0
}

// changeTarget replaces, adds or removes up to three voters at once, even during another change.
func (s *simulation) changeTarget(log *logState) {
	for range choose(s, 0, 1, 1, 2, 3) {
		if len(log.target) > 0 {
			position := s.random.IntN(len(log.target))
			log.target = slices.Delete(log.target, position, position+1)
		}
	}
	for range choose(s, 0, 1, 1, 2, 3) {
		s.addTargetVoter(log)
	}
	log.ensureTargetVoter()
	s.startController(log)
}

// ensureTargetVoter refills an empty target with a replica that was about to be removed.
func (log *logState) ensureTargetVoter() {
	for _, m := range log.members {
		if len(log.target) == 0 && !m.isDeleted && !m.isLost() {
			log.target = append(log.target, m.id)
		}
	}
}

func (s *simulation) startController(log *logState) {
	if !log.isChanging {
		log.isChanging = true
		s.runController(log)
	}
}

// runController repeats ChangeConfiguration until the target has committed, then deletes the other replicas.
func (s *simulation) runController(log *logState) {
	if leader := log.findLeader(); leader != nil {
		s.repairLostVoter(log, leader)
		if err := leader.replica.ChangeConfiguration(replica.Target{Voters: log.target, KeepsHolders: log.loanCount > 0}); err != nil {
			s.failf("ChangeConfiguration: log=%d target=%v: %v", log.id, log.target, err)
		}
		leader.flush()
		configuration, index := leader.core.Configuration()
		if leader.core.HasCommittedInTerm() && leader.core.Term() == log.getNewest().commitTerm &&
			index <= leader.core.CommitIndex() && configuration.Equal(raft.Configuration{Voters: log.target}) && log.findLostVoter() < 0 &&
			log.loanCount == 0 {
			for _, m := range log.members {
				if !m.isDeleted && !slices.Contains(log.target, m.id) {
					log.checkRelease(m)
				}
			}
			log.deleteRemovedMembers()
			log.isChanging = false
			return
		}
	}
	s.schedule(controllerInterval, func() { s.runController(log) })
}

// findLostVoter returns the position in target of a wiped or rolled-back replica, or -1.
func (log *logState) findLostVoter() int {
	return slices.IndexFunc(log.target, func(id ids.ReplicaID) bool { return log.findMember(id).isLost() })
}

// repairLostVoter replaces a lost voter. For a rolled-back one it usually causes an election instead, which
// clears its mark if it is unanimous.
func (s *simulation) repairLostVoter(log *logState, leader *host) {
	position := log.findLostVoter()
	switch {
	case position < 0:
	case !log.findMember(log.target[position]).node.isWiped && s.drawBoolean(0.9):
		if s.drawBoolean(0.3) {
			_ = leader.replica.TransferLeadership(0) // A refusal is retried.
		}
	default:
		log.target = slices.Delete(log.target, position, position+1)
		s.addTargetVoter(log)
		log.ensureTargetVoter()
	}
}

func (log *logState) deleteRemovedMembers() {
	for _, m := range log.members {
		if m.isDeleted || slices.Contains(log.target, m.id) {
			continue
		}
		m.node.simulation.record("replica deletion", m.id)
		if m.host != nil {
			m.host.replica.Close()
			m.node.deltaBuffer.Publish(m.node.pool)
		}
		m.isDeleted = true
		m.host = nil
		m.node.members = slices.DeleteFunc(m.node.members, func(other *member) bool { return other == m })
	}
}

// forceSoleVoter deletes all replicas of a converged log but one, which is forced to lead and then gets new voters.
func (s *simulation) forceSoleVoter(log *logState) {
	survivor := log.findMember(choose(s, log.target...))
	s.record("forced recovery", survivor.id)
	log.target = []ids.ReplicaID{survivor.id}
	log.deleteRemovedMembers()
	survivor.host.replica.ForceSoleVoter(0)
	survivor.host.flush()
	s.addTargetVoter(log)
	s.addTargetVoter(log)
	s.startController(log)
}

// canLoseDisk reports whether every log of n keeps a majority of intact voters without it.
func (s *simulation) canLoseDisk(n *node) bool {
	return len(s.nodes) < maxNodeCount && len(n.members) > 0 &&
		!slices.ContainsFunc(n.members, func(m *member) bool {
			return m.log.isChanging || len(m.log.target) < 3 || m.log.hasMissingEntries()
		})
}

// replaceLostMembers adds a node, and moves the replicas of n, which has lost its disk, elsewhere.
func (s *simulation) replaceLostMembers(n *node) {
	s.addNode().start()
	for _, m := range slices.Clone(n.members) {
		s.startController(m.log)
	}
}
