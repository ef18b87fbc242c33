package kafka

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const topicName = "payments"

// broker is a connection that sends requests in their own version, without retries.
type broker struct {
	net.Conn
	t *testing.T
}

func (b broker) sendRequest(request kmsg.Request) {
	// receiveResponse reports a closed connection.
	_, _ = b.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("test")).AppendRequest(nil, request, 1))
}

func (b broker) receiveResponse(request kmsg.Request) (kmsg.Response, error) {
	var sizeBytes uint32
	if err := binary.Read(b, binary.BigEndian, &sizeBytes); err != nil {
		return nil, err
	}
	frame := make([]byte, sizeBytes)
	if _, err := io.ReadFull(b, frame); err != nil {
		return nil, err
	}
	response := request.ResponseKind()
	if response.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16() {
		return response, response.ReadFrom(frame[5:])
	}
	return response, response.ReadFrom(frame[4:])
}

func (b broker) call(request kmsg.Request) kmsg.Response {
	b.t.Helper()
	b.sendRequest(request)
	response, err := b.receiveResponse(request)
	require.NoError(b.t, err)
	return response
}

func (b broker) requireClosure(request kmsg.Request) {
	b.t.Helper()
	b.sendRequest(request)
	_, err := b.receiveResponse(request)
	require.Error(b.t, err)
}

func newProduceRequest(topic string, index int32, records []byte) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: 11, Acks: -1, TimeoutMillis: 2000, Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: index, Records: records}}},
	}}
}

func (b broker) produce(request *kmsg.ProduceRequest) kmsg.ProduceResponseTopicPartition {
	b.t.Helper()
	return b.call(request).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
}

func (b broker) produceBatch(batch kmsg.RecordBatch) kmsg.ProduceResponseTopicPartition {
	b.t.Helper()
	return b.produce(newProduceRequest(topicName, 0, encodeBatch(batch)))
}

func newFetchRequest(topic string, offset int64) *kmsg.FetchRequest {
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset = offset
	partition.PartitionMaxBytes = 1 << 20
	request := kmsg.NewPtrFetchRequest()
	request.Version = 12
	request.MinBytes = 1
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	return request
}

func (b broker) fetch(request *kmsg.FetchRequest) kmsg.FetchResponseTopicPartition {
	b.t.Helper()
	return b.call(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]
}

func newListOffsetsRequest(topic string, timestamp int64) *kmsg.ListOffsetsRequest {
	return &kmsg.ListOffsetsRequest{Version: 3, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp}}},
	}}
}

func (b broker) listOffset(topic string, timestamp int64) kmsg.ListOffsetsResponseTopicPartition {
	b.t.Helper()
	return b.call(newListOffsetsRequest(topic, timestamp)).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
}

// getMetadata lists all topics if topics is empty.
func (b broker) getMetadata(topics ...string) *kmsg.MetadataResponse {
	b.t.Helper()
	request := &kmsg.MetadataRequest{Version: 12}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	return b.call(request).(*kmsg.MetadataResponse)
}

// createTopic takes the name and the value of at most one configuration.
func (b broker) createTopic(name string, partitionCount int32, replicaCount int16, config ...string) int16 {
	b.t.Helper()
	topic := kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: partitionCount, ReplicationFactor: replicaCount}
	if len(config) > 0 {
		topic.Configs = []kmsg.CreateTopicsRequestTopicConfig{{Name: config[0], Value: &config[1]}}
	}
	request := &kmsg.CreateTopicsRequest{Version: 7, TimeoutMillis: 5000}
	request.Topics = append(request.Topics, topic)
	return b.call(request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode
}

func (b broker) setTimestampType(value string) int16 {
	b.t.Helper()
	request := &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topicName,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "message.timestamp.type", Value: &value}},
	}}}
	return b.call(request).(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode
}

func (b broker) extendTopic(name string, count int32) int16 {
	b.t.Helper()
	request := &kmsg.CreatePartitionsRequest{Version: 3, TimeoutMillis: 5000}
	request.Topics = append(request.Topics, kmsg.CreatePartitionsRequestTopic{Topic: name, Count: count})
	return b.call(request).(*kmsg.CreatePartitionsResponse).Topics[0].ErrorCode
}

func (b broker) deleteTopic(name string) int16 {
	b.t.Helper()
	request := &kmsg.DeleteTopicsRequest{Version: 5, TimeoutMillis: 5000, TopicNames: []string{name}}
	return b.call(request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode
}

// newBatch returns a batch without a producer.
func newBatch(values ...string) kmsg.RecordBatch {
	batch := kmsg.RecordBatch{Magic: 2, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1}
	for index, value := range values {
		record := kmsg.Record{OffsetDelta: int32(index), Value: []byte(value)}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.NumRecords = int32(len(values))
	batch.LastOffsetDelta = batch.NumRecords - 1
	return batch
}

func newSequencedBatch(epoch int16, sequence int32, values ...string) kmsg.RecordBatch {
	batch := newBatch(values...)
	batch.ProducerID = 7
	batch.ProducerEpoch = epoch
	batch.FirstSequence = sequence
	return batch
}

// encodeBatch fills in the length and the checksum.
func encodeBatch(batch kmsg.RecordBatch) []byte {
	encoded := batch.AppendTo(nil)
	batch.Length = int32(len(encoded) - 12)
	batch.CRC = int32(crc32.Checksum(encoded[21:], crc32.MakeTable(crc32.Castagnoli)))
	return batch.AppendTo(nil)
}

func requireCode(t *testing.T, expected error, code int16) {
	t.Helper()
	require.Equal(t, expected, kerr.ErrorForCode(code))
}
