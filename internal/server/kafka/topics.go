package kafka

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

const (
	// adminTimeout limits a request that changes topics.
	adminTimeout = 2 * time.Minute
	// defaultCount stands for the server's choice of a number of partitions or replicas.
	defaultCount        = -1
	defaultReplicaCount = 3
)

// beginChange returns the context for a request that changes topics.
func (c *call) beginChange(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx = peer.NewContext(ctx, &peer.Peer{Addr: c.clientAddress}) // For the audit record.
	return context.WithTimeout(c.addToken(ctx), adminTimeout)
}

// fetchLatestCatalog returns the latest catalog, or the local copy with an error that must replace any answer from it.
// ctx must carry no token of a client.
func (s *Server) fetchLatestCatalog(ctx context.Context) (*catalog.State, error) {
	state, err := s.config.Cluster.SyncCatalog(ctx)
	if err != nil {
		return s.config.Cluster.Catalog(), fmt.Errorf("%w: %w", err, kerr.RequestTimedOut)
	}
	return state, nil
}

// fetchChangeBase is fetchLatestCatalog for a request that changes topics. The result is from before the sender may have
// given up, so the IDs in it are those of no later topic.
func (s *Server) fetchChangeBase(ctx context.Context, sender *call) (*catalog.State, error) {
	startTime, timeLeft := time.Now(), sender.age.computeTimeLeft()
	if timeLeft <= 0 {
		return s.config.Cluster.Catalog(), errLateChange
	}
	ctx, cancel := context.WithTimeout(ctx, timeLeft)
	defer cancel()
	state, err := s.fetchLatestCatalog(ctx)
	if err != nil {
		sender.age.catalogOutage.recordInterval(startTime, time.Now())
	} else if time.Since(startTime) > timeLeft {
		err = errLateChange
	}
	return state, err
}

func (s *Server) createTopics(
	ctx context.Context, sender *call, request *kmsg.CreateTopicsRequest,
) *kmsg.CreateTopicsResponse {
	state, catalogErr := s.fetchChangeBase(ctx, sender)
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	response := kmsg.NewPtrCreateTopicsResponse()
	for _, topic := range request.Topics {
		result := kmsg.NewCreateTopicsResponseTopic()
		result.Topic = topic.Topic
		plan, err := s.planTopic(state, sender, &topic)
		err = cmp.Or(catalogErr, err)
		if err == nil && !request.ValidateOnly {
			err = s.createLogs(ctx, plan)
		}
		if err == nil {
			result.NumPartitions = max(int32(plan.PartitionCount), 1)
			result.ReplicationFactor = int16(plan.ReplicaCount)
			result.Configs = []kmsg.CreateTopicsResponseTopicConfig{}
		}
		if first := s.config.Cluster.Catalog().FindPartition(topic.Topic, 0); first != nil && err == nil {
			result.TopicID = encodeTopicID(first)
		}
		s.logCreationRefusal(sender, topic.Topic, err)
		result.ErrorCode = convertError(err)
		result.ErrorMessage = describeError(err)
		response.Topics = append(response.Topics, result)
	}
	return response
}

// planTopic returns the logs of a new topic. A topic with one partition is the log with its name, unless that is a
// partition of another topic.
func (s *Server) planTopic(
	state *catalog.State, sender *call, topic *kmsg.CreateTopicsRequestTopic,
) (*weirv1.CreateLogsRequest, error) {
	replicaCount := int(topic.ReplicationFactor)
	if replicaCount == defaultCount {
		replicaCount = defaultReplicaCount
	}
	change := s.newConfigChange(state, replicaCount)
	for _, config := range topic.Configs {
		change.setConfig(config.Name, config.Value)
	}
	err := cmp.Or(validateTopicName(topic.Topic), convertNameError(state.CheckNewLogName("topic", topic.Topic)), change.err)
	plan := &weirv1.CreateLogsRequest{ReplicaCount: uint32(replicaCount), Settings: change.buildSettings()}
	existing, _ := sender.findTopic(state, topic.Topic)
	switch nodeCount := state.CountStayingNodes(); {
	case existing != nil: // As in Kafka this comes first, for clients that create a topic if it is absent.
		return nil, fmt.Errorf("topic %q already exists: %w", topic.Topic, kerr.TopicAlreadyExists)
	case err != nil:
		return nil, err
	case len(topic.ReplicaAssignment) > 0:
		return nil, errAssignment
	case catalog.ValidateReplicaCount(replicaCount) != nil || replicaCount > nodeCount:
		return nil, fmt.Errorf("the replication factor is %d, expected 1, 3 or 5 and at most the %d nodes: %w",
			replicaCount, nodeCount, kerr.InvalidReplicationFactor)
	case topic.NumPartitions != defaultCount && topic.NumPartitions != 1:
		return plan, sender.planPartitions(state, plan, topic.Topic, 0, int(topic.NumPartitions))
	case !sender.caller.HasRight(catalog.RightAdmin, topic.Topic):
		return nil, kerr.TopicAuthorizationFailed
	case state.LogByName(topic.Topic) != nil:
		return plan, sender.planPartitions(state, plan, topic.Topic, 0, 1)
	default:
		plan.Names = []string{topic.Topic}
		return plan, nil
	}
}

