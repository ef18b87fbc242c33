package kafka

import (
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// describeLogDirectories reports the local replicas on which the sender has a right. The node's name stands for its data
// directory, whose path is not for clients.
func (s *Server) describeLogDirectories(
	_ context.Context, sender *call, request *kmsg.DescribeLogDirsRequest,
) *kmsg.DescribeLogDirsResponse {
	state := s.config.Cluster.Catalog()
	directory := kmsg.NewDescribeLogDirsResponseDir()
	directory.Dir = "/" + s.config.Cluster.Name()
	partitions := map[string][]kmsg.DescribeLogDirsResponseDirTopicPartition{}
	if logs := sender.selectLocalLogs(state, s.config.Cluster.NodeID(), request); len(logs) > 0 {
		for _, status := range sender.node.ReplicaStatuses(logs...) {
			topic, index := state.Log(status.Log).Partition()
			partitions[topic] = append(partitions[topic], kmsg.DescribeLogDirsResponseDirTopicPartition{
				Partition: int32(index), Size: int64(status.StoredBytes - min(status.MissingHistoryBytes, status.StoredBytes)),
			})
		}
	}
	for _, topic := range slices.Sorted(maps.Keys(partitions)) {
		directory.Topics = append(directory.Topics, kmsg.DescribeLogDirsResponseDirTopic{Topic: topic, Partitions: partitions[topic]})
	}
	return &kmsg.DescribeLogDirsResponse{Dirs: []kmsg.DescribeLogDirsResponseDir{directory}}
}

// selectLocalLogs returns the distinct logs of request that have a replica on localNode.
func (c *call) selectLocalLogs(state *catalog.State, localNode ids.NodeID, request *kmsg.DescribeLogDirsRequest) (selected []ids.LogID) {
	selectLog := func(log *catalog.Log) {
		if log != nil && log.ReplicaOn(localNode) != 0 && !catalog.IsInternalLog(log.Name) && c.caller.CheckAnyRight(log.Name) == nil {
			selected = append(selected, log.ID)
		}
	}
	if request.Topics == nil {
		for _, log := range state.LogsOn(localNode) {
			selectLog(log)
		}
	}
	for _, topic := range request.Topics {
		for _, index := range topic.Partitions {
			selectLog(state.FindPartition(topic.Topic, int(index)))
		}
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}
