package kafka

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

const (
	// synchronizeTimeout limits how long unknown topics delay the metadata of known ones.
	synchronizeTimeout = 300 * time.Millisecond
	// coordinatorTimeout limits the confirmation of the coordinators. briefCoordinatorTimeout replaces it in a request that
	// names topics, as a producer's does: the responses to its appends wait behind it.
	coordinatorTimeout      = 250 * time.Millisecond
	briefCoordinatorTimeout = 25 * time.Millisecond
)

func (s *Server) getMetadata(ctx context.Context, sender *call, request *kmsg.MetadataRequest) *kmsg.MetadataResponse {
	response := kmsg.NewPtrMetadataResponse()
	var state *catalog.State
	state, response.Topics = s.resolveTopics(ctx, sender, request)
	partitions := make([][]*catalog.Log, len(response.Topics))
	for index, topic := range response.Topics {
		if topic.ErrorCode == 0 {
			partitions[index] = listPartitions(state, *topic.Topic)
		}
	}
	suspected := sender.node.ListSuspectedNodes()
	leaders := s.config.Cluster.FindLeaders(ctx, sender.node, slices.Concat(partitions...), suspected)
	offline := listOfflineNodes(suspected, state, leaders)
	for topicIndex, logs := range partitions {
		topic := &response.Topics[topicIndex]
		topic.Partitions = make([]kmsg.MetadataResponseTopicPartition, len(logs))
		for index, log := range logs {
			topic.Partitions[index] = describePartition(state, log, leaders, offline)
			topic.Partitions[index].Partition = int32(index)
		}
	}
	possibleLeaders := listPossibleLeaders(response)
	if len(offline) > 0 {
		// Clients send ListGroups only to the listed brokers.
		maps.Copy(possibleLeaders, s.findPossibleCoordinators(ctx, sender.node, state, request, suspected))
	}
	for _, member := range state.Nodes() {
		if isBroker(member) && (!offline[member.ID] || possibleLeaders[member.ID]) {
			response.Brokers = append(response.Brokers, describeBroker(member))
		}
	}
	response.ClusterID = &state.ClusterID
	response.ControllerID = int32(s.config.Cluster.NodeID()) // Any node serves administrative requests.
	return response
}

// resolveTopics is selectTopics in a catalog that is current if it lacks a topic, and after any automatic creation.
func (s *Server) resolveTopics(
	ctx context.Context, sender *call, request *kmsg.MetadataRequest,
) (*catalog.State, []kmsg.MetadataResponseTopic) {
	state := s.config.Cluster.Catalog()
	topics := sender.selectTopics(state, request)
	if !slices.ContainsFunc(topics, isUnknownTopic) {
		return state, topics
	}
	syncCtx, cancel := context.WithTimeout(ctx, synchronizeTimeout)
	defer cancel()
	state, catalogErr := s.fetchLatestCatalog(syncCtx)
	topics = sender.selectTopics(state, request)
	for index, topic := range topics {
		if catalogErr != nil && isUnknownTopic(topic) {
			topics[index].ErrorCode = kerr.LeaderNotAvailable.Code // The topic may exist.
		}
	}
	errorCodes := s.createUnknownTopics(ctx, sender, request, topics)
	if len(errorCodes) == 0 {
		return state, topics
	}
	state = s.config.Cluster.Catalog()
	topics = sender.selectTopics(state, request)
	for index, topic := range topics {
		if topic.ErrorCode == kerr.UnknownTopicOrPartition.Code {
			topics[index].ErrorCode = cmp.Or(errorCodes[*topic.Topic], topic.ErrorCode)
		}
	}
	return state, topics
}

func isUnknownTopic(topic kmsg.MetadataResponseTopic) bool {
	return topic.ErrorCode == kerr.UnknownTopicOrPartition.Code || topic.ErrorCode == kerr.UnknownTopicID.Code
}

