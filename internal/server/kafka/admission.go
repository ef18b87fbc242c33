package kafka

// This file bounds the handlers whose memory depends on the catalog or on a group, and not on the size of the request.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"
)

const (
	// partitionBytes is about the memory that a handler needs for one partition of its response.
	partitionBytes = 512
	// configBytes is about the memory for the configurations of one topic.
	configBytes = 8 << 10
	// smallPartitionCount is the number of partitions that never wait, so that large requests cannot delay a failover.
	smallPartitionCount = 16
	// maxGroupListings bounds the ListGroups, DescribeGroups and DeleteGroups requests in progress, each.
	maxGroupListings = 4
)

// admissionQueue admits handlers in order of arrival.
type admissionQueue struct {
	capacity int64
	free     *semaphore.Weighted
}

func newAdmissionQueue(capacity int64) admissionQueue {
	return admissionQueue{capacity: capacity, free: semaphore.NewWeighted(capacity)}
}

// acquire lets a weight above the capacity run alone.
func (q admissionQueue) acquire(ctx context.Context, weight int) (release func(), err error) {
	if weight <= 0 {
		return func() {}, nil
	}
	acquired := min(int64(weight), q.capacity)
	return func() { q.free.Release(acquired) }, q.free.Acquire(ctx, acquired)
}

// admissionQueues has a queue for each kind of request, so that those that wait for a failed node delay no other kind.
type admissionQueues struct {
	// The weight in these is a number of partitions.
	namedTopics, allTopics, allOffsets admissionQueue
	// The weight in cursorMetadata is a number of bytes. A handler acquires it last, once it has measured them.
	cursorMetadata admissionQueue
	groupListings  map[kmsg.Key]admissionQueue
}

func newAdmissionQueues(bufferBytes int64) admissionQueues {
	partitionCount := bufferBytes / 2 / partitionBytes
	return admissionQueues{
		namedTopics:    newAdmissionQueue(partitionCount),
		allTopics:      newAdmissionQueue(partitionCount),
		allOffsets:     newAdmissionQueue(partitionCount),
		cursorMetadata: newAdmissionQueue(bufferBytes / 2),
		groupListings: map[kmsg.Key]admissionQueue{
			kmsg.ListGroups:     newAdmissionQueue(maxGroupListings),
			kmsg.DescribeGroups: newAdmissionQueue(maxGroupListings),
			kmsg.DeleteGroups:   newAdmissionQueue(maxGroupListings),
		},
	}
}

// admitHandler waits until the handler of request may run. Unless it fails, the caller calls release after that.
func (s *Server) admitHandler(ctx context.Context, sender *call, request kmsg.Request) (release func(), err error) {
	if queue, isListing := s.admission.groupListings[kmsg.Key(request.Key())]; isListing {
		return queue.acquire(ctx, 1)
	}
	queue, partitionCount := s.countUnnamedPartitions(sender, request)
	return queue.acquire(ctx, partitionCount-smallPartitionCount)
}

// countUnnamedPartitions estimates the partitions of the response for which decodeRequest has reserved nothing.
func (s *Server) countUnnamedPartitions(sender *call, request kmsg.Request) (queue admissionQueue, count int) {
	switch request := request.(type) {
	case *kmsg.MetadataRequest:
		state := s.config.Cluster.Catalog()
		if listsAllTopics(request) {
			return s.admission.allTopics, len(state.Logs())
		}
		for _, topic := range request.Topics {
			if name, err := sender.resolveTopicName(state, topic.Topic, topic.TopicID); err == nil {
				count += max(state.CountPartitions(name)-1, 0)
			}
		}
		return s.admission.namedTopics, count
	case *kmsg.DescribeConfigsRequest:
		return s.admission.namedTopics, len(request.Resources) * configBytes / partitionBytes
	case *kmsg.DescribeLogDirsRequest:
		if request.Topics == nil {
			return s.admission.allTopics, s.config.Cluster.Catalog().CountReplicasOn(s.config.Cluster.NodeID())
		}
	case *kmsg.OffsetFetchRequest:
		if request.Topics == nil {
			return s.admission.allOffsets, s.groups.CountOffsetPartitions(sender.describeGroupClient(), request.Group)
		}
	}
	return admissionQueue{}, 0
}
