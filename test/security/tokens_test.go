package security_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

const appendBody = `{"records": [{"value": "YQ=="}]}`

func newBatch() client.Batch { return client.Batch{Records: []client.Record{{Value: []byte("a")}}} }

func TestBatchedCallsCheckEachLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	logNames := []string{"pay.in", "pay.out", "payroll"}
	for _, name := range logNames {
		f.runAdminCommand("log", "create", name, "--replicas=1")
	}
	adminConnection, adminContext := f.dialGRPC(f.Nodes[0], credential{token: f.adminToken})
	allRoutes, err := weirv1.NewLogServiceClient(adminConnection).GetRoutes(adminContext, &weirv1.GetRoutesRequest{Logs: logNames})
	require.NoError(t, err)

	connection, ctx := f.dialGRPC(f.Nodes[0], f.createToken("tenant", "append:pay.in,read:pay."))
	logs := weirv1.NewLogServiceClient(connection)
	routes, err := logs.GetRoutes(ctx, &weirv1.GetRoutesRequest{Logs: append(logNames, "absent")})
	require.NoError(t, err)
	for index, route := range routes.Routes {
		isDenied := index >= 2 // A log that the caller may not use looks the same whether or not it exists.
		require.Equal(t, isDenied, route.Error.GetCode() == weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "route=%v",
			route)
		require.Equal(t, isDenied, route.LogId == 0, "route=%v", route)
	}

	// The catalog and a log that does not exist yet follow the three logs.
	logIDs := []uint64{allRoutes.Routes[0].LogId, allRoutes.Routes[1].LogId, allRoutes.Routes[2].LogId, 1}
	logIDs = append(logIDs, logIDs[0]+1000)
	expectedCodes := []weirv1.ErrorCode{
		weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED, weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ErrorCode_ERROR_CODE_NOT_LEADER,
	}
	request := &weirv1.AppendStreamRequest{}
	for index, logID := range logIDs {
		request.Appends = append(request.Appends, &weirv1.StreamAppend{
			RequestId: uint64(index), LogId: logID, Records: []*weirv1.Record{{Value: []byte("a")}},
		})
	}
	stream, err := logs.AppendStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	for resultCount := 0; resultCount < len(logIDs); {
		response, err := stream.Recv()
		require.NoError(t, err)
		for _, result := range response.Results {
			require.Equal(t, expectedCodes[result.RequestId], result.Error.GetCode(), "result=%v", result)
			require.NotContains(t, result.Error.GetMessage(), "payroll")
			resultCount++
		}
	}
	for index, expectedOutput := range []string{"a", "", ""} {
		require.Equal(t, expectedOutput, f.runAdminCommand("read", logNames[index]))
	}

	ownerConnection, ownerContext := f.dialGRPC(f.Nodes[0], f.createToken("owner", "admin:pay."))
	owner := weirv1.NewAdminServiceClient(ownerConnection)
	_, createErr := owner.CreateLogs(ownerContext, &weirv1.CreateLogsRequest{
		Names: []string{"pay.new", "other"}, ReplicaCount: 1,
	})
	_, verifyErr := owner.Verify(ownerContext, &weirv1.VerifyRequest{})
	_, listErr := owner.ListLogs(ownerContext, &weirv1.ListLogsRequest{Prefix: "pay"})
	for _, err := range []error{createErr, verifyErr, listErr} {
		require.Equal(t, codes.PermissionDenied, status.Code(err), "err=%v", err)
	}
}

