// Package machine schedules the test packages that "go test ./..." starts together. The fault scenarios check deadlines
// in real time, which presumes that no other package saturates the processors or the disk.
//
// The packages of one checkout share a reader-writer lock, which consists of file locks on two of its directories.
package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// heldVariable tells a test binary that the test that started it holds the lock.
const heldVariable = "WEIR_TEST_MACHINE_LOCK"

// RunExclusive calls run, usually testing.M.Run, while no other package is in RunExclusive or RunShared. It returns
// the exit code.
func RunExclusive(run func() int) int { return runLocked(syscall.LOCK_EX, run) }

// RunShared is RunExclusive for a package that loads the machine, but tolerates others that do.
func RunShared(run func() int) int { return runLocked(syscall.LOCK_SH, run) }

func runLocked(mode int, run func() int) int {
	root, isFound := findModuleRoot()
	if !isFound || os.Getenv(heldVariable) != "" {
		return run()
	}
	lock, err := acquireLock(root, mode)
	if err == nil {
		defer lock.Close()
		err = os.Setenv(heldVariable, "held")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "lock the machine:", err)
		return 1
	}
	return run()
}

func findModuleRoot() (directory string, isFound bool) {
	directory, _ = os.Getwd()
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory, true
		}
	}
	return "", false
}

// acquireLock waits for the lock while it holds the queue, so that later readers cannot pass a waiting writer.
func acquireLock(root string, mode int) (*os.File, error) {
	queue, err := lockFile(filepath.Join(root, "test"), syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer queue.Close()
	return lockFile(filepath.Join(root, "test", "machine"), mode)
}

func lockFile(path string, mode int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode); err != nil {
		return nil, errors.Join(fmt.Errorf("flock %s: %w", path, err), file.Close())
	}
	return file, nil
}
