package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func (b broker) alterConfig(name string, operation kmsg.IncrementalAlterConfigOp, value string) int16 {
	b.t.Helper()
	request := &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topicName,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: name, Op: operation, Value: &value}},
	}}}
	return b.call(request).(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode
}

func (b broker) setConfig(name, value string) int16 {
	b.t.Helper()
	return b.alterConfig(name, kmsg.IncrementalAlterConfigOpSet, value)
}

func (b broker) replaceConfigs(topic string, values map[string]string) int16 {
	b.t.Helper()
	resource := kmsg.AlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic}
	for name, value := range values {
		resource.Configs = append(resource.Configs, kmsg.AlterConfigsRequestResourceConfig{Name: name, Value: &value})
	}
	response := b.call(&kmsg.AlterConfigsRequest{Version: 2, Resources: []kmsg.AlterConfigsRequestResource{resource}})
	return response.(*kmsg.AlterConfigsResponse).Resources[0].ErrorCode
}

func (b broker) describeConfigs(topic string, includesDefaults bool) map[string]string {
	b.t.Helper()
	resource := kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic}
	response := b.call(&kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{resource}})
	values := map[string]string{}
	for _, config := range response.(*kmsg.DescribeConfigsResponse).Resources[0].Configs {
		if includesDefaults || config.Source == kmsg.ConfigSourceDynamicTopicConfig {
			values[config.Name] = *config.Value
		}
	}
	return values
}

func TestValidConfigsReadBackAsTheyWereSet(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 2, 3, "segment.bytes", " 052428800 "))
		requireCode(t, nil, b.extendTopic(topicName, 3))
		expected := map[string]string{"segment.bytes": "52428800"}
		for _, setting := range []string{
			"retention.ms=0", "retention.ms=9223372036854775807", "retention.ms=7000", "retention.bytes=0", "retention.bytes=-5",
			"min.insync.replicas=1", "cleanup.policy=delete", "compression.type=producer", "max.message.bytes=1048588",
			"delete.retention.ms=0", "min.cleanable.dirty.ratio=0.01", "message.timestamp.type=LogAppendTime",
		} {
			name, value, _ := strings.Cut(setting, "=")
			requireCode(t, nil, b.setConfig(name, value))
			expected[name] = value
			require.Equal(t, expected, b.describeConfigs(topicName, false))
		}
		for _, setting := range []string{
			"retention.ms=-2", "cleanup.policy=compact", "cleanup.policy=delete,compact", "cleanup.policy=", "min.insync.replicas=3",
			"max.message.bytes=2000000", "unclean.leader.election.enable=true", "compression.type=brotli", "segment.ms=0",
			"min.cleanable.dirty.ratio=NaN", "remote.storage.enable=true", "unknown=1",
		} {
			name, value, _ := strings.Cut(setting, "=")
			require.Equal(t, kerr.InvalidConfig.Code, b.setConfig(name, value), setting)
		}
		requireCode(t, kerr.InvalidConfig, b.alterConfig("cleanup.policy", kmsg.IncrementalAlterConfigOpAppend, "compact"))
		requireCode(t, kerr.InvalidConfig, b.alterConfig("cleanup.policy", kmsg.IncrementalAlterConfigOpSubtract, "delete"))
		requireCode(t, kerr.InvalidConfig, b.alterConfig("segment.ms", kmsg.IncrementalAlterConfigOpAppend, "5"))
		requireCode(t, nil, b.alterConfig("cleanup.policy", kmsg.IncrementalAlterConfigOpSubtract, "compact"))
		requireCode(t, nil, b.alterConfig("delete.retention.ms", kmsg.IncrementalAlterConfigOpDelete, ""))
		delete(expected, "delete.retention.ms")

		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments-0", RetentionBytes: new(uint64(9000)), Confirm: true})
		require.NoError(t, err)
		expected["retention.bytes"] = "9000"
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments-0", KafkaConfig: map[string]string{"a\n": "b"}})
		require.ErrorContains(t, err, "does not support the topic configuration")
		c.Nodes[1].Stop()
		c.Nodes[1].Start()
		c.WaitUntilHealthy()
		require.Equal(t, expected, connectBroker(t, c, c.Nodes[1]).describeConfigs(topicName, false))

		expected = map[string]string{"retention.ms": "0", "flush.ms": "5"}
		requireCode(t, nil, b.replaceConfigs(topicName, expected))
		require.Equal(t, expected, b.describeConfigs(topicName, false))
		require.Equal(t, map[string]uint64{"payments-0": 1, "payments-1": 1, "payments-2": 1}, listRetentionsByLog(t, c))
	})
}

