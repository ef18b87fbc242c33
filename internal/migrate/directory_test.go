package migrate

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

const (
	testDiskID = "disk"
	// clockTick outlasts one step of the kernel's clock for file times.
	clockTick = 15 * time.Millisecond
)

func openDirectory(t *testing.T, fileSystem vfs.FS, path string) *datadir.Directory {
	directory, err := datadir.Open(fileSystem, path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	return directory
}

// createVersion1Directory writes the files of v0.1.0 in its order.
func createVersion1Directory(t *testing.T, fileSystem vfs.FS, path string) *datadir.Directory {
	directory := openDirectory(t, fileSystem, path)
	require.NoError(t, directory.CreateIdentity(&datadir.Identity{FormatVersion: 1, Name: "n1", DiskID: testDiskID}))
	info, err := fileSystem.Stat(directory.JoinPath(datadir.IdentityFileName))
	require.NoError(t, err)
	stamp := fmt.Appendf(nil, version1StampLayout, info.Inode, info.ChangeTimeNanos)
	require.NoError(t, vfs.WriteFileAtomic(fileSystem, directory.JoinPath("identity.stamp"), stamp))
	time.Sleep(clockTick)
	walPath := filepath.Join(directory.GetNodePath(testDiskID), "wal")
	require.NoError(t, vfs.CreateDirectory(fileSystem, walPath))
	require.NoError(t, vfs.WriteFileAtomic(fileSystem, filepath.Join(walPath, datadir.WALMetadataFileName), []byte("salt")))
	require.NoError(t, vfs.WriteFile(fileSystem, filepath.Join(walPath, "segment"), []byte("entries")))
	require.NoError(t, fileSystem.SyncDirectory(walPath))
	return directory
}

func isSuspectAfterConversion(t *testing.T, directory *datadir.Directory, isTrusted bool) bool {
	require.NoError(t, ConvertDirectory(directory, testDiskID, isTrusted))
	check, err := directory.CheckRollback(testDiskID)
	require.NoError(t, err)
	return check.Evidence != nil
}

func runScript(t *testing.T, directory *datadir.Directory, script string) {
	time.Sleep(clockTick)
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(directory.Path())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	time.Sleep(clockTick)
}

func TestConversionKeepsEverySignOfARestore(t *testing.T) {
	const backUp = "cp -a data backup; printf later >> data/node-disk/wal/segment; "
	for _, test := range []struct {
		script              string
		isTrusted, expected bool
	}{
		{script: backUp},
		{script: backUp + "cp -a backup/. data", expected: true},
		{script: backUp + "touch -t 200001010000 data/node-disk/wal/segment", expected: true},
		{script: backUp + "chmod -R g+rw data", expected: true},
		{script: backUp + "chmod -R g+rw data", isTrusted: true},
		{script: backUp + "mv data original; mv backup data", isTrusted: true, expected: true},
	} {
		directory := createVersion1Directory(t, vfs.OS, filepath.Join(t.TempDir(), "data"))
		runScript(t, directory, test.script)
		require.Equal(t, test.expected, isSuspectAfterConversion(t, directory, test.isTrusted), "%+v", test)
	}
}

func TestChmodAfterACleanStopOfVersion1IsNoRestore(t *testing.T) {
	directory := createVersion1Directory(t, vfs.OS, filepath.Join(t.TempDir(), "data"))
	runScript(t, directory, "chmod -R g+rw data")
	isSuspect := isSuspectAfterConversion(t, directory, false)
	knownbug.ExpectFailure(t, "upgrades-3", func(t require.TestingT) { require.False(t, isSuspect) })
}

func TestTrustEndsWithTheConversion(t *testing.T) {
	directory := createVersion1Directory(t, vfs.OS, filepath.Join(t.TempDir(), "data"))
	require.False(t, isSuspectAfterConversion(t, directory, true))
	runScript(t, directory, "cp -a data backup; cp -a backup/. data")
	require.True(t, isSuspectAfterConversion(t, directory, true))
}

func TestConversionSurvivesAPowerLossBeforeEveryOperation(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	directory := createVersion1Directory(t, fileSystem, "/data")
	var clones []vfs.FS
	random := rand.New(rand.NewPCG(1, 2))
	fileSystem.SetHook(func(vfs.Operation, string) error {
		for range 8 {
			clones = append(clones, fileSystem.CrashClone(random))
		}
		return nil
	})
	require.NoError(t, ConvertDirectory(directory, testDiskID, false))
	fileSystem.SetHook(nil)
	require.NotEmpty(t, clones)
	for index, clone := range clones {
		require.False(t, isSuspectAfterConversion(t, openDirectory(t, clone, "/data"), false), "index=%d", index)
	}
}
