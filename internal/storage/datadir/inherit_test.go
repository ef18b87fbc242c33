package datadir

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestInheritedStoreSurvivesAPowerLossBeforeEveryOperation(t *testing.T) {
	checkInheritance(t, func(fileSystem vfs.FS) vfs.FS { return fileSystem })
}

// noSyncAllFS is a file system such as Btrfs or overlayfs.
type noSyncAllFS struct{ vfs.FS }

func (noSyncAllFS) SyncAll(string) error { return errors.ErrUnsupported }

func TestStoreIsInheritedDurablyWithoutSyncAll(t *testing.T) {
	checkInheritance(t, func(fileSystem vfs.FS) vfs.FS { return noSyncAllFS{fileSystem} })
}

func checkInheritance(t *testing.T, wrapFileSystem func(vfs.FS) vfs.FS) {
	fileSystem := vfs.NewMemFS()
	require.NoError(t, fileSystem.MkdirAll("/former/store/log"))
	require.NoError(t, fileSystem.MkdirAll("/current"))
	require.NoError(t, vfs.WriteFile(fileSystem, "/former/store/log/segment", []byte("records")))
	require.NoError(t, fileSystem.SyncAll("/current"))
	random := rand.New(rand.NewPCG(1, 1))
	var clones []*vfs.MemFS
	addClones := func(vfs.Operation, string) error {
		for range 32 {
			clones = append(clones, fileSystem.CrashClone(random))
		}
		return nil
	}
	fileSystem.SetHook(addClones)
	source, err := InheritStore(wrapFileSystem(fileSystem), "/current/store", []string{"/missing", "/former"})
	require.NoError(t, err)
	require.Equal(t, "/former", source)
	clones = append(clones, fileSystem.CrashClone(nil))

	for _, clone := range clones {
		_, err := InheritStore(clone, "/current/store", []string{"/former"})
		require.NoError(t, err)
		content, err := vfs.ReadFile(clone, "/current/store/log/segment")
		require.NoError(t, err)
		require.Equal(t, "records", string(content))
	}
}
