package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

// noOffset stands for an absent cursor in an OffsetFetch response.
const noOffset = -1

// earliestOffset is what KafkaJS commits for the first offset of a partition.
const earliestOffset = -2

// storedOffset is librdkafka's value for an offset that it has yet to fetch.
const storedOffset = -1000

// firstUnstableOffsetVersion is the version of OffsetFetch that introduced UNSTABLE_OFFSET_COMMIT.
const firstUnstableOffsetVersion = 7

// OffsetCommit sets the group's cursors.
func (s *Service) OffsetCommit(
	ctx context.Context, client Client, request *kmsg.OffsetCommitRequest,
) *kmsg.OffsetCommitResponse {
	var cursors, earliestCursors []*partitionCursor
	var topics []string
	for _, topic := range request.Topics {
		access := s.accessTopic(client, catalog.RightCursor, topic.Topic)
		if len(access.logs) > 0 {
			topics = append(topics, strings.Clone(topic.Topic))
		}
		for _, partition := range topic.Partitions {
			cursor := access.findCursor(partition.Partition)
			cursor.offset = new(uint64(partition.Offset))
			if cursor.err == nil {
				cursor.metadata, cursor.err = s.convertMetadata(partition.Metadata)
			}
			if cursor.err == nil && cursor.log.IsFormerOffset(*cursor.offset) {
				// Fetch continues such a consumer at offset 0. A refusal would fail its commits until the log has a record.
				*cursor.offset = 0
			} else if cursor.err == nil {
				*cursor.offset = cursor.log.ResolveStartOffset(*cursor.offset)
				// The log's leader checks the generation, so an outdated catalog lets no offset of a replaced history pass.
				cursor.recoveryGeneration, cursor.err = epoch.FindCommittedGeneration(cursor.log, *cursor.offset, partition.LeaderEpoch)
			}
			if partition.Offset == earliestOffset {
				earliestCursors = append(earliestCursors, cursor)
			} else if partition.Offset < 0 {
				cursor.offset = nil
			}
			cursors = append(cursors, cursor)
		}
	}
	s.timeouts.failCursorsIfQueued(client, cursors)
	s.fetchFirstOffsets(ctx, earliestCursors)
	id := newIdentity(request.MemberID, request.InstanceID, request.Generation)
	// No generation fences a commit from outside the group, such as a reset of its offsets.
	isDecided := id.generation >= 0
	checkCommit := func(g *group, freeBytes int) error {
		if err := g.checkCommit(id, time.Now()); err != nil {
			return err
		}
		if err := client.checkChangeDeadline(); err != nil && !isDecided {
			return err
		}
		isDecided = true
		if g.selectDeletions(topics) != nil {
			return errPendingDeletion
		}
		return g.addOffsetTopics(topics, freeBytes)
	}
	// The response has only the errors of the cursors.
	err := s.updateCursors(ctx, request.Group, cursors, func([]*partitionCursor) error {
		return s.accessGroup(client, catalog.RightCursor, request.Group, checkCommit)
	})
	if errors.Is(err, errPendingDeletion) {
		_ = s.finishDeletions(ctx, request.Group, topics) // The client's retry finds out.
	}
	response := &kmsg.OffsetCommitResponse{}
	for _, topic := range request.Topics {
		result := kmsg.OffsetCommitResponseTopic{Topic: topic.Topic}
		for index, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.OffsetCommitResponseTopicPartition{
				Partition: partition.Partition, ErrorCode: GetErrorCode(cursors[index].err),
			})
		}
		cursors = cursors[len(topic.Partitions):]
		response.Topics = append(response.Topics, result)
	}
	moveStoredOffsetToFront(response.Topics)
	return response
}

