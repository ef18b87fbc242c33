package kafka

import (
	"bytes"
	"io"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// FuzzRequest requires that no frame causes a panic, and that the scan of a Produce request agrees with kmsg.
// A trimmed request must keep its limit and its partitions, and be charged for its size.
func FuzzRequest(f *testing.F) {
	for key, served := range apis {
		for _, version := range []int16{served.minVersion, served.maxVersion / 2, served.maxVersion} {
			request := key.Request()
			if produce, isProduce := request.(*kmsg.ProduceRequest); isProduce {
				partitions := []kmsg.ProduceRequestTopicPartition{{Records: []byte("batch")}, {Partition: 1}}
				produce.Topics = []kmsg.ProduceRequestTopic{{Topic: "topic", Partitions: partitions}}
			}
			request.SetVersion(version)
			f.Add(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)[frameLengthBytes:])
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		heldBytes := int64(0)
		trimmer := produceTrimmer{
			source: io.LimitedReader{R: bytes.NewReader(frame), N: int64(len(frame))}, limitBytes: max(len(frame)-1, 0),
			holdBytes: func(deltaBytes int64) { heldBytes += deltaBytes },
		}
		trimErr := trimmer.trimRequest()
		require.Len(t, *trimmer.frame, int(heldBytes))
		require.LessOrEqual(t, len(*trimmer.frame), trimmer.limitBytes)
		_, _, request, body, err := parseHeader(frame)
		if err != nil {
			return
		}
		produce, isProduce := request.(*kmsg.ProduceRequest)
		if !isProduce {
			if request.ReadFrom(body) == nil {
				require.LessOrEqual(t, countElements(reflect.ValueOf(request).Elem()), len(body))
			}
			return
		}
		count, err := countProducedPartitions(body, produce)
		if err != nil || produce.ReadFrom(body) != nil {
			return
		}
		if trimErr == nil {
			_, _, _, trimmedBody, err := parseHeader(*trimmer.frame)
			require.NoError(t, err)
			trimmedCount, err := countProducedPartitions(trimmedBody, produce)
			require.NoError(t, err)
			require.Equal(t, count, trimmedCount)
		}
		for _, topic := range produce.Topics {
			count -= len(topic.Partitions)
		}
		require.Zero(t, count)
	})
}
