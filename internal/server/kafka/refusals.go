package kafka

// This file refuses the features of Kafka that weir lacks, each with an error that clients do not retry.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/time/rate"
)

// refusalKind selects the rate limit of a log line, so that one client's retries hide no other kind of refusal.
type refusalKind int

const (
	refusedTransaction refusalKind = iota
	refusedGroupProtocol
	refusedTopicCreation
	refusedConfig
	refusedRecordDeletion
	refusalKindCount
)

const refusalLogInterval = 10 * time.Second

var (
	errTransaction = fmt.Errorf("weir does not support transactions; remove transactional.id: %w", kerr.UnsupportedVersion)
	// errLibrdkafkaTransaction has one of the only two codes at which librdkafka stops looking for a transaction coordinator.
	errLibrdkafkaTransaction = fmt.Errorf("weir does not support transactions; remove transactional.id: %w",
		kerr.TransactionalIDAuthorizationFailed)
	errGroupProtocol = fmt.Errorf("weir supports only consumer groups with group.protocol=classic: %w", kerr.UnsupportedVersion)
	errACL           = fmt.Errorf("weir has no ACLs; its tokens have the rights: %w", kerr.SecurityDisabled)
)

type refusalLimits [refusalKindCount]rate.Sometimes

func (l *refusalLimits) setInterval(interval time.Duration) {
	for kind := range l {
		l[kind].Interval = interval
	}
}

// logRefusal tells the operator what a client may report only as an error code. It ignores a nil err.
func (s *Server) logRefusal(kind refusalKind, sender *call, err error) {
	if err == nil {
		return
	}
	reason := describeError(err)
	if reason == nil {
		reason = new(err.Error())
	}
	s.refusals[kind].Do(func() {
		s.config.Logger.Warn("refusing a Kafka request", "client", sender.clientAddress.String(),
			"client_id", fmt.Sprintf("%.256s", sender.clientID), "reason", *reason)
	})
}

// refuseCoordinator answers a FindCoordinator request of version for any keyType but that of consumer groups.
func (s *Server) refuseCoordinator(sender *call, version int16, keyType int8) error {
	const transactionKeyType, maxLibrdkafkaVersion = 1, 2
	if keyType != transactionKeyType {
		s.logRefusal(refusedGroupProtocol, sender, errGroupProtocol)
		return errGroupProtocol
	}
	s.logRefusal(refusedTransaction, sender, errTransaction)
	if sender.mayBeLibrdkafka && version <= maxLibrdkafkaVersion {
		return errLibrdkafkaTransaction
	}
	return errTransaction
}

// refuseGroupHeartbeat answers like a Kafka broker on which the protocol of KIP-848 is disabled. librdkafka would wait
// indefinitely for a broker that does not list the request.
func (s *Server) refuseGroupHeartbeat(
	_ context.Context, sender *call, _ *kmsg.ConsumerGroupHeartbeatRequest,
) *kmsg.ConsumerGroupHeartbeatResponse {
	s.logRefusal(refusedGroupProtocol, sender, errGroupProtocol)
	return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: convertError(errGroupProtocol), ErrorMessage: describeError(errGroupProtocol)}
}

// refuseACLs answers like a Kafka broker without an authorizer, which MirrorMaker tolerates.
func (s *Server) refuseACLs(context.Context, *call, *kmsg.DescribeACLsRequest) *kmsg.DescribeACLsResponse {
	return &kmsg.DescribeACLsResponse{ErrorCode: convertError(errACL), ErrorMessage: describeError(errACL)}
}

// logCreationRefusal omits the errors that are routine, or that a client retries.
func (s *Server) logCreationRefusal(sender *call, topic string, err error) {
	if code := kerr.TypedErrorForCode(convertError(err)); code != nil && !code.Retriable && !errors.Is(code, kerr.TopicAlreadyExists) {
		s.logRefusal(refusedTopicCreation, sender, fmt.Errorf("create topic %.256q: %w", topic, err))
	}
}
