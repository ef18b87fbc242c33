package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/saltmarsh/weir/client"
)

// kafkaAppender is one producer with acks=all and no compression.
//
// An idempotent producer cannot withdraw one record without failing those behind it. So it retries a record past its
// deadline, and the late acknowledgement counts as timed out.
type kafkaAppender struct {
	target *KafkaTarget
	client *kgo.Client
}

// NewAppender returns a producer with the given linger.ms. It takes one record per append, and no idempotency key.
func (t *KafkaTarget) NewAppender(linger time.Duration) (Appender, error) {
	options := []kgo.Opt{
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.RequiredAcks(kgo.AllISRAcks()),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerLinger(linger),
		kgo.MaxBufferedRecords(math.MaxInt32), kgo.MaxBufferedBytes(t.options.BufferBytes),
		kgo.RecordDeliveryTimeout(callTimeout), kgo.AllowIdempotentProduceCancellation(), kgo.UnknownTopicRetries(-1),
	}
	if t.options.MaxInFlight != 0 {
		options = append(options,
			kgo.DisableIdempotentWrite(), kgo.MaxProduceRequestsInflightPerBroker(t.options.MaxInFlight))
	}
	producer, err := t.options.newClient(options...)
	return &kafkaAppender{target: t, client: producer}, err
}

// Connect appends an empty record, because nothing else makes the producer open its connections and obtain its ID.
func (a *kafkaAppender) Connect(ctx context.Context, log string) error {
	return appendValue(ctx, a, log, nil)
}

func (a *kafkaAppender) AppendAsync(
	_ context.Context, log string, batch client.Batch, callback func(client.AppendResult, error),
) {
	partition := a.target.partitions[log]
	record := &kgo.Record{
		Topic: partition.topic.name, Partition: partition.index, Key: batch.Records[0].Key, Value: batch.Records[0].Value,
	}
	a.client.TryProduce(context.Background(), record, func(record *kgo.Record, err error) {
		switch {
		case err == nil:
			callback(client.AppendResult{Offset: uint64(record.Offset)}, nil)
		case errors.Is(err, kgo.ErrMaxBuffered):
			callback(client.AppendResult{}, fmt.Errorf("%w: %w", client.ErrBusy, err))
		default:
			// An earlier attempt may have been stored, so the outcome is unknown.
			callback(client.AppendResult{}, fmt.Errorf("%w: %w", client.ErrTimeout, err))
		}
	})
}

func (a *kafkaAppender) Close() error {
	a.client.Close()
	return nil
}
