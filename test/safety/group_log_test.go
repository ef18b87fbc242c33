package safety

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// findGroupLog returns the name of the log that stores the cluster's only group.
func (c *testCluster) findGroupLog() string {
	request := &weirv1.ListLogsRequest{Prefix: "_kafka-groups-"}
	response, err := c.dialAdminService(c.Nodes[0]).ListLogs(c.t.Context(), request)
	require.NoError(c.t, err)
	require.Len(c.t, response.Logs, 1)
	return response.Logs[0].Name
}

// startClusterWithOffset returns a cluster in which groupName has committed offset 1.
func startClusterWithOffset(t *testing.T) (*testCluster, *kgo.Client) {
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Kafka: true})
	cluster.createGroupTopic(1)()
	kafkaClient, err := kgo.NewClient(kgo.SeedBrokers(cluster.KafkaAddresses()...), kgo.AlwaysRetryEOF())
	require.NoError(t, err)
	t.Cleanup(kafkaClient.Close)
	require.NoError(t, sendCommit(t.Context(), kafkaClient, newCommitRequest(kafkaClient, &kgo.Record{})))
	return cluster, kafkaClient
}

func TestClientsCannotAppendToGroupLog(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithOffset(t)
	groupLog := cluster.findGroupLog()
	leader := cluster.FindNode(cluster.describeLog(cluster.Nodes[0], groupLog).Leader)
	_, err := cluster.appendValue(leader, groupLog, "value", callTimeout)
	require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ExtractError(err).GetCode())

	service := cluster.dialLogService(leader)
	routes, err := service.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{Logs: []string{groupLog}})
	require.NoError(t, err)
	stream, err := service.AppendStream(cluster.newAdminContext(callTimeout))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{
		{RequestId: 1, LogId: routes.Routes[0].LogId, Records: []*weirv1.Record{{Value: []byte("value")}}},
	}}))
	var response *weirv1.AppendStreamResponse
	for len(response.GetResults()) == 0 {
		response, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, response.Results[0].Error.GetCode())
}

func TestGroupLogIsTrimmedAndHoldsNoOffset(t *testing.T) {
	t.Parallel()
	cluster, kafkaClient := startClusterWithOffset(t)
	groupLog := cluster.findGroupLog()
	metadata := kmsg.ConsumerMemberMetadata{Topics: []string{groupTopic}, UserData: make([]byte, 900<<10)}
	_, _ = rand.Read(metadata.UserData)
	join := &kmsg.JoinGroupRequest{
		Group: groupName, SessionTimeoutMillis: int32(10 * callTimeout.Milliseconds()), ProtocolType: "consumer",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}
	heartbeat := &kmsg.HeartbeatRequest{Group: groupName}
	for range 10 {
		metadata.UserData[0]++ // Other metadata starts a generation, which is stored.
		join.Protocols[0].Metadata = metadata.AppendTo(nil)
		response, err := join.RequestWith(t.Context(), kafkaClient)
		require.NoError(t, err)
		require.NoError(t, kerr.ErrorForCode(response.ErrorCode))
		join.MemberID = response.MemberID
		heartbeat.MemberID = response.MemberID
		heartbeat.Generation = response.Generation
	}
	require.Positive(t, cluster.describeLog(cluster.Nodes[0], groupLog).FirstOffset)
	sendHeartbeat := func() error {
		response, err := heartbeat.RequestWith(t.Context(), kafkaClient)
		require.NoError(t, err)
		return kerr.ErrorForCode(response.ErrorCode)
	}

	for _, node := range cluster.Nodes {
		node.Kill()
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilReady(cluster.newAdminContext(callTimeout)))
	}
	require.NoError(t, sendHeartbeat())

	deletion := &weirv1.DeleteLogRequest{Name: groupLog}
	_, err := cluster.newClient().Admin().DeleteLog(cluster.newAdminContext(callTimeout), deletion)
	require.NoError(t, err)
	require.ErrorIs(t, sendHeartbeat(), kerr.UnknownMemberID)
	fetch := &kmsg.OffsetFetchRequest{
		Group: groupName, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: groupTopic, Partitions: []int32{0}}},
	}
	offsets, err := fetch.RequestWith(t.Context(), kafkaClient)
	require.NoError(t, err)
	require.EqualValues(t, 1, offsets.Topics[0].Partitions[0].Offset)
}
