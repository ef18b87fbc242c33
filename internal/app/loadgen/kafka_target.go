package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	kafkaPageBytes = 4 << 20
	// The timestamps that select the ends of a partition in ListOffsets.
	kafkaLatestTimestamp   = -1
	kafkaEarliestTimestamp = -2
)

// KafkaOptions describes the clients of a server that speaks the Kafka protocol: Apache Kafka, or weir's listener.
type KafkaOptions struct {
	Brokers []string
	// Credentials.Token is sent as the password of SASL PLAIN.
	Credentials Credentials
	// TopicPrefix is followed by "r" and a replica count in the names of the topics.
	TopicPrefix string
	// BufferBytes limits one producer's outstanding records. An append beyond it counts as busy.
	BufferBytes int
	// MaxInFlight, if not 0, limits a producer's requests to one broker, and turns idempotence off: franz-go fixes an
	// idempotent producer's limit at 5. Apache Kafka serves a connection's requests in series, so 1 is faster.
	MaxInFlight int
}

func (o *KafkaOptions) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(o.Brokers...), kgo.DisableClientMetrics(),
		kgo.MetadataMinAge(retryDelay))
	if o.Credentials.TLS != nil {
		options = append(options, kgo.DialTLSConfig(o.Credentials.TLS))
	}
	if o.Credentials.Token != "" {
		options = append(options, kgo.SASL(plain.Auth{User: "token", Pass: o.Credentials.Token}.AsMechanism()))
	}
	return kgo.NewClient(options...)
}

// KafkaTarget is a Target whose logs are partitions. All logs with one replica count form one topic, which costs
// Apache Kafka less than a topic per log.
type KafkaTarget struct {
	options KafkaOptions
	client  *kgo.Client
	// partitions is indexed by log name. Only CreateLogs writes it.
	partitions map[string]kafkaPartition
}

type kafkaTopic struct {
	name string
	// metadata is nil until it is first needed, and after a failed request.
	metadata atomic.Pointer[kmsg.MetadataResponseTopic]
}

type kafkaPartition struct {
	topic *kafkaTopic
	index int32
}

// NewKafkaTarget does not connect.
func NewKafkaTarget(options KafkaOptions) (*KafkaTarget, error) {
	kafkaClient, err := options.newClient()
	if err != nil {
		return nil, err
	}
	return &KafkaTarget{options: options, client: kafkaClient, partitions: map[string]kafkaPartition{}}, nil
}

// Close does not close the appenders.
func (t *KafkaTarget) Close() { t.client.Close() }

// CreateLogs implements Target. It ignores a missing right, because the topic may exist already.
func (t *KafkaTarget) CreateLogs(
	ctx context.Context, names []string, replicaCount int, settings *weirv1.LogSettings,
) error {
	replicaCount = cmp.Or(replicaCount, 3)
	topic := &kafkaTopic{name: fmt.Sprintf("%sr%d", t.options.TopicPrefix, replicaCount)}
	for index, name := range names {
		t.partitions[name] = kafkaPartition{topic: topic, index: int32(index)}
	}
	creation := kmsg.CreateTopicsRequestTopic{
		Topic: topic.name, NumPartitions: int32(len(names)), ReplicationFactor: int16(replicaCount),
	}
	for name, value := range map[string]uint64{
		"retention.bytes": settings.GetRetentionBytes(), "retention.ms": settings.GetRetentionMs(),
	} {
		if value > 0 {
			config := kmsg.CreateTopicsRequestTopicConfig{Name: name, Value: new(strconv.FormatUint(value, 10))}
			creation.Configs = append(creation.Configs, config)
		}
	}
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = append(request.Topics, creation)
	err := topic.retryCall(ctx, func(ctx context.Context) error {
		response, err := request.RequestWith(ctx, t.client)
		if err != nil || len(response.Topics) == 0 {
			return cmp.Or(err, errEmptyKafkaResponse)
		}
		return kerr.ErrorForCode(response.Topics[0].ErrorCode)
	})
	if err != nil && !errors.Is(err, kerr.TopicAlreadyExists) && !errors.Is(err, kerr.TopicAuthorizationFailed) {
		return fmt.Errorf("create topic %s with %d partitions: %w", topic.name, len(names), err)
	}
	return nil
}

var errEmptyKafkaResponse = errors.New("the response omits the requested topic or partition")

