package datadir

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const testDiskID = "disk"

func openTestDirectory(t *testing.T, fileSystem vfs.FS, path string) *Directory {
	t.Helper()
	directory, err := Open(fileSystem, path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func newTestIdentity() *Identity {
	return &Identity{FormatVersion: IdentityFormatVersion, Name: "n1", DiskID: testDiskID, NodeID: 7}
}

func TestCreatedParentsSurviveAPowerLoss(t *testing.T) {
	const path = "/volume/node/data"
	fileSystem := vfs.NewMemFS()
	require.NoError(t, openTestDirectory(t, fileSystem, path).CreateIdentity(newTestIdentity()))
	_, err := fileSystem.CrashClone(nil).Stat(path + "/" + IdentityFileName)
	require.NoError(t, err)
}

func TestIdentityOfALaterFormatIsRefused(t *testing.T) {
	directory := openTestDirectory(t, vfs.NewMemFS(), "data")
	require.NoError(t, directory.replaceFile(IdentityFileName, []byte(`{"format_version": 2}`)))
	_, err := directory.LoadIdentity()
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorruptIdentity)
}

func TestEveryFlippedBitAndTruncationOfTheIdentityIsCorruption(t *testing.T) {
	directory := openTestDirectory(t, vfs.NewMemFS(), "data")
	require.NoError(t, directory.CreateIdentity(newTestIdentity()))
	actual, err := directory.LoadIdentity()
	require.NoError(t, err)
	require.Equal(t, newTestIdentity(), actual)

	intact := actual.encode()
	for bitIndex := range 8 * len(intact) {
		flipped := bytes.Clone(intact)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, damaged := range [][]byte{flipped, intact[:bitIndex/8]} {
			require.NoError(t, directory.replaceFile(IdentityFileName, damaged))
			_, err := directory.LoadIdentity()
			require.ErrorIs(t, err, ErrCorruptIdentity, "bitIndex=%d", bitIndex)
		}
	}
}

func TestDirectoryThatAnInterruptedStartHasCreatedBecomesDurable(t *testing.T) {
	for _, unsyncedPath := range []string{"/volume", "/volume/weir", "/volume/weir/n1"} {
		fileSystem := vfs.NewMemFS()
		require.NoError(t, fileSystem.MkdirAll(unsyncedPath))
		_, err := Open(fileSystem, "/volume/weir/n1")
		require.NoError(t, err)
		_, err = fileSystem.CrashClone(nil).Stat("/volume/weir/n1")
		require.NoError(t, err, "unsyncedPath=%s", unsyncedPath)
	}
}
