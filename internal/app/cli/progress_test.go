package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// fakeAdmin has fixed responses. Without nodes, it cannot reach the catalog's leader.
type fakeAdmin struct {
	nodes       []*weirv1.Node
	status      *weirv1.GetStatusResponse
	description *weirv1.DescribeLogResponse
	recovery    *weirv1.RecoverLogResponse
	// refusesChanges makes every change UNAVAILABLE.
	refusesChanges bool
	// isAbsentBehindProxy makes the status fail without a weirv1.Error.
	isAbsentBehindProxy bool
}

func (f fakeAdmin) handleCall(_ any, stream grpc.ServerStream) error {
	switch method, _ := grpc.MethodFromServerStream(stream); method {
	case weirv1.AdminService_ListNodes_FullMethodName:
		if f.nodes == nil {
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no leader of the catalog answered")
		}
		return stream.SendMsg(&weirv1.ListNodesResponse{Nodes: f.nodes})
	case weirv1.AdminService_Verify_FullMethodName:
		if f.nodes == nil {
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the catalog's leader did not answer")
		}
		return stream.SendMsg(&weirv1.VerifyResponse{CheckedCount: 1})
	case weirv1.AdminService_GetStatus_FullMethodName:
		if f.isAbsentBehindProxy {
			return status.Error(codes.Unavailable, "503 (Service Unavailable)")
		}
		return stream.SendMsg(f.status)
	case weirv1.AdminService_DescribeLog_FullMethodName:
		return stream.SendMsg(f.description)
	case weirv1.AdminService_RecoverLog_FullMethodName:
		return stream.SendMsg(f.recovery)
	default:
		if f.refusesChanges {
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no leader of the catalog answered")
		}
		return stream.SendMsg(&emptypb.Empty{})
	}
}

// cancellingWriter cancels a command at its first progress message.
type cancellingWriter struct{ cancel context.CancelFunc }

func (w cancellingWriter) Write(message []byte) (int, error) {
	w.cancel()
	return len(message), nil
}

// runUntilProgress returns the result, the error or the first progress message of commandLine.
func runUntilProgress(t *testing.T, commandLine string, servers []fakeAdmin) string {
	arguments := strings.Fields(commandLine)
	for _, fake := range servers {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(fake.handleCall))
		t.Cleanup(server.Stop)
		go func() { _ = server.Serve(listener) }()
		arguments = append(arguments, "--servers", listener.Addr().String())
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output strings.Builder
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.MultiWriter(&output, cancellingWriter{cancel}))
	if err := root.ExecuteContext(ctx); err != nil {
		output.WriteString("error: " + err.Error())
	}
	return output.String()
}

func newDescribingServer(isUnconfirmed bool, nodeName string) fakeAdmin {
	return fakeAdmin{description: &weirv1.DescribeLogResponse{
		ReplicaCount: 1, Leader: nodeName, CatalogUnconfirmed: isUnconfirmed,
		Replicas: []*weirv1.ReplicaStatus{{Node: nodeName, VoterCount: 1}},
	}}
}

// newDrainingServer reports n1 as draining and unreachable, and a leaderless log on each of nodeNames.
func newDrainingServer(unavailableLogCount uint32, nodeNames ...string) fakeAdmin {
	node := &weirv1.Node{Name: "n1", State: "draining"}
	status := &weirv1.GetStatusResponse{
		CatalogLeader: "n2", Nodes: []*weirv1.NodeStatus{{Node: node}}, UnavailableLogCount: unavailableLogCount,
	}
	for _, name := range nodeNames {
		status.Logs = append(status.Logs, &weirv1.LogStatus{Name: "orders", Health: "unavailable", Nodes: []string{name}})
	}
	return fakeAdmin{nodes: []*weirv1.Node{node}, status: status}
}

