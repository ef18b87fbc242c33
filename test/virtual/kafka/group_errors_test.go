package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// groupMember sends requests to the coordinator of the group that has the topic's name.
type groupMember struct {
	broker
	id         string
	generation int32
}

func (m groupMember) joinGroup(protocol string, sessionTimeout time.Duration) *kmsg.JoinGroupResponse {
	subscription := kmsg.ConsumerMemberMetadata{Topics: []string{topicName}}
	return m.call(&kmsg.JoinGroupRequest{
		Version: 3, Group: topicName, MemberID: m.id, ProtocolType: "consumer",
		SessionTimeoutMillis: int32(sessionTimeout.Milliseconds()), RebalanceTimeoutMillis: 10_000,
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: protocol, Metadata: subscription.AppendTo(nil)}},
	}).(*kmsg.JoinGroupResponse)
}

func (m groupMember) syncGroup() int16 {
	request := &kmsg.SyncGroupRequest{Version: 3, Group: topicName, MemberID: m.id, Generation: m.generation}
	return m.call(request).(*kmsg.SyncGroupResponse).ErrorCode
}

func (m groupMember) sendHeartbeat() int16 {
	request := &kmsg.HeartbeatRequest{Version: 3, Group: topicName, MemberID: m.id, Generation: m.generation}
	return m.call(request).(*kmsg.HeartbeatResponse).ErrorCode
}

func (m groupMember) leaveGroup() int16 {
	request := &kmsg.LeaveGroupRequest{Version: 2, Group: topicName, MemberID: m.id}
	return m.call(request).(*kmsg.LeaveGroupResponse).ErrorCode
}

func (m groupMember) commitOffset(topic string) int16 {
	partition := kmsg.NewOffsetCommitRequestTopicPartition()
	request := &kmsg.OffsetCommitRequest{
		Version: 8, Group: topicName, MemberID: m.id, Generation: m.generation,
		Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{partition}},
		},
	}
	return m.call(request).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

func (m groupMember) deleteGroup() int16 {
	request := &kmsg.DeleteGroupsRequest{Version: 2, Groups: []string{topicName}}
	return m.call(request).(*kmsg.DeleteGroupsResponse).Groups[0].ErrorCode
}

// The expectations are the answers of Apache Kafka 4.1.
func TestGroupErrors(t *testing.T) {
	runWithCoordinator(t, func(t *testing.T, b broker) {
		outsider := groupMember{broker: b, generation: -1}
		unknown := groupMember{broker: b, id: "unknown", generation: 1}
		requireCode(t, kerr.GroupIDNotFound, outsider.deleteGroup())
		requireCode(t, kerr.UnknownMemberID, unknown.sendHeartbeat())
		requireCode(t, kerr.UnknownMemberID, unknown.joinGroup("range", time.Minute).ErrorCode)
		requireCode(t, kerr.InvalidSessionTimeout, outsider.joinGroup("range", time.Millisecond).ErrorCode)

		joined := outsider.joinGroup("range", time.Minute)
		require.Equal(t, joined.MemberID, joined.LeaderID)
		member := groupMember{broker: b, id: joined.MemberID, generation: joined.Generation}
		requireCode(t, kerr.RebalanceInProgress, member.commitOffset(topicName))
		requireCode(t, nil, member.sendHeartbeat())
		requireCode(t, nil, member.syncGroup())
		requireCode(t, nil, member.commitOffset(topicName))
		requireCode(t, kerr.UnknownTopicOrPartition, member.commitOffset("absent"))
		requireCode(t, kerr.InconsistentGroupProtocol, outsider.joinGroup("other", time.Minute).ErrorCode)
		requireCode(t, kerr.UnknownMemberID, outsider.commitOffset(topicName))
		requireCode(t, kerr.NonEmptyGroup, outsider.deleteGroup())

		stale := groupMember{broker: b, id: member.id, generation: member.generation - 1}
		for sender, expected := range map[groupMember]error{stale: kerr.IllegalGeneration, unknown: kerr.UnknownMemberID} {
			requireCode(t, expected, sender.sendHeartbeat())
			requireCode(t, expected, sender.syncGroup())
			requireCode(t, expected, sender.commitOffset(topicName))
		}

		requireCode(t, nil, member.leaveGroup())
		requireCode(t, kerr.UnknownMemberID, member.leaveGroup())
		requireCode(t, kerr.UnknownMemberID, member.commitOffset(topicName))
		requireCode(t, nil, outsider.commitOffset(topicName))
		requireCode(t, nil, outsider.deleteGroup())
	})
}
