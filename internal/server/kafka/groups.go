package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/kafka/group"
)

func newGroupService(config Config, metadataQueue admissionQueue) *group.Service {
	return group.New(group.Config{
		Cluster: config.Cluster,
		LocalNode: func() group.Node {
			if localNode := config.Cluster.Node(); localNode != nil {
				return localNode
			}
			return nil
		},
		Logs:           config.Gateway.NewGroupLogs(admin.New(config.Cluster).CreateInternalLog),
		ListPartitions: func(topic string) []*catalog.Log { return listPartitions(config.Cluster.Catalog(), topic) },
		AdmitMetadata:  metadataQueue.acquire,
		MaxAppendBytes: config.MaxAppendBytes,
		LimitBytes:     int(config.GroupBytes),
		Logger:         config.Logger,
	})
}

// newGroupAPI describes a request that group.Service answers.
func newGroupAPI[Request kmsg.Request, Response kmsg.Response](
	minVersion, maxVersion int16, handle func(*group.Service, context.Context, group.Client, Request) Response,
) api {
	return newAPI(minVersion, maxVersion, func(s *Server, ctx context.Context, sender *call, request Request) Response {
		return handle(s.groups, audit.WithOrigin(ctx, sender.describeOrigin()), sender.describeGroupClient(), request)
	})
}

func (c *call) describeGroupClient() group.Client {
	return group.Client{
		Rights: c.caller, ID: c.clientID, Host: c.clientHost, IsLate: c.age.isLate,
		HasQueuedRequests: len(c.queuedExchanges) > 0, MayBeLibrdkafka: c.mayBeLibrdkafka,
	}
}

func (s *Server) findCoordinators(
	ctx context.Context, sender *call, request *kmsg.FindCoordinatorRequest,
) *kmsg.FindCoordinatorResponse {
	const firstBatchedVersion = 4
	if request.Version < firstBatchedVersion {
		found := s.findCoordinator(ctx, sender, request, request.CoordinatorKey)
		return &kmsg.FindCoordinatorResponse{
			ErrorCode: found.ErrorCode, ErrorMessage: found.ErrorMessage,
			NodeID: found.NodeID, Host: found.Host, Port: found.Port,
		}
	}
	ctx, cancel := context.WithTimeout(ctx, group.StorageTimeout)
	defer cancel()
	response := &kmsg.FindCoordinatorResponse{}
	for _, key := range request.CoordinatorKeys {
		response.Coordinators = append(response.Coordinators,
			s.findCoordinator(ctx, sender, request, key))
	}
	return response
}

func (s *Server) findCoordinator(
	ctx context.Context, sender *call, request *kmsg.FindCoordinatorRequest, key string,
) kmsg.FindCoordinatorResponseCoordinator {
	coordinator, err := s.findCoordinatorNode(ctx, sender, request, key)
	if err != nil {
		return kmsg.FindCoordinatorResponseCoordinator{
			Key: key, NodeID: -1, Port: -1, ErrorCode: group.GetErrorCode(err), ErrorMessage: describeError(err),
		}
	}
	broker := describeBroker(coordinator)
	return kmsg.FindCoordinatorResponseCoordinator{
		Key: key, NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port,
	}
}

func (s *Server) findCoordinatorNode(
	ctx context.Context, sender *call, request *kmsg.FindCoordinatorRequest, key string,
) (*catalog.Node, error) {
	const groupKeyType = 0
	if request.CoordinatorType != groupKeyType {
		return nil, s.refuseCoordinator(sender, request.Version, request.CoordinatorType)
	}
	id, err := s.groups.FindCoordinator(ctx, sender.describeGroupClient(), key)
	if err != nil {
		return nil, err
	}
	state := s.config.Cluster.Catalog()
	if coordinator := state.Node(id); coordinator != nil && coordinator.KafkaAddress != "" {
		return coordinator, nil
	}
	return nil, fmt.Errorf("node %s has no --kafka-address: %w", state.NodeName(id), kerr.CoordinatorNotAvailable)
}
