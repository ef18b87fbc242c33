package virtual

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestNoCallReachesAnotherClusterAtAMembersAddress(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, "payments")
		foreign := c.FindLeader("payments")
		forwarder := c.ListOthers(foreign)[0]
		request := &weirv1.AppendRequest{Log: "payments", Records: []*weirv1.Record{{Value: []byte("a")}}}
		_, err := forwarder.Logs.Append(t.Context(), request)
		require.NoError(t, err)

		foreign.Kill()
		foreign.Settings.DataDirectory = "/other"
		foreign.Settings.Join = []string{foreign.Settings.Address}
		foreign.Start()
		c.WaitUntil("the second cluster is founded", func(ctx context.Context) error {
			_, err := foreign.Admin.InitCluster(ctx, &weirv1.InitClusterRequest{})
			return err
		})
		c.WaitUntil("it has a log of the same name", func(ctx context.Context) error {
			_, err := foreign.Admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{"payments"}, ReplicaCount: 1})
			return err
		})

		_, err = forwarder.Logs.Append(t.Context(), request)
		require.Error(t, err)
		_, err = forwarder.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: "payments"})
		require.Error(t, err)
		page, err := foreign.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: "payments"})
		require.NoError(t, err)
		require.Empty(t, page.Records)
	})
}
