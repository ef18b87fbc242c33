package kafka

import (
	"fmt"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server"
)

// sequenceGapBytes is the memory of an entry of a gapTracker.
const sequenceGapBytes = 128

var errPredecessorMissing = fmt.Errorf("an earlier batch must be retried first: %w", kerr.NotEnoughReplicas)

// gapTracker reports a sequence gap only when a batch meets it for the second time, so that the client has had the
// opportunity to retry the missing one. librdkafka can overtake its own retry when a leader changes, and it answers a
// gap by renumbering the unacknowledged records of all partitions.
//
// A producer continues its sequence in a recreated topic, where no retry can fill the gap. So in such a log the lowest batch
// gets a third attempt, with sequencer.Producer.StartsSequence. All partitions of that topic have a gap at once,
// so only the memory of the connection bounds their number.
type gapTracker struct {
	// socket is charged for gaps.
	socket server.Socket
	mutex  sync.Mutex
	gaps   map[ids.LogID]*sequenceGap
}

// sequenceGap has the batches that have met a gap since their log last had another result on the connection.
type sequenceGap struct {
	sequences []uint32
	// isConfirmed means that the lowest of sequences has met the gap twice, and isFinal that it has also failed to start the sequence.
	isConfirmed, isFinal bool
}

// mayHavePredecessor reports whether producers may have begun their sequences in a deleted log of the same partition as log.
func mayHavePredecessor(state *catalog.State, log ids.LogID) bool {
	entry := state.Log(log)
	return entry != nil && entry.FirstOffset > 0 && state.ClusterVersion() >= ids.ClusterVersion5
}

// mayStartSequence reports whether the batch with sequence is to get its third attempt.
func (t *gapTracker) mayStartSequence(state *catalog.State, log ids.LogID, sequence uint32) bool {
	if !mayHavePredecessor(state, log) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gap := t.gaps[log]
	return gap != nil && gap.isConfirmed && sequence == slices.Min(gap.sequences)
}

// convertGap takes the results of a connection's batches in order, and returns the error to report for each.
func (t *gapTracker) convertGap(state *catalog.State, partition *producedPartition) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := partition.result.Err
	gap := t.gaps[partition.log]
	if convertError(err) != kerr.OutOfOrderSequenceNumber.Code {
		if gap != nil {
			t.removeGap(partition.log)
		}
		return err
	}
	switch {
	case gap == nil:
		if t.gaps == nil {
			t.gaps = map[ids.LogID]*sequenceGap{}
		}
		t.socket.HoldBytes(sequenceGapBytes)
		t.gaps[partition.log] = &sequenceGap{sequences: []uint32{partition.sequence}}
	case slices.Contains(gap.sequences, partition.sequence):
		gap.isFinal = gap.isFinal || partition.startsSequence || !mayHavePredecessor(state, partition.log)
		if gap.isFinal {
			return err
		}
		gap.isConfirmed = gap.isConfirmed || partition.sequence == slices.Min(gap.sequences)
	case len(gap.sequences) == sequencer.MaxStoredBatches:
		return err
	default:
		gap.isConfirmed = gap.isConfirmed && partition.sequence > slices.Min(gap.sequences)
		gap.sequences = append(gap.sequences, partition.sequence)
	}
	return errPredecessorMissing
}

func (t *gapTracker) removeGap(log ids.LogID) {
	t.socket.HoldBytes(-sequenceGapBytes)
	delete(t.gaps, log)
	if len(t.gaps) == 0 {
		t.gaps = nil // An empty map keeps its memory.
	}
}