func TestCommandsReportOnlyProvenResults(t *testing.T) {
	const move = "log move orders --from n1 --to n2"
	active := fakeAdmin{nodes: []*weirv1.Node{{Name: "n1", State: "active"}}, status: &weirv1.GetStatusResponse{}}
	isolated := fakeAdmin{refusesChanges: true}
	withUnreachableNode := newDrainingServer(0)
	withPendingArchive := fakeAdmin{nodes: []*weirv1.Node{}, status: &weirv1.GetStatusResponse{
		CatalogLeader: "n2", Nodes: []*weirv1.NodeStatus{{Node: active.nodes[0], Reachable: true, ArchivesPending: true}},
	}}
	withLeader := fakeAdmin{status: &weirv1.GetStatusResponse{CatalogLeader: "n1"}}
	for name, test := range map[string]struct {
		commandLine    string
		servers        []fakeAdmin
		expectedOutput string
	}{
		"listing at a later server":         {"node list", []fakeAdmin{{}, active}, "active"},
		"verification at a later server":    {"verify orders", []fakeAdmin{{}, active}, "verified 1 logs"},
		"decommissioning without a catalog": {"node decommission n4", []fakeAdmin{{}}, "waiting: no leader"},
		"decommissioning at a later server": {"node decommission n4", []fakeAdmin{{}, active}, "n4 has left"},
		"cancelled decommissioning":         {"node decommission n1", []fakeAdmin{active}, "error: n1 is active"},
		"cancelled drain":                   {"node drain n1", []fakeAdmin{active}, "error: n1 is active"},
		"drain with a leaderless log":       {"node drain n1", []fakeAdmin{newDrainingServer(1, "n1")}, "may lead log"},
		"drain with unlisted logs":          {"node drain n1", []fakeAdmin{newDrainingServer(2, "n3")}, "may lead some"},
		"drain with an unrelated log":       {"node drain n1", []fakeAdmin{newDrainingServer(1, "n3")}, "leads no logs"},
		"drain begins at a later server":    {"node drain n1", []fakeAdmin{isolated, withUnreachableNode}, "leads no logs"},
		"removal begins at a later server":  {"node decommission n4", []fakeAdmin{isolated, active}, "can be stopped\n"},
		"removal of an unreachable node":    {"node decommission n1", []fakeAdmin{{nodes: []*weirv1.Node{}, status: withUnreachableNode.status}}, "check it for archives"},
		"archives of an unreachable node":   {"archive list", []fakeAdmin{withUnreachableNode}, "error: the list of archives"},
		"archives without a catalog":        {"archive list", []fakeAdmin{active}, "error: the list of archives"},
		"export from an unreachable node":   {"archive export a", []fakeAdmin{withUnreachableNode}, "no answer from n1"},
		"export of an absent archive":       {"archive export a", []fakeAdmin{withLeader}, "see 'weir archive list'"},
		"move to another destination":       {move, []fakeAdmin{newDescribingServer(false, "n3")}, "none on n2"},
		"complete move":                     {move, []fakeAdmin{newDescribingServer(false, "n2")}, "moved the replica"},
		"restore without a copy of a log": {
			"log recover --possible-loss --yes",
			[]fakeAdmin{{status: &weirv1.GetStatusResponse{Problems: []*weirv1.Problem{{Cause: "missing-copy", Logs: []string{"orders"}}}}}},
			"(orders)",
		},
		"removal with a pending archive": {"node decommission n1", []fakeAdmin{withPendingArchive}, "check it for archives"},
		"listing with a pending archive": {"archive list", []fakeAdmin{withPendingArchive}, "records that await one"},
		"move with an outdated catalog": {
			move, []fakeAdmin{newDescribingServer(true, "n2"), {description: &weirv1.DescribeLogResponse{}}}, "waiting:",
		},
		"update with an outdated catalog": {
			"log update orders --replicas 1", []fakeAdmin{newDescribingServer(true, "n2")}, "waiting:",
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Contains(t, runUntilProgress(t, test.commandLine, test.servers), test.expectedOutput)
		})
	}
}

func TestDrainWaitsOnlyForUnlistedLogsOfItsNode(t *testing.T) {
	for count, expectedOutput := range []string{"leads no logs", "may lead some of 1 unavailable logs"} {
		server := newDrainingServer(60, "n3")
		server.status.Nodes[0].UnavailableLogCount = new(uint32(count))
		require.Contains(t, runUntilProgress(t, "node drain n1", []fakeAdmin{server}), expectedOutput)
	}
}

func TestRecoveryPrintsUnverifiedRecords(t *testing.T) {
	for commandLine, isRecovered := range map[string]bool{"log recover orders": false, "log recover orders --yes": true} {
		response := &weirv1.RecoverLogResponse{
			Node: "n1", Recovered: isRecovered, UnverifiedRecords: []*weirv1.UnverifiedRecords{{Node: "n2", RecordCount: 7}},
		}
		output := runUntilProgress(t, commandLine, []fakeAdmin{{recovery: response}})
		require.Contains(t, output, "7 unverified records on n2")
		require.Contains(t, output, "weir archive export ID --unverified")
	}
}

func TestCatalogRecoveryPrintsRestoredLogs(t *testing.T) {
	const commandLine = "log recover _catalog"
	response := &weirv1.RecoverLogResponse{Node: "n1", RestoredLogs: []*weirv1.RestoredLog{{Log: "orders"}, {Log: "moved"}}}
	require.Contains(t, runUntilProgress(t, commandLine, []fakeAdmin{{recovery: response}}), "log orders would be recovered")

	response = &weirv1.RecoverLogResponse{Node: "n1", Recovered: true, RestoredLogs: []*weirv1.RestoredLog{
		{Log: "orders", Recovered: true, NextOffset: 7}, {Log: "moved"},
	}}
	output := runUntilProgress(t, commandLine+" --yes", []fakeAdmin{{recovery: response}})
	require.Contains(t, output, "recovered log orders from n1; acknowledged records from offset 7 on")
	require.Contains(t, output, "log moved was not recovered")
}

func TestStatusSkipsAServerThatAProxyReportsAsUnavailable(t *testing.T) {
	servers := []fakeAdmin{{isAbsentBehindProxy: true}, {status: &weirv1.GetStatusResponse{ClusterId: "c1", Health: "healthy"}}}
	require.Contains(t, runUntilProgress(t, "status", servers), "cluster c1 is healthy")
}
