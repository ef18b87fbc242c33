package compatibility

import (
	"net/url"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

func formatBackupURL(archiveDirectory string) string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(archiveDirectory, backupDirectoryName)}).String()
}

func listBackupArguments(archiveDirectory string) []string {
	return []string{
		"--object-store=" + formatBackupURL(archiveDirectory), "--object-store-key-file=" + filepath.Join(archiveDirectory, backupKeyFileName),
	}
}

// checkRestore restores the backup in archiveDirectory into a new cluster.
func checkRestore(t *testing.T, archiveDirectory string, expected answers) {
	c := startCluster(t, devcluster.Options{BasePort: expected.BasePort, NodeArguments: listBackupArguments(archiveDirectory)})
	response, err := c.Admin().Restore(c.ctx, &weirv1.RestoreRequest{ObjectStore: formatBackupURL(archiveDirectory), Confirm: true})
	require.NoError(t, err)
	require.Zero(t, response.FailureCount, "%v", response)
	require.Empty(t, response.Warnings)

	// The nodes and logs of a restored cluster have new IDs.
	restored := c.readContents()
	expected.Contents.NodeIDs = restored.NodeIDs
	for name, log := range expected.Contents.Logs {
		log.ID = restored.Logs[name].ID
		expected.Contents.Logs[name] = log
	}
	c.requireContents(expected.Contents)
	c.requireDuplicates(expected.IdempotentAppends)
	c.recreateLogs(expected.DeletedEndOffsets)
}

// verifyBackup waits until the object store has every committed record.
func (c *testCluster) verifyBackup() {
	response, err := c.Admin().VerifyBackup(c.ctx, &weirv1.VerifyBackupRequest{})
	require.NoError(c.t, err)
	require.Empty(c.t, response.Failures)
}
