package safety

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// arrivalDelay lets the start of a call reach its node. A call that arrives later is refused all the same.
const arrivalDelay = 300 * time.Millisecond

var adminGrants = []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN}}

func (c *testCluster) createToken(name string, grants []*weirv1.Grant) string {
	c.t.Helper()
	request := &weirv1.CreateTokenRequest{Name: name, Grants: grants}
	response, err := c.dialAdminService(c.Nodes[0]).CreateToken(c.newAdminContext(callTimeout), request)
	require.NoError(c.t, err)
	return response.Secret
}

func (c *testCluster) revokeToken(node *devcluster.Node, name string) *weirv1.RevokeTokenResponse {
	c.t.Helper()
	request := &weirv1.RevokeTokenRequest{Name: name}
	response, err := c.dialAdminService(node).RevokeToken(c.newAdminContext(callTimeout), request)
	require.NoError(c.t, err)
	return response
}

func newPaymentRequest() *weirv1.AppendRequest {
	return &weirv1.AppendRequest{Log: "payments", Records: []*weirv1.Record{{Value: []byte("payment")}}}
}

func TestRequestThatArrivesAfterRevocationIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1, Secure: true})
	node := cluster.Nodes[0]
	cluster.createLogs(node, nil, "payments")
	token := cluster.createToken("former", adminGrants)
	requests := map[string]any{
		weirv1.LogService_Append_FullMethodName:        newPaymentRequest(),
		weirv1.LogService_Read_FullMethodName:          &weirv1.ReadRequest{Log: "payments"},
		weirv1.LogService_GetRoutes_FullMethodName:     &weirv1.GetRoutesRequest{Logs: []string{"payments"}},
		weirv1.AdminService_CreateToken_FullMethodName: &weirv1.CreateTokenRequest{Name: "next", Grants: adminGrants},
	}
	calls := map[string]grpc.ClientStream{}
	for method := range requests {
		call, err := cluster.dialNode(node).NewStream(cluster.newTokenContext(token, callTimeout),
			&grpc.StreamDesc{}, method)
		require.NoError(t, err)
		calls[method] = call
	}
	body, bodyWriter := io.Pipe()
	httpStatus := cluster.startHTTPAppend(token, body)
	time.Sleep(arrivalDelay)

	cluster.revokeToken(node, "former")

	for method, call := range calls {
		_ = call.SendMsg(requests[method]) // RecvMsg returns the call's error.
		assert.Equal(t, codes.Unauthenticated, status.Code(call.RecvMsg(&emptypb.Empty{})), "method=%s", method)
	}
	_, _ = io.WriteString(bodyWriter, `{"records": [{"value": "YQ=="}]}`) // An early refusal closes the pipe.
	require.NoError(t, bodyWriter.Close())
	assert.Equal(t, http.StatusUnauthorized, <-httpStatus)
	assert.Empty(t, cluster.readValues(node, "payments"))
}

// startHTTPAppend returns a channel for the response's status code.
func (c *testCluster) startHTTPAppend(token string, body io.Reader) <-chan int {
	authorities, err := pemfile.LoadAuthorities(c.AuthorityPath)
	require.NoError(c.t, err)
	url := c.Nodes[0].HTTPURL + "/v1/logs/payments/records"
	request, err := security.NewHTTPRequest(c.t.Context(), http.MethodPost, url, token, body)
	require.NoError(c.t, err)
	statusCode := make(chan int, 1)
	go func() {
		defer close(statusCode)
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}
		response, err := transport.RoundTrip(request)
		if err == nil {
			_ = response.Body.Close()
			statusCode <- response.StatusCode
		}
	}()
	return statusCode
}

func TestRevokeCommandFailsUnlessEveryNodeConfirms(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Secure: true})
	cluster.createToken("former", adminGrants)
	cluster.Nodes[2].Stop()
	output, err := cluster.runCommandAt(cluster.Nodes[0], "token", "revoke", "former",
		"--json", "--ca-cert", cluster.AuthorityPath, "--token-file", cluster.TokenPath)
	require.Error(t, err)
	require.JSONEq(t, `{"name": "former", "unconfirmed_nodes": ["`+cluster.Nodes[2].Name+`"]}`, string(output))
}

