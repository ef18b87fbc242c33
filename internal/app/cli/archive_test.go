package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

const archivedLog = 7

// singleRecordStores has the offset of each store's only record, by generation.
type singleRecordStores map[uint64]uint64

func buildChunk(offset uint64) store.Chunk {
	chunk := store.Chunk{Start: store.Position{Byte: 100 * offset, Offset: offset}}
	batch := store.Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: []byte("value")})}
	chunk.Frames, chunk.End = store.AppendFrame(nil, chunk.Start, batch)
	return chunk
}

func (s singleRecordStores) Extents() map[uint64]store.Extent {
	extents := map[uint64]store.Extent{}
	for generation, offset := range s {
		chunk := buildChunk(offset)
		extents[generation] = store.Extent{Start: chunk.Start, End: chunk.End}
	}
	return extents
}

func (s singleRecordStores) CopyTo(destination *store.Directory) error {
	for generation, offset := range s {
		chunk := buildChunk(offset)
		name := store.Name{Log: archivedLog, Generation: generation}
		opened, err := destination.Open(name, store.Extent{Start: chunk.Start, End: chunk.Start})
		if err != nil {
			return err
		}
		_, err = opened.Write(chunk)
		err = errors.Join(err, opened.Sync())
		opened.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func TestArchiveExportNamesMissingOffsets(t *testing.T) {
	const run = store.FirstRunGeneration
	for name, test := range map[string]struct {
		stores              singleRecordStores
		sharedOffset, from  uint64
		expectedRecordCount int
		expectedGaps        string
	}{
		"contiguous":            {singleRecordStores{0: 0, 1: 1}, 0, 0, 2, ""},
		"trimmed start":         {singleRecordStores{0: 5}, 2, 0, 1, ""},
		"two gaps":              {singleRecordStores{0: 1, run: 3, run + 1: 9}, 0, 0, 3, "2 to 2, 4 to 8"},
		"gap before an import":  {singleRecordStores{0: 1, 1: 9}, 0, 0, 2, "2 to 8"},
		"damaged first records": {singleRecordStores{run: 5}, 2, 0, 1, "2 to 4"},
		"from inside a gap":     {singleRecordStores{0: 1, run: 9}, 0, 6, 1, "6 to 8"},
		"from after a gap":      {singleRecordStores{0: 1, run: 9}, 0, 9, 1, ""},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := archive.OpenDirectory(vfs.NewMemFS(), "/archives")
			require.NoError(t, err)
			id, err := directory.CopyRuns(archive.Origin{Log: archivedLog, SharedOffset: test.sharedOffset}, test.stores)
			require.NoError(t, err)
			var output bytes.Buffer
			command := &cobra.Command{}
			command.SetOut(&output)
			err = exportRecords(command, test.from, func(from uint64) (*weirv1.ReadArchiveResponse, error) {
				return admin.ReadArchivePage(directory, &weirv1.ReadArchiveRequest{Id: id, From: from, IncludeUnverified: true})
			})
			require.Equal(t, test.expectedRecordCount, strings.Count(output.String(), "\n"))
			if test.expectedGaps == "" {
				require.NoError(t, err)
			} else {
				require.EqualError(t, err, "the archive lacks offsets "+test.expectedGaps)
			}
		})
	}
}

// damagedTailSource is a store of frames that the archive takes over after damage has changed its segment.
type damagedTailSource struct {
	fs             *vfs.MemFS
	lastValueBytes int
	hasWAL         bool
	isVersion1     bool
	// damage gets the segment's file and the offset of its last frame.
	damage func(file vfs.File, frameOffset int64) error
}

func (damagedTailSource) ListExtractedMissingRanges(ids.LogID, map[uint64]store.Extent) map[uint64][]store.Extent {
	return nil
}

func (damagedTailSource) MoveStores(ids.LogID, string) error { return nil }

func (s damagedTailSource) ExtractRecords(
	log ids.LogID, destination *store.Directory,
) (extents map[uint64]store.Extent, cursors map[string]uint64, gaps sequencer.Gaps, err error) {
	var frames []byte
	var lastStart, end store.Position
	if !s.isVersion1 {
		frames, end = store.AppendHeaderFrame(nil, store.SegmentID{Log: log}, store.Progress{})
	}
	for _, valueBytes := range []int{1, s.lastValueBytes} {
		records := record.Append(nil, record.Record{Value: bytes.Repeat([]byte("x"), valueBytes)})
		lastStart = end
		if batch := (store.Batch{RecordCount: 1, Records: records}); s.isVersion1 {
			frames, end = store.AppendFrame(frames, end, batch)
		} else {
			frames, end = store.AppendRecordsFrame(frames, end, batch, store.Progress{})
		}
	}
	opened, err := destination.Open(store.Name{Log: log}, store.Extent{})
	if err != nil {
		return nil, nil, nil, err
	}
	_, err = opened.Write(store.Chunk{Frames: frames})
	err = errors.Join(err, opened.Sync())
	opened.Close()
	storePath := "/archives/" + archive.FormatID(log, 0)
	fileNames, listErr := s.fs.List(storePath)
	segmentIndex := slices.IndexFunc(fileNames, func(name string) bool { return filepath.Ext(name) == ".seg" })
	file, openErr := s.fs.Open(filepath.Join(storePath, fileNames[segmentIndex]), vfs.ReadWrite)
	if err := errors.Join(err, listErr, openErr); err != nil {
		return nil, nil, nil, err
	}
	if err := errors.Join(s.damage(file, int64(lastStart.Byte)), file.Close()); err != nil {
		return nil, nil, nil, err
	}
	opened, err = destination.Open(store.Name{Log: log}, store.Extent{})
	if err != nil {
		return nil, nil, nil, err
	}
	defer opened.Close()
	extents = map[uint64]store.Extent{0: opened.Extent()}
	if s.hasWAL {
		extents[store.ReplayedGeneration] = store.Extent{Start: extents[0].End, End: extents[0].End}
	}
	return extents, nil, nil, nil
}

