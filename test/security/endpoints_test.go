package security_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server"
)

// absentLog is the log that every request names. It does not exist, so that allowed calls change nothing.
const absentLog = "pay.absent"

// The callers that may use an endpoint, by their names in newCallers.
var (
	nodesOnly     = []string{"node"}
	clusterAdmins = slices.Concat(nodesOnly, []string{"admin"})
	logAdmins     = slices.Concat(clusterAdmins, []string{"admin:pay."})
	appenders     = slices.Concat(logAdmins, []string{"append", "append:pay.", "node with token"})
	readers       = slices.Concat(logAdmins, []string{"read", "read:pay."})
	cursorWriters = slices.Concat(logAdmins, []string{"cursor", "cursor:pay."})
	logUsers      = slices.Concat(appenders, readers, cursorWriters)
	monitors      = slices.Concat(clusterAdmins, []string{"read", "monitor"})
	authenticated = slices.Concat(logUsers, monitors, []string{"admin:other."})
	everyone      = slices.Concat(authenticated, []string{
		"none", "wrong", "revoked", "client certificate", "node with revoked token",
	})
)

// expectedAccess is keyed by the name of a gRPC method or service, or by the pattern of an HTTP route.
var expectedAccess = map[string][]string{
	"ClusterService": nodesOnly, "AuditCopyService": nodesOnly, "InitCluster": nodesOnly,

	"Append": appenders, "Read": readers, "Tail": readers, "LookupKey": readers,
	"SetCursor": cursorWriters, "GetCursor": readers, "ListCursors": readers, "DeleteCursor": cursorWriters,
	"AppendStream": authenticated, "GetRoutes": authenticated, // See TestBatchedCallsCheckEachLog.
	"Tunnel": authenticated, "ReportOutcomes": slices.Concat(appenders, []string{"admin:other."}),

	"ListLogs": logUsers, "DescribeLog": logUsers,
	"CreateLogs": logAdmins, "DeleteLog": logAdmins, "UpdateLog": logAdmins, "TrimLog": logAdmins, "Verify": logAdmins,
	"GetStatus": monitors, "GetNodeStatus": monitors, "ListNodes": monitors,
	"MoveReplica": clusterAdmins, "TransferLeader": clusterAdmins, "RecoverLog": clusterAdmins, "ComputeHashes": clusterAdmins,
	"RequestUploads": clusterAdmins,
	"SetFaults":      clusterAdmins, "ClearFaults": clusterAdmins, "InjectPowerLoss": clusterAdmins,
	"ReadArchive": clusterAdmins, "DeleteArchive": clusterAdmins,
	"GetBackupStatus": monitors, "VerifyBackup": clusterAdmins, "Restore": clusterAdmins, "UndeleteLog": clusterAdmins,
	"InitBackup": clusterAdmins, "DrainNode": clusterAdmins, "DecommissionNode": clusterAdmins,
	"CreateToken": clusterAdmins, "ListTokens": clusterAdmins, "RevokeToken": clusterAdmins,
	"ListAuditEvents": clusterAdmins, "GetUsage": monitors,

	"Check": everyone, "Health": authenticated, "ServerReflection": authenticated,

	"GET /healthz": everyone, "GET /readyz": everyone, "GET /openapi.json": everyone, "GET /{$}": everyone, "GET /assets/": everyone,
	"/v1/": authenticated, "GET /metrics": monitors,
	"GET /debug/pprof/": clusterAdmins, "GET /debug/pprof/profile": clusterAdmins, "GET /debug/pprof/trace": clusterAdmins,
}

func (f *fixture) newCallers() map[string]credential {
	node := loadNodeCredential(f.t, f.Nodes[0].CertificateDirectory)
	callers := map[string]credential{
		"none": {}, "wrong": {token: "weir_WRONG0SECRET0OF0THIS0TEST"}, "revoked": f.createToken("revoked", "admin"),
		"node": node, "client certificate": f.issueClientCertificate(),
	}
	f.secrets = append(f.secrets, callers["wrong"].token)
	f.runAdminCommand("token", "revoke", "revoked")
	for index, grant := range []string{
		"admin", "append", "read", "cursor", "monitor",
		"admin:pay.", "append:pay.", "read:pay.", "cursor:pay.", "admin:other.",
	} {
		callers[grant] = f.createToken(fmt.Sprint("token-", index), grant)
	}
	// These are what a leader sees of a forwarded call.
	callers["node with token"] = credential{token: callers["append:pay."].token, certificate: node.certificate}
	callers["node with revoked token"] = credential{token: callers["revoked"].token, certificate: node.certificate}
	return callers
}

// listMethods returns every method that a running node serves.
func (f *fixture) listMethods() (methods []protoreflect.MethodDescriptor) {
	connection, ctx := f.dialGRPC(f.Nodes[0], credential{token: f.adminToken})
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	}))
	response, err := stream.Recv()
	require.NoError(f.t, err)
	for _, service := range response.GetListServicesResponse().Service {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.Name))
		require.NoError(f.t, err)
		serviceMethods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range serviceMethods.Len() {
			methods = append(methods, serviceMethods.Get(index))
		}
	}
	require.Greater(f.t, len(methods), 40)
	return methods
}

func findAllowedCallers(t *testing.T, endpointNames ...string) []string {
	for _, name := range endpointNames {
		if allowed, isListed := expectedAccess[name]; isListed {
			return allowed
		}
	}
	require.FailNow(t, "an endpoint is missing from expectedAccess", "names=%v", endpointNames)
	return nil
}

func findMethodCallers(t *testing.T, method protoreflect.MethodDescriptor) []string {
	return findAllowedCallers(t, string(method.Name()), string(method.Parent().Name()))
}

