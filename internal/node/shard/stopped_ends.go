package shard

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxStoppedEnds exceeds the number of logs that one change of the catalog deletes.
const maxStoppedEnds = 4096

// ReplicaEnd bounds the records that a replica had acknowledged when it stopped.
type ReplicaEnd struct {
	Log        ids.LogID
	Replica    ids.ReplicaID
	NextOffset uint64
	// MaxPendingRecords is the most records that its entries beyond NextOffset can hold.
	MaxPendingRecords uint64
}

// stoppedEnds holds the ends of the replicas that have stopped last, oldest first.
type stoppedEnds struct {
	mutex sync.Mutex
	ends  []ReplicaEnd
}

// addEnd runs on the shard of hosted. It ignores a replica that may lack entries which it has acknowledged.
func (s *stoppedEnds) addEnd(hosted *HostedReplica) {
	core, position := hosted.replica.Core(), hosted.replica.Position()
	if core.IsRollbackPossible() || core.IsDiverged() || core.VoteFloor() != (raft.Position{}) {
		return
	}
	end := ReplicaEnd{Log: hosted.log, Replica: hosted.id, NextOffset: position.NextOffset}
	if position.Index < core.LastIndex() {
		// A record takes at least one byte.
		end.MaxPendingRecords = uint64(core.ClientSize(position.Index, core.LastIndex()).Bytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ends = append(s.ends[max(len(s.ends)+1-maxStoppedEnds, 0):], end)
}

// FindStoppedEnd returns the end of a replica that StopReplica has stopped recently.
func (set *Set) FindStoppedEnd(log ids.LogID, id ids.ReplicaID) (end ReplicaEnd, isFound bool) {
	set.stoppedEnds.mutex.Lock()
	defer set.stoppedEnds.mutex.Unlock()
	for _, end := range slices.Backward(set.stoppedEnds.ends) {
		if end.Log == log && end.Replica == id {
			return end, true
		}
	}
	return ReplicaEnd{}, false
}
