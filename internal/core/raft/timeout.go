package raft

// This file extends the timeouts that wait for another replica by the time that messages spend in queues. Without
// that, an overloaded node gets every request several times, and its answers arrive after their elections have ended.
// The timeouts that wait for a vote or a commit are also extended by the time that its write takes, and all of them
// by the round trips that they cover.

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// maxFsyncDelay limits Host.FsyncDelay, which stays high for a while after a disk has hung.
const maxFsyncDelay = time.Second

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

// computeResponseDelay returns the whole of a round trip to the replica id.
func (r *Raft) computeResponseDelay(id ids.ReplicaID) time.Duration {
	return r.computeQueueDelay(id) + r.host.GetDistance(id.Node())
}

// ComputeDistance returns the round trip to the farthest responsive voter, which may be a rival or a successor.
func (r *Raft) ComputeDistance() (distance time.Duration) {
	for _, id := range r.configuration().Voters {
		if roundTrip := r.host.GetDistance(id.Node()); roundTrip > distance && r.isResponsive(id) {
			distance = roundTrip
		}
	}
	return distance
}

// computeCampaignInterval outlasts the round trip between the grant of a pre-vote and the request for the vote.
func (r *Raft) computeCampaignInterval() time.Duration {
	return r.options.CampaignInterval + 3*r.ComputeDistance()/2
}

// computeElectionTimeout outlasts the round trip between a vote and the first message of its winner.
func (r *Raft) computeElectionTimeout() time.Duration {
	return r.options.ElectionTimeout + 3*r.ComputeDistance()/2
}

// computeQuorumQueueDelay returns the queueing of a round trip to the fastest available quorum, or 0 without one.
func (r *Raft) computeQuorumQueueDelay() time.Duration {
	return r.computeQuorumDelay(r.computeQueueDelay)
}

// computeQuorumWriteDelay returns the time in which the fastest available quorum makes a write durable: the fsync in
// progress, and the next one. A slow minority does not lengthen it.
func (r *Raft) computeQuorumWriteDelay() time.Duration {
	return 2 * r.computeQuorumDelay(func(id ids.ReplicaID) time.Duration {
		return min(r.host.FsyncDelay(id.Node()), maxFsyncDelay)
	})
}

// computeQuorumDelay returns the highest result of getDelay within the fastest available quorum, or 0 without one.
func (r *Raft) computeQuorumDelay(getDelay func(ids.ReplicaID) time.Duration) time.Duration {
	// QuorumValue finds the highest value that a quorum reaches, so the delays are inverted.
	inverted := r.configuration().QuorumValue(func(id ids.ReplicaID) uint64 {
		if !r.isAvailable(id) {
			return 0
		}
		return math.MaxUint64 - uint64(getDelay(id))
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
