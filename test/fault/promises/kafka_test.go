package promises

// This file has the Kafka clients.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	groupName  = "members"
	groupTopic = "topic"
	// maxPendingKafkaRecords bounds what one producer sends without a result.
	maxPendingKafkaRecords = 200
)

// newKafkaClient has short timeouts, so that it retries during faults.
func (c *clients) newKafkaClient(options ...kgo.Opt) *kgo.Client {
	created, err := kgo.NewClient(append([]kgo.Opt{
		kgo.SeedBrokers(c.kafkaAddresses...), kgo.DialTLSConfig(c.tlsConfig), kgo.DialTimeout(time.Second),
		kgo.SASL(plain.Auth{User: "weir", Pass: c.token}.AsMechanism()),
		kgo.RequestTimeoutOverhead(time.Second), kgo.ProduceRequestTimeout(time.Second), kgo.MetadataMinAge(200 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.FetchMaxWait(500 * time.Millisecond), kgo.FetchMaxPartitionBytes(128 << 10),
	}, options...)...)
	if err != nil {
		panic(fmt.Sprintf("invalid options of a Kafka client: %v", err))
	}
	return created
}

// produceWithKafka runs one idempotent producer, until a record fails. Every failure counts as an unknown outcome.
func (w *workload) produceWithKafka(log *logSpec) {
	codec := drawElement([]kgo.CompressionCodec{
		kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	})
	producer := w.newKafkaClient(kgo.ProducerBatchCompression(codec), kgo.ProducerBatchMaxBytes(maxBatchRecordCount*512))
	writer := w.addWriter(kafkaValueBytes, true)
	var hasFailed atomic.Bool
	var pending sync.WaitGroup
	for w.pause(100*time.Millisecond) && !hasFailed.Load() {
		for range rand.IntN(5) {
			if producer.BufferedProduceRecords() >= maxPendingKafkaRecords {
				break
			}
			begun := call{log: log, via: viaKafka, startTime: w.run.Now()}
			sent := writer.createBatch(log, 1, begun.startTime)
			pending.Add(1)
			producer.Produce(context.Background(), &kgo.Record{
				Topic: log.topic, Partition: log.partition, Key: sent.records[0].Key, Value: sent.records[0].Value,
				Headers: []kgo.RecordHeader{{Key: paddingHeader, Value: padding}}, Timestamp: time.UnixMilli(w.computeProducerMillis(sent.firstID)),
			}, func(record *kgo.Record, err error) {
				defer pending.Done()
				hasFailed.CompareAndSwap(false, err != nil)
				w.addAppend(appendCall{call: w.completeCall(begun, err), batch: sent, offset: uint64(record.Offset)})
			})
		}
	}
	ctx, cancel := context.WithTimeout(w.run.Context(), callTimeout)
	defer cancel()
	_ = producer.Flush(ctx) // Close fails the records that remain.
	producer.Close()
	pending.Wait()
}

func convertKafkaRecords(records []*kgo.Record) (converted []*weirv1.StoredRecord) {
	for _, record := range records {
		added := &weirv1.StoredRecord{
			Offset: uint64(record.Offset), Key: record.Key, Value: record.Value, ProducerTimestampUnixMillis: new(record.Timestamp.UnixMilli()),
		}
		for _, header := range record.Headers {
			added.Headers = append(added.Headers, &weirv1.Header{Key: header.Key, Value: header.Value})
		}
		converted = append(converted, added)
	}
	return converted
}

// consumeWithKafka omits the recreated log, in whose successor a Kafka consumer continues.
func (w *workload) consumeWithKafka() {
	log := w.drawLog(func(log *logSpec) bool { return !log.isRecreated })
	position := w.drawSample(log).offset
	begun := call{log: log, via: viaKafka, startTime: w.run.Now()}
	consumer := w.newKafkaClient(kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{log.topic: {log.partition: kgo.NoResetOffset().At(int64(position))}}))
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(w.ctx, drawTailDuration())
	defer cancel()
	for recordCount := 0; recordCount < maxTailRecordCount; {
		fetches := consumer.PollFetches(ctx)
		if records := fetches.Records(); len(records) > 0 {
			recordCount += len(records)
			position = w.addRecords(readCall{call: w.completeCall(begun, nil), kind: tailRead, from: position}, convertKafkaRecords(records))
		}
		if err := fetches.Err(); err != nil {
			if _, isLoss := errors.AsType[*kgo.ErrDataLoss](err); log.keepsAllRecords() && (isLoss || errors.Is(err, kerr.OffsetOutOfRange)) {
				err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, "%v", err)
			}
			w.addRead(readCall{call: w.completeCall(begun, err), kind: tailRead, from: position})
			return
		}
	}
}

