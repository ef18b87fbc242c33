package kafka

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// pipelineDrainTime is how long after a failure the batches that were sent behind the failed one may get their results.
const pipelineDrainTime = time.Second

var errPredecessorFailed = fmt.Errorf("an earlier batch must be retried first: %w", kerr.NotEnoughReplicas)

// retryTracker knows when a connection's producer was last told to retry a batch.
type retryTracker struct{ failureTime time.Time }

// convertGap takes the errors of a connection's appends in order, and makes a sequence gap behind a retriable failure
// retriable too. librdkafka answers a gap with a new epoch for all partitions, in which the log does not recognize the
// batches that it has stored and not acknowledged.
func (t *retryTracker) convertGap(err error) error {
	switch code := convertError(err); {
	case code == 0:
	case code == kerr.OutOfOrderSequenceNumber.Code || code == kerr.UnknownProducerID.Code:
		if time.Since(t.failureTime) < pipelineDrainTime {
			return errPredecessorFailed
		}
	case kerr.IsRetriable(kerr.ErrorForCode(code)):
		t.failureTime = time.Now()
	}
	return err
}
