package wal

import "github.com/saltmarsh/weir/internal/core/raft"

// voteFloorBodyBytes is the size of term:u64. The index is in the record's header.
const voteFloorBodyBytes = 8

// VoteFloor identifies the most up-to-date entry that a replica may have acknowledged and no longer has. It ends
// once the replica's durable log is at least as up to date, or the replica is deleted.
type VoteFloor struct {
	Term, Index uint64
}

// identifyLastEntry returns the term and index of the last of entries, or the zero value.
func identifyLastEntry(entries []raft.Entry) VoteFloor {
	if len(entries) == 0 {
		return VoteFloor{}
	}
	last := &entries[len(entries)-1]
	return VoteFloor{Term: last.Term, Index: last.Index}
}

func (f VoteFloor) isAfter(other VoteFloor) bool {
	return f.Term > other.Term || (f.Term == other.Term && f.Index > other.Index)
}

// isReached reports whether a log that ends with last has every committed entry that f stands for. A checkpoint
// holds all committed entries up to its index, whatever their terms.
func (f VoteFloor) isReached(last VoteFloor, checkpointIndex uint64) bool {
	return f.Index <= checkpointIndex || !f.isAfter(last)
}

// merge returns the floor that covers both losses.
func (f VoteFloor) merge(other VoteFloor) VoteFloor {
	if other.isAfter(f) {
		return other
	}
	return f
}

func (f VoteFloor) encodeBody() []byte {
	return littleEndian.AppendUint64(nil, f.Term)
}

func (r *record) decodeVoteFloor() VoteFloor {
	return VoteFloor{Term: littleEndian.Uint64(r.data), Index: r.index}
}

// maybeEndVoteFloor ends the floor of log if r, which was just applied, has reached it. Segments retire in order, so
// r outlives the floor's record, and a replay ends the floor too.
func (x *index) maybeEndVoteFloor(log *logIndex, r *record) {
	if log.voteFloor.Index == 0 || r.kind == kindCopiedEntries {
		return
	}
	if log.voteFloor.isReached(identifyLastEntry(r.entries), log.checkpointIndex) {
		log.voteFloor = VoteFloor{}
		x.replaceLocation(&log.voteFloorRecord, location{})
	}
}
