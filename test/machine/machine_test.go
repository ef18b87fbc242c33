package machine

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReadersHoldTheLockTogether(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "test", "machine"), 0o700))
	modes := []int{syscall.LOCK_SH, syscall.LOCK_EX}
	for _, firstMode := range modes {
		first, err := acquireLock(root, firstMode)
		require.NoError(t, err)
		for _, secondMode := range modes {
			second, err := acquireLock(root, secondMode|syscall.LOCK_NB)
			if firstMode == syscall.LOCK_EX || secondMode == syscall.LOCK_EX {
				require.ErrorIs(t, err, syscall.EWOULDBLOCK)
				continue
			}
			require.NoError(t, err)
			require.NoError(t, second.Close())
		}
		require.NoError(t, first.Close())
	}
}
