package seeded

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/fault/history"
)

var codecs = []kgo.CompressionCodec{kgo.SnappyCompression(), kgo.ZstdCompression(), kgo.Lz4Compression(), kgo.GzipCompression()}

// compressibleHeaders make a log store the batch compressed. The logs with a size limit get none, because its
// check relies on maxRecordBytes.
var compressibleHeaders = []kgo.RecordHeader{{Key: "padding", Value: make([]byte, 300)}}

// newKafkaClient returns a client that is closed when ctx ends.
func (s *scenario) newKafkaClient(ctx context.Context, host string, codec kgo.CompressionCodec) *kgo.Client {
	created := s.NewKafkaClient(host, kgo.ProducerLinger(0), kgo.MetadataMinAge(100*time.Millisecond),
		kgo.ProduceRequestTimeout(requestTimeout), kgo.RequestTimeoutOverhead(requestTimeout),
		kgo.ProducerBatchCompression(codec),
		kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }))
	context.AfterFunc(ctx, created.Close)
	return created
}

// newKafkaPublisher returns a call that produces a burst of pipelined records with franz-go's idempotent producer. The
// producer retries each until ctx ends.
func (s *scenario) newKafkaPublisher(ctx context.Context, seed uint64, host string, calls *sync.WaitGroup) func(*rand.Rand) {
	producer := s.newKafkaClient(ctx, host, codecs[seed%uint64(len(codecs))])
	writer := s.history.AddWriter(valueBytes, true)
	hasProducerID := false
	return func(random *rand.Rand) {
		// franz-go holds a sync.Mutex while it requests its ID. Virtual time would stop if a second sender waited for it.
		if !hasProducerID {
			if _, _, err := producer.ProducerID(ctx); err != nil {
				return
			}
			hasProducerID = true
		}
		log := drawElement(random, s.logs...)
		for range 1 + random.IntN(maxBurstLength) {
			operation, content := s.beginAppend(writer, log)
			record := &kgo.Record{Topic: log.name, Key: content.Key, Value: content.Value}
			if log.hasAgeLimit() {
				record.Headers = compressibleHeaders
			}
			calls.Add(1)
			producer.TryProduce(context.Background(), record, func(_ *kgo.Record, err error) {
				defer calls.Done()
				operation.EndTime = s.getTime()
				operation.Offset = uint64(record.Offset)
				operation.Outcome = history.Acknowledged
				if err != nil {
					operation.Outcome = history.TimedOut
				}
			})
		}
	}
}

// pollBrokers reads the log from one node after another until ctx ends. It stays with a node for as long as that
// answers as the leader, so it reaches a deposed one.
func (c *consumer) pollBrokers(ctx context.Context, host string) {
	brokers := c.newKafkaClient(ctx, host, kgo.NoCompression()).SeedBrokers()
	for index := 0; timer.Wait(ctx, readInterval); {
		endOffset, isLeader := c.listEndOffset(ctx, brokers[index])
		if isLeader {
			c.fetchRecords(ctx, brokers[index], max(endOffset-maxBurstLength, 0))
		} else {
			index = (index + 1) % len(brokers)
		}
	}
}

func (c *consumer) listEndOffset(ctx context.Context, broker *kgo.Broker) (endOffset int64, isLeader bool) {
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Timestamp = -1
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{
		{Topic: c.log.name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}},
	}
	startTime := c.getTime()
	response, err := request.RequestWith(ctx, broker)
	if err != nil || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return 0, false
	}
	endOffset = response.Topics[0].Partitions[0].Offset
	c.recordRead(history.Read{StartTime: startTime, EndOffset: uint64(endOffset)}, nil)
	return endOffset, true
}

func (c *consumer) fetchRecords(ctx context.Context, broker *kgo.Broker, offset int64) {
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset = offset
	partition.PartitionMaxBytes = 1 << 20
	request := kmsg.NewPtrFetchRequest()
	request.Topics = []kmsg.FetchRequestTopic{{Topic: c.log.name, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	startTime := c.getTime()
	response, err := request.RequestWith(ctx, broker)
	if err != nil || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return
	}
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset},
		&response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	c.requireKnownError(fetched.Err)
	var records []client.StoredRecord
	for _, record := range fetched.Records {
		records = append(records,
			client.StoredRecord{Record: client.Record{Value: record.Value}, Offset: uint64(record.Offset)})
	}
	c.recordRead(history.Read{StartTime: startTime, EndOffset: uint64(fetched.HighWatermark), IsTail: true}, records)
}
