package fencing

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

const copiedLog = "copied"

func appendToCopiedLog(t *testing.T, c *virtual.Cluster) {
	for range 50 {
		_, err := c.Client.Append(t.Context(), copiedLog, client.Record{Value: []byte("record")})
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
}

// copyToNewHost stops original, and returns a stopped node with its name and files at another address.
func copyToNewHost(t *testing.T, c *virtual.Cluster, original *virtual.Node) *virtual.Node {
	original.Stop()
	copied := c.AddNode()
	copied.Settings.Name = original.Name
	require.NoError(t, copied.Disk.RestoreFiles(original.Disk.Clone(), false))
	return copied
}

// copyAllNodes returns a stopped copy of each node, and leaves the originals running.
func copyAllNodes(t *testing.T, c *virtual.Cluster) (copies []*virtual.Node) {
	for _, original := range c.Nodes {
		copies = append(copies, copyToNewHost(t, c, original))
		original.Start()
		c.WaitUntilHealthy()
	}
	return copies
}

func TestCopiesOfRunningNodesExit(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, copiedLog)
		copies := copyAllNodes(t, c)
		appendToCopiedLog(t, c)
		for _, copied := range copies {
			copied.Start()
		}
		appendToCopiedLog(t, c)
		for _, copied := range copies {
			require.ErrorContains(t, copied.ExitError(), "a running node at "+copied.Settings.Name)
		}
		c.WaitUntilHealthy()
	})
}

func TestCopiesOfPausedNodesLeaveTheLogsAvailable(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, copiedLog)
		copies := copyAllNodes(t, c)
		appendToCopiedLog(t, c)
		for _, original := range c.Nodes[:2] {
			original.SetFrozen(true)
		}
		for _, copied := range copies {
			copied.Start()
		}
		time.Sleep(8 * time.Second)
		for _, original := range c.Nodes[:2] {
			original.SetFrozen(false)
		}
		time.Sleep(2 * healTime)
		killNodes(copies...)
		time.Sleep(2 * healTime)
		_, err := c.Client.Append(t.Context(), copiedLog, client.Record{Value: []byte("record")})
		knownbug.ExpectFailure(t, "copies-3", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestFormerHostOfAMovedNodeExits(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, copiedLog)
		former := c.Nodes[2]
		moved := copyToNewHost(t, c, former)
		moved.Start()
		appendToCopiedLog(t, c)
		c.WaitUntilHealthy()
		former.Start()
		for range 500 {
			response, err := moved.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
			require.NoError(t, err)
			require.False(t, response.Status.RollbackPossible)
			time.Sleep(10 * time.Millisecond)
		}
		require.ErrorContains(t, former.ExitError(), "a running node at "+moved.Name)
	})
}

func TestNodeChangesItsAddressToAnAlias(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		node := c.Nodes[2]
		node.Stop()
		c.Network.SetAlias("alias", node.Name)
		node.Settings.AdvertiseHost = "alias"
		node.Start()
		c.WaitUntil("the catalog has the alias", func(ctx context.Context) error {
			response, err := c.Admin().ListNodes(ctx, &weirv1.ListNodesRequest{})
			if err == nil && !strings.Contains(response.String(), "alias:") {
				return fmt.Errorf("the nodes are %v", response)
			}
			return err
		})
		c.WaitUntilHealthy()
	})
}
