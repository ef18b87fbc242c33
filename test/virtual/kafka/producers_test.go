package kafka

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/test/virtual"
)

// evictProducers appends for as many new producers as a log without a quota remembers. It returns their number.
func evictProducers(b broker) int64 {
	firstID := b.call(kmsg.NewPtrInitProducerIDRequest()).(*kmsg.InitProducerIDResponse).ProducerID
	var partitions []kmsg.ProduceRequestTopicPartition
	for index := range int64(sequencer.MaxProducersWithoutQuota) {
		batch := newSequencedBatch(0, 0, "other")
		batch.ProducerID = firstID + index
		partitions = append(partitions, kmsg.ProduceRequestTopicPartition{Records: encodeBatch(batch)})
	}
	request := newProduceRequest(topicName, 0, nil)
	request.Topics[0].Partitions = partitions
	for _, partition := range b.call(request).(*kmsg.ProduceResponse).Topics[0].Partitions {
		requireCode(b.t, nil, partition.ErrorCode)
	}
	return int64(len(partitions))
}

func TestEvictedProducerContinuesInANewEpoch(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		producer := c.NewKafkaClient(virtual.ClientHost, kgo.DefaultProduceTopic(topicName))
		require.NoError(t, producer.ProduceSync(t.Context(), kgo.StringRecord("a")).FirstErr())
		otherCount := evictProducers(connectBroker(t, c, leader))
		time.Sleep(time.Second)
		record, err := producer.ProduceSync(t.Context(), kgo.StringRecord("b")).First()
		require.NoError(t, err)
		require.Equal(t, 1+otherCount, record.Offset)
		require.EqualValues(t, 1, record.ProducerEpoch)
	})
}

// interceptedConnection fails a completed write if afterWrite does.
type interceptedConnection struct {
	net.Conn
	afterWrite func(data []byte) error
}

func (c interceptedConnection) Write(data []byte) (int, error) {
	writtenBytes, err := c.Conn.Write(data)
	return writtenBytes, errors.Join(err, c.afterWrite(data))
}

// A batch is stored, its response is lost, and its producer is evicted before the retry.
func TestRetryAfterEvictionIsNotStoredAgain(t *testing.T) {
	const lostValue = "unacknowledged"
	for name, earlierCount := range map[string]int64{"first batch": 0, "later batch": 1} {
		t.Run(name, func(t *testing.T) {
			runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
				evicted, markEvicted := context.WithCancel(t.Context())
				defer markEvicted()
				loseResponse := func(request []byte) error {
					if evicted.Err() != nil || !bytes.Contains(request, []byte(lostValue)) {
						return nil
					}
					<-evicted.Done()
					return net.ErrClosed
				}
				dial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
					connection, err := c.NewKafkaDialer(virtual.ClientHost)(ctx, protocol, address)
					return interceptedConnection{Conn: connection, afterWrite: loseResponse}, err
				}
				producer := c.NewKafkaClient(virtual.ClientHost, kgo.DefaultProduceTopic(topicName), kgo.Dialer(dial))
				for range earlierCount {
					require.NoError(t, producer.ProduceSync(t.Context(), kgo.StringRecord("a")).FirstErr())
				}
				result := make(chan error, 1)
				producer.Produce(t.Context(), kgo.StringRecord(lostValue), func(_ *kgo.Record, err error) { result <- err })
				time.Sleep(time.Second)
				b := connectBroker(t, c, leader)
				otherCount := evictProducers(b)
				markEvicted()
				require.ErrorIs(t, <-result, kerr.UnknownServerError)
				require.Equal(t, earlierCount+1+otherCount, b.listOffset(topicName, -1).Offset)
				require.NoError(t, producer.ProduceSync(t.Context(), kgo.StringRecord("c")).FirstErr())
			})
		})
	}
}

// librdkafka renumbers the unacknowledged records of all partitions when one message fails. Kafka stores them again.
func TestRenumberedRecordsAreNotStoredAgain(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.produceBatch(newSequencedBatch(0, 0, "a", "b")).ErrorCode)
		requireCode(t, kerr.UnknownServerError, b.produceBatch(newSequencedBatch(1, 0, "b", "c")).ErrorCode)
		require.EqualValues(t, 2, b.produceBatch(newSequencedBatch(2, 0, "d")).BaseOffset)
	})
}