// findPossibleCoordinators returns a superset of the suspected nodes that lead a group log. It includes every replica of a
// log whose leader has not answered, so a listing of groups fails rather than omit some.
func (s *Server) findPossibleCoordinators(
	ctx context.Context, localNode *node.Node, state *catalog.State, request *kmsg.MetadataRequest, suspected []ids.NodeID,
) map[ids.NodeID]bool {
	timeout := coordinatorTimeout
	if len(request.Topics) > 0 {
		timeout = briefCoordinatorTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	logs := slices.DeleteFunc(s.groups.ListLogs(state), func(log *catalog.Log) bool {
		return !slices.ContainsFunc(suspected, func(id ids.NodeID) bool { return log.ReplicaOn(id) != 0 })
	})
	leaders := s.config.Cluster.ConfirmLeaders(ctx, localNode, logs, suspected)
	coordinators := map[ids.NodeID]bool{}
	for _, log := range logs {
		if _, isConfirmed := leaders[log.ID]; !isConfirmed {
			for replica := range log.Replicas() {
				coordinators[replica.Node()] = true
			}
		}
	}
	return coordinators
}

func listsAllTopics(request *kmsg.MetadataRequest) bool {
	return request.Topics == nil || (request.Version == 0 && len(request.Topics) == 0)
}

// selectTopics returns the distinct topics of request, without their partitions.
func (c *call) selectTopics(state *catalog.State, request *kmsg.MetadataRequest) (topics []kmsg.MetadataResponseTopic) {
	requested := request.Topics
	isListing := listsAllTopics(request)
	if isListing {
		for _, log := range state.Logs() {
			if topic, index := log.Partition(); index == 0 {
				requested = append(requested, kmsg.MetadataRequestTopic{Topic: &topic})
			}
		}
	}
	isSelected := make(map[string]bool, len(requested))
	for _, identity := range requested {
		topic := kmsg.NewMetadataResponseTopic()
		topic.TopicID = identity.TopicID
		name, err := c.resolveTopicName(state, identity.Topic, identity.TopicID)
		var first *catalog.Log
		if err == nil {
			topic.Topic = &name
			first, err = c.findTopic(state, name)
		}
		if err == nil {
			topic.TopicID = encodeTopicID(first)
		}
		topic.ErrorCode = convertError(err)
		if (!isSelected[name] || errors.Is(err, kerr.UnknownTopicID)) && (err == nil || !isListing) {
			isSelected[name] = true
			topics = append(topics, topic)
		}
	}
	return topics
}

// listOfflineNodes returns the suspected nodes that lead none of the logs. Clients that do not learn of a frozen node
// send it no Metadata request. A node that suspects half of the cluster returns none, so that its clients can leave it.
func listOfflineNodes(
	suspected []ids.NodeID, state *catalog.State, leaders map[ids.LogID]node.Leadership,
) map[ids.NodeID]bool {
	if 2*len(suspected) >= state.CountStayingNodes() {
		return nil
	}
	offline := make(map[ids.NodeID]bool, len(suspected))
	for _, id := range suspected {
		offline[id] = true
	}
	for _, leader := range leaders {
		delete(offline, leader.Node)
	}
	return offline
}

// describePartition lists the reachable voters of log, which may be nil, as in sync.
func describePartition(
	state *catalog.State, log *catalog.Log, leaders map[ids.LogID]node.Leadership, offline map[ids.NodeID]bool,
) kmsg.MetadataResponseTopicPartition {
	partition := kmsg.NewMetadataResponseTopicPartition()
	partition.Leader = -1
	partition.ErrorCode = kerr.LeaderNotAvailable.Code
	if log == nil {
		return partition
	}
	if leader := leaders[log.ID]; isBroker(state.Node(leader.Node)) {
		partition.ErrorCode = 0
		partition.Leader = int32(leader.Node)
		partition.LeaderEpoch = computeLeaderEpoch(log, leader)
	}
	for _, voter := range log.Voters {
		broker := int32(voter.Node())
		partition.Replicas = append(partition.Replicas, broker)
		if offline[voter.Node()] {
			partition.OfflineReplicas = append(partition.OfflineReplicas, broker)
		} else {
			partition.ISR = append(partition.ISR, broker)
		}
	}
	return partition
}

func computeLeaderEpoch(log *catalog.Log, leader node.Leadership) int32 {
	return epoch.EncodeLeader(log, leader.Term)
}

// isBroker reports whether member, which may be nil, serves Kafka clients.
func isBroker(member *catalog.Node) bool {
	return member != nil && member.KafkaAddress != "" && member.State != catalog.NodeReplaced
}

func describeBroker(member *catalog.Node) kmsg.MetadataResponseBroker {
	// The node has validated its address.
	host, portText, _ := net.SplitHostPort(member.KafkaAddress)
	port, _ := strconv.ParseUint(portText, 10, 16)
	broker := kmsg.MetadataResponseBroker{NodeID: int32(member.ID), Host: host, Port: int32(port)}
	if member.Zone != "" {
		broker.Rack = &member.Zone
	}
	return broker
}
