package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// The producers exceed their log's share of memory, but not the nodes' budget. With default timeouts, a client reaches
// the successor of a frozen leader after 30 s or more.
func TestProducersAboveTheShareOfTheirLogContinueAfterAFailover(t *testing.T) {
	const idleLogCount, producerCount = 130, 150
	options := virtual.Options{Configure: func(settings *config.Node) { settings.MemoryLimit = 256 << 20 }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		var idleLogs []string
		for index := range idleLogCount {
			idleLogs = append(idleLogs, fmt.Sprint("idle", index))
		}
		c.CreateLogs(3, idleLogs...)
		requireOffsets := func(b broker, batch kmsg.RecordBatch, firstOffset int64) {
			for index := range int64(producerCount) {
				batch.ProducerID = 1 + index
				response := b.produceBatch(batch)
				requireCode(t, nil, response.ErrorCode)
				require.Equal(t, firstOffset+index, response.BaseOffset)
			}
		}
		storedBatch, nextBatch := newSequencedBatch(0, 0, "a"), newSequencedBatch(0, 1, "b")
		nextBatch.FirstTimestamp++
		requireOffsets(connectBroker(t, c, leader), storedBatch, 0)
		leader.Kill()
		time.Sleep(40 * time.Second)
		b := connectBroker(t, c, c.FindLeader(topicName))
		requireOffsets(b, nextBatch, producerCount)
		requireOffsets(b, storedBatch, 0)
		require.EqualValues(t, 2*producerCount, b.listOffset(topicName, -1).Offset)
	})
}
