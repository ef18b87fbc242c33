package shard

import (
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// Leadership is a log's leader, or 0, and the raft.CompactTerm in which a replica learned of it.
type Leadership struct {
	Node ids.NodeID
	Term uint32
}

// leaderCell holds a Leadership that any goroutine may read.
type leaderCell struct{ packed atomic.Uint64 }

func (c *leaderCell) store(leader ids.NodeID, term uint64) {
	c.packed.Store(uint64(raft.CompactTerm(term))<<32 | uint64(leader))
}

func (c *leaderCell) load() Leadership {
	packed := c.packed.Load()
	return Leadership{Node: ids.NodeID(packed), Term: uint32(packed >> 32)}
}

// FindLeadership is Leader with the term.
func (set *Set) FindLeadership(log ids.LogID) Leadership {
	if hosted := set.FindReplica(log); hosted != nil {
		return hosted.leader.load()
	}
	return Leadership{}
}