// retryCall repeats call after an error that the protocol marks as retriable, for up to callTimeout.
func (t *kafkaTopic) retryCall(ctx context.Context, call func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		err := call(ctx)
		if !kerr.IsRetriable(err) {
			return err
		}
		t.metadata.Store(nil)
		if !timer.WaitUntil(ctx, time.Now().Add(retryDelay)) {
			return err
		}
	}
}

// FetchEndOffset implements Target.
func (t *KafkaTarget) FetchEndOffset(ctx context.Context, log string) (uint64, error) {
	return t.listOffset(ctx, t.partitions[log], kafkaLatestTimestamp)
}

func (t *KafkaTarget) listOffset(ctx context.Context, partition kafkaPartition, timestamp int64) (uint64, error) {
	query := kmsg.NewListOffsetsRequestTopicPartition()
	query.Partition = partition.index
	query.Timestamp = timestamp
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{
		{Topic: partition.topic.name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{query}},
	}
	var offset uint64
	err := partition.topic.retryCall(ctx, func(ctx context.Context) error {
		response, err := request.RequestWith(ctx, t.client)
		if err != nil || len(response.Topics) == 0 || len(response.Topics[0].Partitions) == 0 {
			return cmp.Or(err, errEmptyKafkaResponse)
		}
		result := &response.Topics[0].Partitions[0]
		offset = uint64(result.Offset)
		return kerr.ErrorForCode(result.ErrorCode)
	})
	return offset, err
}

// ReadPage implements Target.
func (t *KafkaTarget) ReadPage(ctx context.Context, log string, offset uint64) (client.Page, error) {
	partition := t.partitions[log]
	var fetched kgo.FetchPartition
	err := partition.topic.retryCall(ctx, func(ctx context.Context) (err error) {
		fetched, err = t.fetchRecords(ctx, partition, int64(offset))
		return err
	})
	if errors.Is(err, kerr.OffsetOutOfRange) {
		firstOffset, listErr := t.listOffset(ctx, partition, kafkaEarliestTimestamp)
		if listErr == nil && firstOffset > offset {
			return client.Page{FirstOffset: firstOffset}, nil
		}
	}
	page := client.Page{EndOffset: uint64(fetched.HighWatermark)}
	for _, record := range fetched.Records {
		page.Records = append(page.Records, client.StoredRecord{
			Record: client.Record{Key: record.Key, Value: record.Value}, Offset: uint64(record.Offset),
		})
	}
	return page, err
}

func (t *KafkaTarget) fetchRecords(
	ctx context.Context, partition kafkaPartition, offset int64,
) (kgo.FetchPartition, error) {
	topicID, leader, err := t.findLeader(ctx, partition)
	if err != nil {
		return kgo.FetchPartition{}, err
	}
	query := kmsg.NewFetchRequestTopicPartition()
	query.Partition = partition.index
	query.FetchOffset = offset
	query.PartitionMaxBytes = kafkaPageBytes
	request := kmsg.NewPtrFetchRequest()
	request.Topics = []kmsg.FetchRequestTopic{
		{Topic: partition.topic.name, TopicID: topicID, Partitions: []kmsg.FetchRequestTopicPartition{query}},
	}
	response, err := request.RequestWith(ctx, t.client.Broker(int(leader)))
	if err != nil {
		return kgo.FetchPartition{}, fmt.Errorf("%w: broker %d: %w", kerr.BrokerNotAvailable, leader, err)
	}
	if len(response.Topics) == 0 || len(response.Topics[0].Partitions) == 0 {
		return kgo.FetchPartition{}, cmp.Or(kerr.ErrorForCode(response.ErrorCode), errEmptyKafkaResponse)
	}
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset},
		&response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	return fetched, fetched.Err
}

func (t *KafkaTarget) findLeader(
	ctx context.Context, partition kafkaPartition,
) (topicID [16]byte, leader int32, err error) {
	metadata := partition.topic.metadata.Load()
	if metadata == nil {
		request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &partition.topic.name}}}
		response, err := request.RequestWith(ctx, t.client)
		if err != nil || len(response.Topics) == 0 {
			return topicID, 0, cmp.Or(err, errEmptyKafkaResponse)
		}
		metadata = &response.Topics[0]
		partition.topic.metadata.Store(metadata)
	}
	for index := range metadata.Partitions {
		if state := &metadata.Partitions[index]; state.Partition == partition.index {
			return metadata.TopicID, state.Leader, kerr.ErrorForCode(state.ErrorCode)
		}
	}
	return topicID, 0, cmp.Or[error](kerr.ErrorForCode(metadata.ErrorCode), kerr.UnknownTopicOrPartition)
}
