package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessorIsFoundAfterAnyBitFlipInAHeader(t *testing.T) {
	m := newModel(1, 4)
	start := m.positions[1]
	for bit := range 8 * frameHeaderSize {
		data := slices.Clone(m.stream[start.Byte:])
		data[bit/8] ^= 1 << (bit % 8)
		end, isLinked := findSuccessorEnd(data, start)
		require.True(t, isLinked, "bit=%d", bit)
		require.Equal(t, m.positions[3], end, "bit=%d", bit)
	}
}

func TestFrameOfAFormerUseOrInsideARecordIsNoSuccessor(t *testing.T) {
	// Both logs have frames of one size, so their offsets and boundaries agree.
	buildStream := func(records []byte) (stream []byte) {
		var end Position
		for range 2 {
			stream, end = AppendFrame(stream, end, Batch{RecordCount: 1, Records: records})
		}
		return stream
	}
	former, current := buildStream([]byte("former")), buildStream([]byte("latest"))
	_, isLinked := findSuccessorEnd(slices.Concat(current[:frameHeaderSize+3], former[frameHeaderSize+3:]), Position{})
	require.False(t, isLinked)
	torn := buildStream(former)[:frameHeaderSize+len(former)]
	clear(torn[:frameHeaderSize])
	_, isLinked = findSuccessorEnd(torn, Position{})
	require.False(t, isLinked)
}
