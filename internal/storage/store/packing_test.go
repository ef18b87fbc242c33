package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func createPackingInput() []byte {
	random := rand.NewChaCha8([32]byte{})
	content, end := AppendHeaderFrame([]byte("before"), SegmentID{Log: 2}, Progress{})
	for index := range 40 {
		batch := Batch{
			Timestamp: int64(index * 1000), RecordCount: uint32(1 + index%3), Records: make([]byte, index*7), Offset: uint64(index * 3),
			Annotation: make([]byte, []int{0, 5, keyAnnotationSize}[index%3]), IsCompressed: index%5 == 0,
		}
		_, _ = random.Read(batch.Records)
		_, _ = random.Read(batch.Annotation)
		content, end = AppendRecordsFrame(content, end, batch, Progress{LogTime: int64(random.Uint64()), TotalBytes: random.Uint64()})
		if index == 20 {
			content, end = AppendFrame(content, end, Batch{Timestamp: end.Timestamp, RecordCount: 1, Records: []byte("version 1")})
		}
	}
	content, _ = AppendSealFrame(content, end, Seal{SequencerState: []byte("state")}, Progress{})
	return content
}

func TestPackedFramesAreUnpackedToTheSameBytes(t *testing.T) {
	whole := createPackingInput()
	for index := 0; index < len(whole)/2; index += 13 {
		content := slices.Clone(whole[index : len(whole)-index/3])
		content[index%len(content)] ^= 1
		packed := slices.Concat(PackFrames(nil, content)...)
		require.NotEmpty(t, packed)
		unpacked, err := UnpackFrames(make([]byte, 0, len(content)), packed)
		require.NoError(t, err)
		require.Equal(t, content, unpacked, "index=%d", index)
	}
	require.Empty(t, slices.Concat(PackFrames(nil, whole[:50])...))
}

func TestDamagedPackedFramesCauseNoPanic(t *testing.T) {
	content := createPackingInput()
	packed := slices.Concat(PackFrames(nil, content)...)
	for index := range 2000 {
		damaged := slices.Clone(packed)
		damaged[index] ^= byte(1 << (index % 8))
		require.NotPanics(t, func() { _, _ = UnpackFrames(make([]byte, 0, len(content)), damaged) }, "index=%d", index)
		unpacked, _ := UnpackFrames(make([]byte, 0, len(content)), packed[:index])
		require.Less(t, len(unpacked), len(content), "index=%d", index)
	}
}
