package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// checkCallerCluster refuses a node or client of another cluster, for which this address is then an unreachable member.
func (s *Server) checkCallerCluster(ctx context.Context) error {
	for _, callerID := range metadata.ValueFromIncomingContext(ctx, ids.ClusterHeader) {
		// Without a catalog, a node has no log or member for a call to reach.
		if ownID := s.config.Cluster.Catalog().ClusterID; ownID != "" && callerID != ownID {
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the node at this address is not a member of cluster %.64q", callerID)
		}
	}
	return nil
}

// checkStreamCluster is checkCallerCluster as a grpc.StreamServerInterceptor.
func (s *Server) checkStreamCluster(
	service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	if err := s.checkCallerCluster(stream.Context()); err != nil {
		return err
	}
	return handler(service, stream)
}
