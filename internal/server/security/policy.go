package security

import (
	"strings"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// rule decides whether an authenticated caller may send request, which is nil for an HTTP route.
type rule func(caller Caller, request any) error

// publicEndpoints are the gRPC methods and HTTP patterns that need no credential.
var publicEndpoints = map[string]bool{
	grpc_health_v1.Health_Check_FullMethodName: true,

	"GET /healthz":      true,
	"GET /readyz":       true,
	"GET /openapi.json": true,
	// The status page's files hold no cluster data.
	"GET /{$}":     true,
	"GET /assets/": true,
}

var (
	requireMonitor = requireClusterRight(catalog.RightMonitor)
	requireAdmin   = requireClusterRight(catalog.RightAdmin)
)

// httpRules is keyed by http.ServeMux pattern. Any other route, such as a profile, needs requireAdmin.
var httpRules = map[string]rule{
	"/v1/":         allowAnyToken, // Each request becomes a gRPC call, to which methodRules applies.
	"GET /metrics": requireMonitor,
}

// methodRules is keyed by full method name. Any other method, such as InitCluster and those of the
// node-to-node service, needs requireNode.
var methodRules = map[string]rule{
	weirv1.LogService_Append_FullMethodName: requireLogRight(catalog.RightAppend, (*weirv1.AppendRequest).GetLog),
	weirv1.LogService_Read_FullMethodName:   requireLogRight(catalog.RightRead, (*weirv1.ReadRequest).GetLog),
	weirv1.LogService_Tail_FullMethodName:   requireLogRight(catalog.RightRead, (*weirv1.TailRequest).GetLog),
	weirv1.LogService_LookupKey_FullMethodName: requireLogRight(catalog.RightRead,
		(*weirv1.LookupKeyRequest).GetLog),
	weirv1.LogService_SetCursor_FullMethodName: requireLogRight(catalog.RightCursor,
		(*weirv1.SetCursorRequest).GetLog),
	weirv1.LogService_GetCursor_FullMethodName: requireLogRight(catalog.RightRead,
		(*weirv1.GetCursorRequest).GetLog),
	weirv1.LogService_ListCursors_FullMethodName: requireLogRight(catalog.RightRead,
		(*weirv1.ListCursorsRequest).GetLog),
	weirv1.LogService_DeleteCursor_FullMethodName: requireLogRight(catalog.RightCursor,
		(*weirv1.DeleteCursorRequest).GetLog),
	// The node at the other end authenticates the calls inside a tunnel.
	weirv1.LogService_Tunnel_FullMethodName: allowAnyToken,
	// These batch many logs, so their handlers check and refuse each item by itself.
	weirv1.LogService_AppendStream_FullMethodName:   allowAnyToken,
	weirv1.LogService_GetRoutes_FullMethodName:      allowAnyToken,
	weirv1.LogService_ReportOutcomes_FullMethodName: requirePublisher,

	weirv1.AdminService_ListLogs_FullMethodName:    requireLogRight(anyRight, (*weirv1.ListLogsRequest).GetPrefix),
	weirv1.AdminService_DescribeLog_FullMethodName: requireLogRight(anyRight, (*weirv1.DescribeLogRequest).GetName),
	weirv1.AdminService_CreateLogs_FullMethodName:  requireAdminOfLogs((*weirv1.CreateLogsRequest).GetNames),
	weirv1.AdminService_Verify_FullMethodName:      requireAdminOfLogs((*weirv1.VerifyRequest).GetLogs),
	weirv1.AdminService_UpdateLog_FullMethodName:   AuthorizeLogUpdate,
	weirv1.AdminService_TrimLog_FullMethodName:     requireLogRight(catalog.RightAdmin, (*weirv1.TrimLogRequest).GetName),
	weirv1.AdminService_DeleteLog_FullMethodName: requireLogRight(catalog.RightAdmin,
		(*weirv1.DeleteLogRequest).GetName),

	weirv1.AdminService_GetStatus_FullMethodName:     requireMonitor,
	weirv1.AdminService_GetNodeStatus_FullMethodName: requireMonitor,
	weirv1.AdminService_ListNodes_FullMethodName:     requireMonitor,
	weirv1.AdminService_GetUsage_FullMethodName:      requireMonitor,

	weirv1.AdminService_GetBackupStatus_FullMethodName: requireMonitor,
	weirv1.AdminService_VerifyBackup_FullMethodName:    requireAdmin,
	weirv1.AdminService_InitBackup_FullMethodName:      requireAdmin,
	weirv1.AdminService_RequestUploads_FullMethodName:  requireAdmin,
	weirv1.AdminService_UndeleteLog_FullMethodName:     requireAdmin,
	weirv1.AdminService_Restore_FullMethodName:         requireAdmin,

	weirv1.AdminService_MoveReplica_FullMethodName:      requireAdmin,
	weirv1.AdminService_TransferLeader_FullMethodName:   requireAdmin,
	weirv1.AdminService_RecoverLog_FullMethodName:       requireAdmin,
	weirv1.AdminService_ReadArchive_FullMethodName:      requireAdmin,
	weirv1.AdminService_DeleteArchive_FullMethodName:    requireAdmin,
	weirv1.AdminService_ComputeHashes_FullMethodName:    requireAdmin,
	weirv1.AdminService_SetFaults_FullMethodName:        requireAdmin,
	weirv1.AdminService_ClearFaults_FullMethodName:      requireAdmin,
	weirv1.AdminService_InjectPowerLoss_FullMethodName:  requireAdmin,
	weirv1.AdminService_DrainNode_FullMethodName:        requireAdmin,
	weirv1.AdminService_DecommissionNode_FullMethodName: requireAdmin,
	weirv1.AdminService_CreateToken_FullMethodName:      requireAdmin,
	weirv1.AdminService_ListTokens_FullMethodName:       requireAdmin,
	weirv1.AdminService_RevokeToken_FullMethodName:      requireAdmin,
	weirv1.AdminService_ListAuditEvents_FullMethodName:  requireAdmin,

	grpc_health_v1.Health_List_FullMethodName:                                    allowAnyToken,
	grpc_health_v1.Health_Watch_FullMethodName:                                   allowAnyToken,
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      allowAnyToken,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: allowAnyToken,
}

// readOnlyAdminMethods are the methods of the admin service that change nothing.
var readOnlyAdminMethods = map[string]bool{
	weirv1.AdminService_ListLogs_FullMethodName:      true,
	weirv1.AdminService_DescribeLog_FullMethodName:   true,
	weirv1.AdminService_Verify_FullMethodName:        true,
	weirv1.AdminService_ComputeHashes_FullMethodName: true,
	weirv1.AdminService_GetStatus_FullMethodName:     true,
	weirv1.AdminService_GetNodeStatus_FullMethodName: true,
	weirv1.AdminService_ListNodes_FullMethodName:     true,
	weirv1.AdminService_ListTokens_FullMethodName:    true,
	weirv1.AdminService_ReadArchive_FullMethodName:   true,

	weirv1.AdminService_GetBackupStatus_FullMethodName: true,
	weirv1.AdminService_VerifyBackup_FullMethodName:    true,
	weirv1.AdminService_RequestUploads_FullMethodName:  true,
	weirv1.AdminService_ListAuditEvents_FullMethodName: true,
	weirv1.AdminService_GetUsage_FullMethodName:        true,
}

var adminMethodPrefix = "/" + weirv1.AdminService_ServiceDesc.ServiceName + "/"

// IsAdministrativeChange reports whether a method belongs to the admin service and may change the cluster.
func IsAdministrativeChange(fullMethodName string) bool {
	return strings.HasPrefix(fullMethodName, adminMethodPrefix) && !readOnlyAdminMethods[fullMethodName]
}

func findMethodRule(fullMethodName string) rule {
	if found, isListed := methodRules[fullMethodName]; isListed {
		return found
	}
	return requireNode
}

func findHTTPRule(pattern string) rule {
	if found, isListed := httpRules[pattern]; isListed {
		return found
	}
	return requireAdmin
}

func allowAnyToken(Caller, any) error { return nil }

// AuthorizeLogUpdate reserves the removal of a protection for the cluster's admins, so that it binds a log's own admin.
func AuthorizeLogUpdate(caller Caller, request any) error {
	update := request.(*weirv1.UpdateLogRequest)
	if update.Protected != nil && !*update.Protected {
		return requireAdmin(caller, request)
	}
	return caller.checkRight(catalog.RightAdmin, update.Name)
}

// requirePublisher accepts a caller that may append to some log.
func requirePublisher(caller Caller, _ any) error {
	if caller.token != nil {
		for _, grant := range caller.token.Grants {
			if includesRight(grant.Right, catalog.RightAppend) {
				return nil
			}
		}
	}
	return caller.checkRight(catalog.RightAppend, "")
}

func requireNode(caller Caller, _ any) error {
	if caller.isUnrestricted {
		return nil
	}
	return caller.newDenial("cannot call this method: it needs a node's certificate (--certs-dir) and no token")
}

func requireClusterRight(right catalog.Right) rule {
	return func(caller Caller, _ any) error { return caller.checkRight(right, "") }
}

func requireLogRight[Request any](right catalog.Right, getLogName func(Request) string) rule {
	return func(caller Caller, request any) error { return caller.checkRight(right, getLogName(request.(Request))) }
}

// requireAdminOfLogs treats an empty list as the whole cluster.
func requireAdminOfLogs[Request any](getLogNames func(Request) []string) rule {
	return func(caller Caller, request any) error {
		names := getLogNames(request.(Request))
		if len(names) == 0 {
			return requireAdmin(caller, request)
		}
		for _, name := range names {
			if err := caller.checkRight(catalog.RightAdmin, name); err != nil {
				return err
			}
		}
		return nil
	}
}
