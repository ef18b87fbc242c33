package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func openTestDirectory(t *testing.T, path string) *Directory {
	t.Helper()
	directory, err := Open(vfs.OS, path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func TestCopiedDirectoryIsSuspectUntilItIsStamped(t *testing.T) {
	original, copyPath := openTestDirectory(t, t.TempDir()), t.TempDir()
	expected := &Identity{FormatVersion: IdentityFormatVersion, Name: "n1", DiskID: "disk", NodeID: 7}
	require.NoError(t, original.SaveIdentity(expected))
	require.False(t, original.IsSuspect())

	require.NoError(t, os.CopyFS(copyPath, os.DirFS(original.path)))
	copied := openTestDirectory(t, copyPath)
	actual, err := copied.LoadIdentity()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.True(t, copied.IsSuspect())
	require.NoError(t, copied.SaveStamp())
	require.False(t, copied.IsSuspect())
}

func TestUnreadableIdentityIsAnError(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	for contents, expected := range map[string]string{`{"format_version": 2}`: "format version 2", `{"format_`: "corrupt"} {
		require.NoError(t, os.WriteFile(directory.JoinPath(IdentityFileName), []byte(contents), 0o600))
		_, err := directory.LoadIdentity()
		require.ErrorContains(t, err, expected)
	}
}
