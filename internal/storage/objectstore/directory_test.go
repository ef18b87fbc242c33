package objectstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const storeDirectory = "/backups/store"

func TestDirectoryConformance(t *testing.T) {
	storetest.RunConformance(t, func(t *testing.T) objectstore.Store {
		return storetest.OpenDirectory(t, vfs.OS, t.TempDir(), objectstore.Create)
	})
}

func TestDirectorySurvivesPowerLossBeforeEveryOperation(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	store := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create)
	names := []string{"a", "b/c/d", "b/c/e", "b/f/g"}
	content := storetest.GenerateBytes(1, 10_000)
	// isPresent has no entry for the name whose operation is in progress.
	isPresent := map[string]bool{}
	for _, name := range names {
		isPresent[name] = false
	}
	random := rand.New(rand.NewPCG(1, 1))
	checkPowerLoss := func(vfs.Operation, string) error {
		for _, random := range []*rand.Rand{nil, random, random, random, random, random} {
			restarted := storetest.OpenDirectory(t, fileSystem.CrashClone(random), storeDirectory, objectstore.ReadWrite)
			for _, name := range names {
				data, _, err := restarted.Get(t.Context(), name, 0, 1<<20)
				if expected, isKnown := isPresent[name]; isKnown {
					require.Equal(t, expected, err == nil, "name=%s err=%v", name, err)
				}
				if !errors.Is(err, objectstore.ErrNotFound) {
					require.NoError(t, err)
					require.Equal(t, content, data)
				}
				require.NoError(t, restarted.Put(t.Context(), name, storetest.NewContent(content)))
			}
		}
		return nil
	}
	fileSystem.SetHook(checkPowerLoss)
	for _, name := range names {
		delete(isPresent, name)
		require.NoError(t, store.Put(t.Context(), name, storetest.NewContent(content)))
		isPresent[name] = true
	}
	for _, name := range names {
		delete(isPresent, name)
		require.NoError(t, store.Delete(t.Context(), name))
		isPresent[name] = false
	}
	require.NoError(t, checkPowerLoss("", ""))
}

func failDirectorySyncs(operation vfs.Operation, path string) error {
	if operation == vfs.OpSync && !strings.Contains(path, "temporary") {
		return syscall.EIO
	}
	return nil
}

func TestRepeatedOperationSyncsWhatAnotherProcessHasNot(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	first := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create)
	second := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.ReadWrite)
	listDurableNames := func() []string {
		return storetest.ListNames(t, storetest.OpenDirectory(t, fileSystem.CrashClone(nil), storeDirectory, objectstore.ReadOnly), "", 10)
	}
	fileSystem.SetHook(failDirectorySyncs)
	storetest.RequireUnknown(t, first.Put(t.Context(), "a/b", storetest.NewContent("content")))
	fileSystem.SetHook(nil)
	require.Empty(t, listDurableNames())
	require.NoError(t, second.Put(t.Context(), "a/b", storetest.NewContent("content")))
	require.Equal(t, []string{"a/b"}, listDurableNames())
	// The store that has seen the failed sync trusts another one only after it has changed the directory again.
	fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpRename {
			return syscall.EIO
		}
		return nil
	})
	storetest.RequireUnknown(t, first.Put(t.Context(), "a/b", storetest.NewContent("content")))
	fileSystem.SetHook(nil)
	require.NoError(t, first.Put(t.Context(), "a/c", storetest.NewContent("content")))

	fileSystem.SetHook(failDirectorySyncs)
	storetest.RequireUnknown(t, first.Delete(t.Context(), "a/b"))
	fileSystem.SetHook(nil)
	require.NoError(t, second.Delete(t.Context(), "a/b"))
	require.Equal(t, []string{"a/c"}, listDurableNames())
}

func TestPutIsRepeatedUnderTheSameNameAfterAFailedSync(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	store := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create)
	fileSystem.SetHook(failDirectorySyncs)
	for range 2 {
		for _, name := range []string{"a/b", "a/c"} {
			storetest.RequireUnknown(t, store.Put(t.Context(), name, storetest.NewContent("content")))
		}
	}
	fileSystem.SetHook(nil)
	require.NoError(t, store.Put(t.Context(), "a/b", storetest.NewContent("content")))
	require.ErrorIs(t, store.Put(t.Context(), "a/c", storetest.NewContent("other")), objectstore.ErrConflict)
	restarted := storetest.OpenDirectory(t, fileSystem.CrashClone(nil), storeDirectory, objectstore.ReadOnly)
	for _, name := range []string{"a/b", "a/c"} {
		require.Equal(t, "content", string(storetest.ReadObject(t, restarted, name)))
	}
}

