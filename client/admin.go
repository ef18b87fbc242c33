package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// orderedAdminMethods are those that would undo a later change if they arrived after it.
var orderedAdminMethods = map[string]bool{
	weirv1.AdminService_CreateLogs_FullMethodName:       true,
	weirv1.AdminService_UpdateLog_FullMethodName:        true,
	weirv1.AdminService_DeleteLog_FullMethodName:        true,
	weirv1.AdminService_TrimLog_FullMethodName:          true,
	weirv1.AdminService_MoveReplica_FullMethodName:      true,
	weirv1.AdminService_RecoverLog_FullMethodName:       true,
	weirv1.AdminService_DrainNode_FullMethodName:        true,
	weirv1.AdminService_DecommissionNode_FullMethodName: true,
	weirv1.AdminService_CreateToken_FullMethodName:      true,
	weirv1.AdminService_RevokeToken_FullMethodName:      true,
}

// addSendTime is a grpc.UnaryClientInterceptor that lets the node refuse a change that was delayed in the network.
func addSendTime(
	ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if orderedAdminMethods[method] {
		routes, err := weirv1.NewLogServiceClient(connection).GetRoutes(ctx, &weirv1.GetRoutesRequest{}, options...)
		// After any other failure, the call itself reports the better error.
		if status.Code(err) == codes.Unavailable && weirv1.ExtractError(err) == nil {
			return err
		}
		if routes.GetNodeTime() != nil {
			encoded, _ := routes.NodeTime.MarshalVT() // It cannot fail for two integers.
			ctx = metadata.AppendToOutgoingContext(ctx, weirv1.SendTimeHeader, string(encoded))
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}
