package wal

import (
	"archive/zip"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// loadVersion1WAL returns the files that v0.1.0 left in a power loss right after it had acknowledged entry 4 or entry 5
// of log 1, as directory says. Entry 4 is the first frame of the second segment.
func loadVersion1WAL(t *testing.T, directory string) *vfs.MemFS {
	archive, err := zip.OpenReader("testdata/version1.zip")
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	fileSystem := vfs.NewMemFS()
	require.NoError(t, vfs.CreateDirectory(fileSystem, testDirectory))
	names, err := fs.Glob(archive, directory+"/*")
	require.NoError(t, err)
	var salt uint64
	for _, name := range names {
		data, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		path := filepath.Join(testDirectory, filepath.Base(name))
		require.NoError(t, vfs.WriteFileAtomic(fileSystem, path, data))
		if filepath.Base(name) == metadataFileName {
			_, salt, err = decodeMetadata(data)
			require.NoError(t, err)
			continue
		}
		// With their original inodes the frames would count as copies.
		info, err := fileSystem.Stat(path)
		require.NoError(t, err)
		for block := data; len(block) > 0; block = block[vfs.BlockBytes:] {
			if _, isValid := decodeFrameHeader(block, salt); isValid {
				littleEndian.PutUint64(block[40:], info.Inode)
				littleEndian.PutUint64(block, xxh3.HashSeed(block[8:version1FrameHeaderBytes], salt))
			}
		}
		overwriteBytes(t, fileSystem, path, 0, data)
	}
	return fileSystem
}

func TestVersion1OpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crashDuringRecovery(t, loadVersion1WAL(t, "5"), rand.New(rand.NewPCG(10, 10)), 1, func(crashed *vfs.MemFS) {
			w, recovered := openWAL(t, newTestOptions(crashed))
			require.False(t, recovered.IsRollbackPossible)
			require.GreaterOrEqual(t, len(recovered.Logs[1].Entries), 5)
			require.NoError(t, w.Write(makeEntryBatch(1, 6, 1, 10)))
			require.NoError(t, w.Close())
			require.Len(t, reopenWAL(t, crashed).Logs[1].Entries, 6)
			version, _, err := decodeMetadata(readFiles(t, crashed)[filepath.Join(testDirectory, metadataFileName)])
			require.NoError(t, err)
			require.EqualValues(t, formatVersion, version)
		})
	})
}

func TestTornTailOfVersion1MakesRollbackPossible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lastIndex, directory := range map[byte]string{4: "4", 5: "5"} {
			fileSystem := loadVersion1WAL(t, directory)
			zeroEntrySector(t, fileSystem, lastIndex)
			crashDuringRecovery(t, fileSystem, rand.New(rand.NewPCG(11, 11)), 1, func(crashed *vfs.MemFS) {
				recovered := reopenWAL(t, crashed)
				require.True(t, recovered.IsRollbackPossible)
				require.Len(t, recovered.Logs[1].Entries, int(lastIndex)-1)
			})
		}
	})
}