// convertMetadata returns a commit's metadata as a cursor stores it. Kafka too replaces invalid UTF-8. Below
// ids.ClusterVersion4 it is dropped, and not refused, because franz-go sends some by default.
func (s *Service) convertMetadata(metadata *string) (string, error) {
	if metadata == nil || s.config.Cluster.Catalog().ClusterVersion() < ids.ClusterVersion4 {
		return "", nil
	}
	text := strings.ToValidUTF8(*metadata, string(utf8.RuneError))
	if len(text) > sequencer.MaxCursorMetadataBytes {
		return "", kerr.OffsetMetadataTooLarge
	}
	return text, nil
}

// moveStoredOffsetToFront keeps a partition's timeout from being the first result of a partial commit. franz-go takes
// that for an error of the group, and repeats the same offsets instead of committing later ones.
func moveStoredOffsetToFront(topics []kmsg.OffsetCommitResponseTopic) {
	if len(topics) == 0 || len(topics[0].Partitions) == 0 ||
		topics[0].Partitions[0].ErrorCode != kerr.CoordinatorLoadInProgress.Code {
		return
	}
	for topicIndex, topic := range topics {
		for index, partition := range topic.Partitions {
			if partition.ErrorCode == 0 {
				topic.Partitions[0], topic.Partitions[index] = partition, topic.Partitions[0]
				topics[0], topics[topicIndex] = topic, topics[0]
				return
			}
		}
	}
}

// OffsetFetch reads the cursors of one group, so it serves the versions up to 7.
func (s *Service) OffsetFetch(
	ctx context.Context, client Client, request *kmsg.OffsetFetchRequest,
) *kmsg.OffsetFetchResponse {
	topics, listedTopics, groupErr := s.selectFetchedTopics(ctx, client, request)
	cursors := s.findCursors(client, catalog.RightRead, topics)
	var reservation metadataReservation
	defer reservation.release()
	if groupErr == nil {
		s.timeouts.failCursorsIfQueued(client, cursors)
		groupErr = s.fetchCursorsWithMetadata(ctx, request.Group, cursors, &reservation)
	}
	if groupErr == nil && slices.ContainsFunc(cursors, isUnknownPartition) {
		// "No offset" makes a consumer start at the end, so an outdated catalog must not cause that answer.
		groupErr = s.synchronizeCatalog(ctx)
		if groupErr == nil {
			cursors = s.findCursors(client, catalog.RightRead, topics)
			groupErr = s.fetchCursorsWithMetadata(ctx, request.Group, cursors, &reservation)
		}
	}
	if groupErr == nil && request.Topics != nil {
		groupErr = s.checkAbsentPartitions(topics, cursors, listedTopics)
	}
	if groupErr == nil {
		groupErr = s.adoptCursors(client, request.Group, topics, cursors, listedTopics)
	}
	if s.isRevoked(client) {
		groupErr = kerr.GroupAuthorizationFailed
	}
	response := &kmsg.OffsetFetchResponse{ErrorCode: GetErrorCode(groupErr)}
	for _, topic := range topics {
		result := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
		for index, partition := range topic.Partitions {
			fetched := describeCursor(partition, cursors[index], groupErr)
			if request.Topics != nil || fetched.Offset != noOffset {
				if client.MayBeLibrdkafka && request.Version >= firstUnstableOffsetVersion {
					markForRetry(&fetched)
				}
				result.Partitions = append(result.Partitions, fetched)
			}
		}
		cursors = cursors[len(topic.Partitions):]
		if len(result.Partitions) > 0 {
			response.Topics = append(response.Topics, result)
		}
	}
	return response
}

// errAbsentPartition makes a client repeat its request.
var errAbsentPartition = fmt.Errorf("the partition's log, which has the group's offset, may yet be restored: %w", kerr.CoordinatorLoadInProgress)

// checkAbsentPartitions fails if one of cursors is in a log that an undelete or a restore can bring back. A consumer would keep
// "no offset" until then, and skip to the end of that log.
func (s *Service) checkAbsentPartitions(topics []kmsg.OffsetFetchRequestTopic, cursors []*partitionCursor, listedTopics []string) error {
	hasBackup := s.config.Cluster.Catalog().ObjectStore != ""
	for _, topic := range topics {
		for index, partition := range topic.Partitions {
			if !isUnknownPartition(cursors[index]) || partition < 0 {
				continue
			}
			_, isListed := slices.BinarySearch(listedTopics, topic.Topic)
			if cursors[index].isWithoutLog || (isListed && hasBackup) {
				return errAbsentPartition
			}
		}
		cursors = cursors[len(topic.Partitions):]
	}
	return nil
}

