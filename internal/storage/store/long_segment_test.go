package store

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The segment is a sparse file, with two frames at its start and one beyond 4 GiB.
func TestLookupFindsKeysBeyondFourGiBOfOneSegment(t *testing.T) {
	options := Options{FS: vfs.OS, Path: t.TempDir()}
	directory, err := OpenDirectory(options)
	require.NoError(t, err)
	path := directory.getSegmentPath(testName, segmentName{})
	file, err := os.Create(path + dataSuffix)
	require.NoError(t, err)
	// The position's 33rd bit must not reach the hash.
	key := []byte("key")
	for hashKey(key)%2 != 0 {
		key = append(key, '+')
	}
	var x index
	addFrame := func(start Position, key []byte) {
		encoded, _ := AppendFrame(nil, start, Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Key: key})})
		_, err := file.WriteAt(encoded, int64(start.Byte))
		require.NoError(t, err)
		x.addFrame(0, 1<<20, start, encoded)
	}
	addFrame(Position{}, []byte("first"))
	firstFrameHash := x.end.Hash
	addFrame(x.end, []byte("second"))
	addFrame(Position{Byte: 1<<32 + 8, Offset: 100, Hash: 1}, key)
	require.NoError(t, file.Close())
	encoded, err := segmentName{}.encodeSealedIndex(&x)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFile(vfs.OS, path+sealedSuffix, encoded))
	require.NoError(t, vfs.WriteFile(vfs.OS, directory.getSegmentPath(testName, segmentName{start: x.end})+dataSuffix, nil))
	directory.Close()

	directory, err = OpenDirectory(options)
	require.NoError(t, err)
	defer directory.Close()
	s, err := directory.OpenCheckpoint(testName, Extent{End: x.end}, 0, nil, firstFrameHash)
	require.NoError(t, err)
	found, err := s.LookupKey(key, Query{Until: math.MaxUint64, MaxRecords: 10, MaxBytes: 1000}, x.end)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.EqualValues(t, 100, found[0].Offset)
}
