package keys

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// damageKeyFiles damages the first block of each key file of node, which notices that only when it reads the block.
func (l *keyedLog) damageKeyFiles(node *virtual.Node) {
	paths := listFiles(node, ".keyindex")
	require.NotEmpty(l.t, paths)
	for _, path := range paths {
		require.NoError(l.t, node.Disk.FlipBit(path, 20))
	}
}

func TestForcedRecoveryRepairsTheKeyFilesOfItsSurvivorFromAReachableReplica(t *testing.T) {
	runWithLog(t, virtual.Options{NodeCount: 5}, 5, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		for _, node := range l.Nodes[2:] {
			node.Kill()
		}
		survivor := l.Nodes[0]
		l.WaitUntil("the catalog is available", func(ctx context.Context) error {
			_, err := survivor.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: "_catalog", Confirm: true})
			if err != nil {
				_, err = survivor.Admin.ListLogs(ctx, &weirv1.ListLogsRequest{})
			}
			return err
		})
		l.damageKeyFiles(survivor)
		// The other replica is gone before a verification ends that begins after its removal.
		survivor.Disk.SetSpeed(disk.Speed{OperationsPerSecond: 20})
		require.False(t, l.recoverLogFrom(survivor).LosesIdempotencyKeys)
		survivor.Disk.SetSpeed(disk.DefaultSpeed)
		l.requireDuplicates()
	})
}

func TestReductionToOneReplicaRepairsItsKeyFilesFirst(t *testing.T) {
	for damagedIndex := range 3 {
		t.Run(fmt.Sprint("damagedIndex=", damagedIndex), func(t *testing.T) {
			runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
				l.storeTrimmedKeys()
				l.damageKeyFiles(l.Nodes[damagedIndex])
				_, err := l.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: logName, ReplicaCount: new(uint32(1)), Confirm: true})
				require.NoError(t, err)
				l.WaitUntil("one node has key files", func(context.Context) error {
					holderCount := 0
					for _, node := range l.Nodes {
						holderCount += min(len(listFiles(node, ".keyindex")), 1)
					}
					if holderCount != 1 {
						return fmt.Errorf("holderCount=%d", holderCount)
					}
					return nil
				})
				l.requireDuplicates()
			})
		})
	}
}

func TestRunningReplicaRebuildsARemovedDirectoryOfKeyFiles(t *testing.T) {
	for name, findDirectory := range map[string]func(path string) string{
		"log":  filepath.Dir,
		"node": func(path string) string { return filepath.Dir(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, virtual.Options{}, 1, nil, func(t *testing.T, l *keyedLog) {
				l.storeKeys()
				l.fillSegments()
				node := l.FindLeader(logName)
				require.NoError(t, node.Disk.Files().RemoveAll(findDirectory(listFiles(node, ".keyindex")[0])))
				l.requireDuplicates()
			})
		})
	}
}

func TestRecoveryFromAStoreWithoutAWALFetchesTheKeysOfAReachableReplica(t *testing.T) {
	for name, losesAllFiles := range map[string]bool{"first file": false, "all files": true} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, virtual.Options{NodeCount: 5}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
				l.storeTrimmedKeys()
				replicas := l.FindReplicas(logName)
				survivor, keyHolder, lost := replicas[0], replicas[1], replicas[2]
				lostFile := listFiles(survivor, ".keyindex")[0]
				l.storeTrimmedKeys()
				lost.Kill()
				l.removeFiles(survivor, lostFile)
				l.removeFiles(survivor, "/wal/")
				if losesAllFiles {
					require.NoError(t, survivor.Disk.Files().RemoveAll(filepath.Dir(lostFile)))
				}
				survivor.Start()
				l.WaitUntil("the log is recovered", func(ctx context.Context) error {
					_, err := keyHolder.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, FromNode: survivor.Name, Confirm: true})
					return err
				})
				l.FindLeader(logName)
				l.requireDuplicates()
			})
		})
	}
}
