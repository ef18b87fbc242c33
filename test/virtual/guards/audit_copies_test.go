package guards

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

var deletionLines = []string{`token:admin DeleteLog OK {"name":"obsolete"}`}

func replaceDisk(c *virtual.Cluster, n *virtual.Node) {
	n.Kill()
	n.Disk = disk.New()
	n.Start()
	c.WaitUntilHealthy()
}

func waitForNodeCount(c *virtual.Cluster, n *virtual.Node, expectedCount int) {
	c.WaitUntil("the cluster has the expected nodes", func(ctx context.Context) error {
		listing, err := n.Admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
		if err == nil && len(listing.Nodes) != expectedCount {
			return fmt.Errorf("nodes=%v, expectedCount=%d", listing.Nodes, expectedCount)
		}
		return err
	})
}

func TestAuditEventSurvivesTheLossOfOneDisk(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "obsolete")
		recorder, other := c.Nodes[1], c.Nodes[0]
		_, err := recorder.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "obsolete"})
		require.NoError(t, err)
		require.Equal(t, deletionLines, listAuditLines(t, other, "destructive"))
		// In the end, no disk is left that the recorder has sent the event to.
		for _, n := range []*virtual.Node{recorder, c.Nodes[2], other} {
			replaceDisk(c, n)
			require.Equal(t, deletionLines, listAuditLines(t, other, "destructive"), "after the loss of %s", n.Name)
		}
	})
}

func TestAuditEventSurvivesTheDecommissioningOfEveryNode(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true, NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		current := c.Nodes[0]
		c.CreateLogs(1, "obsolete")
		_, err := current.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "obsolete"})
		require.NoError(t, err)
		for range 2 {
			successor := c.AddNode()
			successor.Start()
			waitForNodeCount(c, current, 2)
			_, err := current.Admin.DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: current.Name})
			require.NoError(t, err)
			waitForNodeCount(c, successor, 1)
			require.Subset(t, listAuditLines(t, successor, "destructive"),
				append(deletionLines, fmt.Sprintf(`token:admin DecommissionNode OK {"node":%q}`, current.Name)))
			current.Kill()
			current = successor
		}
	})
}

func TestIsolatedNodeCopiesItsEventLater(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		recorder := c.Nodes[1]
		c.Network.SetLinks([]string{recorder.Name}, virtual.ListNames(c.ListOthers(recorder)...), network.Conditions{IsDropping: true})
		time.Sleep(10 * time.Second)
		_, err := recorder.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "absent"})
		require.Error(t, err)
		c.Network.SetLinks([]string{recorder.Name}, virtual.ListNames(c.ListOthers(recorder)...), network.Conditions{})
		c.WaitUntilHealthy()
		expected := listAuditLines(t, recorder, "destructive")
		require.Len(t, expected, 1)
		time.Sleep(10 * time.Second)
		replaceDisk(c, recorder)
		require.Equal(t, expected, listAuditLines(t, c.Nodes[0], "destructive"))
	})
}

func TestCrashKeepsTheEventOfTheChangeThatItInterrupts(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "obsolete")
		// The answer waits for the frozen node to act on the committed deletion.
		recorder, frozen := c.Nodes[0], c.Nodes[2]
		frozen.SetFrozen(true)
		result := make(chan error, 1)
		go func() {
			_, err := recorder.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "obsolete"})
			result <- err
		}()
		c.WaitUntil("the log is deleted", func(ctx context.Context) error {
			listing, err := c.Nodes[1].Admin.ListLogs(ctx, &weirv1.ListLogsRequest{Prefix: "obsolete"})
			if err == nil && len(listing.Logs) > 0 {
				return fmt.Errorf("logs=%v", listing.Logs)
			}
			return err
		})
		for _, n := range c.Nodes {
			n.LosePower()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		require.Error(t, <-result)
		c.WaitUntilHealthy()
		require.Equal(t, []string{`token:admin DeleteLog Started {"name":"obsolete"}`}, listAuditLines(t, c.Nodes[1], "destructive"))
	})
}
