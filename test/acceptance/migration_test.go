//go:build acceptance

package acceptance

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/migrate"
	"github.com/saltmarsh/weir/test/process"
)

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	files := os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

func requireRefusedStart(t *testing.T, arguments []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, process.BinaryPath, arguments...).CombinedOutput()
	require.NoError(t, ctx.Err(), "%s", output)
	require.Error(t, err)
	require.Contains(t, string(output), migrate.ErrOlderRelease.Error())
}

func TestOlderClusterStopsForItsUpgrade(t *testing.T) {
	for release, commit := range map[string]string{"v0.1.0": "2779beb", "v0.2.0": "73651c4"} {
		t.Run(release, func(t *testing.T) { checkMigration(t, buildCommit(t, commit)) })
	}
}

func checkMigration(t *testing.T, releasedBinary string) {
	c := startMixedCluster(t, releasedBinary, 3)
	first, last := c.Nodes[0], c.Nodes[2]

	// Neither a member nor a new node starts beside the older release, and neither changes anything.
	first.Stop()
	hashes := hashFiles(t, first.DataDirectory)
	requireRefusedStart(t, first.Command[1:])
	require.Equal(t, hashes, hashFiles(t, first.DataDirectory))
	requireRefusedStart(t, append(slices.Clone(first.Command[1:]), "--name", "n4", "--data-dir", t.TempDir(), "--join", last.Address))
	c.startNodes(first)
	waitUntilHealthyAtAnyVersion(t, c)
	c.appendRecord()

	// The last node misses a record, and every change of the upgrade.
	last.Stop()
	c.appendRecord()
	for _, node := range c.Nodes[:2] {
		node.Stop()
		newRepositoryRunner(t, ".").requireSuccess("chmod", "-R", "g+rw", node.DataDirectory)
		node.Command[0] = process.BinaryPath
		node.Command = append(node.Command, "--trust-v0.1-directory")
	}
	c.startNodes(c.Nodes[:2]...)
	c.appendRecord()

	c.startNodes(last)
	admin := c.connectAdmin(first)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(collector, err)
		require.EqualValues(collector, ids.MaxClusterVersion, status.ClusterVersion)
		require.True(collector, slices.ContainsFunc(status.Problems, func(problem *weirv1.Problem) bool {
			return problem.Cause == "upgrade" && problem.Node == last.Name
		}), "problems=%v", status.Problems)
	}, time.Minute, 100*time.Millisecond)
	c.appendRecord()
	description, err := admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: "payments"})
	require.NoError(t, err)
	for _, replica := range description.Replicas {
		require.Equal(t, replica.Node == last.Name, replica.Leader == "", "%v", replica)
	}

	last.Stop()
	last.Command[0] = process.BinaryPath
	c.startNodes(last)
	waitUntilHealthy(t, c.client, ids.MaxClusterVersion)
	c.appendRecord()
	c.verify()
	c.requireAllRecords()
}

func waitUntilHealthyAtAnyVersion(t *testing.T, c *mixedCluster) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := c.client.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(collector, err)
		require.Equal(collector, "healthy", status.Health, "problems=%v", status.Problems)
		require.Len(collector, status.Nodes, len(c.Nodes))
	}, time.Minute, 100*time.Millisecond)
}
