package replica

import (
	"iter"
	"math"
	"math/bits"
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// minProducerQuotaBytes spares a log with a few producers any maintenance.
const minProducerQuotaBytes = 2 << 10

// borrowingThreshold divides the unused shares of producer memory among the logs that exceed their own.
const borrowingThreshold budget.Threshold = 1.0 / 16

// chargeState charges the pool for the sequencer's state.
func (r *Replica) chargeState() {
	r.account.SetUsed(credit.Keys, int64(r.state.KeyCount())*sequencer.KeyMemoryBytes)
	r.account.SetUsed(credit.Producers, r.state.ProducerBytes())
	r.account.SetUsed(credit.Cursors, r.state.CursorBytes())
}

// iterateRooms yields the Room for resource of each member's node.
func (r *Replica) iterateRooms(resource credit.Resource) iter.Seq[credit.Room] {
	return func(yield func(credit.Room) bool) {
		configuration, _ := r.core.Configuration()
		for _, members := range [...][]ids.ReplicaID{configuration.Voters, configuration.Learners} {
			for _, id := range members {
				if id != r.id && !yield(r.host.GetHealth(id.Node()).Rooms[resource]) {
					return
				}
			}
		}
		yield(r.account.ComputeRoom(resource))
	}
}

// canGrow reports whether every member's node has room for more of resource in this log.
func (r *Replica) canGrow(resource credit.Resource) bool {
	usedBytes := r.account.Used(resource)
	if usedBytes == 0 || r.account.IsExempt() {
		return true
	}
	for room := range r.iterateRooms(resource) {
		if !room.CanGrow(usedBytes) {
			return false
		}
	}
	return true
}

// checkStateMemory refuses an entry that would add a key, producer, result or cursor for which a node has no room.
func (r *Replica) checkStateMemory(now time.Duration, payload *sequencer.Payload) refusal {
	if payload.HasKey() && !r.canGrow(credit.Keys) && !r.state.ContainsKey(payload.Key) {
		r.maintenance.hasRefusedKey = true
		r.requestMaintenancePlan(now)
		return refusal{code: CodeBusy, cause: CauseKeys}
	}
	if r.state.MayAddProducerState(&payload.Producer) && !r.canGrow(credit.Producers) {
		r.requestMaintenancePlan(now)
		return refusal{code: CodeBusy, cause: CauseProducers}
	}
	if payload.Command == sequencer.CommandSetCursor && !r.canGrow(credit.Cursors) {
		name, metadata := payload.SplitCursor()
		if _, exists := r.state.Cursor(string(name)); !exists || len(metadata) > len(r.state.CursorMetadata(string(name))) {
			return refusal{code: CodeBusy, cause: CauseCursors}
		}
	}
	return refusal{}
}

// computeProducerQuota returns the memory above which the log evicts producers after sequencer.MinProducerRetention.
// That suits the Go client, but a Kafka client needs longer for a failover, and may not survive its eviction. A log
// with such producers therefore borrows from the shares that other logs do not use.
func (r *Replica) computeProducerQuota() uint64 {
	shareBytes := r.computeProducerShare()
	if !r.state.HasRecordProducers() {
		return shareBytes
	}
	freeBytes := r.account.ComputeUnusedShareBytes(credit.Producers)
	for room := range r.iterateRooms(credit.Producers) {
		if room != (credit.Room{}) {
			freeBytes = min(freeBytes, room.FreeBytes)
		}
	}
	return max(shareBytes, roundProducerQuota(borrowingThreshold.ComputeLimit(freeBytes)))
}

// computeProducerShare returns the quota for the lowest share of the members' nodes.
func (r *Replica) computeProducerShare() uint64 {
	shareBytes := int64(math.MaxInt64)
	for room := range r.iterateRooms(credit.Producers) {
		if room != (credit.Room{}) {
			shareBytes = min(shareBytes, room.ShareBytes)
		}
	}
	return roundProducerQuota(shareBytes)
}

// roundProducerQuota rounds sizeBytes down to a power of two, so that the quota seldom changes.
func roundProducerQuota(sizeBytes int64) uint64 {
	return 1 << (bits.Len64(uint64(max(sizeBytes, minProducerQuotaBytes))) - 1)
}

func (r *Replica) isBorrowingProducerMemory() bool {
	return r.state.HasRecordProducers() && uint64(r.state.ProducerBytes()) > r.computeProducerShare()
}

// answerRegistration gives a producer that needs a begin index one at once, which saves it a commit. It reports
// whether it has answered.
func (r *Replica) answerRegistration(producer *sequencer.Producer, token Token) bool {
	// A state that lags would report producers as expired that the log remembers.
	isCurrent := r.isLeader() && r.core.HasCommittedInTerm() && r.sequencedIndex == r.core.CommitIndex()
	if !isCurrent || !r.state.NeedsBeginIndex(producer) {
		return false
	}
	result := sequencer.Result{Outcome: sequencer.OutcomeProducerExpired}
	token.Reservation.IsDelayIgnored = true
	r.host.CompleteAppend(token, AppendResult{Result: result, Index: r.sequencedIndex, Leader: r.id})
	return true
}

// expireRefusals frees the table of refused appends, which a log that has become idle would otherwise keep.
func (r *Replica) expireRefusals(now time.Duration) {
	expiryTime, isUsed := r.admission.refused.ExpiryTime()
	isExpired := isUsed && r.isDue(now, expiryTime)
	if isExpired {
		r.admission.refused = sequencer.RefusalTable[refusal]{}
	}
}

// listFullResources returns the state of which the log holds over nine tenths of what the local node allows it.
func (r *Replica) listFullResources() (resources []credit.Resource) {
	for _, resource := range [...]credit.Resource{credit.Keys, credit.Producers, credit.Cursors} {
		if !r.account.ComputeRoom(resource).CanGrow(r.account.Used(resource) * 10 / 9) {
			resources = append(resources, resource)
		}
	}
	return resources
}
