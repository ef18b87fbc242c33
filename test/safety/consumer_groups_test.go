package safety

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// createGroupTopic returns a function that appends one record to each partition.
func (c *testCluster) createGroupTopic(partitionCount int32) (produceRound func()) {
	producer, err := kgo.NewClient(kgo.SeedBrokers(c.KafkaAddresses()...), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MetadataMinAge(100*time.Millisecond))
	require.NoError(c.t, err)
	c.t.Cleanup(producer.Close)
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = []kmsg.CreateTopicsRequestTopic{
		{Topic: groupTopic, NumPartitions: partitionCount, ReplicationFactor: 3},
	}
	response, err := request.RequestWith(c.t.Context(), producer)
	require.NoError(c.t, err)
	require.NoError(c.t, kerr.ErrorForCode(response.Topics[0].ErrorCode))
	return func() {
		var records []*kgo.Record
		for partition := range partitionCount {
			records = append(records, &kgo.Record{Topic: groupTopic, Partition: partition, Value: []byte("payment")})
		}
		require.NoError(c.t, producer.ProduceSync(c.newAdminContext(callTimeout), records...).FirstErr())
	}
}

// newCommitRequest returns the commit of records in the consumer's present generation.
func newCommitRequest(consumer *kgo.Client, records ...*kgo.Record) *kmsg.OffsetCommitRequest {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = groupName
	request.MemberID, request.Generation = consumer.GroupMetadata()
	topic := kmsg.OffsetCommitRequestTopic{Topic: groupTopic}
	for _, record := range records {
		topic.Partitions = append(topic.Partitions,
			kmsg.OffsetCommitRequestTopicPartition{Partition: record.Partition, Offset: record.Offset + 1})
	}
	request.Topics = append(request.Topics, topic)
	return request
}

// sendCommit returns the error of the first partition, and an error of its own if the others differ.
func sendCommit(ctx context.Context, consumer *kgo.Client, request *kmsg.OffsetCommitRequest) error {
	response, err := request.RequestWith(ctx, consumer)
	if err != nil {
		return err
	}
	partitions := response.Topics[0].Partitions
	for _, partition := range partitions {
		if partition.ErrorCode != partitions[0].ErrorCode {
			return errors.New("the partitions have different results")
		}
	}
	return kerr.ErrorForCode(partitions[0].ErrorCode)
}

func TestGroupSkipsNoRecordWhenConsumersAreKilledAndFrozen(t *testing.T) {
	t.Parallel()
	const partitionCount = 2000
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Kafka: true})
	produceRound := cluster.createGroupTopic(partitionCount)
	outputs := &consumerOutputs{records: map[[2]int64]int{}}
	killed := outputs.startConsumerProcess(t, cluster.KafkaAddresses())
	frozen := outputs.startConsumerProcess(t, cluster.KafkaAddresses())
	survivor := outputs.startConsumerProcess(t, cluster.KafkaAddresses())
	waitForRounds := func(roundCount int) {
		t.Helper()
		outputs.waitUntil(t, "every record is consumed", func() bool {
			return len(outputs.records) == roundCount*partitionCount
		})
	}
	outputs.waitUntil(t, "each consumer owns a third", func() bool {
		return min(killed.partitionCount, frozen.partitionCount, survivor.partitionCount) == partitionCount/3
	})
	produceRound()
	waitForRounds(1)

	for _, process := range []*consumerProcess{killed, frozen} {
		_, err := fmt.Fprintln(process.input)
		require.NoError(t, err)
	}
	roundCount := 1
	outputs.waitUntil(t, "two consumers hold uncommitted records", func() bool {
		if killed.isHolding && frozen.isHolding {
			return true
		}
		outputs.mutex.Unlock()
		defer outputs.mutex.Lock()
		produceRound()
		roundCount++
		return false
	})
	require.NoError(t, killed.Kill())
	require.NoError(t, frozen.Signal(syscall.SIGSTOP))
	produceRound()
	waitForRounds(roundCount + 1)

	require.NoError(t, frozen.Signal(syscall.SIGCONT))
	_, err := fmt.Fprintln(frozen.input)
	require.NoError(t, err)
	var result string
	outputs.waitUntil(t, "the resumed consumer has committed", func() bool {
		result = frozen.heldCommitResult
		return result != ""
	})
	require.Equal(t, kerr.UnknownMemberID.Message, result)
	outputs.waitUntil(t, "it owns half again", func() bool { return frozen.partitionCount == partitionCount/2 })
	produceRound()
	waitForRounds(roundCount + 2)
}

func TestOffsetsAndMembersOutliveTheirCoordinator(t *testing.T) {
	t.Parallel()
	const partitionCount = 30
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Kafka: true})
	produceRound := cluster.createGroupTopic(partitionCount)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(cluster.KafkaAddresses()...), kgo.ConsumerGroup(groupName),
		kgo.ConsumeTopics(groupTopic), kgo.DisableAutoCommit(), kgo.RequestTimeoutOverhead(time.Second),
		kgo.FetchMaxWait(200*time.Millisecond), kgo.MetadataMinAge(100*time.Millisecond))
	require.NoError(t, err)
	defer consumer.Close()
	weirClient := cluster.newClient()
	requireCursors := func(expected uint64) {
		t.Helper()
		for partition := range partitionCount {
			cursor, err := weirClient.GetCursor(t.Context(), fmt.Sprint(groupTopic, "-", partition), groupName)
			require.NoError(t, err)
			require.Equal(t, expected, cursor.Offset)
		}
	}
	consumeRound := func() *kmsg.OffsetCommitRequest {
		produceRound()
		var records []*kgo.Record
		for ctx := cluster.newAdminContext(callTimeout); len(records) < partitionCount; {
			records = append(records, consumer.PollFetches(ctx).Records()...)
			require.NoError(t, ctx.Err())
		}
		return newCommitRequest(consumer, records...)
	}
	require.NoError(t, sendCommit(t.Context(), consumer, consumeRound()))
	groupLog := cluster.findGroupLog()

	for index, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		request := consumeRound()
		coordinator := cluster.FindNode(cluster.describeLog(cluster.Nodes[0], groupLog).Leader)
		require.NoError(t, coordinator.Signal(signal))
		requireCursors(uint64(index + 1))
		// The commit has the generation from before the failure.
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			require.NoError(collector, sendCommit(t.Context(), consumer, request))
		}, callTimeout, 100*time.Millisecond)
		if signal == syscall.SIGSTOP {
			require.NoError(t, coordinator.Signal(syscall.SIGCONT))
		}
		requireCursors(uint64(index + 2))
	}
}
