package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLostKeyObjectIsUploadedAgain(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		verifyBackup(t, c)
		keyObjects := selectObjects(c, "/keys/")
		require.NotEmpty(t, keyObjects)
		for name := range keyObjects {
			c.ObjectStore.SetObject(name, nil)
		}
		time.Sleep(5 * time.Minute)
		verification, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "lost-key-object", func(t require.TestingT) { require.Empty(t, verification.Failures) })
	})
}
