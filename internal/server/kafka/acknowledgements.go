package kafka

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
)

// maxKafkaJSProduceVersion is the highest version that KafkaJS sends. Later ones need no acknowledgementTracker.
const maxKafkaJSProduceVersion = 7

// minRetryIntervalMs is the least time between two attempts if the first has timed out: KafkaJS's backoff of about
// 300 ms, and a requestTimeout far below any practical one. The client may have ignored a late acknowledgement.
const minRetryIntervalMs = 500

// maxTrackedLogs bounds the memory of an acknowledgementTracker.
const maxTrackedLogs = 64

// acknowledgementTracker keeps a new batch from passing for the retry of an equal one. KafkaJS lowers its sequence when
// a request to a former leader times out, although the current leader has acknowledged later batches. A batch that was
// created just after such an acknowledgement is then a new send. The zero value is empty.
type acknowledgementTracker struct {
	// latest has up to maxTrackedLogs logs.
	latest map[ids.LogID]acknowledgement
}

// acknowledgement describes a batch in a response without any error. KafkaJS repeats all batches of any other response.
type acknowledgement struct {
	offset, producerTimestamp uint64
	responseTime              time.Time
	// hasRefusal means that a new send has shown that the producer received the acknowledgement.
	hasRefusal bool
}

// refuseFalseRetries takes a connection's completed requests in order, and fails each duplicate that may be a new send.
func (t *acknowledgementTracker) refuseFalseRetries(completed *produceCall) {
	hasFailure := false
	for index := range completed.partitions {
		partition := &completed.partitions[index]
		latest, isTracked := t.latest[partition.log]
		isLater := completed.startTime.After(latest.responseTime) && partition.producerTimestamp > latest.producerTimestamp
		mayFollowTimeout := partition.producerTimestamp >= latest.producerTimestamp+minRetryIntervalMs && !latest.hasRefusal
		if isTracked && isLater && !mayFollowTimeout && partition.result.Duplicate && partition.result.Offset <= latest.offset {
			partition.result.Err = shard.ErrPossibleDuplicate
			latest.hasRefusal = true
			t.latest[partition.log] = latest
		}
		hasFailure = hasFailure || partition.result.Err != nil
	}
	if hasFailure {
		return
	}
	now := time.Now()
	for _, partition := range completed.partitions {
		if partition.producerTimestamp != 0 {
			t.recordAcknowledgement(partition.log, acknowledgement{
				offset: partition.result.Offset, producerTimestamp: partition.producerTimestamp, responseTime: now,
			})
		}
	}
}

// recordAcknowledgement evicts an arbitrary log if the tracker is full.
func (t *acknowledgementTracker) recordAcknowledgement(log ids.LogID, latest acknowledgement) {
	if t.latest == nil {
		t.latest = map[ids.LogID]acknowledgement{}
	}
	if _, isTracked := t.latest[log]; !isTracked && len(t.latest) == maxTrackedLogs {
		for evicted := range t.latest {
			delete(t.latest, evicted)
			break
		}
	}
	t.latest[log] = latest
}
