package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

// writeUnsyncedStore returns a store without a WAL whose file names are durable and whose tail is not, and its frames.
func writeUnsyncedStore(t *testing.T, segmentBytes uint64, finalSteps ...func(*store.Store)) (fs *vfs.MemFS, frames [][]byte) {
	fs = vfs.NewMemFS()
	directory, err := store.OpenDirectory(store.Options{FS: fs, Path: storePath, SegmentBytes: segmentBytes, BufferBytes: 1 << 20})
	require.NoError(t, err)
	defer directory.Close()
	written, err := directory.Open(store.Name{Log: testLog}, store.Extent{})
	require.NoError(t, err)
	defer written.Close()
	for offset := range 100 {
		start := written.Extent().End
		records := record.Append(nil, record.Record{Value: slices.Repeat([]byte{byte(offset + 1)}, 200)})
		frame, _ := store.AppendFrame(nil, start, store.Batch{RecordCount: 1, Records: records})
		_, err := written.Write(store.Chunk{Start: start, Frames: frame})
		require.NoError(t, err)
		frames = append(frames, frame)
		if offset == 10 {
			require.NoError(t, written.Sync())
		}
	}
	for _, step := range finalSteps {
		step(written)
	}
	require.NoError(t, errors.Join(written.Flush(), directory.Sync()))
	return fs, frames
}

func TestArchiveOfATornStoreReturnsEveryIntactRecord(t *testing.T) {
	for name, segmentBytes := range map[string]uint64{"one segment": 1 << 20, "three segments": 8192} {
		t.Run(name, func(t *testing.T) {
			unsynced, frames := writeUnsyncedStore(t, segmentBytes)
			for seed := range uint64(20) {
				fs := unsynced.CrashClone(rand.New(rand.NewPCG(seed, 0)))
				content := slices.Concat(slices.Collect(maps.Values(readStoreFiles(t, fs)))...)
				var expectedOffsets, actualOffsets []uint64
				for offset, frame := range frames {
					if bytes.Contains(content, frame) {
						expectedOffsets = append(expectedOffsets, uint64(offset))
					}
				}
				archives, err := archive.OpenDirectory(fs, "/archives")
				require.NoError(t, err)
				require.NoError(t, archives.Create(archive.Origin{Log: testLog}, startNode(t, fs).Engine))
				for from, hasMore := uint64(0), true; hasMore; {
					records, err := archives.ReadUnverifiedRecords(archive.FormatID(testLog, 0), from)
					require.NoError(t, err, "seed=%d", seed)
					for _, stored := range records {
						require.EqualValues(t, stored.Offset+1, stored.Value[0])
						actualOffsets = append(actualOffsets, stored.Offset)
						from = stored.Offset + 1
					}
					hasMore = len(records) > 0
				}
				require.Equal(t, expectedOffsets, actualOffsets, "seed=%d", seed)
			}
		})
	}
}

func TestArchiveWithoutAWALCountsTheOffsetsOfALostFirstSegment(t *testing.T) {
	fs, _ := writeUnsyncedStore(t, 8192)
	require.NoError(t, fs.Remove(fmt.Sprintf("%s/%x-0-0-0-0-0.seg", storePath, uint64(testLog))))
	archives, err := archive.OpenDirectory(fs, "/archives")
	require.NoError(t, err)
	require.NoError(t, archives.Create(archive.Origin{Log: testLog, SharedOffset: 10}, startNode(t, fs).Engine))
	records, err := archives.ReadRecords(archive.FormatID(testLog, 0), 0)
	require.NoError(t, err)
	require.Greater(t, records[0].Offset, uint64(10))
	missingCount, err := archives.CountMissingOffsets(archive.FormatID(testLog, 0), 0)
	require.NoError(t, err)
	require.Equal(t, records[0].Offset-10, missingCount)
}

func TestArchiveWithoutAWALReportsNoTrimmedOffsetAsMissing(t *testing.T) {
	fs, _ := writeUnsyncedStore(t, 8192, func(written *store.Store) {
		require.NoError(t, written.Sync())
		require.NoError(t, written.RemoveBefore(written.PlanTrim(50)))
	})
	archives, err := archive.OpenDirectory(fs, "/archives")
	require.NoError(t, err)
	require.NoError(t, archives.Create(archive.Origin{Log: testLog}, startNode(t, fs).Engine))
	missingCount, err := archives.CountMissingOffsets(archive.FormatID(testLog, 0), 0)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "imports-2", func(t require.TestingT) { require.Zero(t, missingCount) })
}
