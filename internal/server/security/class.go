package security

import (
	"context"
	"strings"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Class groups the callers that share a node's limits on calls and connections.
type Class uint8

// The classes.
const (
	// ClassAnonymous is for the endpoints that need no credential.
	ClassAnonymous Class = iota
	// ClassClient includes the calls that a node forwards for a client.
	ClassClient
	ClassNode
	ClassCount
)

// String returns the class in words.
func (c Class) String() string { return [ClassCount]string{"unauthenticated", "client", "node"}[c] }

// ClassifyRoute returns the class of an authorized HTTP request by its route's pattern.
func ClassifyRoute(pattern string) Class {
	if publicEndpoints[pattern] {
		return ClassAnonymous
	}
	return ClassClient
}

// ClassifyCall returns the class of a gRPC call that is public or has been authenticated. Without authentication,
// only its method tells a node from a client.
func (g *Guard) ClassifyCall(ctx context.Context, fullMethodName string) Class {
	switch {
	case IsAnonymousMethod(fullMethodName):
		return ClassAnonymous
	case g == nil && isNodeMethod(fullMethodName):
		return ClassNode
	case g != nil && findNodeCertificate(ctx) != nil &&
		len(metadata.ValueFromIncomingContext(ctx, authorizationHeader)) == 0:
		return ClassNode
	default:
		return ClassClient
	}
}

// IsAnonymousMethod reports whether a gRPC method reads its request without a credential.
func IsAnonymousMethod(fullMethodName string) bool {
	// The health service authenticates a call only once it has the request.
	return publicEndpoints[fullMethodName] || fullMethodName == grpc_health_v1.Health_List_FullMethodName
}

func isNodeMethod(fullMethodName string) bool {
	return strings.HasPrefix(fullMethodName[1:], clusterv1.ClusterService_ServiceDesc.ServiceName) ||
		fullMethodName == weirv1.AdminService_GetNodeStatus_FullMethodName
}
