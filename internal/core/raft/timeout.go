package raft

// This file extends the timeouts that wait for another replica by the time that messages spend in queues. Without
// that, an overloaded node gets every request several times, and its answers arrive after their elections have ended.

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// isExpired reports whether a timeout is due in spite of queueDelay. If not, it sets *extendedDeadline to the time of
// the next check, which is soon, because no input reports that the delay has fallen. That field may outlive its
// timeout.
func (r *Raft) isExpired(deadline, queueDelay time.Duration, extendedDeadline *time.Duration) bool {
	*extendedDeadline = min(deadline+queueDelay, r.now+r.options.ResponseTimeout/2)
	return r.now >= *extendedDeadline
}

// computeQueueDelay returns the queueing of a round trip to the replica id.
func (r *Raft) computeQueueDelay(id ids.ReplicaID) time.Duration {
	return max(r.host.QueueDelay(r.id.Node()), r.host.QueueDelay(id.Node()))
}

// computeQuorumQueueDelay returns the queueing of a round trip to the fastest available quorum, or 0 without one.
func (r *Raft) computeQuorumQueueDelay() time.Duration {
	// QuorumValue finds the highest value that a quorum reaches, so the delays are inverted.
	inverted := r.configuration().QuorumValue(func(id ids.ReplicaID) uint64 {
		if !r.isAvailable(id) {
			return 0
		}
		return math.MaxUint64 - uint64(r.computeQueueDelay(id))
	})
	if inverted == 0 {
		return 0
	}
	return time.Duration(math.MaxUint64 - inverted)
}

// spreadQueueDelay returns one to three times queueDelay, by a random factor that is constant within a term. Rivals
// must start further apart than their messages take, or they split the vote every time.
func (r *Raft) spreadQueueDelay(queueDelay time.Duration) time.Duration {
	return queueDelay + queueDelay/128*time.Duration(rand.NewPCG(r.election.nonce, r.term).Uint64()%256)
}
