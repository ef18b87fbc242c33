package kafka

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// Each round appends, and deletes up to a random offset while a node loses power. The log must then begin between the
// highest acknowledged offset and the highest requested one, and have every later record.
func TestDeleteRecordsUnderPowerLosses(t *testing.T) {
	for seed := range uint64(3) {
		options := virtual.Options{Seed: seed, HasBackup: seed > 0, Configure: func(node *config.Node) { node.SegmentBytes = 64 * config.KiB }}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
				random := rand.New(rand.NewPCG(seed, 0))
				sender := c.NewKafkaClient(virtual.ClientHost, kgo.ProducerBatchCompression(kgo.NoCompression()))
				var endOffset, acknowledgedOffset, requestedOffset int64
				for range 12 {
					var records []*kgo.Record
					for range 30 {
						records = append(records, &kgo.Record{Topic: topicName, Value: createEvent(int(endOffset)).Value})
						endOffset++
					}
					require.NoError(t, sender.ProduceSync(t.Context(), records...).FirstErr())
					offset := endOffset - 1 - random.Int64N(40)
					requestedOffset = max(requestedOffset, offset)
					failed := c.FindReplicas(topicName)[random.IntN(2)]
					watermarks := make(chan int64)
					go func() { watermarks <- tryDeletion(t.Context(), sender, offset) }()
					time.Sleep(time.Duration(random.Int64N(1<<random.IntN(13))) * time.Millisecond)
					failed.LosePower()
					if watermark := <-watermarks; watermark >= 0 {
						require.GreaterOrEqual(t, watermark, offset)
						acknowledgedOffset = max(acknowledgedOffset, watermark)
					}
					failed.Start()
					c.WaitUntilHealthy()

					firstOffset := connectBroker(t, c, c.FindLeader(topicName)).listOffset(topicName, earliestTimestamp).Offset
					require.GreaterOrEqual(t, firstOffset, acknowledgedOffset)
					require.LessOrEqual(t, firstOffset, requestedOffset)
					for index, record := range consumeRecords(t, c, topicName, int(endOffset-firstOffset)) {
						require.Equal(t, createEvent(int(firstOffset)+index).Value, record.Value)
					}
				}
				require.Greater(t, acknowledgedOffset, endOffset/2)
				c.VerifyReplicas()
				if options.HasBackup {
					verified, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
					require.NoError(t, err)
					require.Empty(t, verified.Failures)
				}
			})
		})
	}
}

// tryDeletion returns the low watermark, or -1 if the outcome is unknown.
func tryDeletion(ctx context.Context, sender *kgo.Client, offset int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	response, err := sender.Request(ctx, newDeleteRecordsRequest(max(offset, 0)))
	if err != nil {
		return -1
	}
	return response.(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].LowWatermark
}