func TestRestartedNodeRefusesTokenRevokedWhileItWasDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Secure: true})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	ctx := cluster.newTokenContext(cluster.createToken("former", adminGrants), callTimeout)
	restarted := cluster.Nodes[2]
	restarted.Stop()
	assert.Contains(t, cluster.revokeToken(cluster.Nodes[0], "former").UnconfirmedNodes, restarted.Name)

	// The other nodes are suspended so that the calls arrive before the restarted node has fetched the catalog.
	signalOthers := func(signal syscall.Signal) {
		for _, node := range cluster.Nodes[:2] {
			require.NoError(t, node.Signal(signal))
		}
	}
	signalOthers(syscall.SIGSTOP)
	require.NoError(t, restarted.Start())
	require.NoError(t, restarted.WaitUntilReady(ctx))
	connection := cluster.dialNode(restarted)
	creation := startCall(ctx, connection, weirv1.AdminService_CreateToken_FullMethodName,
		&weirv1.CreateTokenRequest{Name: "next", Grants: adminGrants})
	nodeStatus := startCall(ctx, connection, weirv1.AdminService_GetNodeStatus_FullMethodName,
		&weirv1.GetNodeStatusRequest{})
	time.Sleep(arrivalDelay)
	signalOthers(syscall.SIGCONT)

	assert.Equal(t, codes.Unauthenticated, <-creation)
	assert.Equal(t, codes.Unauthenticated, <-nodeStatus)
}

func startCall(ctx context.Context, connection *grpc.ClientConn, method string, request any) <-chan codes.Code {
	code := make(chan codes.Code, 1)
	go func() { code <- status.Code(connection.Invoke(ctx, method, request, &emptypb.Empty{})) }()
	return code
}

func TestRevocationEndsCallThatWaitsForALeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Secure: true})
	creation := &weirv1.CreateLogsRequest{Names: []string{"payments"}, ReplicaCount: 1}
	_, err := cluster.dialAdminService(cluster.Nodes[0]).CreateLogs(cluster.newAdminContext(callTimeout), creation)
	require.NoError(t, err)
	leader := cluster.FindNode(cluster.describeLog(cluster.Nodes[0], "payments").Leader)
	forwarder := cluster.Nodes[0]
	if forwarder == leader {
		forwarder = cluster.Nodes[1]
	}
	ctx := cluster.newTokenContext(cluster.createToken("former", adminGrants), callTimeout/2)
	leader.Stop()
	result := startCall(ctx, cluster.dialNode(forwarder), weirv1.LogService_Append_FullMethodName, newPaymentRequest())
	time.Sleep(arrivalDelay)

	cluster.revokeToken(forwarder, "former")

	require.Equal(t, codes.Unauthenticated, <-result)
}

func TestRevokedStreamAnswersItsStoredAppends(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t,
		devcluster.Options{NodeCount: 1, Secure: true, NodeArguments: []string{"--fault-injection"}})
	node := cluster.Nodes[0]
	cluster.createLogs(node, nil, "payments")
	logID := cluster.describeLog(node, "payments").Id
	ctx := cluster.newTokenContext(cluster.createToken("former", adminGrants), callTimeout)
	faults := &weirv1.Faults{FsyncDelayNanos: new(int64(100 * time.Millisecond))}
	_, err := cluster.dialAdminService(node).SetFaults(ctx, &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
	require.NoError(t, err)
	stream, err := cluster.dialLogService(node).AppendStream(ctx)
	require.NoError(t, err)
	go func() {
		request := &weirv1.StreamAppend{LogId: logID, Records: newPaymentRequest().Records, TimeoutMs: 60_000}
		for stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{request}}) == nil {
			request.RequestId++
			time.Sleep(10 * time.Millisecond)
		}
	}()
	_, err = stream.Recv()
	require.NoError(t, err)
	time.Sleep(arrivalDelay)

	cluster.revokeToken(node, "former")

	acknowledgedCount := 0
	for err == nil {
		var response *weirv1.AppendStreamResponse
		response, err = stream.Recv()
		for _, result := range response.GetResults() {
			if result.Error == nil {
				acknowledgedCount++
			}
		}
	}
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	storedCount, err := cluster.appendValue(node, "payments", "last", callTimeout)
	require.NoError(t, err)
	require.Positive(t, storedCount)
	require.EqualValues(t, storedCount, acknowledgedCount)
}

func TestReadRightDoesNotChangeCursors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1, Secure: true})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	token := cluster.createToken("reader", []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}})
	ctx := cluster.newTokenContext(token, callTimeout)
	logs := cluster.dialLogService(cluster.Nodes[0])

	_, err := logs.SetCursor(ctx, &weirv1.SetCursorRequest{Log: "payments", Name: "ledger"})
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = logs.DeleteCursor(ctx, &weirv1.DeleteCursorRequest{Log: "payments", Name: "ledger"})
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = logs.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: "payments"})
	assert.NoError(t, err)
}
