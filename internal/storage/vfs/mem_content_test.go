package vfs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMemContentMatchesAByteSlice(t *testing.T) {
	readAll := func(content memContent, offset int) []byte {
		buffer := slices.Repeat([]byte{1}, content.sizeBytes+1)
		return buffer[:content.readAt(buffer, offset)]
	}
	rapid.Check(t, func(t *rapid.T) {
		var content memContent
		expected := []byte{}
		for range 20 {
			clone := content.clone()
			expectedClone := slices.Clone(expected)
			sizeBytes := rapid.IntRange(0, 4*SectorBytes).Draw(t, "sizeBytes")
			content.resize(sizeBytes)
			expected = append(expected, make([]byte, sizeBytes)...)[:sizeBytes]
			offsets := rapid.IntRange(0, sizeBytes)
			offset := offsets.Draw(t, "writeOffset")
			count := rapid.IntRange(0, sizeBytes-offset).Draw(t, "count")
			data := slices.Repeat([]byte{rapid.Byte().Draw(t, "value")}, count)
			content.writeAt(data, offset)
			copy(expected[offset:], data)
			offset = offsets.Draw(t, "readOffset")
			require.Equal(t, expected[offset:], readAll(content, offset))
			require.Equal(t, expectedClone, readAll(clone, 0))
		}
	})
}
