package fencing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func assertUnavailable[Request, Response any](
	f fixture, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) {
	f.t.Helper()
	response, err := call(f.newContext(callTimeout), request)
	assert.Equal(f.t, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, weirv1.ExtractError(err).GetCode(),
		"request=%T response=%v err=%v", request, response, err)
}

func TestIsolatedNodeReportsNothingAsAbsent(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		isolated := f.Nodes[2]
		added := f.AddNode()
		f.Isolate(isolated)
		added.Start()
		f.createLog(added, "later", 1)

		assertUnavailable(f, isolated.Admin.ListNodes, &weirv1.ListNodesRequest{})
		assertUnavailable(f, isolated.Admin.ListLogs, &weirv1.ListLogsRequest{})
		assertUnavailable(f, isolated.Admin.ListTokens, &weirv1.ListTokensRequest{})
		assertUnavailable(f, isolated.Admin.DescribeLog, &weirv1.DescribeLogRequest{Name: "later"})
		assertUnavailable(f, isolated.Admin.Verify, &weirv1.VerifyRequest{Logs: []string{"later"}})
		assertUnavailable(f, isolated.Admin.RecoverLog, &weirv1.RecoverLogRequest{Log: "later"})
		assertUnavailable(f, isolated.Admin.TransferLeader, &weirv1.TransferLeaderRequest{Log: testLog, ToNode: added.Name})
		assertUnavailable(f, isolated.Admin.ReadArchive, &weirv1.ReadArchiveRequest{Node: added.Name})

		for _, node := range []*virtual.Node{isolated, added} {
			description, err := node.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
			require.NoError(t, err)
			require.Equal(t, node == isolated, description.CatalogUnconfirmed, "node=%s", node.Name)
		}
	})
}

func TestCreationIfAbsentDoesNotAcceptADeletedLog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		isolated := f.Nodes[2]
		f.Isolate(isolated)
		time.Sleep(healTime)
		require.NoError(t, f.tryDeletion(f.Nodes[0], false))
		assertUnavailable(f, isolated.Admin.CreateLogs, &weirv1.CreateLogsRequest{Names: []string{testLog}, IfAbsent: true})
	})
}

func TestAvailableLogIsFoundWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		f.Isolate(catalogNodes...)
		service := replicas[0].Admin
		_, err := service.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}, IfAbsent: true})
		require.NoError(t, err)
		description, err := service.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		require.NotEmpty(t, description.Leader)
		require.Contains(t, description.Problem, "may be outdated")
	})
}

func TestTransferToALeaderWithoutAMajorityFails(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, _ := f.separateLogFromCatalog()
		replicas := f.FindReplicas(testLog)
		f.Isolate(replicas[1:]...)
		request := &weirv1.TransferLeaderRequest{Log: testLog, ToNode: replicas[0].Name}
		_, err := catalogNodes[0].Admin.TransferLeader(t.Context(), request)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
	})
}

func TestDecommissioningWaitsForTheArchivesOfAnUnreachableNode(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		observer := f.ListOthers(holder)[0]
		_, err := observer.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: unreplicatedLog, Force: true})
		require.NoError(t, err)
		time.Sleep(healTime)
		require.ErrorContains(t, f.tryDecommissioning(holder), "has 1 archives")
		countNodes := func() int {
			response, err := observer.Admin.ListNodes(t.Context(), &weirv1.ListNodesRequest{})
			require.NoError(t, err)
			return len(response.Nodes)
		}

		f.Isolate(holder)
		require.NoError(t, f.tryDecommissioning(holder))
		time.Sleep(time.Minute)
		require.Equal(t, 4, countNodes())
		time.Sleep(5 * time.Minute) // The default of --repair-after.
		require.Equal(t, 3, countNodes())
	})
}
