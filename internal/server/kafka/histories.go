package kafka

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

// confirmHistory fails unless what the local replica has just returned belongs to the last history in log.
func (s *Server) confirmHistory(localNode *node.Node, log *catalog.Log) error {
	current := s.config.Cluster.Catalog().Log(log.ID)
	if current == nil || current.ComputeRecoveryGeneration() != log.ComputeRecoveryGeneration() {
		return kerr.NotLeaderForPartition
	}
	if len(log.Recoveries) > 0 && localNode.FindReplicaID(log.ID) != current.ReplicaOn(s.config.Cluster.NodeID()) {
		return kerr.NotLeaderForPartition
	}
	return nil
}

// explainLostOffset replaces err if it refuses an offset that a forced recovery of log has lost. A consumer that checks
// for truncation never fetches from one, and any other would skip records after OFFSET_OUT_OF_RANGE.
func explainLostOffset(log *catalog.Log, offset uint64, err error) error {
	if convertError(err) != kerr.OffsetOutOfRange.Code || weirv1.ExtractError(err).GetFirstOffset() > offset {
		return err
	}
	if _, isLost := ids.FindLossOffset(log.ListRecoveryPoints(), offset); isLost {
		return kerr.PolicyViolation
	}
	return err
}

// findEpochOffsets answers a consumer's check for truncation. An epoch is valid up to the lowest offset of any later
// forced recovery, and otherwise up to the end of the log. No answer names a removed record.
func (s *Server) findEpochOffsets(
	ctx context.Context, sender *call, request *kmsg.OffsetForLeaderEpochRequest,
) *kmsg.OffsetForLeaderEpochResponse {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	state := s.config.Cluster.Catalog()
	response := kmsg.NewPtrOffsetForLeaderEpochResponse()
	calls := newCallGroup()
	for _, topic := range request.Topics {
		results := make([]kmsg.OffsetForLeaderEpochResponseTopicPartition, len(topic.Partitions))
		for index, partition := range topic.Partitions {
			result := &results[index]
			result.Default()
			result.Partition = partition.Partition
			calls.start(func() {
				log, err := sender.findReadableLog(state, topic.Topic, partition.Partition,
					partition.CurrentLeaderEpoch)
				if err == nil {
					result.LeaderEpoch = partition.LeaderEpoch
					result.EndOffset, err = s.findEpochEnd(ctx, sender.node, log, partition.LeaderEpoch)
				}
				result.ErrorCode = convertReadError(err)
			})
		}
		answer := kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic, Partitions: results}
		response.Topics = append(response.Topics, answer)
	}
	calls.wait()
	return response
}

func (s *Server) findEpochEnd(
	ctx context.Context, localNode *node.Node, log *catalog.Log, queried int32,
) (int64, error) {
	result, err := readOffsets(ctx, localNode, log)
	if err != nil {
		return -1, err
	}
	sharedOffset := ids.FindSharedOffset(log.ListRecoveryPoints(), epoch.FindGeneration(log, queried))
	endOffset := min(result.EndOffset, max(sharedOffset, log.FirstOffset))
	views, errs := localNode.CaptureViews([]node.LogRead{{Log: log.ID}}, 0)
	// A consumer truncates to the result. If a Fetch from there got OFFSET_OUT_OF_RANGE, it would skip to the end.
	if views[0].Gaps.Skip(log.ResolveStartOffset(endOffset)) < views[0].FirstOffset {
		endOffset = views[0].FirstOffset
	}
	return int64(endOffset), cmp.Or(errs[0], s.confirmHistory(localNode, log))
}

// findReadableLog returns the log of a partition that the sender may read in the history of clientEpoch.
func (c *call) findReadableLog(state *catalog.State, topic string, index, clientEpoch int32) (*catalog.Log, error) {
	id, err := c.findPartition(state, catalog.RightRead, topic, index)
	if err != nil {
		return nil, err
	}
	log := state.Log(id)
	return log, epoch.CheckLeader(log, clientEpoch)
}
