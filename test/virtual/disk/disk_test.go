package disk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const testPath = "/file"

func runWithFile(t *testing.T, test func(*testing.T, *Disk, *Mount, vfs.File)) {
	synctest.Test(t, func(t *testing.T) {
		d := New()
		mount := d.Mount(Hooks{})
		require.NoError(t, vfs.WriteFileAtomic(mount, testPath, []byte("old")))
		opened, err := mount.Open(testPath, vfs.ReadWrite)
		require.NoError(t, err)
		test(t, d, mount, opened)
	})
}

func writeData(t *testing.T, opened vfs.File, data []byte) {
	_, err := opened.WriteAt(data, 0)
	assert.NoError(t, err)
}

func requireContent(t *testing.T, d *Disk, expected string) {
	t.Helper()
	data, err := vfs.ReadFile(d.Files(), testPath)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

func TestSyncWaitsBehindQueuedWrites(t *testing.T) {
	runWithFile(t, func(t *testing.T, d *Disk, _ *Mount, opened vfs.File) {
		d.SetSpeed(Speed{SyncLatency: time.Millisecond, BytesPerSecond: 1000, OperationsPerSecond: 10})
		startTime := time.Now()
		var writers sync.WaitGroup
		for range 2 {
			writers.Go(func() { writeData(t, opened, make([]byte, 1000)) })
		}
		synctest.Wait()
		require.NoError(t, opened.Sync())
		require.Equal(t, 2301*time.Millisecond, time.Since(startTime))
		writers.Wait()
	})
}

func TestNewSpeedEndsAHungSync(t *testing.T) {
	runWithFile(t, func(t *testing.T, d *Disk, _ *Mount, opened vfs.File) {
		d.SetSpeed(Speed{SyncLatency: time.Hour})
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { d.SetSpeed(DefaultSpeed) })
		require.NoError(t, opened.Sync())
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestUnsyncedWriteSurvivesItsProcessButNotAPowerLoss(t *testing.T) {
	runWithFile(t, func(t *testing.T, d *Disk, mount *Mount, opened vfs.File) {
		_, err := mount.Lock("/lock")
		require.NoError(t, err)
		writeData(t, opened, []byte("new"))
		mount.Close()
		require.ErrorIs(t, opened.Sync(), ErrUnmounted)
		_, err = d.Files().Lock("/lock")
		require.NoError(t, err)
		requireContent(t, d, "new")
		d.LosePower(nil)
		requireContent(t, d, "old")
		require.NoError(t, d.FlipBit(testPath, 2))
		d.LosePower(nil)
		requireContent(t, d, "ole")
	})
}

func TestRestoreKeepsInodesOnlyInPlace(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		runWithFile(t, func(t *testing.T, d *Disk, mount *Mount, opened vfs.File) {
			backup := d.Clone()
			writeData(t, opened, []byte("new"))
			require.NoError(t, vfs.WriteFileAtomic(mount, "/later", nil))
			mount.Close()
			require.NoError(t, d.RestoreFiles(backup, isInPlace))
			d.LosePower(nil)
			requireContent(t, d, "old")
			require.Equal(t, []string{testPath}, d.ListFiles("/"))
			original, err := backup.Files().Stat(testPath)
			require.NoError(t, err)
			restored, err := d.Files().Stat(testPath)
			require.NoError(t, err)
			require.Equal(t, isInPlace, restored.Inode == original.Inode)
			require.Equal(t, original.ModifyTimeNanos, restored.ModifyTimeNanos)
			require.Greater(t, restored.ChangeTimeNanos, original.ChangeTimeNanos)
		})
	}
}
