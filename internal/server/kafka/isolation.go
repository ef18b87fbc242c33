package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// errIsolated closes a connection. Java and librdkafka ask a connected node for metadata for as long as it answers.
var errIsolated = errors.New("the node reaches no majority, and knows no leader of the requested partitions")

// checkIsolation fails if response is metadata without any leader, from a node that suspects half of the cluster.
func (s *Server) checkIsolation(sender *call, response kmsg.Response) error {
	metadata, isMetadata := response.(*kmsg.MetadataResponse)
	if !isMetadata || 2*len(sender.node.Health().SuspectedNodes) < s.config.Cluster.Catalog().CountStayingNodes() {
		return nil
	}
	var err error
	for _, topic := range metadata.Topics {
		for _, partition := range topic.Partitions {
			if partition.ErrorCode == 0 {
				return nil
			}
			err = errIsolated
		}
	}
	return err
}