func TestEveryNodeAppliesTheCallersRights(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.runAdminCommand("log", "create", "pay.in", "--replicas=1") // Two of the nodes must forward.
	publisher := f.createToken("publisher", "append:pay.")
	consumer := f.createToken("consumer", "read:pay.")
	for _, node := range f.Nodes {
		for _, testCase := range []struct {
			caller         credential
			method, body   string
			expectedStatus int
		}{
			{publisher, "POST", appendBody, http.StatusOK}, {consumer, "POST", appendBody, http.StatusForbidden},
			{publisher, "GET", "", http.StatusForbidden}, {consumer, "GET", "", http.StatusOK},
		} {
			statusCode, body := f.sendHTTP(node, testCase.caller, testCase.method, "/v1/logs/pay.in/records",
				testCase.body)
			require.Equal(t, testCase.expectedStatus, statusCode, "node=%s body=%s", node.Name, body)
		}
	}
	require.Equal(t, "a\na\na", f.runAdminCommand("read", "pay.in"))
	_, err := f.connectClient(consumer).AppendBatch(f.ctx, "pay.in", newBatch())
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.runAdminCommand("log", "create", "pay.in", "--replicas=1")
	caller := f.createToken("tenant", "append:pay.,read:pay.")
	publisher := f.connectClient(caller)
	_, err := publisher.AppendBatch(f.ctx, "pay.in", newBatch())
	require.NoError(t, err)
	connection, ctx := f.dialGRPC(f.Nodes[0], caller)
	tail, err := weirv1.NewLogServiceClient(connection).Tail(ctx, &weirv1.TailRequest{Log: "pay.in"})
	require.NoError(t, err)
	first, err := tail.Recv()
	require.NoError(t, err)
	require.Len(t, first.Records, 1)
	idleStream, err := weirv1.NewLogServiceClient(connection).AppendStream(ctx)
	require.NoError(t, err)
	_, err = idleStream.Recv()
	require.NoError(t, err)

	f.runAdminCommand("token", "revoke", "tenant")
	f.createToken("tenant", "admin") // A new token of the same name must not revive the streams.

	_, err = publisher.AppendBatch(f.ctx, "pay.in", newBatch())
	require.ErrorContains(t, err, "unknown or revoked")
	result, err := f.connectClient(credential{token: f.adminToken}).AppendBatch(f.ctx, "pay.in", newBatch())
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Offset)
	for err == nil {
		var response *weirv1.TailResponse
		response, err = tail.Recv()
		require.Empty(t, response.GetRecords())
	}
	require.Equal(t, codes.Unauthenticated, status.Code(err), "err=%v", err)
	for err = nil; err == nil; {
		_, err = idleStream.Recv()
	}
	require.Equal(t, codes.Unauthenticated, status.Code(err), "err=%v", err)
}

func TestTokenCommands(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	tenantTokenPath := filepath.Join(t.TempDir(), "tenant.token")
	require.NoError(t,
		os.WriteFile(tenantTokenPath, []byte(f.createToken("tenant", "Append:pay.,monitor", "--rate-limit=500").token+"\r\n"), 0o600))
	require.Equal(t, "TOKEN   GRANTS               RATE LIMIT  EXPIRY\nadmin   admin                none        never\n"+
		"tenant  append:pay.,monitor  500/s       never", f.runAdminCommand("token", "list"))
	for expectedMessage, arguments := range map[string][]string{
		`"tenant" lacks the admin`:   {"token", "list", "--token-file", tenantTokenPath},
		`"write" is not RIGHT`:       {"token", "create", "a", "--grant=write"},
		`"admin:" is not RIGHT`:      {"token", "create", "a", "--grant=admin:"},
		"takes no log prefix":        {"token", "create", "a", "--grant=monitor:pay."},
		"last admin token":           {"token", "revoke", "admin"},
		"needs a node's certificate": {"cluster", "init", "--token="},
		"set --ca-cert to":           {"status", "--ca-cert="},
		"if the cluster uses TLS":    {"status", "--ca-cert=", "--token="},
		"--token-file: no such file": {"status", "--token=", "--token-file=" + f.adminToken},
		"one word":                   {"status", "--token=" + f.adminToken + " x"},
	} {
		output, err := f.runCommand(f.adminToken, arguments...)
		require.Error(t, err, "expectedMessage=%q", expectedMessage)
		require.Contains(t, output, expectedMessage)
		require.NotContains(t, output, f.adminToken)
	}
	output, err := f.runCommand("wrong", "token", "list", "--certs-dir", f.Nodes[0].CertificateDirectory)
	require.NoError(t, err, output)
	require.NotContains(t, f.runAdminCommand("status", "--help"), f.adminToken)
	info, err := os.Stat(f.TokenPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

// The restart has no admin token, so it also shows that a node's certificate can create one.
func TestExistingClusterCanBeSecured(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	plain := process.StartCluster(t, devcluster.Options{Directory: directory, NodeCount: 3})
	output, err := (&fixture{Cluster: plain, ctx: t.Context()}).runCommand("", "log", "create", "pay.in")
	plain.Stop()
	require.NoError(t, err, output)

	f := startFixtureIn(t, directory, 3)
	_, err = f.connectClient(credential{token: f.adminToken}).AppendBatch(f.ctx, "pay.in", newBatch())
	require.NoError(t, err)
	statusCode, _ := f.sendHTTP(f.Nodes[0], credential{}, "GET", "/v1/logs/pay.in/records", "")
	require.Equal(t, http.StatusUnauthorized, statusCode)
}