func TestLimitsOfATopicApplyToEachPartition(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic(topicName, 2, 3, "max.message.bytes", "200"))
		b := connectBroker(t, c, c.FindLeader("payments-1"))
		produceValue := func(sizeBytes int, timestamp int64) int16 {
			batch := newBatch(strings.Repeat("v", sizeBytes))
			batch.FirstTimestamp = timestamp
			return b.produce(newProduceRequest(topicName, 1, encodeBatch(batch))).ErrorCode
		}
		requireCode(t, nil, produceValue(100, 0))
		requireCode(t, kerr.MessageTooLarge, produceValue(200, 0))
		requireCode(t, nil, b.setConfig("message.timestamp.difference.max.ms", "60000"))
		requireCode(t, nil, b.setConfig("message.timestamp.after.max.ms", "5000"))
		for lead, expected := range map[int64]error{-70_000: kerr.InvalidTimestamp, -50_000: nil, 4000: nil, 10_000: kerr.InvalidTimestamp} {
			requireCode(t, expected, produceValue(1, time.Now().UnixMilli()+lead))
		}
		requireCode(t, nil, produceValue(1, -1))
		requireCode(t, nil, b.setTimestampType("LogAppendTime"))
		requireCode(t, nil, produceValue(1, 0))
	})
}

func TestCompressionTypeSelectsTheStoredCodec(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		const batchCount, codecMask = 6, 7
		offset := 0
		for codec, name := range []string{"uncompressed", "gzip", "snappy", "lz4", "zstd"} {
			requireCode(t, nil, b.setConfig("compression.type", name))
			for _, isCompressed := range []bool{false, true} {
				batch := newEventBatch(offset, batchCount)
				if isCompressed {
					batch = compressBatch(t, batch, kgo.Lz4Compression())
				}
				batch.ProducerID, batch.ProducerEpoch, batch.FirstSequence = 7, 0, int32(offset)
				for range 2 {
					require.EqualValues(t, offset, b.produceBatch(batch).BaseOffset)
				}
				var fetched kmsg.RecordBatch
				require.NoError(t, fetched.ReadFrom(b.fetch(newFetchRequest(topicName, int64(offset))).RecordBatches))
				require.EqualValues(t, codec, fetched.Attributes&codecMask, "compression.type=%s", name)
				offset += batchCount
			}
		}
		for index, consumed := range consumeRecords(t, c, topicName, offset) {
			require.Equal(t, createEvent(index).Value, consumed.Value)
		}
	})
}

// DescribeConfigs shows only partition 0, and a client must send back all of it to change one value with AlterConfigs.
func TestAlterConfigsKeepsTheGuardsThatAClientCannotSee(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 3, 3, "retention.ms", "5000"))
		requireCode(t, nil, b.setConfig("retention.bytes", "9000"))
		for _, update := range []*weirv1.UpdateLogRequest{
			{Name: "payments-1", RetentionMs: new(uint64), RetentionBytes: new(uint64(20_000))}, {Name: "payments-2", Protected: new(true)},
		} {
			_, err := c.Admin().UpdateLog(t.Context(), update)
			require.NoError(t, err)
		}
		values := b.describeConfigs(topicName, true)
		values["segment.ms"] = "60000"
		requireCode(t, nil, b.replaceConfigs(topicName, values))
		require.Equal(t, values, b.describeConfigs(topicName, true))
		require.Equal(t, map[string]uint64{"payments-0": 5000, "payments-1": 0, "payments-2": 5000}, listRetentionsByLog(t, c))
		description, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: "payments-1"})
		require.NoError(t, err)
		require.EqualValues(t, 20_000, description.Settings.RetentionBytes)
		requireCode(t, kerr.PolicyViolation, b.deleteTopic(topicName))

		requireCode(t, nil, b.setConfig("retention.ms", "5000"))
		require.Equal(t, map[string]uint64{"payments-0": 5000, "payments-1": 5000, "payments-2": 5000}, listRetentionsByLog(t, c))
	})
}

func TestValidationRefusesWhatAProtectionRefuses(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 2, 3, "retention.ms", "5000"))
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments-1", Protected: new(true)})
		require.NoError(t, err)
		for value, expected := range map[string]error{"4000": kerr.PolicyViolation, "6000": nil} {
			incremental := b.call(&kmsg.IncrementalAlterConfigsRequest{ValidateOnly: true, Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
				ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topicName,
				Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &value}},
			}}})
			requireCode(t, expected, incremental.(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode)
			replacement := b.call(&kmsg.AlterConfigsRequest{ValidateOnly: true, Resources: []kmsg.AlterConfigsRequestResource{{
				ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topicName,
				Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &value}},
			}}})
			requireCode(t, expected, replacement.(*kmsg.AlterConfigsResponse).Resources[0].ErrorCode)
		}
		require.Equal(t, map[string]uint64{"payments-0": 5000, "payments-1": 5000}, listRetentionsByLog(t, c))
	})
}
