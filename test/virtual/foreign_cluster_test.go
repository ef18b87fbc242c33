package virtual

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// replaceWithAnotherCluster founds a cluster of one node, which has logs, at the address of node.
func replaceWithAnotherCluster(c *Cluster, node *Node, logs ...string) {
	node.Kill()
	node.Settings.DataDirectory = "/other"
	node.Settings.Join = []string{node.Settings.Address}
	node.Start()
	c.WaitUntil("the second cluster is founded", func(ctx context.Context) error {
		_, err := node.Admin.InitCluster(ctx, &weirv1.InitClusterRequest{})
		return err
	})
	c.WaitUntil("it has logs of the same names", func(ctx context.Context) error {
		_, err := node.Admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: logs, ReplicaCount: 1})
		return err
	})
}

func TestNoCallReachesAnotherClusterAtAMembersAddress(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, "payments")
		foreign := c.FindLeader("payments")
		forwarder := c.ListOthers(foreign)[0]
		request := &weirv1.AppendRequest{Log: "payments", Records: []*weirv1.Record{{Value: []byte("a")}}}
		_, err := forwarder.Logs.Append(t.Context(), request)
		require.NoError(t, err)

		replaceWithAnotherCluster(c, foreign, "payments")
		_, err = forwarder.Logs.Append(t.Context(), request)
		require.Error(t, err)
		_, err = forwarder.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: "payments"})
		require.Error(t, err)
		page, err := foreign.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: "payments"})
		require.NoError(t, err)
		require.Empty(t, page.Records)
	})
}

func TestClientStaysInItsClusterWhenAnotherTakesAMembersAddress(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		var logs []string
		for index := range 9 {
			logs = append(logs, fmt.Sprint("payments-", index))
		}
		c.CreateLogs(3, logs...)
		application := c.NewClient("application", client.WithAppendTimeout(10*time.Second))
		_, err := application.Append(t.Context(), logs[0], client.Record{})
		require.NoError(t, err)
		foreign := c.FindLeader(logs[0])
		replaceWithAnotherCluster(c, foreign, logs...)

		for _, log := range logs {
			_, err := application.Append(t.Context(), log, client.Record{})
			require.NoError(t, err)
			require.NoError(t, application.SetCursor(t.Context(), log, "ledger", 1))
			page, err := foreign.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: log})
			require.NoError(t, err)
			require.Empty(t, page.Records, "log=%s", log)
		}

		for _, member := range c.ListOthers(foreign) {
			member.Kill()
		}
		_, err = application.Append(t.Context(), logs[0], client.Record{})
		require.ErrorIs(t, err, client.ErrTimeout, "an outage is no reason to change the cluster")
	})
}
