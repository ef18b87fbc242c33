package kafka

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxTrackedLogs bounds the memory of a gapTracker.
const maxTrackedLogs = 64

var errPredecessorMissing = fmt.Errorf("an earlier batch must be retried first: %w", kerr.NotEnoughReplicas)

// gapTracker reports a sequence gap only when a batch meets it for the second time, so that the client has had the
// opportunity to retry the missing one. librdkafka can overtake its own retry when a leader changes, and it answers a
// gap by renumbering the unacknowledged records of all partitions. The zero value is empty.
type gapTracker struct {
	// sequences has the batches that have met a gap since their log last had another result on the connection.
	sequences map[ids.LogID][]uint32
}

// convertGap takes the results of a connection's batches in order, and returns the error to report for each.
func (t *gapTracker) convertGap(log ids.LogID, sequence uint32, err error) error {
	if convertError(err) != kerr.OutOfOrderSequenceNumber.Code {
		delete(t.sequences, log)
		return err
	}
	sequences, isTracked := t.sequences[log]
	switch {
	case slices.Contains(sequences, sequence) || len(sequences) == sequencer.MaxStoredBatches:
		return err
	case !isTracked && len(t.sequences) == maxTrackedLogs:
		return err
	case t.sequences == nil:
		t.sequences = map[ids.LogID][]uint32{}
	}
	t.sequences[log] = append(sequences, sequence)
	return errPredecessorMissing
}
