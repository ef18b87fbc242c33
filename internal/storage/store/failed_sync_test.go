package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The kernel reports a failure once, so a second caller's sync would succeed without the lost writes.
func TestSyncAfterAFailedSyncFails(t *testing.T) {
	for name, suffix := range map[string]string{"segment": dataSuffix, "directory": testPath} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemFS()
			_, stores := openStores(t, Options{FS: fs}, 1)
			_, err := stores[0].Write(Chunk{Frames: newModel(1, 3).stream})
			require.NoError(t, err)
			fs.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OpSync && strings.HasSuffix(path, suffix) {
					return vfs.ErrNoSpace
				}
				return nil
			})
			require.ErrorIs(t, stores[0].Sync(), vfs.ErrNoSpace)
			fs.SetHook(nil)
			require.ErrorIs(t, stores[0].Sync(), vfs.ErrNoSpace)
		})
	}
}
