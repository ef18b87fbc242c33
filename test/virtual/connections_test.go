package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The partition ends 42 s before the next retransmission on a connection from before it.
func TestForwardingResumesAfterAPartition(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		appendByForwarding := func() error {
			request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}}
			_, err := c.ListOthers(leader)[0].Logs.Append(t.Context(), request)
			return err
		}
		require.NoError(t, appendByForwarding())
		c.Isolate(leader)
		for startTime := time.Now(); time.Since(startTime) < time.Minute; {
			require.Error(t, appendByForwarding())
		}
		c.Network.Heal()
		time.Sleep(3 * time.Second)
		require.NoError(t, appendByForwarding())
	})
}

func TestAdminConnectionLeavesAnUnreachableServer(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		listNodes := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := c.Client.Admin().ListNodes(ctx, &weirv1.ListNodesRequest{})
			return err
		}
		require.NoError(t, listNodes())
		c.Network.SetLinks([]string{ClientHost}, ListNames(c.Nodes[0]), network.Conditions{IsDropping: true})
		require.Error(t, listNodes())
		require.NoError(t, listNodes())
	})
}
