package kafka

import (
	"errors"
	"slices"
	"syscall"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// kafkaJSAPIVersionsVersion is the version of ApiVersions that KafkaJS sends, and only to a bootstrap server.
const kafkaJSAPIVersionsVersion = 2

// kafkaJSMetadataVersion is the version of Metadata that KafkaJS sends.
const kafkaJSMetadataVersion = 6

// errIsolated closes a connection. Java and librdkafka ask a connected node for metadata or a coordinator for as long as it
// answers.
var errIsolated = errors.New("the node knows none of the requested leaders, and cannot reach the nodes that may")

// errNoBootstrap resets a connection. KafkaJS keeps its bootstrap server after an orderly close.
var errNoBootstrap = errors.New("the node reaches no majority and knows no leader: use another bootstrap server")

// leaderSearch is the state of a connection whose client asks for leaders that the node cannot learn.
type leaderSearch struct {
	// hasFailed is true if the previous Metadata response had no leader, and a suspected node may know one.
	hasFailed bool
	// servedLog is 0, or the last log in which the connection has produced or fetched.
	servedLog ids.LogID
}

// isIsolated reports whether localNode suspects half of the cluster.
func (s *Server) isIsolated(localNode *node.Node) bool {
	return 2*len(localNode.ListSuspectedNodes()) >= s.config.Cluster.Catalog().CountStayingNodes()
}

// checkBootstrap fails for KafkaJS's version of ApiVersions if the node is isolated and none of its replicas knows a
// leader. KafkaJS tries its next bootstrap server only after a failure at this request. Other clients leave at
// checkIsolation, and some would take a disconnection here for an old broker or for wrong TLS settings.
func (s *Server) checkBootstrap(version int16) error {
	localNode := s.config.Cluster.Node()
	switch {
	case version != kafkaJSAPIVersionsVersion:
		return nil
	case localNode == nil:
		return errNoBootstrap
	case !s.isIsolated(localNode):
		return nil
	}
	for _, log := range s.config.Cluster.Catalog().LogsOn(s.config.Cluster.NodeID()) {
		if localNode.FindLeadership(log.ID).Node != 0 {
			return nil
		}
	}
	return errNoBootstrap
}

// resetOnClose makes the close of a TCP socket send RST instead of FIN.
func (c *connection) resetOnClose() {
	if rawSocket, _ := c.socket.SyscallConn(); rawSocket != nil {
		// After a failure, the connection still closes.
		_ = rawSocket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		})
	}
}

// checkIsolation fails if the client must ask another node for what response lacks. It may turn response into a redirect instead.
func (s *Server) checkIsolation(sender *call, request kmsg.Request, response kmsg.Response) error {
	switch response := response.(type) {
	case *kmsg.MetadataResponse:
		request := request.(*kmsg.MetadataRequest)
		if !s.redirectBootstrap(sender, request, response) {
			return s.checkLeaderSearch(sender, request, response)
		}
	case *kmsg.FindCoordinatorResponse:
		// KafkaJS asks the next broker after six errors. Its consumer stops without a restart if all close the connection.
		if sender.mayBeLibrdkafka && lacksAllCoordinators(response) && s.isIsolated(sender.node) {
			return errIsolated
		}
	}
	return nil
}

// lacksAllCoordinators reports whether response has COORDINATOR_NOT_AVAILABLE for every requested key.
func lacksAllCoordinators(response *kmsg.FindCoordinatorResponse) bool {
	for _, coordinator := range response.Coordinators {
		if coordinator.ErrorCode != kerr.CoordinatorNotAvailable.Code {
			return false
		}
	}
	return len(response.Coordinators) > 0 || response.ErrorCode == kerr.CoordinatorNotAvailable.Code
}

// redirectBootstrap rewrites an isolated node's first response to KafkaJS if it lacks a leader, and reports whether it did.
// KafkaJS discards metadata with any error, brokers included, so it would never learn of another node. The redirect has no
// error, lists only the suspected brokers, and omits the named topics, which KafkaJS then requests from those brokers.
func (s *Server) redirectBootstrap(sender *call, request *kmsg.MetadataRequest, response *kmsg.MetadataResponse) bool {
	if !sender.mayBeKafkaJSBootstrap || request.Version != kafkaJSMetadataVersion ||
		!slices.ContainsFunc(response.Topics, lacksAnyLeader) || !s.isIsolated(sender.node) {
		return false
	}
	suspected := sender.node.ListSuspectedNodes()
	brokers := slices.DeleteFunc(slices.Clone(response.Brokers), func(broker kmsg.MetadataResponseBroker) bool {
		return !slices.Contains(suspected, ids.NodeID(broker.NodeID))
	})
	if len(brokers) == 0 {
		return false
	}
	response.Brokers, response.ControllerID = brokers, brokers[0].NodeID
	if !listsAllTopics(request) {
		response.Topics = nil
	}
	// A listing keeps its topics, with -1 for an unknown leader. KafkaJS requests a topic by name before it uses it.
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			topic.Partitions[index].ErrorCode = 0
		}
	}
	return true
}

func lacksAnyLeader(topic kmsg.MetadataResponseTopic) bool {
	return topic.ErrorCode == kerr.LeaderNotAvailable.Code ||
		slices.ContainsFunc(topic.Partitions, func(partition kmsg.MetadataResponseTopicPartition) bool {
			return partition.ErrorCode != 0
		})
}

// checkLeaderSearch fails if metadata has no leader, and a suspected node may know one. A node that is not isolated answers
// the first such request of a connection, so that the client learns of those nodes.
func (s *Server) checkLeaderSearch(sender *call, request *kmsg.MetadataRequest, metadata *kmsg.MetadataResponse) error {
	search := sender.leaderSearch
	isRepeated := search.hasFailed
	search.hasFailed = false
	if slices.ContainsFunc(metadata.Topics, hasLeader) {
		return nil
	}
	// The list of all topics omits those that an isolated node has not learned of.
	needsLeader := listsAllTopics(request) || slices.ContainsFunc(metadata.Topics, mayExist)
	if needsLeader && s.isIsolated(sender.node) {
		return errIsolated
	}
	search.hasFailed = len(listPossibleLeaders(metadata)) > 0
	// librdkafka asks for one topic at a time. A close would interrupt its other partitions, for up to 10 s.
	isInUse := search.servedLog != 0 && sender.node.Leader(search.servedLog) == s.config.Cluster.NodeID()
	if isRepeated && search.hasFailed && !isInUse {
		return errIsolated
	}
	return nil
}

func hasLeader(topic kmsg.MetadataResponseTopic) bool {
	return slices.ContainsFunc(topic.Partitions, func(partition kmsg.MetadataResponseTopicPartition) bool {
		return partition.ErrorCode == 0
	})
}

func mayExist(topic kmsg.MetadataResponseTopic) bool {
	return topic.ErrorCode == 0 || topic.ErrorCode == kerr.LeaderNotAvailable.Code
}

// listPossibleLeaders returns the offline voters that are the majority of a partition without a known leader. They may have
// elected one on the other side of a network partition.
func listPossibleLeaders(metadata *kmsg.MetadataResponse) map[ids.NodeID]bool {
	voters := map[ids.NodeID]bool{}
	for _, topic := range metadata.Topics {
		for _, partition := range topic.Partitions {
			if partition.ErrorCode == 0 || 2*len(partition.OfflineReplicas) <= len(partition.Replicas) {
				continue
			}
			for _, broker := range partition.OfflineReplicas {
				voters[ids.NodeID(broker)] = true
			}
		}
	}
	return voters
}
