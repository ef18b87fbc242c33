package kafka

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestSplicedFetchResponseEqualsItsPlainEncoding(t *testing.T) {
	topics := [][]int{{0, minSpliceBytes, 1, minSpliceBytes - 1}, {}, {3 << 20, minSpliceBytes + 1}}
	for version := apis[kmsg.Fetch].minVersion; version <= apis[kmsg.Fetch].maxVersion; version++ {
		response := kmsg.NewPtrFetchResponse()
		response.SetVersion(version)
		for _, sizes := range topics {
			topic := kmsg.FetchResponseTopic{Topic: "\x00\x01"}
			for index, sizeBytes := range sizes {
				partition := kmsg.NewFetchResponseTopicPartition()
				partition.Partition = int32(index)
				partition.RecordBatches = bytes.Repeat([]byte{byte(index)}, sizeBytes)
				topic.Partitions = append(topic.Partitions, partition)
			}
			response.Topics = append(response.Topics, topic)
		}
		const earlierResponse = "earlier"
		expected := response.AppendTo([]byte(earlierResponse))

		output, splices := appendWithSplices([]byte(earlierResponse), response)
		require.Len(t, splices, 3, "version=%d", version)
		var written bytes.Buffer
		require.NoError(t, writeWithSplices(&written, output, splices))
		require.True(t, bytes.Equal(expected, written.Bytes()), "version=%d", version)
	}
}
