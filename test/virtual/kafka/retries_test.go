package kafka

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// KafkaJS gives the sequence of a failed request to the next batch.
func TestDifferentBatchWithAStoredSequenceIsNotAcknowledged(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.produceBatch(newSequencedBatch(0, 0, "a", "trailer")).ErrorCode)
		requireCode(t, kerr.UnknownServerError, b.produceBatch(newSequencedBatch(0, 0, "b", "trailer")).ErrorCode)
		requireCode(t, kerr.UnknownServerError, b.produceBatch(newSequencedBatch(0, 0, "trailer")).ErrorCode)
		retry := newSequencedBatch(0, 0, "a", "trailer")
		retry.FirstTimestamp++ // KafkaJS gives each attempt new timestamps.
		requireCode(t, nil, b.produceBatch(retry).ErrorCode)
		require.EqualValues(t, 2, b.listOffset(topicName, -1).Offset)
	})
}

func TestRetryIsAcknowledgedWithTheOriginalAppendTime(t *testing.T) {
	runWithAppendTimeLeader(t, func(t *testing.T, b broker) {
		original := b.produceBatch(newSequencedBatch(0, 0, "a"))
		require.Positive(t, original.LogAppendTime)
		time.Sleep(time.Second)
		requireCode(t, nil, b.produceBatch(newSequencedBatch(0, 1, "b")).ErrorCode)
		require.Equal(t, original, b.produceBatch(newSequencedBatch(0, 0, "a")))
	})
}

// Java sends new batches to a new leader while earlier ones wait for the response of a frozen leader.
func TestRetryOfAFormerLeadersBatchIsAcknowledgedAfterLaterBatches(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		produceRange := func(b broker, firstSequence, endSequence int) {
			for sequence := firstSequence; sequence < endSequence; sequence++ {
				result := b.produceBatch(newSequencedBatch(0, int32(sequence), strconv.Itoa(sequence)))
				requireCode(t, nil, result.ErrorCode)
				require.EqualValues(t, sequence, result.BaseOffset)
			}
		}
		produceRange(connectBroker(t, c, leader), 0, 5)
		leader.Kill()
		time.Sleep(3 * time.Second)
		successor := connectBroker(t, c, c.FindLeader(topicName))
		produceRange(successor, 5, 25)
		produceRange(successor, 0, 5)
		require.EqualValues(t, 25, successor.listOffset(topicName, -1).Offset)
	})
}

// KafkaJS lowers its sequence when a request to a former leader times out, whatever the current one has acknowledged.
func TestEqualBatchAfterAnAcknowledgementIsNoRetry(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		batch := newSequencedBatch(0, 0, "increment")
		newAttempt := func() *kmsg.ProduceRequest {
			batch.FirstTimestamp++
			request := newProduceRequest(topicName, 0, encodeBatch(batch))
			request.Version = 7
			return request
		}
		b := connectBroker(t, c, leader)
		partlyFailing := newAttempt()
		partlyFailing.Topics = append(partlyFailing.Topics, newProduceRequest("absent", 0, nil).Topics...)
		requireCode(t, nil, b.produce(partlyFailing).ErrorCode)
		requireCode(t, nil, b.produce(newAttempt()).ErrorCode)
		batch.FirstTimestamp += 1000 // This attempt may follow a timeout.
		requireCode(t, nil, b.produce(newAttempt()).ErrorCode)
		requireCode(t, kerr.UnknownServerError, b.produce(newAttempt()).ErrorCode)
		batch.FirstTimestamp += 1000
		requireCode(t, kerr.UnknownServerError, b.produce(newAttempt()).ErrorCode)
		requireCode(t, nil, connectBroker(t, c, leader).produce(newAttempt()).ErrorCode)
		require.EqualValues(t, 1, b.listOffset(topicName, -1).Offset)
	})
}

// KafkaJS with requestTimeout=250 and initialRetryTime=100 ignores a late acknowledgement, and retries after 350 ms.
func TestRetryAfterAShortTimeoutIsAcknowledged(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		batch := newSequencedBatch(0, 0, "increment")
		sendAttempt := func() int16 {
			batch.FirstTimestamp += 350
			request := newProduceRequest(topicName, 0, encodeBatch(batch))
			request.Version = 7
			return b.produce(request).ErrorCode
		}
		requireCode(t, nil, sendAttempt())
		retryCode := sendAttempt()
		require.EqualValues(t, 1, b.listOffset(topicName, -1).Offset)
		knownbug.ExpectFailure(t, "refused-retry", func(t require.TestingT) { require.Zero(t, retryCode) })
	})
}

// KafkaJS resolves a send for which it has built a request without topics, unless that request fails. It retries all
// unanswered requests of the connection, so none of them may be stored.
func TestProduceWithoutTopicsIsNotAcknowledged(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		request := newProduceRequest(topicName, 0, encodeBatch(newBatch("a")))
		emptyRequest := &kmsg.ProduceRequest{Version: 7, Acks: -1}
		b.sendRequest(request)
		b.sendRequest(emptyRequest)
		b.sendRequest(request)
		response, err := b.receiveResponse(request)
		require.NoError(t, err)
		requireCode(t, nil, response.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode)
		_, err = b.receiveResponse(emptyRequest)
		require.Error(t, err)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, connectBroker(t, c, leader).listOffset(topicName, -1).Offset)
	})
}
