package kafka

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/node/shard"
)

var kafkaErrors = map[weirv1.ErrorCode]*kerr.Error{
	// Clients retry both. librdkafka reports the first as "not persisted", and the second as "possibly persisted".
	weirv1.ErrorCode_ERROR_CODE_BUSY:    kerr.NotEnoughReplicas,
	weirv1.ErrorCode_ERROR_CODE_TIMEOUT: kerr.RequestTimedOut,

	weirv1.ErrorCode_ERROR_CODE_NOT_LEADER:          kerr.NotLeaderForPartition,
	weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE:         kerr.LeaderNotAvailable,
	weirv1.ErrorCode_ERROR_CODE_NOT_FOUND:           kerr.UnknownTopicOrPartition,
	weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS:      kerr.TopicAlreadyExists,
	weirv1.ErrorCode_ERROR_CODE_INVALID:             kerr.InvalidRequest,
	weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION: kerr.PolicyViolation,
	weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE: kerr.OffsetOutOfRange,
	weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP:        kerr.OutOfOrderSequenceNumber,
	weirv1.ErrorCode_ERROR_CODE_PRODUCER_FENCED:     kerr.InvalidProducerEpoch,
	weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED:    kerr.UnknownProducerID,
	weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:     kerr.SaslAuthenticationFailed,
	weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:   kerr.TopicAuthorizationFailed,
}

// convertError returns the Kafka error code for err, which is 0 for nil.
func convertError(err error) int16 {
	if err == nil {
		return 0
	}
	if kafkaError, isKafkaError := errors.AsType[*kerr.Error](err); isKafkaError {
		return kafkaError.Code
	}
	if _, isNotLeader := errors.AsType[*node.NotLeaderError](err); isNotLeader {
		return kerr.NotLeaderForPartition.Code
	}
	if errors.Is(err, shard.ErrPossibleDuplicate) {
		// After any of the errors that are specific to producers, a client would retry under new sequences.
		return kerr.UnknownServerError.Code
	}
	apiError, isAPIError := errors.AsType[*weirv1.Error](err)
	if !isAPIError {
		apiError = weirv1.ExtractError(cluster.ConvertError(err))
	}
	if kafkaError := kafkaErrors[apiError.GetCode()]; kafkaError != nil {
		return kafkaError.Code
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return kerr.RequestTimedOut.Code
	}
	return kerr.UnknownServerError.Code
}

// convertChangeError converts the error of an admin call that changes the catalog. After UNAVAILABLE, the proposal may
// still commit, and only REQUEST_TIMED_OUT tells a Kafka client so.
func convertChangeError(err error) error {
	if convertError(err) == kerr.LeaderNotAvailable.Code {
		return fmt.Errorf("%w: %w", err, kerr.RequestTimedOut)
	}
	return err
}

// describeError returns the message field for err, without the description that clients have for its code.
func describeError(err error) *string {
	if err == nil {
		return nil
	}
	message := err.Error()
	if kafkaError, isKafkaError := errors.AsType[*kerr.Error](err); isKafkaError {
		message = strings.TrimSuffix(strings.TrimSuffix(message, kafkaError.Error()), ": ")
	}
	if message == "" {
		return nil
	}
	// The message may quote a client's string, and the field's length is an int16.
	const maxMessageBytes = 512
	return new(strings.Clone(strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], "")))
}
