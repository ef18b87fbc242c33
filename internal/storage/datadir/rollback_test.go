package datadir

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

// clockTick outlasts one step of the kernel's clock for file times.
const clockTick = 15 * time.Millisecond

// noBirthTimeFS is a file system that does not record birth times.
type noBirthTimeFS struct{ vfs.FS }

func (f noBirthTimeFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	info.BirthTimeNanos = 0
	return info, err
}

// testNode uses a real directory as a node does. Its WAL is one segment that holds the position.
type testNode struct {
	*Directory
	t        *testing.T
	position uint64
}

func startTestNode(t *testing.T, fileSystem vfs.FS) *testNode {
	n := &testNode{Directory: openTestDirectory(t, fileSystem, filepath.Join(t.TempDir(), "data")), t: t}
	require.NoError(t, n.CreateIdentity(newTestIdentity()))
	require.NoError(t, fileSystem.MkdirAll(n.getWALPath("")))
	require.NoError(t, vfs.WriteFileAtomic(fileSystem, n.getWALPath(WALMetadataFileName), []byte("salt")))
	n.writeWAL()
	require.False(t, n.start())
	return n
}

func (n *testNode) getWALPath(name string) string {
	return filepath.Join(n.GetNodePath(testDiskID), walDirectoryName, name)
}

// writeWAL also changes the segment's size, because rsync compares modification times in seconds.
func (n *testNode) writeWAL() {
	n.position++
	content := fmt.Appendf(nil, "%0*d", n.position, n.position)
	require.NoError(n.t, vfs.WriteFile(n.fileSystem, n.getWALPath("segment"), content))
}

func (n *testNode) start() (isRollbackPossible bool) {
	check, err := n.CheckRollback(testDiskID)
	require.NoError(n.t, err)
	content, err := os.ReadFile(n.getWALPath("segment"))
	require.NoError(n.t, err)
	n.position, err = strconv.ParseUint(string(content), 10, 64)
	require.NoError(n.t, err)
	require.NoError(n.t, n.SaveStamp(testDiskID))
	require.NoError(n.t, n.RemoveCleanStop())
	return check.Evidence != nil || (check.CleanStopPosition != 0 && check.CleanStopPosition != n.position)
}

func (n *testNode) stop() {
	require.NoError(n.t, n.SaveStamp(testDiskID))
	require.NoError(n.t, n.SaveCleanStop(testDiskID, n.position))
}

// runScript runs script in the parent of the data directory.
func (n *testNode) runScript(script string) {
	if _, err := exec.LookPath(strings.Fields(script)[0]); err != nil {
		n.t.Skip(err)
	}
	time.Sleep(clockTick)
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(n.path)
	output, err := command.CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	time.Sleep(clockTick)
}

func TestEveryRestoreIsDetected(t *testing.T) {
	for _, script := range []string{
		"rsync -a backup/ data",
		"rsync -a --delete backup/ data",
		"rsync -a --inplace backup/ data",
		"rsync -a --inplace --delete backup/ data",
		"rsync -r --inplace --ignore-times --delete backup/ data",
		"cp -a backup/. data",
		"cp -R backup/. data",
		"cp -R backup/node-disk/wal data/node-disk",
		"cp -p backup/node-disk/wal/segment data/node-disk/wal",
		"tar -C backup -cf - . | tar -C data -xf -",
		"rm -r data; cp -a backup data",
		"rm -r data; mv backup data",
	} {
		for variant := range 8 {
			isCopyClean := variant&1 != 0
			isStopClean := variant&2 != 0
			fileSystem := []vfs.FS{vfs.OS, noBirthTimeFS{vfs.OS}}[variant/4]
			name := fmt.Sprintf("%s,isCopyClean=%t,isStopClean=%t,%T", script, isCopyClean, isStopClean, fileSystem)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				n := startTestNode(t, fileSystem)
				if isCopyClean {
					n.stop()
				}
				n.runScript("cp -a data backup")
				if isCopyClean {
					require.False(t, n.start(), "taking a backup is harmless")
				}
				n.writeWAL()
				if isStopClean {
					n.stop()
				}
				n.runScript(script)
				require.True(t, n.start())
				require.EqualValues(t, 1, n.position, "the script must roll the WAL back")
			})
		}
	}
}

func TestRestoreOfOnlyTheChangedFilesWithoutTheirTimesIsDetectedByAnOldStamp(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	n.runScript("cp -a data backup")
	n.writeWAL()
	require.NoError(t, n.SaveStamp(testDiskID))
	n.runScript("rsync -r --inplace --checksum --delete backup/ data")
	require.True(t, n.start())
}

func TestChmodIsHarmlessOnlyAfterACleanStop(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	if info, err := vfs.OS.Stat(n.path); err == nil && info.BirthTimeNanos == 0 {
		t.Skip("the file system records no birth times")
	}
	n.stop()
	n.runScript("chmod -R g+rw data")
	require.False(t, n.start())
	require.False(t, n.start(), "after a later crash")
	n.writeWAL()
	require.False(t, n.start(), "after a later write and crash")
	n.runScript("chmod -R g-w data")
	require.True(t, n.start())
}

func TestChmodAfterACrashIsNoRestore(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	n.writeWAL()
	n.runScript("chmod -R g+rw data")
	isSuspect := n.start()
	knownbug.ExpectFailure(t, "journal-22", func(t require.TestingT) { require.False(t, isSuspect) })
}

func TestRemovalOfHardLinksBeforeACrashIsNoRestore(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	n.writeWAL()
	n.runScript("cp -al data backup && rm -r backup")
	isSuspect := n.start()
	knownbug.ExpectFailure(t, "hard-links", func(t require.TestingT) { require.False(t, isSuspect) })
}

func TestEvidenceOutlastsWritesAndAJoin(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	n.runScript("touch -t 200001010000 data/node-disk/wal/segment")
	for range 2 {
		require.NoError(t, n.UpdateIdentity(newTestIdentity()))
		check, err := n.CheckRollback(testDiskID)
		require.NoError(t, err)
		require.Error(t, check.Evidence)
		n.writeWAL()
	}
}

// Btrfs's fallocate sets the change time after the modification time, as chmod does.
func TestChangeTimeOfAnUnwrittenSegmentIsNoEvidence(t *testing.T) {
	n := startTestNode(t, vfs.OS)
	n.runScript("truncate -s 1M data/node-disk/wal/spare")
	n.runScript("chmod 600 data/node-disk/wal/spare")
	require.False(t, n.start())
}
