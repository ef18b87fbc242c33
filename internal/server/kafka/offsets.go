package kafka

import (
	"context"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

const (
	latestTimestamp, earliestTimestamp, maxTimestamp = -1, -2, -3
	// maxConcurrentCalls is the number of partitions of one request that wait for other nodes at a time.
	maxConcurrentCalls = 32
)

// callGroup runs up to maxConcurrentCalls functions at a time.
type callGroup struct{ group errgroup.Group }

func newCallGroup() *callGroup {
	calls := &callGroup{}
	calls.group.SetLimit(maxConcurrentCalls)
	return calls
}

func (g *callGroup) start(function func()) {
	g.group.Go(func() error {
		function()
		return nil
	})
}

func (g *callGroup) wait() { _ = g.group.Wait() }

// readOffsets returns the first and the end offset of log. It is linearizable.
func readOffsets(ctx context.Context, localNode *node.Node, log *catalog.Log) (node.ReadResult, error) {
	result, err := localNode.Read(ctx, node.ReadRequest{Log: log.ID, From: new(uint64(math.MaxUint64)), Linearizable: true})
	return raiseToFirstOffset(log, result), err
}

// raiseToFirstOffset moves the range of a log without any record from 0 to where its first record will be. A client that compares
// two answers would take the later move for a removal of records, and skip to the end.
func raiseToFirstOffset(log *catalog.Log, result node.ReadResult) node.ReadResult {
	result.FirstOffset = max(result.FirstOffset, log.FirstOffset)
	result.EndOffset = max(result.EndOffset, log.FirstOffset)
	return result
}

func (s *Server) listOffsets(
	ctx context.Context, sender *call, request *kmsg.ListOffsetsRequest,
) *kmsg.ListOffsetsResponse {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	state := s.config.Cluster.Catalog()
	response := kmsg.NewPtrListOffsetsResponse()
	calls := newCallGroup()
	for _, topic := range request.Topics {
		results := make([]kmsg.ListOffsetsResponseTopicPartition, len(topic.Partitions))
		for index, partition := range topic.Partitions {
			result := &results[index]
			result.Default()
			result.Partition = partition.Partition
			calls.start(func() {
				log, err := sender.findReadableLog(state, topic.Topic, partition.Partition,
					partition.CurrentLeaderEpoch)
				if err == nil {
					err = s.findOffset(ctx, sender.node, log, partition.Timestamp, result)
				}
				if err == nil {
					result.LeaderEpoch = epoch.EncodePresentHistory(log)
					err = s.confirmHistory(sender.node, log)
				}
				result.ErrorCode = convertReadError(err)
			})
		}
		answer := kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: results}
		response.Topics = append(response.Topics, answer)
	}
	calls.wait()
	return response
}

// findOffset leaves target unchanged if no record has timestamp or a later one.
func (s *Server) findOffset(ctx context.Context, localNode *node.Node, log *catalog.Log, timestamp int64,
	target *kmsg.ListOffsetsResponseTopicPartition,
) error {
	if timestamp >= 0 || timestamp == maxTimestamp {
		match, err := findRecordByTime(ctx, localNode, log.ID, timestamp)
		if match != nil && err == nil {
			target.Offset = int64(match.Offset)
			target.Timestamp = match.EventTime()
		}
		return s.escalateReadError(log, readKey{log: log.ID, start: timestamp, isTime: true}, err)
	}
	result, err := readOffsets(ctx, localNode, log)
	switch {
	case err != nil:
		return err
	case timestamp == earliestTimestamp:
		target.Offset = int64(result.FirstOffset)
	case timestamp == latestTimestamp:
		target.Offset = int64(result.EndOffset)
	default:
		return kerr.UnsupportedVersion
	}
	return nil
}

// findRecordByTime returns the first record with at least timestamp or, for maxTimestamp, with the highest one.
func findRecordByTime(ctx context.Context, localNode *node.Node, log ids.LogID, timestamp int64) (*record.Stored, error) {
	highest, err := localNode.FindEventTime(ctx, log, max(timestamp, 0))
	if timestamp != maxTimestamp {
		return highest, err
	}
	// This bisection takes at most 63 searches. No record had a timestamp above upperBound at some time during the call.
	for upperBound := int64(math.MaxInt64); err == nil && highest != nil && highest.EventTime() < upperBound; {
		middle := upperBound - (upperBound-highest.EventTime())/2
		var match *record.Stored
		match, err = localNode.FindEventTime(ctx, log, middle)
		if match != nil {
			highest = match
		} else {
			upperBound = middle - 1
		}
	}
	return highest, err
}
