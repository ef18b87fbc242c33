package cli

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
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
			id, err := directory.CopyUnlinked(archive.Origin{Log: archivedLog, SharedOffset: test.sharedOffset}, test.stores)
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