var errAssignment = fmt.Errorf("weir places replicas by itself: %w", kerr.InvalidReplicaAssignment)

// planPartitions adds the logs that take topic from formerCount to count partitions, except those that an interrupted
// attempt has created. Only an attempt that takes several catalog changes can leave any.
func (c *call) planPartitions(
	state *catalog.State, plan *weirv1.CreateLogsRequest, topic string, formerCount, count int,
) error {
	if count <= formerCount || count > catalog.MaxPartitions {
		return fmt.Errorf("the partition count is %d, expected %d to %d: %w",
			count, formerCount+1, catalog.MaxPartitions, kerr.InvalidPartitions)
	}
	plan.PartitionCount = uint32(count)
	for index := formerCount; index < count; index++ {
		name := catalog.FormatPartitionName(topic, index)
		switch log := state.LogByName(name); {
		case !c.caller.HasRight(catalog.RightAdmin, name):
			return kerr.TopicAuthorizationFailed
		case log == nil:
			plan.Names = append(plan.Names, name)
		case int(log.PartitionCount) != count || log.Deleting || count-formerCount <= catalog.MaxLogsPerDelta:
			return fmt.Errorf("partition %d needs the name of the existing log %q: %w",
				index, name, kerr.InvalidTopicException)
		}
	}
	return convertNameError(state.CheckNewLogName("log", catalog.FormatPartitionName(topic, count-1)))
}

// createLogs creates the first of the logs last, which makes all of them appear at once.
func (s *Server) createLogs(ctx context.Context, plan *weirv1.CreateLogsRequest) error {
	for _, names := range slices.Backward(slices.Collect(slices.Chunk(plan.Names, catalog.MaxLogsPerDelta))) {
		plan.Names = names
		if _, err := s.admin.CreateLogs(ctx, plan); err != nil {
			return convertChangeError(err)
		}
	}
	return nil
}

func (s *Server) createPartitions(
	ctx context.Context, sender *call, request *kmsg.CreatePartitionsRequest,
) *kmsg.CreatePartitionsResponse {
	state, catalogErr := s.fetchChangeBase(ctx, sender)
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	response := kmsg.NewPtrCreatePartitionsResponse()
	for _, topic := range request.Topics {
		plan, err := sender.planExtension(state, &topic)
		err = cmp.Or(catalogErr, err)
		if err == nil && !request.ValidateOnly {
			err = s.createLogs(ctx, plan)
		}
		response.Topics = append(response.Topics, kmsg.CreatePartitionsResponseTopic{
			Topic: topic.Topic, ErrorCode: convertError(err), ErrorMessage: describeError(err),
		})
	}
	return response
}

// planExtension returns the added partitions of a topic. They get the settings that its first has at their commit.
func (c *call) planExtension(
	state *catalog.State, topic *kmsg.CreatePartitionsRequestTopic,
) (*weirv1.CreateLogsRequest, error) {
	if err := c.checkTopicAdmin(state, topic.Topic); err != nil {
		return nil, err
	}
	first := state.FindPartition(topic.Topic, 0)
	if len(topic.Assignment) > 0 {
		return nil, errAssignment
	}
	plan := &weirv1.CreateLogsRequest{ReplicaCount: uint32(first.ReplicaCount), FirstPartitionId: uint64(first.ID)}
	return plan, c.planPartitions(state, plan, topic.Topic, state.CountPartitions(topic.Topic), int(topic.Count))
}

func (s *Server) deleteTopics(
	ctx context.Context, sender *call, request *kmsg.DeleteTopicsRequest,
) *kmsg.DeleteTopicsResponse {
	state, catalogErr := s.fetchChangeBase(ctx, sender)
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	for _, name := range request.TopicNames {
		request.Topics = append(request.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	response := kmsg.NewPtrDeleteTopicsResponse()
	for _, topic := range request.Topics {
		name, err := sender.resolveTopicName(state, topic.Topic, topic.TopicID)
		err = cmp.Or(catalogErr, err)
		if err == nil {
			topic.Topic = &name
			err = sender.checkTopicAdmin(state, name)
		}
		if err == nil {
			first := state.FindPartition(name, 0)
			_, err = s.admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: first.Name, LogId: uint64(first.ID), KafkaTopic: name})
			err = convertChangeError(err)
		}
		response.Topics = append(response.Topics, kmsg.DeleteTopicsResponseTopic{
			Topic: topic.Topic, TopicID: topic.TopicID, ErrorCode: convertError(err), ErrorMessage: describeError(err),
		})
	}
	return response
}

// checkTopicAdmin fails unless topic exists and the sender administers all its logs.
func (c *call) checkTopicAdmin(state *catalog.State, topic string) error {
	if _, err := c.findTopic(state, topic); err != nil {
		return err
	}
	for _, log := range listPartitions(state, topic) {
		if log != nil && !c.caller.HasRight(catalog.RightAdmin, log.Name) {
			return kerr.TopicAuthorizationFailed
		}
	}
	return nil
}
