package replica

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	sequencerLoadBytes = 512 << 10
	loadRetryDelay     = 20 * time.Millisecond
	// deferredLoadDelay is the least time after which an idle replica tries a deferred load again.
	deferredLoadDelay = 50 * time.Millisecond
)

// loadRequest asks for the entries in [low, high).
type loadRequest struct {
	low, high uint64
	maxBytes  int
	isForCore bool
}

// loadState serializes the WAL reads of the core and of the sequencer, each of which has at most one.
type loadState struct {
	requests   queue[loadRequest]
	isInFlight bool
	// hasSequencerRequest means that requests holds the sequencer's.
	hasSequencerRequest bool
	retryTime           time.Duration
	// loaded holds the answer to the sequencer until the next Flush.
	loaded []raft.Entry
}

// findPayload returns the loaded payload of entry, or nil. The log may have changed since the load began,
// but an equal index and term imply an equal payload.
func (l *loadState) findPayload(entry *raft.Entry) []byte {
	if len(l.loaded) == 0 {
		return nil
	}
	if position := entry.Index - l.loaded[0].Index; position < uint64(len(l.loaded)) &&
		l.loaded[position].Term == entry.Term {
		return l.loaded[position].Data
	}
	return nil
}

func (r *Replica) requestSequencerLoad(now time.Duration, low, high uint64) {
	if !r.loads.hasSequencerRequest && r.isDue(now, r.loads.retryTime) {
		r.loads.hasSequencerRequest = true
		r.loads.requests.push(loadRequest{
			low: low, high: max(low+1, min(high, r.core.DurableIndex()+1)), maxBytes: sequencerLoadBytes,
		})
	}
}

func (r *Replica) startLoad() {
	if r.loads.requests.length == 0 || r.loads.isInFlight {
		return
	}
	isDeferrable := r.canDeferLoad()
	if isDeferrable && r.host.ShouldDeferLoads() {
		r.scheduleTick(r.host.Now() + deferredLoadDelay + deferredLoadDelay/128*time.Duration(r.apply.checkpointJitter))
		return
	}
	r.loads.isInFlight = true
	request := r.loads.requests.get(0)
	r.host.LoadEntries(request.low, request.high, request.maxBytes, isDeferrable)
}

// canDeferLoad reports whether the only request is for a follower that neither a commit nor a handover waits for.
func (r *Replica) canDeferLoad() bool {
	request := r.loads.requests.get(0)
	commit := r.core.CommitIndex()
	if r.loads.requests.length > 1 || !request.isForCore || request.low > commit || !r.isLeader() ||
		r.core.Transferee() != 0 {
		return false
	}
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	return configuration.HasQuorum(func(id ids.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating && f.Match >= commit
		})
	})
}

// needsLoad reports whether follower lacks committed entries whose payloads have left memory. They reach it only as
// fast as the leader's disk can spare.
func (r *Replica) needsLoad(follower *raft.FollowerStatus) bool {
	return follower.Match < min(r.core.EvictedIndex(), r.core.CommitIndex())
}

// OnEntriesLoaded answers Host.LoadEntries. entries is empty if the WAL no longer has the first one. The
// replica keeps the payloads, but not the slice.
func (r *Replica) OnEntriesLoaded(entries []raft.Entry) {
	r.loads.isInFlight = false
	if r.loads.requests.pop().isForCore {
		r.core.OnEntriesLoaded(entries)
		return
	}
	r.loads.hasSequencerRequest = false
	r.loads.loaded = slices.Clone(entries)
	if len(entries) == 0 {
		r.loads.retryTime = r.host.Now() + loadRetryDelay
	}
}
