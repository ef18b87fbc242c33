package virtual

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// eraseLastWrite replaces the WAL's last frame and its trailer with zeros, which leaves no identity of the write.
func eraseLastWrite(t *testing.T, node *Node) {
	for _, path := range node.Disk.ListFiles(DataDirectory) {
		content, err := vfs.ReadFile(node.Disk.Files(), path)
		require.NoError(t, err)
		position := bytes.Index(content, []byte(lastValue))
		if position < 0 {
			continue
		}
		file, err := node.Disk.Files().Open(path, vfs.Create)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 2*vfs.BlockBytes), int64(position-position%vfs.BlockBytes))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
	}
}

// refuseFramesAfterLastValue keeps lastValue in the last frame of the WAL. If a periodic frame followed it, its damage
// would be a corrupt WAL, which is another fault than an unreadable last write.
func refuseFramesAfterLastValue(node *Node) {
	node.ObserveWrites(func(write disk.Write) {
		if !strings.Contains(write.Path, "/wal/") || !bytes.Contains(write.Data, []byte(lastValue)) {
			return
		}
		node.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && path == write.Path {
				return vfs.ErrNoSpace
			}
			return nil
		})
	})
}

// listPossibleLosses returns the logs that wait for an operator, and the messages that say so.
func listPossibleLosses(t *testing.T, c *Cluster) (logs []string, messages string) {
	status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)
	var text strings.Builder
	for _, problem := range status.Problems {
		if problem.Cause == "possible-loss" {
			require.Equal(t, "unavailable", status.Health)
			logs = append(logs, problem.Logs...)
			text.WriteString(problem.Message)
		}
	}
	return logs, text.String()
}

func TestLogWaitsForAnOperatorIfEveryCopyOfAnAppendMayBeLost(t *testing.T) {
	const unreadable = "the last write of %s is unreadable"
	const outdated = "the data directory of %s may be an old copy"
	for name, test := range map[string]struct {
		nodeCount, replicaCount int
		stop                    func(*Node)
		// damage is nil to restore a copy of the directory.
		damage         func(*testing.T, *Node)
		expectedReason string
		expectedLogs   []string
	}{
		"one node, killed":      {1, 1, (*Node).Kill, damageLastValue, unreadable, []string{testLog}},
		"one node, power loss":  {1, 1, (*Node).LosePower, damageLastValue, unreadable, []string{testLog}},
		"one node, erased":      {1, 1, loseCache, eraseLastWrite, outdated, []string{"_catalog", "idle", testLog}},
		"one replica, killed":   {3, 1, (*Node).Kill, damageLastValue, unreadable, []string{testLog}},
		"one replica, erased":   {3, 1, loseCache, eraseLastWrite, outdated, []string{testLog}},
		"one replica, restored": {3, 1, (*Node).Kill, nil, outdated, []string{testLog}},
		"three replicas":        {3, 3, (*Node).Kill, damageLastValue, unreadable, []string{testLog}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{NodeCount: test.nodeCount}, func(t *testing.T, c *Cluster) {
				c.CreateLogs(test.nodeCount, "idle")
				c.CreateLogs(test.replicaCount, testLog)
				appendAtOffset(t, c, "first", 0)
				holders := c.FindReplicas(testLog)
				time.Sleep(10 * time.Second)
				backup := holders[0].Disk.Clone()
				for _, node := range holders {
					refuseFramesAfterLastValue(node)
				}
				appendAtOffset(t, c, lastValue, 1)
				time.Sleep(10 * time.Millisecond)
				for _, node := range c.Nodes {
					test.stop(node)
				}
				for _, node := range holders {
					node.ObserveWrites(func(disk.Write) {})
					node.Disk.Files().SetHook(nil)
					damageOrRestore(t, node, test.damage, backup)
				}
				restartNodes(c.Nodes)
				restartNodes(c.Nodes)

				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := c.Client.Append(ctx, testLog, client.Record{Value: []byte("too early")})
				require.Error(t, err)
				logs, messages := listPossibleLosses(t, c)
				require.ElementsMatch(t, test.expectedLogs, logs)
				require.Contains(t, messages, fmt.Sprintf(test.expectedReason, holders[0].Name))

				for _, log := range logs {
					_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
					require.NoError(t, err)
				}
				offset := appendAfterRecovery(t, c, "after the recovery", 1)
				c.WaitUntil("the replicas are equal", c.CompareReplicas)
				time.Sleep(time.Minute)
				restartNodes(c.Nodes)
				appendAtOffset(t, c, "after another restart", offset+1)
			})
		})
	}
}

// loseCache is a power loss that keeps no unsynced sector.
func loseCache(node *Node) {
	node.Kill()
	node.Disk.LosePower(nil)
}

func damageOrRestore(t *testing.T, node *Node, damage func(*testing.T, *Node), backup *disk.Disk) {
	if damage == nil {
		require.NoError(t, node.Disk.RestoreFiles(backup, false))
		return
	}
	damage(t, node)
}

func restartNodes(nodes []*Node) {
	for _, node := range nodes {
		node.Stop()
		node.Start()
	}
	time.Sleep(10 * time.Second)
}

func TestClientsLearnThatASingleNodeWasRestoredFromAnOlderCopy(t *testing.T) {
	t.Parallel()
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		node := c.Nodes[0]
		c.CreateLogs(1, "idle", testLog)
		appendAtOffset(t, c, "first", 0)
		time.Sleep(10 * time.Second)
		backup := node.Disk.Clone()
		appendAtOffset(t, c, "lost", 1)
		page, err := c.Client.Read(t.Context(), testLog, client.Position{}, 0)
		require.NoError(t, err)
		c.CreateLogs(1, "lost")
		_, err = c.Client.Append(t.Context(), "lost", client.Record{})
		require.NoError(t, err)

		node.Kill()
		require.NoError(t, node.Disk.RestoreFiles(backup, false))
		restartNodes(c.Nodes)
		_, err = c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "_catalog", Confirm: true})
		require.NoError(t, err)
		c.WaitUntilHealthy()
		appendAfterRecovery(t, c, "replacement", 1)
		c.CreateLogs(1, "new")

		position := client.AtOffsetInGeneration(page.NextOffset, page.RecoveryGeneration)
		_, err = c.Client.Read(t.Context(), testLog, position, 0)
		assert.ErrorIs(t, err, client.ErrOffsetOutOfRange, "a consumer of the lost record")
		_, err = c.Client.Append(t.Context(), "lost", client.Record{})
		assert.ErrorIs(t, err, client.ErrNotFound, "a publisher with the cached ID of the lost log")
	})
}
