package kafka

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The expectations in this file are the answers of Apache Kafka 4.1.

func TestInvalidBatchesAreRefusedAndNotStored(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		valid := encodeBatch(newBatch("a"))
		requireCode(t, kerr.UnknownTopicOrPartition, b.produce(newProduceRequest("absent", 0, valid)).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, b.produce(newProduceRequest(topicName, 1, valid)).ErrorCode)
		request := newProduceRequest(topicName, 0, valid)
		request.Acks = 2
		requireCode(t, kerr.InvalidRequiredAcks, b.produce(request).ErrorCode)
		twoBatches := append(encodeBatch(newBatch("a")), valid...)
		requireCode(t, kerr.InvalidRecord, b.produce(newProduceRequest(topicName, 0, twoBatches)).ErrorCode)
		valid[len(valid)-2]++
		requireCode(t, kerr.CorruptMessage, b.produce(newProduceRequest(topicName, 0, valid)).ErrorCode)
		requireCode(t, kerr.InvalidRecord, b.produceBatch(newBatch()).ErrorCode)
		requireCode(t, kerr.MessageTooLarge, b.produceBatch(newBatch(strings.Repeat("a", 2<<20))).ErrorCode)
		for _, change := range []func(*kmsg.RecordBatch){
			func(batch *kmsg.RecordBatch) { batch.LastOffsetDelta++ },
			func(batch *kmsg.RecordBatch) { batch.Records = batch.Records[:len(batch.Records)-1] },
			func(batch *kmsg.RecordBatch) { batch.Records = append(batch.Records, batch.Records...) },
			func(batch *kmsg.RecordBatch) { batch.Attributes = 0x20 },
			func(batch *kmsg.RecordBatch) { batch.ProducerID = 1 },
		} {
			batch := newBatch("a")
			change(&batch)
			requireCode(t, kerr.InvalidRecord, b.produceBatch(batch).ErrorCode)
		}
		require.Zero(t, b.listOffset(topicName, -1).Offset)
	})
}

func TestProducerSequences(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		for _, step := range []struct {
			batch  kmsg.RecordBatch
			err    error
			offset int64
		}{
			{newSequencedBatch(0, 0, "a", "b"), nil, 0},
			{newBatch("other"), nil, 2},
			{newSequencedBatch(0, 2, "c"), nil, 3},
			{newSequencedBatch(0, 0, "a", "b"), nil, 0},
			{newSequencedBatch(0, 2, "c"), nil, 3},
			{newSequencedBatch(0, 2, "c", "d"), kerr.OutOfOrderSequenceNumber, -1},
			{newSequencedBatch(0, 4, "e"), kerr.OutOfOrderSequenceNumber, -1},
			{newSequencedBatch(1, 0, "d"), nil, 4},
			{newSequencedBatch(0, 3, "d"), kerr.InvalidProducerEpoch, -1},
			{newSequencedBatch(2, 1, "e"), kerr.OutOfOrderSequenceNumber, -1},
		} {
			result := b.produceBatch(step.batch)
			if errors.Is(step.err, kerr.OutOfOrderSequenceNumber) {
				require.NotZero(t, result.ErrorCode)
				require.EqualValues(t, -1, result.BaseOffset)
				result = b.produceBatch(step.batch) // weir reports a gap only to a retry.
			}
			requireCode(t, step.err, result.ErrorCode)
			require.Equal(t, step.offset, result.BaseOffset)
		}
		require.EqualValues(t, 5, b.listOffset(topicName, -1).Offset)
	})
}

func TestReadErrors(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		requireCode(t, nil, b.fetch(newFetchRequest(topicName, 1)).ErrorCode)
		requireCode(t, kerr.OffsetOutOfRange, b.fetch(newFetchRequest(topicName, 2)).ErrorCode)
		requireCode(t, kerr.OffsetOutOfRange, b.fetch(newFetchRequest(topicName, -1)).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, b.fetch(newFetchRequest("absent", 0)).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, b.listOffset("absent", -1).ErrorCode)
		require.EqualValues(t, -1, b.listOffset(topicName, time.Now().Add(time.Hour).UnixMilli()).Offset)

		request := newFetchRequest(topicName, 0)
		request.MaxBytes = 1
		require.NotEmpty(t, b.fetch(request).RecordBatches, "the first record exceeds the limit")
		request.SessionID = 1
		request.SessionEpoch = 1
		requireCode(t, kerr.FetchSessionIDNotFound, b.call(request).(*kmsg.FetchResponse).ErrorCode)
		request.Version = 99
		b.requireClosure(request)
	})
}

func TestTopicErrors(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, kerr.UnknownTopicOrPartition, b.getMetadata("absent").Topics[0].ErrorCode)
		requireCode(t, kerr.InvalidTopicException, b.getMetadata("a/b").Topics[0].ErrorCode)
		requireCode(t, kerr.TopicAlreadyExists, b.createTopic(topicName, 2, 1))
		requireCode(t, kerr.InvalidTopicException, b.createTopic("a/b", 1, 1))
		requireCode(t, kerr.InvalidPartitions, b.createTopic("new", 0, 1))
		requireCode(t, kerr.InvalidReplicationFactor, b.createTopic("new", 1, 5))
		requireCode(t, kerr.InvalidConfig, b.createTopic("new", 1, 1, "retention.ms", "soon"))
		requireCode(t, kerr.InvalidConfig, b.createTopic("new", 1, 1, "unknown", "1"))
		requireCode(t, kerr.InvalidPartitions, b.extendTopic(topicName, 1))
		requireCode(t, kerr.UnknownTopicOrPartition, b.extendTopic("new", 2))
		requireCode(t, kerr.UnknownTopicOrPartition, b.deleteTopic("new"))
	})
}
