package virtual

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const lastValue = "the last acknowledged value"

// appendAtOffset waits until testLog takes an append, and requires expectedOffset for it.
func appendAtOffset(t *testing.T, c *Cluster, value string, expectedOffset uint64) {
	t.Helper()
	batch := client.Batch{IdempotencyKey: value, Records: []client.Record{{Value: []byte(value)}}}
	var result client.AppendResult
	c.WaitUntil("an append succeeds", func(ctx context.Context) (err error) {
		result, err = c.Client.AppendBatch(ctx, testLog, batch)
		return err
	})
	require.Equal(t, expectedOffset, result.Offset)
}

// appendAfterRecovery waits until testLog takes an append at its end, which must be expectedEnd. It returns the offset.
func appendAfterRecovery(t *testing.T, c *Cluster, value string, expectedEnd uint64) uint64 {
	t.Helper()
	batch := client.Batch{IdempotencyKey: value, Records: []client.Record{{Value: []byte(value)}}, ExpectedOffset: &expectedEnd}
	var result client.AppendResult
	c.WaitUntil("an append succeeds", func(ctx context.Context) (err error) {
		result, err = c.Client.AppendBatch(ctx, testLog, batch)
		return err
	})
	require.Greater(t, result.Offset, expectedEnd+1, "the offset of a lost record")
	return result.Offset
}

// startLogWithLaggingNode returns the nodes of a log with one record. lagging is not running.
func startLogWithLaggingNode(t *testing.T, c *Cluster) (leader, follower, lagging *Node) {
	c.CreateLogs(3, testLog)
	appendAtOffset(t, c, "first", 0)
	c.VerifyReplicas()
	nodes := c.FindReplicas(testLog)
	nodes[2].Kill()
	time.Sleep(10 * time.Second)
	return nodes[0], nodes[1], nodes[2]
}

func damageLastValue(t *testing.T, node *Node) {
	for _, path := range node.Disk.ListFiles(DataDirectory) {
		content, err := vfs.ReadFile(node.Disk.Files(), path)
		require.NoError(t, err)
		if position := bytes.Index(content, []byte(lastValue)); position >= 0 {
			require.NoError(t, node.Disk.FlipBit(path, int64(position)))
		}
	}
}

// The leader ends before it has persisted the follower's WAL position, and its answers arrive last.
func TestRollbackWithoutTraceYieldsToAReachableVoter(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		leader, follower, _ := startLogWithLaggingNode(t, c)
		backup := follower.Disk.Clone()
		appendAtOffset(t, c, lastValue, 1)
		time.Sleep(time.Millisecond)
		leader.Kill()
		follower.Kill()
		follower.Disk = backup
		c.Network.SetInterface(leader.Name, network.Conditions{Delay: 100 * time.Millisecond}, network.Conditions{})
		for _, node := range c.Nodes {
			node.Start()
		}
		appendAtOffset(t, c, "after the restart", 2)
		c.WaitUntil("the delay is the only problem", func(ctx context.Context) error {
			status, err := c.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
			for _, problem := range status.GetProblems() {
				if problem.Cause != "network" || problem.Node != leader.Name {
					return fmt.Errorf("unexpected problem: %v", problem)
				}
			}
			return err
		})
		c.VerifyReplicas()
		c.Network.SetInterface(leader.Name, network.Conditions{}, network.Conditions{})
		c.WaitUntilHealthy()
	})
}

// requireNoLoss fails if testLog is served without lastValue, which is at offset 1.
func requireNoLoss(ctx context.Context, t require.TestingT, node *Node) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if page, err := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: testLog}); err == nil {
		require.Len(t, page.Records, 2)
	}
}

// The lagging follower gets no message of the log from either holder, and only heartbeats from the other follower.
func TestRollbackWithoutTraceIsWitnessedByAnotherFollower(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		appendAtOffset(t, c, "first", 0)
		time.Sleep(20 * time.Second)
		nodes := c.FindReplicas(testLog)
		leader, follower, lagging := nodes[0], nodes[1], nodes[2]
		backup := follower.Disk.Clone()
		c.Network.SetLink(leader.Name, lagging.Name, network.Conditions{IsDropping: true})
		_, err := leader.Logs.Append(t.Context(), &weirv1.AppendRequest{
			Log: testLog, Records: []*weirv1.Record{{Value: []byte(lastValue)}},
		})
		require.NoError(t, err)
		time.Sleep(110 * time.Millisecond)
		leader.LosePower()
		follower.Kill()
		follower.Disk = backup
		follower.Start()
		time.Sleep(10 * time.Second)
		requireNoLoss(t.Context(), t, lagging)
		c.Network.Heal()
		leader.Start()
		appendAtOffset(t, c, "after the restart", 2)
	})
}

// test/model shows that no rule can pass this test and still continue after a plain restart.
func TestRollbackWithoutTraceOrWitnessLosesNoAppend(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		leader, follower, lagging := startLogWithLaggingNode(t, c)
		backup := follower.Disk.Clone()
		appendAtOffset(t, c, lastValue, 1)
		leader.Kill()
		follower.Kill()
		follower.Disk = backup
		follower.Start()
		lagging.Start()
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, "journal-4", func(check require.TestingT) { requireNoLoss(t.Context(), check, lagging) })
	})
}

func TestLogThatWaitsNamesTheNodeAndCanBeRecovered(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, "idle")
		leader, follower, lagging := startLogWithLaggingNode(t, c)
		appendAtOffset(t, c, lastValue, 1)
		leader.Kill()
		follower.Kill()
		damageLastValue(t, follower)
		for range 2 {
			follower.Start()
			time.Sleep(5 * time.Second)
			follower.Stop()
		}
		follower.Start()
		lagging.Start()
		time.Sleep(time.Minute)

		expected := "waiting for " + leader.Name + ", which may hold the only copy of acknowledged appends, " +
			"because the last write of " + follower.Name + " is unreadable"
		status, err := lagging.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, "unavailable", status.Health)
		isWait := func(problem *weirv1.Problem) bool { return problem.Cause == "waiting-for-node" }
		index := slices.IndexFunc(status.Problems, isWait)
		require.NotEqual(t, -1, index, status.Problems)
		require.Contains(t, status.Problems[index].Message, expected)
		require.Equal(t, []string{testLog}, status.Problems[index].Logs)
		description, err := lagging.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		require.Contains(t, description.Problem, expected)

		_, err = lagging.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: testLog, Confirm: true})
		require.NoError(t, err)
		appendAfterRecovery(t, c, "after the recovery", 1)
	})
}