// seekWithKafka asks for a log's end, or for the time of a record.
func (w *workload) seekWithKafka() {
	const latest = -1
	log := w.drawLog((*logSpec).keepsAllRecords)
	read := readCall{kind: endRead, seekTime: latest}
	if sample := w.drawSample(log); sample.eventMillis != 0 && rand.IntN(2) == 0 {
		read = readCall{kind: kafkaSeekRead, seekTime: sample.eventMillis}
	}
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition = log.partition
	partition.Timestamp = read.seekTime
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: log.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	read.call = w.timeCall(log, viaKafka, callTimeout, func(ctx context.Context) error {
		response, err := request.RequestWith(ctx, w.kafkaClient)
		if err != nil {
			return err
		}
		result := response.Topics[0].Partitions[0]
		read.endOffset = uint64(result.Offset)
		return kerr.ErrorForCode(result.ErrorCode)
	})
	w.addRead(read)
}

func (w *workload) commitKafkaOffset(ctx context.Context, log *logSpec, offset uint64) error {
	partition := kmsg.NewOffsetCommitRequestTopicPartition()
	partition.Partition = log.partition
	partition.Offset = int64(offset)
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = cursorName
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: log.topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, w.kafkaClient)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

// fetchKafkaOffset returns history.AbsentCursor, which is -1, if the group has no offset.
func (w *workload) fetchKafkaOffset(ctx context.Context, log *logSpec) (uint64, error) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group = cursorName
	request.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: log.topic, Partitions: []int32{log.partition}}}
	response, err := request.RequestWith(ctx, w.kafkaClient)
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	if err != nil {
		return 0, err
	}
	result := response.Topics[0].Partitions[0]
	return uint64(result.Offset), kerr.ErrorForCode(result.ErrorCode)
}

// groupMember is one consumer of groupTopic.
type groupMember struct {
	*workload
	// syncTime is that of the member's last SyncGroup request, which precedes its fetch of the offsets.
	syncTime      atomic.Int64
	positionMutex sync.Mutex
	positions     map[int32]uint64
}

// OnBrokerWrite implements kgo.HookBrokerWrite.
func (m *groupMember) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.SyncGroup.Int16() {
		m.syncTime.Store(int64(m.run.Now()))
	}
}

func (m *groupMember) getLog(partition int32) *logSpec { return m.logs[partition] }

func (m *groupMember) recordOffsets(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	m.positionMutex.Lock()
	defer m.positionMutex.Unlock()
	for partition, offset := range offsets[groupTopic] {
		m.positions[partition] = uint64(max(0, offset.EpochOffset().Offset))
		begun := call{log: m.getLog(partition), via: viaKafka, startTime: time.Duration(m.syncTime.Load())}
		addCall(m.transcript, &m.groupCalls, groupCall{call: m.completeCall(begun, nil), isFetch: true, offset: m.positions[partition]})
	}
	return offsets, nil
}

// runGroupMember joins the group for some seconds, and commits after each poll.
func (w *workload) runGroupMember() {
	m := &groupMember{workload: w, positions: map[int32]uint64{}}
	startTime := w.run.Now()
	consumer := w.newKafkaClient(
		kgo.ConsumerGroup(groupName), kgo.ConsumeTopics(groupTopic), kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit(),
		kgo.BlockRebalanceOnPoll(), kgo.SessionTimeout(4*time.Second), kgo.RebalanceTimeout(5*time.Second), kgo.HeartbeatInterval(500*time.Millisecond),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.WithHooks(m), kgo.AdjustFetchOffsetsFn(m.recordOffsets))
	defer consumer.CloseAllowingRebalance()
	ctx, cancel := context.WithTimeout(w.ctx, 2*drawTailDuration())
	defer cancel()
	for ; ctx.Err() == nil; w.pause(100 * time.Millisecond) {
		consumer.PollFetches(ctx).EachPartition(func(fetched kgo.FetchTopicPartition) {
			if len(fetched.Records) == 0 {
				return
			}
			log := m.getLog(fetched.Partition)
			m.positionMutex.Lock()
			read := readCall{call: w.completeCall(call{log: log, via: viaKafka, startTime: startTime}, nil), kind: tailRead, from: m.positions[log.partition]}
			commit := groupCall{offset: w.addRecords(read, convertKafkaRecords(fetched.Records))}
			m.positions[log.partition] = commit.offset
			m.positionMutex.Unlock()
			commit.call = w.timeCall(log, viaKafka, callTimeout, func(ctx context.Context) error {
				return consumer.CommitRecords(ctx, fetched.Records[len(fetched.Records)-1])
			})
			addCall(w.transcript, &w.groupCalls, commit)
		})
		consumer.AllowRebalance()
	}
}
