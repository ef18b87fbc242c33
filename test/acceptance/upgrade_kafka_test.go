//go:build acceptance

package acceptance

import (
	"context"
	"crypto/tls"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

const (
	upgradeTopic          = "upgraded"
	upgradePartitionCount = 3
	upgradeRecordInterval = 10 * time.Millisecond
)

// startKafkaLoad runs an idempotent producer and a group of consumers for duration. Each record's value is its expected
// offset. requireExactDelivery waits until the group has received every record once.
func startKafkaLoad(t *testing.T, cluster *devcluster.Cluster, duration time.Duration) (requireExactDelivery func()) {
	authorities, err := pemfile.LoadAuthorities(cluster.AuthorityPath)
	require.NoError(t, err)
	token, err := os.ReadFile(cluster.TokenPath)
	require.NoError(t, err)
	options := []kgo.Opt{
		kgo.SeedBrokers(cluster.KafkaAddresses()...), kgo.DialTLSConfig(&tls.Config{RootCAs: authorities}),
		kgo.SASL(plain.Auth{User: "weir", Pass: strings.TrimSpace(string(token))}.AsMechanism()),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.MetadataMinAge(100 * time.Millisecond),
		// A new client otherwise takes a node that stops during its first handshake for a wrong TLS setting.
		kgo.AlwaysRetryEOF(),
	}
	producer, err := kgo.NewClient(options...)
	require.NoError(t, err)
	creation := kmsg.NewPtrCreateTopicsRequest()
	creation.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: upgradeTopic, NumPartitions: upgradePartitionCount, ReplicationFactor: 3}}
	created, err := creation.RequestWith(t.Context(), producer)
	require.NoError(t, err)
	require.Zero(t, created.Topics[0].ErrorCode)

	ctx, cancel := context.WithTimeout(t.Context(), duration+2*time.Minute)
	recordCount := int64(duration / upgradeRecordInterval)
	var clients sync.WaitGroup
	clients.Go(func() { produceOffsets(ctx, t, producer, recordCount) })
	clients.Go(func() {
		var nextOffsets [upgradePartitionCount]int64
		expected := [...]int64{recordCount, recordCount, recordCount}
		for nextOffsets != expected && !t.Failed() {
			consumeAsNewMember(ctx, t, options, &nextOffsets)
		}
	})
	t.Cleanup(func() {
		cancel()
		clients.Wait()
	})
	return clients.Wait
}

func produceOffsets(ctx context.Context, t *testing.T, producer *kgo.Client, recordCount int64) {
	defer producer.Close()
	ticker := time.NewTicker(upgradeRecordInterval)
	defer ticker.Stop()
	for offset := range recordCount {
		<-ticker.C
		for partition := range int32(upgradePartitionCount) {
			record := &kgo.Record{Topic: upgradeTopic, Partition: partition, Value: strconv.AppendInt(nil, offset, 10)}
			producer.Produce(ctx, record, func(record *kgo.Record, err error) {
				assert.NoError(t, err)
				assert.Equal(t, offset, record.Offset)
			})
		}
		if t.Failed() {
			return
		}
	}
	assert.NoError(t, producer.Flush(ctx))
}

// consumeAsNewMember joins the group, requires that it continues at nextOffsets, commits one poll and leaves.
func consumeAsNewMember(ctx context.Context, t *testing.T, options []kgo.Opt, nextOffsets *[upgradePartitionCount]int64) {
	consumer, err := kgo.NewClient(append([]kgo.Opt{
		kgo.ConsumerGroup("ledger"), kgo.InstanceID("only"), kgo.ConsumeTopics(upgradeTopic), kgo.DisableAutoCommit(),
	}, options...)...)
	if !assert.NoError(t, err) {
		return
	}
	defer consumer.Close()
	fetches := consumer.PollFetches(ctx)
	assert.NoError(t, fetches.Err())
	for _, record := range fetches.Records() {
		if !assert.Equal(t, strconv.FormatInt(nextOffsets[record.Partition], 10), string(record.Value)) {
			return
		}
		nextOffsets[record.Partition]++
	}
	assert.NoError(t, consumer.CommitUncommittedOffsets(ctx))
}
