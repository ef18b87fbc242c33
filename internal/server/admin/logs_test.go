package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestConcurrentBulkCreationCreatesEachLogOnce(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		names := make([]string, catalog.MaxLogsPerDelta+200)
		for i := range names {
			names[i] = fmt.Sprintf("log-%04d", i)
		}
		var group errgroup.Group
		createdCounts := make([]uint32, len(c.nodes))
		for i, n := range c.nodes {
			group.Go(func() error {
				response, err := n.admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: names, IfAbsent: true})
				createdCounts[i] = response.GetCreatedCount()
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, len(names), createdCounts[0]+createdCounts[1]+createdCounts[2])

		var listed []string
		for request := (&weirv1.ListLogsRequest{PageSize: 500}); len(listed) == 0 || request.PageToken != ""; {
			page, err := c.nodes[1].admin.ListLogs(t.Context(), request)
			require.NoError(t, err)
			for _, log := range page.Logs {
				listed = append(listed, log.Name)
			}
			request.PageToken = page.NextPageToken
		}
		require.Equal(t, names, listed)
		c.requireVerified()
	})
}

func TestBadRequestsChangeNothing(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		admin := c.getAdmin()
		ctx := t.Context()
		version := c.nodes[0].member.Catalog().Version
		for _, test := range []struct {
			expected weirv1.ErrorCode
			request  *weirv1.CreateLogsRequest
		}{
			{weirv1.ErrorCode_ERROR_CODE_INVALID, &weirv1.CreateLogsRequest{}},
			{weirv1.ErrorCode_ERROR_CODE_INVALID, &weirv1.CreateLogsRequest{Names: []string{"good", "../x"}}},
			{weirv1.ErrorCode_ERROR_CODE_INVALID, &weirv1.CreateLogsRequest{Names: []string{"good"}, ReplicaCount: 2}},
			{
				weirv1.ErrorCode_ERROR_CODE_INVALID,
				&weirv1.CreateLogsRequest{Names: []string{"good"}, Settings: &weirv1.LogSettings{RetentionMs: 1 << 62}},
			},
			{
				weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
				&weirv1.CreateLogsRequest{Names: []string{"good"}, ReplicaCount: 5},
			},
			{weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS, &weirv1.CreateLogsRequest{Names: []string{"good", "payments"}}},
		} {
			_, err := admin.CreateLogs(ctx, test.request)
			requireErrorCode(t, test.expected, err)
		}
		_, err := admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: "absent"})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
		_, err = admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: catalog.CatalogLogName})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_INVALID, err)
		_, err = admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: "payments", ReplicaCount: new(uint32(5))})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
		_, err = admin.DecommissionNode(ctx, &weirv1.DecommissionNodeRequest{Node: "n2"})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
		_, err = admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: "payments", Confirm: true})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
		_, err = admin.SetFaults(ctx, &weirv1.SetFaultsRequest{Node: "n9", Faults: &weirv1.Faults{}})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
		_, err = c.nodes[1].admin.InitCluster(ctx, &weirv1.InitClusterRequest{})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS, err)
		require.Equal(t, version, c.nodes[0].member.Catalog().Version)
	})
}

func TestReturningNodeDiscardsALogThatWasDeletedAndRecreated(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "old-1", "old-2")
		c.requireVerified()
		c.nodes[2].stop()
		_, err := c.getAdmin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "payments"})
		require.NoError(t, err)
		c.createLogs(3, "payments")
		c.appendValues("payments", "new")

		c.nodes[2].start()
		c.waitUntilHealthy()
		c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.nodes[2].member.Node().HostedReplicas(), 2) })
		c.requireValues("payments", "new")
		c.requireVerified()
	})
}

func TestReplicasAndLeadersMoveOnRequest(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 5, time.Hour)
		c.createLogs(1, "payments")
		c.appendValues("payments", "a")
		from := c.describeLog("payments").Leader
		to := "n1"
		if from == to {
			to = "n2"
		}
		_, err := c.getAdmin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{
			Log: "payments", FromNode: from, ToNode: to,
		})
		require.NoError(t, err)
		c.requireVerified()
		require.Equal(t, to, c.describeLog("payments").Leader)

		for _, replicaCount := range []uint32{5, 3} {
			_, err = c.getAdmin().UpdateLog(t.Context(),
				&weirv1.UpdateLogRequest{Name: "payments", ReplicaCount: &replicaCount, Confirm: true})
			require.NoError(t, err)
			c.appendValues("payments", fmt.Sprint(replicaCount))
			c.requireVerified()
			require.Len(t, c.describeLog("payments").Replicas, int(replicaCount))
		}
		for _, status := range c.describeLog("payments").Replicas {
			_, err = c.getAdmin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{
				Log: "payments", ToNode: status.Node,
			})
			require.NoError(t, err)
			require.Equal(t, status.Node, c.describeLog("payments").Leader)
		}
		c.requireValues("payments", "a", "5", "3")
	})
}

func TestTokensAreStoredHashedAndRevoked(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 1, time.Hour)
		admin := c.getAdmin()
		member := c.nodes[0].member
		admin.RequireTokens = true
		grants := []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN}}
		created, err := admin.CreateToken(t.Context(), &weirv1.CreateTokenRequest{Name: "first", Grants: grants})
		require.NoError(t, err)
		require.NotNil(t, member.Catalog().TokenByHash(catalog.HashSecret(created.Secret)))
		require.NotContains(t, string(member.Catalog().Encode()), created.Secret)

		_, err = admin.CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "second", Grants: []*weirv1.Grant{{Right: 9}},
		})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_INVALID, err)
		_, err = admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "first"})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)

		_, err = admin.CreateToken(t.Context(), &weirv1.CreateTokenRequest{Name: "second", Grants: grants})
		require.NoError(t, err)
		_, err = admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "first"})
		require.NoError(t, err)
		require.Nil(t, member.Catalog().TokenByHash(catalog.HashSecret(created.Secret)))
		listed, err := admin.ListTokens(t.Context(), &weirv1.ListTokensRequest{})
		require.NoError(t, err)
		require.Len(t, listed.Tokens, 1)
		require.Equal(t, weirv1.Right_RIGHT_ADMIN, listed.Tokens[0].Grants[0].Right)
	})
}
