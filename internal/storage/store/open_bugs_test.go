package store

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestVerificationReportsAnUnreadableBlockOfZeros(t *testing.T) {
	verifyUnreadableBlock := func(content byte) error {
		fs := vfs.NewMemFS()
		_, s := openStore(t, fs, Extent{})
		records := []record.Record{{Value: bytes.Repeat([]byte{content}, 4*vfs.BlockBytes)}}
		frames, end := AppendFrame(nil, Position{}, Batch{RecordCount: 1, Records: record.AppendBatch(nil, records)})
		_, err := s.Write(Chunk{Frames: frames})
		require.NoError(t, err)
		syncStore(t, s)
		s.Close()
		for _, name := range listFiles(t, fs) {
			if filepath.Ext(name) == dataSuffix {
				require.NoError(t, fs.SetUnreadable(filepath.Join(testPath, name), 2*vfs.BlockBytes, 1))
			}
		}
		_, s = openStore(t, fs, Extent{End: end})
		_, err = s.Verify(Position{}, end, make([]byte, len(frames)))
		return err
	}
	require.ErrorIs(t, verifyUnreadableBlock(1), ErrCorrupt)
	err := verifyUnreadableBlock(0)
	knownbug.ExpectFailure(t, "zero-block", func(t require.TestingT) { require.ErrorIs(t, err, ErrCorrupt) })
}
