package wal

import (
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// salvagedReplica follows one replica through the records of an uncertain frame.
type salvagedReplica struct {
	id ids.ReplicaID
	// hardState keeps the Commit from before the frame, because a later one may cover lost entries.
	hardState raft.HardState
	// last and checkpointIndex describe what the replica still has.
	last            VoteFloor
	checkpointIndex uint64
	// hasLoss means that entries or a snapshot were unreadable. The replica's later ones are then dropped too.
	hasLoss           bool
	floor             VoteFloor
	lostSnapshotIndex uint64
}

// salvager builds the batch that replaces an uncertain frame.
type salvager struct {
	// index holds the replayed state from before the frame.
	index    *index
	batch    *Batch
	replicas map[ids.LogID]*salvagedReplica
}

// salvageFrame adds to batch the records of an invalid frame that are valid by themselves or complete in its
// identity, and a vote floor for each replica that lost others. It returns false if the identity is unreadable.
func (x *index) salvageFrame(header *frameHeader, batch *Batch) (hasIdentity bool, err error) {
	window := scanWindow{segment: x.findSegment(header.sequence)}
	stored, err := window.read(int64(header.offset), min(header.computeTrailerEnd(), window.segment.capacityBytes))
	if err != nil {
		return false, err
	}
	summaries, hasIdentity := header.readIdentity(stored)
	if !hasIdentity {
		return false, nil
	}
	s := salvager{index: x, batch: batch, replicas: map[ids.LogID]*salvagedReplica{}}
	offset := header.computePayloadStart()
	for i := range summaries {
		summary := &summaries[i]
		data := stored[min(offset, int64(len(stored))):]
		original := new(record)
		isValid := original.parse(data, address{header.sequence, header.offset + uint32(offset)})
		if !isValid || littleEndian.Uint32(data) != summary.checksum {
			original = nil
		}
		s.addRecord(summary, original)
		offset += int64(summary.sizeBytes)
	}
	s.addVoteFloors()
	return true, nil
}

// findReplica returns nil if the index would ignore a record of id.
func (s *salvager) findReplica(log ids.LogID, id ids.ReplicaID) *salvagedReplica {
	replica := s.replicas[log]
	if replica == nil {
		replica = newSalvagedReplica(s.index.logs[log])
	}
	if id.Generation() < replica.id.Generation() {
		return nil
	}
	if id != replica.id {
		replica = &salvagedReplica{id: id}
	}
	s.replicas[log] = replica
	return replica
}

func newSalvagedReplica(log *logIndex) *salvagedReplica {
	if log == nil {
		return &salvagedReplica{}
	}
	return &salvagedReplica{
		id: log.replica, hardState: log.recovered.HardState, last: identifyLastEntry(log.recovered.Entries),
		checkpointIndex: log.checkpointIndex, floor: log.voteFloor,
	}
}

// addRecord takes the next record of the frame. original is nil if it is unreadable.
func (s *salvager) addRecord(summary *recordSummary, original *record) {
	if summary.kind == kindCopy {
		return
	}
	if summary.kind.isValue() {
		s.batch.addRecord(summary.record)
		return
	}
	replica := s.findReplica(summary.log, summary.replica)
	switch {
	case replica == nil:
	case summary.kind == kindDeleteLog:
		*replica = salvagedReplica{}
		s.batch.addRecord(summary.record)
	case summary.kind == kindHardState:
		replica.hardState.Term = summary.hardState.Term
		replica.hardState.Vote = summary.hardState.Vote
		s.batch.AddHardState(summary.log, summary.replica, replica.hardState)
	case original == nil || replica.hasLoss:
		replica.loseRecord(summary)
	default:
		replica.keepRecord(summary)
		s.batch.addRecord(*original)
	}
}

func (r *salvagedReplica) keepRecord(summary *recordSummary) {
	switch summary.kind {
	case kindEntries:
		r.last = summary.last
	case kindSnapshotDiscardSuffix:
		r.last = VoteFloor{}
		r.checkpointIndex = summary.last.Index
	default:
		r.checkpointIndex = max(r.checkpointIndex, summary.last.Index)
	}
}

func (r *salvagedReplica) loseRecord(summary *recordSummary) {
	switch summary.kind {
	case kindCheckpoint:
		// The entries that it covered are still there, since only a later frame could have retired them.
	case kindEntries:
		r.hasLoss = true
		r.floor = r.floor.merge(summary.last)
	default:
		r.hasLoss = true
		r.lostSnapshotIndex = max(r.lostSnapshotIndex, summary.last.Index)
	}
}

func (s *salvager) addVoteFloors() {
	for _, log := range slices.Sorted(maps.Keys(s.replicas)) {
		replica := s.replicas[log]
		floor := replica.floor
		if replica.lostSnapshotIndex > 0 {
			// The replica's term is only an upper bound for the snapshot's, so it does not supersede a higher index.
			index := max(replica.lostSnapshotIndex, floor.Index)
			floor = floor.merge(VoteFloor{Term: replica.hardState.Term, Index: index})
		}
		if replica.hasLoss && !floor.isReached(replica.last, replica.checkpointIndex) {
			s.batch.addRecord(record{
				kind: kindVoteFloor, log: log, replica: replica.id, index: floor.Index, data: floor.encodeBody(),
			})
		}
	}
}
