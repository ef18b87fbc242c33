package store

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestReusedFileKeepsNoRecordOfADeletedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
		deleted, other := stores[0], stores[1]
		writeValue := func(s *Store, value []byte) {
			start := s.Extent().End
			frames, _ := AppendFrame(nil, start, Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: value})})
			_, err := s.Write(Chunk{Start: start, Frames: frames})
			require.NoError(t, err)
			syncStores(t, s)
		}
		marker := []byte("deleted!")
		writeValue(other, make([]byte, 16_000))
		other.PlanTrim(1)
		writeValue(deleted, bytes.Repeat(marker, 2000))
		trimEverything(t, deleted)
		writeValue(other, []byte("small"))
		require.NoError(t, deleted.Remove())
		time.Sleep(time.Hour)

		var content []byte
		for _, name := range listFiles(t, fs) {
			data, err := vfs.ReadFile(fs, filepath.Join(testPath, name))
			require.NoError(t, err)
			content = append(content, data...)
		}
		knownbug.ExpectFailure(t, "journal-25", func(t require.TestingT) { require.Zero(t, bytes.Count(content, marker)) })
	})
}
