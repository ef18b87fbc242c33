package server

import (
	"context"

	"google.golang.org/grpc/health/grpc_health_v1"
)

// healthService is the standard gRPC health service. It gives the answer of /readyz for every service.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	isReady func() bool
}

func (h *healthService) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if h.isReady() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
}
