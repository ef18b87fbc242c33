package keyindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestRemoveKeysFromKeepsTheEarlierKeysOfAFile(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	writeRanges(t, s, Range{0, 10}, Range{10, 30}, Range{30, 40})
	require.NoError(t, s.RemoveKeysFrom(t.Context(), testClass, 20))

	options := newOptions(fileSystem.CrashClone(nil))
	s = openSet(t, options)
	require.Equal(t, []Range{{0, 10}, {10, 20}}, s.ListRanges())
	requireRange(t, s, Range{0, 20})
	nonce, offsets, err := DescribeDirectory(options.FS, options.Path)
	require.NoError(t, err)
	require.Equal(t, options.Nonce, nonce)
	require.Equal(t, Range{0, 20}, offsets)
}

func TestSubtractRanges(t *testing.T) {
	present := []Range{{30, 35}, {0, 12}, {5, 8}, {20, 31}, {60, 70}}
	require.Equal(t, []Range{{12, 20}, {35, 50}}, SubtractRanges(Range{10, 50}, present))
	require.Empty(t, SubtractRanges(Range{20, 35}, present))
}
