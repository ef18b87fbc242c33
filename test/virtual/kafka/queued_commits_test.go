package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/server/kafka/group"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestHeartbeatBehindCommitsWaitsForOnlyOneTimeout(t *testing.T) {
	const partitionCount, commitCount = 3, 20
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		bootstrap := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, bootstrap.createTopic(topicName, partitionCount, 1))
		found := bootstrap.call(&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: topicName})
		coordinator := c.FindNode(found.(*kmsg.FindCoordinatorResponse).Host)
		member := groupMember{broker: connectBroker(t, c, coordinator)}
		joined := member.joinGroup("range", time.Minute)
		member.id, member.generation = joined.MemberID, joined.Generation
		requireCode(t, nil, member.syncGroup())

		failed := c.ListOthers(coordinator)[0]
		topic := kmsg.OffsetCommitRequestTopic{Topic: topicName}
		expectedErrors := map[int32]error{}
		for index := range int32(partitionCount) {
			topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: index, LeaderEpoch: -1})
			if c.FindLeader(fmt.Sprint(topicName, "-", index)) == failed {
				expectedErrors[index] = kerr.CoordinatorLoadInProgress
			}
		}
		require.Len(t, expectedErrors, 1)
		failed.Kill()
		defer failed.Start()

		commit := &kmsg.OffsetCommitRequest{
			Version: 8, Group: topicName, MemberID: member.id, Generation: member.generation,
			Topics: []kmsg.OffsetCommitRequestTopic{topic},
		}
		heartbeat := &kmsg.HeartbeatRequest{Version: 3, Group: topicName, MemberID: member.id, Generation: member.generation}
		startTime := time.Now()
		for range commitCount {
			member.sendRequest(commit)
		}
		member.sendRequest(heartbeat)
		for range commitCount {
			response, err := member.receiveResponse(commit)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 2*group.StorageTimeout)
			for _, result := range response.(*kmsg.OffsetCommitResponse).Topics[0].Partitions {
				requireCode(t, expectedErrors[result.Partition], result.ErrorCode)
			}
		}
		response, err := member.receiveResponse(heartbeat)
		require.NoError(t, err)
		requireCode(t, nil, response.(*kmsg.HeartbeatResponse).ErrorCode)
	})
}
