package bucket

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// createKeys returns a key for each of offsets, in offset order.
func createKeys(offsets keyindex.Range) (keys []sequencer.Key) {
	for offset := offsets.Start; offset < offsets.End; offset++ {
		key := sequencer.Key{Offset: offset, HasCreationTime: true}
		binary.BigEndian.PutUint64(key.Hash[:], (offset+1)*0x9e3779b97f4a7c15)
		keys = append(keys, key)
	}
	return keys
}

func TestReadKeysReturnsExactlyTheCompleteUploadsOfOneHistory(t *testing.T) {
	location, err := objectstore.ParseLocation("file://"+t.TempDir(), "")
	require.NoError(t, err)
	objects, err := objectstore.Open(location, objectstore.Options{Access: objectstore.Create, FileSystem: vfs.OS})
	require.NoError(t, err)
	defer objects.Close()
	const log, nonce, objectBytes = 7, 9, 10 * sequencer.EncodedKeyBytes
	b := New(objects, envelope.Options{AllowsPlaintext: true}, "cluster")
	for _, offsets := range []keyindex.Range{{End: 5}, {Start: 3, End: 8}, {Start: 8, End: 45}, {Start: 45, End: 70}, {Start: 70, End: 75}} {
		require.NoError(t, b.PutKeys(t.Context(), log, History{Nonce: nonce}, offsets, keyindex.SortKeys(createKeys(offsets)), objectBytes, 1))
	}
	other := keyindex.Range{End: 100}
	require.NoError(t, b.PutKeys(t.Context(), log, History{Nonce: nonce + 1}, other, keyindex.SortKeys(createKeys(other)), objectBytes, 1))
	uploads, err := b.ListKeyUploads(t.Context(), log, nonce)
	require.NoError(t, err)
	require.NoError(t, b.Delete(t.Context(), uploads[3][1].Name))

	var ranges []keyindex.Range
	required := keyindex.Range{Start: 1, End: 73}
	written, err := b.ReadKeys(t.Context(), log, nonce, required, func(offsets keyindex.Range, keys keyindex.KeySequence) error {
		var actual []sequencer.Key
		for key, err := range keys {
			require.NoError(t, err)
			actual = append(actual, key)
		}
		require.Equal(t, slices.SortedFunc(slices.Values(createKeys(offsets)), keyindex.CompareKeys), slices.Compact(actual))
		ranges = append(ranges, offsets)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, ranges, written)
	require.Equal(t, []keyindex.Range{{Start: 1, End: 8}, {Start: 8, End: 45}, {Start: 70, End: 73}}, ranges)
}
