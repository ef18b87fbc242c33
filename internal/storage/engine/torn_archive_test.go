package engine

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// writeUnsyncedStore returns a store without a WAL whose file names are durable and whose tail is not, and its frames
// without their hashes, which a file may mask.
func writeUnsyncedStore(
	t *testing.T, isUpgraded bool, segmentBytes uint64, finalSteps ...func(*store.Store),
) (fs *vfs.MemFS, frames [][]byte) {
	fs = vfs.NewMemFS()
	directory, err := store.OpenDirectory(store.Options{FS: fs, Path: storePath, SegmentBytes: segmentBytes, BufferBytes: 1 << 20})
	require.NoError(t, err)
	defer directory.Close()
	written, err := directory.Open(store.Name{Log: testLog}, store.Extent{})
	require.NoError(t, err)
	defer written.Close()
	var segmentStart store.Position
	for offset := range 100 {
		chunk := store.Chunk{Start: written.Extent().End}
		end := chunk.Start
		if isUpgraded && (offset == 0 || end.Byte-segmentStart.Byte >= segmentBytes) {
			segmentStart = end
			chunk.Frames, end = store.AppendHeaderFrame(nil, store.SegmentID{Log: testLog, Start: end}, store.Progress{})
		}
		frameIndex := len(chunk.Frames)
		batch := store.Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: slices.Repeat([]byte{byte(offset + 1)}, 200)})}
		if isUpgraded {
			chunk.Frames, _ = store.AppendRecordsFrame(chunk.Frames, end, batch, store.Progress{})
		} else {
			chunk.Frames, _ = store.AppendFrame(nil, end, batch)
		}
		_, err := written.Write(chunk)
		require.NoError(t, err)
		frames = append(frames, chunk.Frames[frameIndex+8:])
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
			unsynced, frames := writeUnsyncedStore(t, !isLegacyRun, segmentBytes)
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

func TestArchiveNamesTheOffsetAfterDamage(t *testing.T) {
	const firstDamagedOffset, nextIntactOffset = 5, 8
	fs, frames := writeUnsyncedStore(t, true, 8192, func(written *store.Store) { require.NoError(t, written.Sync()) })
	path := listSegments(t, fs)[0]
	content, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	for _, frame := range frames[firstDamagedOffset:nextIntactOffset] {
		clear(content[bytes.Index(content, frame):][:len(frame)])
	}
	require.NoError(t, vfs.WriteFile(fs, path, content))
	archives, err := archive.OpenDirectory(fs, "/archives")
	require.NoError(t, err)
	require.NoError(t, archives.Create(archive.Origin{Log: testLog}, startNode(t, fs).Engine))
	_, err = archives.ReadRecords(archive.FormatID(testLog, 0), firstDamagedOffset)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.ErrorContains(t, err, "offsets 5 to 7 are unreadable; continue from offset 8")
	records, err := archives.ReadRecords(archive.FormatID(testLog, 0), nextIntactOffset)
	require.NoError(t, err)
	require.EqualValues(t, nextIntactOffset, records[0].Offset)
}

func TestArchiveWithoutAWALCountsTheOffsetsOfALostFirstSegment(t *testing.T) {
	fs, _ := writeUnsyncedStore(t, !isLegacyRun, 8192)
	require.NoError(t, fs.Remove(listSegments(t, fs)[0]))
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
	for _, losesSegment := range []bool{false, true} {
		var trimmedOffset uint64
		fs, _ := writeUnsyncedStore(t, true, 8192, func(written *store.Store) {
			require.NoError(t, written.Sync())
			require.NoError(t, written.RemoveBefore(written.PlanTrim(50)))
			trimmedOffset = written.Extent().Start.Offset
		})
		require.Positive(t, trimmedOffset)
		if losesSegment {
			require.NoError(t, fs.Remove(listSegments(t, fs)[0]))
		}
		n := startNode(t, fs)
		require.Equal(t, trimmedOffset, n.FindTrimmedOffset(testLog))
		archives, err := archive.OpenDirectory(fs, "/archives")
		require.NoError(t, err)
		require.NoError(t, archives.Create(archive.Origin{Log: testLog}, n.Engine))
		records, err := archives.ReadRecords(archive.FormatID(testLog, 0), 0)
		require.NoError(t, err)
		missingCount, err := archives.CountMissingOffsets(archive.FormatID(testLog, 0), 0)
		require.NoError(t, err)
		require.Equal(t, records[0].Offset-trimmedOffset, missingCount)
		require.Equal(t, losesSegment, missingCount > 0)
	}
}
