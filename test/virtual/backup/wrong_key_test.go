package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestVerificationNamesTheCauseIfNoNodeCouldUploadACatalog(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		node := c.Nodes[0]
		node.Stop()
		catalogs := selectObjects(c, "/catalog")
		require.NotEmpty(t, catalogs)
		for name := range catalogs {
			c.ObjectStore.SetObject(name, nil)
		}
		node.Settings.ObjectStore.KeyFile = virtual.WriteKeyFile(t, "b")
		node.Start()
		c.WaitUntilHealthy()
		_, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.ErrorContains(t, err, "has no usable object store")
		require.ErrorContains(t, err, "encrypted with another key")
	})
}