func TestMissingDirectoryIsUnknownAndNotCreated(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	require.NoError(t, fileSystem.MkdirAll(storeDirectory)) // An empty mount point.
	store := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.ReadWrite)
	for operation, err := range storetest.RunEachOperation(t.Context(), store, "a") {
		storetest.RequireUnknown(t, err)
		require.ErrorIs(t, err, objectstore.ErrNoStore, operation)
		require.NotErrorIs(t, err, fs.ErrNotExist, operation)
	}
	fileNames, err := fileSystem.List(storeDirectory)
	require.NoError(t, err)
	require.Empty(t, fileNames)
}

func TestReadOnlyStoreChangesNothing(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	require.NoError(t, storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create).Put(t.Context(), "a", storetest.NewContent("content")))
	fileSystem.SetHook(func(operation vfs.Operation, path string) error {
		require.Equal(t, vfs.OpRead, operation, path)
		return nil
	})
	store := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.ReadOnly)
	for operation, err := range storetest.RunEachOperation(t.Context(), store, "a") {
		if operation == "Put" || operation == "Delete" {
			require.ErrorIs(t, err, objectstore.ErrDenied)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestDiskErrorsAreUnknown(t *testing.T) {
	memory := vfs.NewMemFS()
	fileSystem := vfs.NewFaultFS(memory)
	store := storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create)
	require.NoError(t, store.Put(t.Context(), "a", storetest.NewContent("content")))
	require.NoError(t, memory.SetUnreadable(storeDirectory+"/objects/a", 0, 1))
	_, err := store.Stat(t.Context(), "a")
	storetest.RequireUnknown(t, err)

	fileSystem.SetFaults(vfs.Faults{DiskFull: true})
	err = store.Put(t.Context(), "b", storetest.NewContent(storetest.GenerateBytes(1, 100_000)))
	storetest.RequireUnknown(t, err)
	require.ErrorIs(t, err, vfs.ErrNoSpace)
	require.Equal(t, []string{"a"}, storetest.ListNames(t, store, "", 10))
	fileNames, err := fileSystem.List(storeDirectory + "/temporary")
	require.NoError(t, err)
	require.Empty(t, fileNames)
}

func TestOpenRemovesOnlyExpiredTemporaryFiles(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	const temporaryDirectory = storeDirectory + "/temporary/"
	require.NoError(t, fileSystem.MkdirAll(temporaryDirectory))
	for fileName, age := range map[string]time.Duration{"old.partial_object": 2 * time.Hour, "new.partial_object": 0, "foreign": 2 * time.Hour} {
		require.NoError(t, vfs.WriteFile(fileSystem, temporaryDirectory+fileName, nil))
		require.NoError(t, fileSystem.SetModifyTime(temporaryDirectory+fileName, time.Now().Add(-age).UnixNano()))
	}
	storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.Create)
	fileNames, err := fileSystem.List(temporaryDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"foreign", "new.partial_object"}, fileNames)
}

// TestOneOfSeveralProcessesCreatesEachObject runs itself in child processes, which print the objects that they created.
func TestOneOfSeveralProcessesCreatesEachObject(t *testing.T) {
	const objectCount, directoryVariable = 30, "WEIR_TEST_OBJECT_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		store := storetest.OpenDirectory(t, vfs.OS, directory, objectstore.Create)
		for index := range objectCount {
			name := fmt.Sprintf("%d/%d", index/5, index)
			content := fmt.Sprintf("created %s in process %d\n", name, os.Getpid())
			if err := store.Put(t.Context(), name, storetest.NewContent(content)); !errors.Is(err, objectstore.ErrConflict) {
				require.NoError(t, err)
				fmt.Print(content)
			}
		}
		return
	}
	directory := t.TempDir()
	var outputs [4]strings.Builder
	var commands []*exec.Cmd
	for index := range outputs {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), directoryVariable+"="+directory)
		command.Stdout = &outputs[index]
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	var allOutput string
	for index, command := range commands {
		require.NoError(t, command.Wait(), &outputs[index])
		allOutput += outputs[index].String()
	}
	require.Equal(t, objectCount, strings.Count(allOutput, "created "))
	store := storetest.OpenDirectory(t, vfs.OS, directory, objectstore.ReadOnly)
	names := storetest.ListNames(t, store, "", 10)
	require.Len(t, names, objectCount)
	for _, name := range names {
		require.Contains(t, allOutput, string(storetest.ReadObject(t, store, name)))
	}
}
