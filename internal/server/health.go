package server

import (
	"context"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const healthPollInterval = 250 * time.Millisecond

// healthService is the standard gRPC health service. It gives the answer of /readyz for every service.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	isReady  func() bool
	stopping <-chan struct{}
}

func (h *healthService) buildResponse() *grpc_health_v1.HealthCheckResponse {
	if h.isReady() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}
}

func (h *healthService) Check(
	context.Context, *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	return h.buildResponse(), nil
}

// Watch sends the status and then each change. When the node stops, it sends NOT_SERVING and ends the stream.
func (h *healthService) Watch(_ *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	ticker := time.NewTicker(healthPollInterval)
	defer ticker.Stop()
	sentStatus := grpc_health_v1.HealthCheckResponse_UNKNOWN
	for isStopping := false; ; {
		if response := h.buildResponse(); response.Status != sentStatus {
			if err := stream.Send(response); err != nil {
				return err
			}
			sentStatus = response.Status
		}
		if isStopping {
			return errStopping
		}
		select {
		case <-ticker.C:
		case <-h.stopping:
			isStopping = true
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