// adoptCursors makes the group's listing and deletion cover the cursors of topics that exist outside listedTopics. Only the
// native API can have created them. It skips a topic in which client could not commit.
func (s *Service) adoptCursors(
	client Client, name string, topics []kmsg.OffsetFetchRequestTopic, cursors []*partitionCursor, listedTopics []string,
) error {
	var adopted []string
	for _, topic := range topics {
		_, isListed := slices.BinarySearch(listedTopics, topic.Topic)
		if !isListed && slices.ContainsFunc(cursors[:len(topic.Partitions)], hasOffset) &&
			s.hasTopicRight(client, catalog.RightCursor, topic.Topic) {
			adopted = append(adopted, strings.Clone(topic.Topic))
		}
		cursors = cursors[len(topic.Partitions):]
	}
	if len(adopted) == 0 {
		return nil
	}
	return s.updateGroup(name, func(g *group, freeBytes int) error {
		g.addFetchedTopics(adopted, freeBytes)
		return nil
	})
}

func hasOffset(cursor *partitionCursor) bool { return cursor.err == nil && cursor.offset != nil }

// markForRetry replaces the copy in fetched of a retriable error of the group. If its assignment has changed since the
// request, librdkafka abandons a partition after any error but UNSTABLE_OFFSET_COMMIT. It then continues from the
// offset in the response, so noOffset would make it apply auto.offset.reset. Sarama must get the original error:
// it reads only that of the partition, and would keep a former coordinator.
func markForRetry(fetched *kmsg.OffsetFetchResponseTopicPartition) {
	switch fetched.ErrorCode {
	case kerr.NotCoordinator.Code, kerr.CoordinatorLoadInProgress.Code, kerr.CoordinatorNotAvailable.Code:
		fetched.ErrorCode = kerr.UnstableOffsetCommit.Code
		fetched.Offset = storedOffset
	}
}

// CountOffsetPartitions returns the number of cursors that an OffsetFetch for all topics of the group reads.
func (s *Service) CountOffsetPartitions(client Client, name string) (count int) {
	// The OffsetFetch reports the error.
	_ = s.accessGroup(client, catalog.RightMonitor, name, func(g *group, _ int) error {
		for _, topic := range g.listCursorTopics() {
			count += s.config.Cluster.Catalog().CountPartitions(topic)
		}
		return nil
	})
	return count
}

// selectFetchedTopics returns the partitions that request asks for, once no deletion of their offsets is unfinished.
// listedTopics is the group's listCursorTopics.
func (s *Service) selectFetchedTopics(
	ctx context.Context, client Client, request *kmsg.OffsetFetchRequest,
) (_ []kmsg.OffsetFetchRequestTopic, listedTopics []string, err error) {
	var names []string
	for _, topic := range request.Topics {
		names = append(names, topic.Topic)
	}
	hasDeletion := false
	err = s.accessGroup(client, catalog.RightMonitor, request.Group, func(g *group, _ int) error {
		listedTopics = g.listCursorTopics()
		if request.Topics == nil {
			names = listedTopics
		}
		hasDeletion = g.selectDeletions(names) != nil
		return nil
	})
	if err == nil && hasDeletion {
		err = s.finishDeletions(ctx, request.Group, names)
	}
	if err != nil || request.Topics != nil {
		return request.Topics, listedTopics, err
	}
	if err := s.synchronizeCatalog(ctx); err != nil {
		return nil, nil, err
	}
	return s.listAllPartitions(names), listedTopics, nil
}

func (s *Service) synchronizeCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	_, err := s.config.Cluster.SyncCatalog(ctx)
	return err
}