func TestArchiveExportReportsAnUnreadableTail(t *testing.T) {
	writeZeros := func(skippedBytes int64, byteCount int) func(vfs.File, int64) error {
		return func(file vfs.File, frameOffset int64) error {
			_, err := file.WriteAt(make([]byte, byteCount), frameOffset+skippedBytes)
			return err
		}
	}
	truncateFrame := func(file vfs.File, frameOffset int64) error { return file.Truncate(frameOffset + 20) }
	for name, test := range map[string]struct {
		source              damagedTailSource
		expectedRecordCount int
		expectedErr         error
	}{
		"intact":               {damagedTailSource{lastValueBytes: 100, damage: writeZeros(0, 0)}, 2, nil},
		"damaged value":        {damagedTailSource{lastValueBytes: 100, damage: writeZeros(80, 1)}, 1, errUnreadableTail},
		"truncated frame":      {damagedTailSource{lastValueBytes: 100, damage: truncateFrame}, 1, errUnreadableTail},
		"zeroed blocks":        {damagedTailSource{lastValueBytes: 5000, damage: writeZeros(0, 6000)}, 1, errUnreadableTail},
		"beyond the WAL's end": {damagedTailSource{lastValueBytes: 100, hasWAL: true, damage: truncateFrame}, 1, nil},
	} {
		for _, test.source.isVersion1 = range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,isVersion1=%t", name, test.source.isVersion1), func(t *testing.T) {
				test.source.fs = vfs.NewMemFS()
				directory, err := archive.OpenDirectory(test.source.fs, "/archives")
				require.NoError(t, err)
				require.NoError(t, directory.Create(archive.Origin{Log: archivedLog}, test.source))
				var output bytes.Buffer
				command := &cobra.Command{}
				command.SetOut(&output)
				err = exportRecords(command, 0, func(from uint64) (*weirv1.ReadArchiveResponse, error) {
					return admin.ReadArchivePage(directory, &weirv1.ReadArchiveRequest{Id: archive.FormatID(archivedLog, 0), From: from})
				})
				requireExport := func(t require.TestingT) {
					require.Equal(t, test.expectedRecordCount, strings.Count(output.String(), "\n"))
					require.ErrorIs(t, err, test.expectedErr)
				}
				if test.source.isVersion1 && name != "intact" {
					knownbug.ExpectFailure(t, "unlinked-prefix", requireExport)
				} else {
					requireExport(t)
				}
			})
		}
	}
}

func TestExportOfADataDirectoryChangesNoFile(t *testing.T) {
	dataDirectory := t.TempDir()
	directory, err := archive.OpenDirectory(vfs.OS, filepath.Join(dataDirectory, archive.DirectoryName))
	require.NoError(t, err)
	id, err := directory.CopyRuns(archive.Origin{Log: archivedLog}, singleRecordStores{0: 5})
	require.NoError(t, err)
	storePath := filepath.Join(dataDirectory, archive.DirectoryName, id)
	// A node that opens the store truncates the invalid index, and removes the orphaned index and the trimmed segment.
	fileNames := []string{"7-0-1f4-5-0-0.idx", "7-0-64-1-0-0.blk", "7-0-0-0-0-0.seg"}
	for _, fileName := range fileNames {
		require.NoError(t, os.WriteFile(filepath.Join(storePath, fileName), []byte("content"), 0o600))
	}
	readPage, err := openArchive(t.Context(), nil, dataDirectory, &weirv1.ReadArchiveRequest{Id: id})
	require.NoError(t, err)
	var output bytes.Buffer
	command := &cobra.Command{}
	command.SetOut(&output)
	require.NoError(t, exportRecords(command, 0, readPage))
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	for _, fileName := range fileNames {
		content, err := os.ReadFile(filepath.Join(storePath, fileName))
		require.NoError(t, err)
		require.Equal(t, "content", string(content), "fileName=%s", fileName)
	}
}

func (damagedTailSource) DescribeEvictedRecords(ids.LogID) (uint64, store.Position, []sequencer.UploadedHistory) {
	return 0, store.Position{}, nil
}