// newRequest returns a request that names absentLog wherever it can name a log.
func newRequest(method protoreflect.MethodDescriptor) proto.Message {
	request := dynamicpb.NewMessage(method.Input())
	fields := method.Input().Fields()
	for _, name := range []protoreflect.Name{"log", "logs", "name", "names", "prefix"} {
		switch field := fields.ByName(name); {
		case field == nil || field.Kind() != protoreflect.StringKind || method.Parent().Name() == "ClusterService":
		case field.IsList():
			request.Mutable(field).List().Append(protoreflect.ValueOfString(absentLog))
		default:
			request.Set(field, protoreflect.ValueOfString(absentLog))
		}
	}
	if field := fields.ByName("replica_count"); field != nil {
		request.Set(field, protoreflect.ValueOfUint32(2)) // An invalid count keeps CreateLogs from creating the log.
	}
	return request
}

// callMethod sends one request and returns the error of the first response, for any kind of method.
func callMethod(ctx context.Context, connection *grpc.ClientConn, method protoreflect.MethodDescriptor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	description := &grpc.StreamDesc{
		ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer(),
	}
	stream, err := connection.NewStream(ctx, description,
		fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
	if err != nil {
		return err
	}
	_ = stream.SendMsg(newRequest(method)) // RecvMsg returns the status of a stream that has ended.
	return stream.RecvMsg(dynamicpb.NewMessage(method.Output()))
}

// computeExpectedRefusal returns codes.OK for a caller that is allowed.
func computeExpectedRefusal(allowedCallers []string, callerName string) codes.Code {
	switch {
	case slices.Contains(allowedCallers, callerName):
		return codes.OK
	case slices.Contains(authenticated, callerName):
		return codes.PermissionDenied
	default:
		return codes.Unauthenticated
	}
}

func TestEveryGRPCMethodWithEveryCredential(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	methods := f.listMethods()
	for callerName, caller := range f.newCallers() {
		connection, ctx := f.dialGRPC(f.Nodes[1], caller)
		for _, method := range methods {
			err := callMethod(ctx, connection, method)
			actual := status.Code(err)
			if actual != codes.Unauthenticated && actual != codes.PermissionDenied {
				actual = codes.OK
			}
			assert.Equal(t, computeExpectedRefusal(findMethodCallers(t, method), callerName), actual,
				"method=%s caller=%q err=%v", method.FullName(), callerName, err)
			assert.False(t, caller.token != "" && strings.Contains(fmt.Sprint(err), caller.token),
				"an error contains the token")
		}
	}
}

func TestRequestIsNotDecodedBeforeAuthentication(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	// In an AppendRequest, field 2 is a Record, which these bytes are not.
	malformedRequest := &weirv1.Record{Value: []byte{0xff}}
	for token, expectedCode := range map[string]codes.Code{
		"wrong": codes.Unauthenticated, f.adminToken: codes.InvalidArgument,
	} {
		connection, ctx := f.dialGRPC(f.Nodes[0], credential{token: token})
		err := connection.Invoke(ctx, weirv1.LogService_Append_FullMethodName, malformedRequest, &weirv1.AppendResponse{})
		require.Equal(t, expectedCode, status.Code(err), "err=%v", err)
	}
}

type httpRoute struct {
	method, path, body string
	allowedCallers     []string
}

func (f *fixture) listHTTPRoutes() (routes []httpRoute) {
	idleServer := server.New(server.Config{
		Admin: weirv1.UnimplementedAdminServiceServer{}, Metrics: prometheus.NewRegistry(), Logger: slog.Default(),
	})
	for _, pattern := range idleServer.ListHTTPPatterns() {
		path := strings.TrimSuffix(pattern[strings.Index(pattern, "/"):], "{$}") + "?seconds=1"
		routes = append(routes, httpRoute{http.MethodGet, path, "", findAllowedCallers(f.t, pattern)})
	}
	routes = append(routes, httpRoute{http.MethodGet, "/debug/pprof/heap", "", clusterAdmins})
	pathVariable := regexp.MustCompile(`\{\w+\}`)
	for _, method := range f.listMethods() {
		httpRule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule).ProtoReflect()
		verb := httpRule.WhichOneof(httpRule.Descriptor().Oneofs().ByName("pattern"))
		if verb == nil {
			continue
		}
		route := httpRoute{
			method: strings.ToUpper(string(verb.Name())), path: pathVariable.ReplaceAllString(httpRule.Get(verb).String(), absentLog),
			allowedCallers: findMethodCallers(f.t, method),
		}
		if route.method == http.MethodGet || route.method == http.MethodDelete {
			route.path += "?prefix=" + absentLog
		} else {
			route.body = protojson.Format(newRequest(method))
		}
		routes = append(routes, route)
	}
	require.Greater(f.t, len(routes), 20)
	return routes
}

func TestEveryHTTPRouteWithEveryCredential(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	routes := f.listHTTPRoutes()
	refusals := map[int]codes.Code{
		http.StatusUnauthorized: codes.Unauthenticated, http.StatusForbidden: codes.PermissionDenied,
	}
	for callerName, caller := range f.newCallers() {
		if callerName == "node" {
			callerName = "none" // The HTTP listener takes no certificates.
		}
		for _, route := range routes {
			statusCode, body := f.sendHTTP(f.Nodes[1], caller, route.method, route.path, route.body)
			assert.Equal(t, computeExpectedRefusal(route.allowedCallers, callerName), refusals[statusCode],
				"route=%s %s caller=%q status=%d body=%.200q", route.method, route.path, callerName, statusCode, body)
		}
	}
}
