package sim

// This file lets replicas install tails and fetch the skipped records later, and checks the rules H1 to H3, H6 and H8. Every
// entry counts as a record, and retention removes none.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// hasRecord reports whether the disk has the records of the committed entry.
func (d *disk) hasRecord(entry *committedEntry) bool {
	return d.holds(entry.Index, entry.Term) && !slices.Contains(d.missingIndexes, entry.Index)
}

// hasStoredRecord also accepts a disk that a fault has taken, for which the rules cannot answer.
func (m *member) hasStoredRecord(entry *committedEntry) bool {
	return m.disk.hasRecord(entry) || slices.ContainsFunc(m.lostDisks, func(d disk) bool { return d.hasRecord(entry) })
}

// canSupply reports whether the store has the records of the entries in (after, through].
func (h *host) canSupply(after, through uint64) bool {
	isRequested := func(index uint64) bool { return after < index && index <= through }
	return h.store.offered == nil && !slices.ContainsFunc(h.member.disk.missingIndexes, isRequested)
}

// captureSnapshot returns the state of source as a transfer to h delivers it, or false if source lacks records that h needs.
func (h *host) captureSnapshot(source *host, isTail bool) (saved checkpoint.Checkpoint, ok bool) {
	saved = source.captureCheckpoint()
	copiedIndex := saved.Index
	if last := h.member.disk.getLastPosition(); isTail && last.Index < saved.Index {
		saved.Tail = &checkpoint.Tail{CopiedEntry: last}
		copiedIndex = last.Index
	}
	return saved, source.canSupply(h.store.applied.Index, copiedIndex)
}

// listSkippedIndexes returns the entries whose records the installation of saved leaves out.
func (h *host) listSkippedIndexes(saved *checkpoint.Checkpoint) (indexes []uint64) {
	if saved.Tail == nil {
		return nil
	}
	for index := max(saved.Tail.CopiedEntry.Index, h.store.applied.Index) + 1; index <= saved.Index; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// checkTailInstallation runs when the replica has accepted a snapshot that skips the entries of indexes.
func (h *host) checkTailInstallation(saved *checkpoint.Checkpoint, indexes []uint64) {
	m := h.member
	h.record("tail", m.id)
	switch {
	case h.log.isInternal:
		h.failf("H6: replica=%v of an internal log installs a tail", m.id)
	case h.log.upgradeIndex == 0 || saved.Index < h.log.upgradeIndex:
		h.failf("H8: replica=%v installs a tail at index=%d, upgradeIndex=%d", m.id, saved.Index, h.log.upgradeIndex)
	case m.isRollbackPossible || !h.written.getLastPosition().Reaches(m.disk.voteFloor):
		h.failf("H2: replica=%v installs a tail although it may have lost writes", m.id)
	}
	for _, index := range indexes {
		if h.written.hasRecord(&h.log.committed[index]) {
			h.failf("H2: replica=%v installs a tail that drops its entry index=%d", m.id, index)
		}
	}
}

// scheduleFetch fills the missing ranges from the connected replicas. While faults occur, that can take as long as they do.
func (h *host) scheduleFetch() {
	if len(h.member.disk.missingIndexes) == 0 || h.store.isFetching {
		return
	}
	delay := pullRetryInterval
	if h.hasFaults {
		delay = h.drawDuration(choose(h.simulation, pullRetryInterval, maxFaultDuration))
	}
	h.store.isFetching = true
	h.scheduleInput(h.drawDuration(delay), h.reportFillProgress)
	h.scheduleStoreWork(delay, func() {
		h.store.isFetching = false
		if !h.hasFaults || h.drawBoolean(h.fetchProbability) {
			h.fetchHistory()
		}
		h.scheduleFetch()
	})
}

// reportFillProgress describes a disk that has no bandwidth left for the fetch, which begins a standby.
func (h *host) reportFillProgress() {
	h.replica.OnFillProgress(replica.FillProgress{IsDiskBusy: true, TransferRate: slowTransferBytesPerSecond, MissingBytes: 1})
	if h.replica.Status().State == replica.StateStandby {
		h.counters["standby"]++
	}
}

func (h *host) fetchHistory() {
	d := &h.member.disk
	for _, source := range h.log.listRunningHosts() {
		if source != h && h.isConnected(h.node, source.node) {
			d.missingIndexes = slices.DeleteFunc(slices.Clone(d.missingIndexes), func(index uint64) bool {
				return index <= source.store.applied.Index && source.canSupply(index-1, index)
			})
		}
	}
	h.written.missingIndexes = d.missingIndexes
	if len(d.missingIndexes) == 0 {
		h.record("history fetched", h.member.id)
		h.replica.OnHistoryComplete()
	}
}

// checkHistoryOnMajority runs when a configuration has committed. The voters of a joint one will soon be the only ones.
func (h *host) checkHistoryOnMajority() {
	voters := raft.Configuration{Voters: h.log.getNewest().configuration.Voters}
	for index := range h.log.committed {
		entry := &h.log.committed[index]
		// An entry that commits together with a later configuration needs only the voters of that one.
		if entry.Index > h.checkedIndex {
			return
		}
		if !voters.HasQuorum(func(id ids.ReplicaID) bool { return h.log.findMember(id).hasStoredRecord(entry) }) {
			h.failf("H1: log=%d has the records of index=%d on a minority of voters=%v", h.log.id, index, voters.Voters)
		}
	}
}

// checkRelease verifies that each voter that has released the deleted member has the records up to that member's last vote.
func (log *logState) checkRelease(deleted *member) {
	var voters []ids.ReplicaID
	isMember, hasVoted := false, false
	for index, entry := range slices.Backward(log.committed) {
		isMember = isMember || slices.Contains(entry.configuration.Members(), deleted.id)
		hasVoted = hasVoted || entry.configuration.IsVoter(deleted.id)
		if !isMember {
			voters = entry.configuration.Voters
		}
		for _, id := range voters {
			if hasVoted && !log.findMember(id).hasStoredRecord(&entry) {
				deleted.node.simulation.failf("H3: replica=%v is deleted while voter=%v lacks index=%d", deleted.id, id, index)
			}
		}
	}
}

// checkSuspicion runs before the member takes the core's rollback mark.
func (h *host) checkSuspicion() {
	if m := h.member; m.isRollbackPossible && !h.core.IsRollbackPossible() && len(h.written.missingIndexes) > 0 {
		h.failf("H2: the rolled-back replica=%v is trusted without the records of indexes=%v", m.id, h.written.missingIndexes)
	}
}

// lendReplica crashes target, replaces one of its voters, and later gives that voter its position back.
func lendReplica(s *simulation, target *node) {
	if len(target.members) == 0 {
		return
	}
	absent := choose(s, target.members...)
	log := absent.log
	position := slices.Index(log.target, absent.id)
	if position < 0 || !s.addTargetVoter(log) {
		return
	}
	s.record("loan", absent.id)
	crashNode(s, target)
	lent := log.target[len(log.target)-1]
	log.target = slices.Delete(log.target, position, position+1)
	log.loanCount++
	s.startController(log)
	s.schedule(s.drawDuration(maxFaultDuration/2)+time.Second, func() {
		log.loanCount--
		if position := slices.Index(log.target, lent); position >= 0 && !absent.isLost() && !slices.Contains(log.target, absent.id) {
			log.target[position] = absent.id
		}
	})
}
