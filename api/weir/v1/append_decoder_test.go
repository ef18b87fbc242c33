package weirv1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// FuzzAppendDecoder compares AppendDecoder with the generated code. Its seeds reuse the decoder's memory.
func FuzzAppendDecoder(f *testing.F) {
	var request AppendStreamRequest
	for index := range uint64(2*maxDecodedAppends + 1) {
		item := &StreamAppend{RequestId: index, Records: []*Record{{Value: []byte("v")}}}
		if index%3 == 0 {
			item.Producer = &Producer{Id: index, Sequence: 1}
			item.ExpectedOffset = new(index)
			item.IdempotencyKey = "key"
			item.Records = append(item.Records, &Record{Key: []byte("k"), Headers: []*Header{{Key: "h"}}})
		}
		request.Appends = append(request.Appends, item)
	}
	seed, err := request.MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Add(append([]byte{0x10, 0x01}, seed...)) // An unknown field.
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, wire []byte) {
		var expected AppendStreamRequest
		expectedErr := expected.UnmarshalVT(wire)
		var decoder AppendDecoder
		require.NoError(t, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, &decoder))
		count := 0
		compare := func(appends []*StreamAppend) {
			for _, actual := range appends {
				if expectedErr == nil && count < len(expected.Appends) {
					if expected.Appends[count].Producer == nil {
						expected.Appends[count].Producer = &Producer{}
					}
					require.True(t, proto.Equal(expected.Appends[count], actual), "index=%d", count)
				}
				count++
			}
		}
		group, err := decoder.ScanNext()
		for err == nil && group.AppendCount > 0 {
			err = decoder.DecodeGroup(compare)
			if err == nil {
				group, err = decoder.ScanNext()
			}
		}
		if err == nil && expectedErr == nil {
			require.Len(t, expected.Appends, count)
		}
	})
}

func TestAppendOfOneRecordIsDecodedWithoutAllocation(t *testing.T) {
	encoded, err := (&StreamAppend{
		RequestId: 1, Records: []*Record{{Value: []byte("v")}}, Producer: &Producer{Id: 1},
	}).MarshalVT()
	require.NoError(t, err)
	state := new(decoderState)
	require.Zero(t, testing.AllocsPerRun(10, func() { err = state.decodeAppend(0, encoded) }))
	require.NoError(t, err)
}
