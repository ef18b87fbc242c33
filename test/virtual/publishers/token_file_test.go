package publishers

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// writeToken replaces the file at path with a new token that may append to the logs with logPrefix.
func writeToken(t *testing.T, c *virtual.Cluster, path, name, logPrefix string) {
	token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
		Name: name, Grants: []*weirv1.Grant{{LogPrefix: logPrefix, Right: weirv1.Right_RIGHT_APPEND}},
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(token.Secret), 0o600))
	time.Sleep(time.Second)
}

func TestAppendUsesTheGrantsOfAReplacedToken(t *testing.T) {
	runOnBothPaths(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "refunds")
		path := filepath.Join(t.TempDir(), "token")
		writeToken(t, c, path, "former", testLog)
		publisher := c.NewClient(publisherHost, client.WithTokenFile(path))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		_, err = publisher.Append(t.Context(), "refunds", client.Record{})
		require.ErrorIs(t, err, client.ErrPermissionDenied)

		writeToken(t, c, path, "present", "")
		_, err = publisher.Append(t.Context(), "refunds", client.Record{})
		require.NoError(t, err)
	})
}

func TestRefusalOfAFormerTokenIsNotReturned(t *testing.T) {
	runOnBothPaths(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		path := filepath.Join(t.TempDir(), "token")
		writeToken(t, c, path, "former", testLog)
		publisher := c.NewClient(publisherHost, client.WithTokenFile(path))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		_, err = c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "former"})
		require.NoError(t, err)
		time.Sleep(6 * time.Second)
		_, err = publisher.Append(t.Context(), testLog, client.Record{})
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		time.Sleep(time.Second)

		writeToken(t, c, path, "present", testLog)
		_, err = publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
	})
}
