package cluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestDirectory(t *testing.T, path string) *dataDirectory {
	t.Helper()
	directory, err := openDataDirectory(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.close()) })
	return directory
}

func TestCopiedDirectoryIsSuspectUntilItIsStamped(t *testing.T) {
	original, copyPath := openTestDirectory(t, t.TempDir()), t.TempDir()
	expected := &identity{FormatVersion: identityFormatVersion, Name: "n1", DiskID: "disk", NodeID: 7}
	require.NoError(t, original.saveIdentity(expected))
	require.False(t, original.isSuspect())

	require.NoError(t, os.CopyFS(copyPath, os.DirFS(original.path)))
	copied := openTestDirectory(t, copyPath)
	actual, err := copied.loadIdentity()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.True(t, copied.isSuspect())
	require.NoError(t, copied.saveStamp())
	require.False(t, copied.isSuspect())
}

func TestUnreadableIdentityIsAnError(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	for contents, expected := range map[string]string{`{"format_version": 2}`: "format version 2", `{"format_`: "corrupt"} {
		require.NoError(t, os.WriteFile(directory.joinPath(identityFileName), []byte(contents), 0o600))
		_, err := directory.loadIdentity()
		require.ErrorContains(t, err, expected)
	}
}
