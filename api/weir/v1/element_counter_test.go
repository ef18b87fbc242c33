package weirv1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func countDecodedElements(message protoreflect.Message) (elementCount int) {
	for field, value := range message.Range {
		if !field.IsList() {
			continue
		}
		elementCount += value.List().Len()
		for index := 0; field.Message() != nil && index < value.List().Len(); index++ {
			elementCount += countDecodedElements(value.List().Get(index).Message())
		}
	}
	return elementCount
}

// FuzzElementCounter compares the count with the elements that the generated code allocates.
func FuzzElementCounter(f *testing.F) {
	samples := []proto.Message{
		&AppendRequest{Log: "a", Records: []*Record{{}, {Value: []byte{0x1a, 0}, Headers: []*Header{{}, {Key: "h"}}}}},
		&GetNodeStatusRequest{LogIds: []uint64{1, 1 << 60, 300}, OmitReplicas: true},
		&CreateLogsRequest{Names: []string{"", "a"}, Settings: &LogSettings{RetentionMs: 1}},
	}
	for index, sample := range samples {
		wire, err := proto.Marshal(sample)
		require.NoError(f, err)
		f.Add(uint8(index), wire)
	}
	f.Add(uint8(1), []byte{0x08, 1, 0x08, 2}) // Numbers that are not packed.
	f.Fuzz(func(t *testing.T, sampleIndex uint8, wire []byte) {
		message := samples[int(sampleIndex)%len(samples)].ProtoReflect().New()
		elementCount, err := GetElementCounter(message.Descriptor()).Count(wire)
		if err != nil {
			require.Error(t, proto.Unmarshal(wire, message.Interface()))
			return
		}
		err = message.Interface().(fastUnmarshaler).UnmarshalVTUnsafe(wire)
		if err == nil && elementCount <= MaxRequestElements {
			require.Equal(t, countDecodedElements(message), elementCount)
		}
	})
}
