package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestHealthWatchSendsEachChange(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		member := newFixture(t).members[1]
		stream, err := grpc_health_v1.NewHealthClient(member.connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		for _, isJoined := range []bool{true, false, true} {
			member.isJoined.Store(isJoined)
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, isJoined, response.Status == grpc_health_v1.HealthCheckResponse_SERVING)
		}
	})
}
