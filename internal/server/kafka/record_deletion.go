package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// highWatermarkOffset stands for the end of the partition.
const highWatermarkOffset = -1

// deleteRecords first turns each offset into one that names the same records however late the trim commits.
func (s *Server) deleteRecords(ctx context.Context, sender *call, request *kmsg.DeleteRecordsRequest) *kmsg.DeleteRecordsResponse {
	state, catalogErr := s.fetchChangeBase(ctx, sender)
	response := kmsg.NewPtrDeleteRecordsResponse()
	trims := map[*kmsg.DeleteRecordsResponseTopicPartition]*weirv1.TrimLogRequest{}
	calls := newCallGroup()
	for _, topic := range request.Topics {
		results := make([]kmsg.DeleteRecordsResponseTopicPartition, len(topic.Partitions))
		for index, partition := range topic.Partitions {
			result, trim := &results[index], &weirv1.TrimLogRequest{}
			result.Partition = partition.Partition
			trims[result] = trim
			calls.start(func() {
				firstOffset, err := uint64(0), catalogErr
				if err == nil {
					firstOffset, err = sender.planTrim(ctx, state, topic.Topic, partition, trim)
				}
				setDeletionResult(result, firstOffset, err)
			})
		}
		response.Topics = append(response.Topics, kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	calls.wait()
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	ctx, cancelTrims := context.WithDeadline(ctx, sender.age.arrivalTime.Add(sender.age.timeout))
	defer cancelTrims()
	isLate := sender.age.isLate()
	for result, trim := range trims {
		switch {
		case result.ErrorCode != 0 || trim.BeforeOffset <= uint64(result.LowWatermark):
		case isLate:
			setDeletionResult(result, 0, errLateChange)
		default:
			calls.start(func() {
				trimmed, err := s.admin.TrimLog(ctx, trim)
				s.logTrimRefusal(sender, err)
				setDeletionResult(result, trimmed.GetFirstOffset(), convertChangeError(err))
			})
		}
	}
	calls.wait()
	return response
}

// planTrim fills trim, and returns the partition's present first offset.
func (c *call) planTrim(
	ctx context.Context, state *catalog.State, topic string, partition kmsg.DeleteRecordsRequestTopicPartition, trim *weirv1.TrimLogRequest,
) (firstOffset uint64, err error) {
	id, err := c.findPartition(state, catalog.RightAdmin, topic, partition.Partition)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	offsets, err := readOffsets(ctx, c.node, state.Log(id))
	if err != nil {
		return 0, kerr.ErrorForCode(convertReadError(err))
	}
	trim.Name, trim.LogId, trim.BeforeOffset = state.Log(id).Name, uint64(id), uint64(partition.Offset)
	if partition.Offset == highWatermarkOffset {
		trim.BeforeOffset = offsets.EndOffset
	}
	if trim.BeforeOffset > offsets.EndOffset {
		return 0, kerr.OffsetOutOfRange
	}
	return offsets.FirstOffset, nil
}

func setDeletionResult(result *kmsg.DeleteRecordsResponseTopicPartition, firstOffset uint64, err error) {
	result.LowWatermark, result.ErrorCode = int64(firstOffset), convertError(err)
	if err != nil {
		result.LowWatermark = -1
	}
}

// logTrimRefusal logs the reason for a POLICY_VIOLATION, because the response has no field for it.
func (s *Server) logTrimRefusal(sender *call, err error) {
	if convertError(err) == kerr.PolicyViolation.Code {
		s.logRefusal(refusedRecordDeletion, sender, fmt.Errorf("delete records: %w", err))
	}
}
