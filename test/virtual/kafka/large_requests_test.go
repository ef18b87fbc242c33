package kafka

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// franz-go sends up to 100 MiB by default, and repeats a request whose connection was closed.
func TestOversizedProduceRequestGetsAResponse(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		for round, version := range []int16{8, 12} {
			request := newProduceRequest(topicName, 0, make([]byte, weirv1.MaxMessageBytes))
			request.Version = version
			partitions := &request.Topics[0].Partitions
			*partitions = append(*partitions, kmsg.ProduceRequestTopicPartition{Records: encodeBatch(newBatch("a"))})
			// These fill the frame. The partition does not exist, so they need not be stored.
			for range 64 {
				*partitions = append(*partitions, kmsg.ProduceRequestTopicPartition{Partition: 1, Records: make([]byte, 512<<10)})
			}
			large := encodeBatch(newBatch(strings.Repeat("b", 600<<10)))
			*partitions = append(*partitions, kmsg.ProduceRequestTopicPartition{Records: large})

			results := b.call(request).(*kmsg.ProduceResponse).Topics[0].Partitions
			requireCode(t, kerr.MessageTooLarge, results[0].ErrorCode)
			requireCode(t, nil, results[1].ErrorCode)
			requireCode(t, kerr.NotEnoughReplicas, results[len(results)-1].ErrorCode)
			retry := b.produce(newProduceRequest(topicName, 0, large))
			requireCode(t, nil, retry.ErrorCode)
			require.EqualValues(t, 2*round+1, retry.BaseOffset)
		}
	})
}
