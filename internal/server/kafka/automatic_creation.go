package kafka

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// automaticCreationTimeout limits how long the creations of one Metadata request delay the responses behind it.
const automaticCreationTimeout = 5 * time.Second

// createUnknownTopics creates those of topics that are definitely absent, if the node and request allow it. For each, it
// returns the error code that applies if the topic is still unknown.
func (s *Server) createUnknownTopics(
	ctx context.Context, sender *call, request *kmsg.MetadataRequest, topics []kmsg.MetadataResponseTopic,
) (errorCodes map[string]int16) {
	const firstOptionalVersion = 4
	if s.config.AutomaticPartitionCount == 0 || (request.Version >= firstOptionalVersion && !request.AllowAutoTopicCreation) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, automaticCreationTimeout)
	defer cancel()
	errorCodes = map[string]int16{}
	for _, topic := range topics {
		if topic.ErrorCode == kerr.UnknownTopicOrPartition.Code {
			err := s.createDefaultTopic(ctx, sender, *topic.Topic)
			s.logCreationRefusal(sender, *topic.Topic, err)
			errorCodes[*topic.Topic] = convertAutomaticCreationError(err)
		}
	}
	return errorCodes
}

func (s *Server) createDefaultTopic(ctx context.Context, sender *call, name string) error {
	state, err := s.fetchChangeBase(ctx, sender)
	if err != nil {
		return err
	}
	plan, err := s.planTopic(state, sender, &kmsg.CreateTopicsRequestTopic{
		Topic: name, NumPartitions: int32(s.config.AutomaticPartitionCount), ReplicationFactor: defaultCount,
	})
	if err != nil {
		return err
	}
	ctx, cancel := sender.beginChange(ctx)
	defer cancel()
	return s.createLogs(ctx, plan)
}

// convertAutomaticCreationError returns the code for a topic that is still unknown after a creation with the result err.
func convertAutomaticCreationError(err error) int16 {
	code := kerr.TypedErrorForCode(convertError(err))
	if code == nil || code.Retriable || errors.Is(code, kerr.TopicAlreadyExists) {
		return kerr.LeaderNotAvailable.Code // The client asks again.
	}
	return code.Code
}