func isUnknownPartition(cursor *partitionCursor) bool {
	return errors.Is(cursor.err, kerr.UnknownTopicOrPartition)
}

// describeCursor reports no offset and no error for a partition that does not exist, as Kafka does.
func describeCursor(partition int32, cursor *partitionCursor, groupErr error) kmsg.OffsetFetchResponseTopicPartition {
	err := groupErr
	if !isUnknownPartition(cursor) {
		err = cmp.Or(groupErr, cursor.err)
	}
	result := kmsg.OffsetFetchResponseTopicPartition{
		Partition: partition, Offset: noOffset, LeaderEpoch: epoch.Unknown, Metadata: new(""), ErrorCode: GetErrorCode(err),
	}
	if err == nil && cursor.offset != nil {
		// The start of a gap may be below the partition's earliest offset, which makes Sarama skip to the end.
		result.Offset = int64(max(*cursor.offset, cursor.gapEndOffset, cursor.log.FirstOffset))
		result.Metadata = &cursor.metadata
		result.LeaderEpoch = epoch.EncodeHistory(cursor.log, cursor.recoveryGeneration)
	}
	return result
}

func (s *Service) listAllPartitions(topicNames []string) (topics []kmsg.OffsetFetchRequestTopic) {
	for _, name := range topicNames {
		topic := kmsg.OffsetFetchRequestTopic{Topic: name}
		for partition := range s.config.ListPartitions(name) {
			topic.Partitions = append(topic.Partitions, int32(partition))
		}
		topics = append(topics, topic)
	}
	return topics
}

func (s *Service) findCursors(
	client Client, right catalog.Right, topics []kmsg.OffsetFetchRequestTopic,
) (cursors []*partitionCursor) {
	for _, topic := range topics {
		access := s.accessTopic(client, right, topic.Topic)
		for _, partition := range topic.Partitions {
			cursors = append(cursors, access.findCursor(partition))
		}
	}
	return cursors
}

// OffsetDelete deletes the group's cursors in topics to which no member subscribes.
func (s *Service) OffsetDelete(
	ctx context.Context, client Client, request *kmsg.OffsetDeleteRequest,
) *kmsg.OffsetDeleteResponse {
	catalogErr := s.synchronizeCatalog(ctx)
	topicCursors := make([][]*partitionCursor, len(request.Topics))
	for index, topic := range request.Topics {
		access := s.accessTopic(client, catalog.RightCursor, topic.Topic)
		for _, partition := range topic.Partitions {
			topicCursors[index] = append(topicCursors[index], access.findCursor(partition.Partition))
		}
	}
	decidedTopics, err := s.decideDeletion(ctx, client, request.Group, func(g *group) (map[string][]*partitionCursor, error) {
		if err := cmp.Or(client.checkChangeDeadline(), catalogErr); err != nil {
			return nil, err
		}
		if g.isDead() {
			return nil, kerr.GroupIDNotFound
		}
		if len(g.Members) > 0 && g.ProtocolType != consumerProtocolType {
			return nil, kerr.NonEmptyGroup
		}
		deleted := map[string][]*partitionCursor{}
		for index, topic := range request.Topics {
			isSubscribed := g.isSubscribed(topic.Topic)
			for _, cursor := range topicCursors[index] {
				if isSubscribed {
					cursor.err = kerr.GroupSubscribedToTopic
				} else if cursor.err == nil {
					deleted[topic.Topic] = append(deleted[topic.Topic], cursor)
				}
			}
		}
		return deleted, nil
	})
	if err == nil {
		err = s.finishDeletions(ctx, request.Group, decidedTopics)
	}
	response := &kmsg.OffsetDeleteResponse{ErrorCode: GetErrorCode(err)}
	if response.ErrorCode != 0 {
		return response
	}
	for topicIndex, topic := range request.Topics {
		result := kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic}
		for index, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.OffsetDeleteResponseTopicPartition{
				Partition: partition.Partition, ErrorCode: GetErrorCode(topicCursors[topicIndex][index].err),
			})
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}
