package safety

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// startKafkaCall sends request, whose version is not flexible, on a new connection. It returns the wait for its response.
func startKafkaCall(t *testing.T, address string, request kmsg.Request) (waitForResponse func() kmsg.Response) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write(encodeKafkaRequest(request))
	require.NoError(t, err)
	return func() kmsg.Response {
		require.NoError(t, connection.SetDeadline(time.Now().Add(callTimeout)))
		var header struct{ SizeBytes, CorrelationID int32 }
		require.NoError(t, binary.Read(connection, binary.BigEndian, &header))
		body := make([]byte, header.SizeBytes-4)
		_, err := io.ReadFull(connection, body)
		require.NoError(t, err)
		response := request.ResponseKind()
		require.NoError(t, response.ReadFrom(body))
		return response
	}
}

// Virtual time cannot show this, because the timers of its frozen nodes keep running.
func TestKafkaChangesThatWaitedInAFrozenNodeHaveNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1, Kafka: true})
	node, address := cluster.Nodes[0], cluster.KafkaAddresses()[0]
	cluster.createLogs(node, nil, "deleted", "altered")
	startKafkaCall(t, address, &kmsg.FindCoordinatorRequest{CoordinatorKey: groupName})()
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	t.Cleanup(node.Kill)
	// The signal takes effect only once a thread of the process has been scheduled to handle it.
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := node.FetchHTTP(ctx, "/metrics")
		return err != nil
	}, callTimeout, time.Millisecond)
	waitForDeletion := startKafkaCall(t, address, &kmsg.DeleteTopicsRequest{TopicNames: []string{"deleted"}})
	waitForUpdate := startKafkaCall(t, address, &kmsg.IncrementalAlterConfigsRequest{
		Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "altered",
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("1000")}},
		}},
	})
	waitForGroupDeletion := startKafkaCall(t, address, &kmsg.DeleteGroupsRequest{Groups: []string{groupName}})
	time.Sleep(weirv1.KeepaliveTimeout + time.Second)
	require.NoError(t, node.Signal(syscall.SIGCONT))

	assert.Equal(t, kerr.RequestTimedOut.Code, waitForDeletion().(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
	assert.Equal(t, kerr.RequestTimedOut.Code, waitForUpdate().(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode)
	groupErr := kerr.ErrorForCode(waitForGroupDeletion().(*kmsg.DeleteGroupsResponse).Groups[0].ErrorCode)
	assert.True(t, kerr.IsRetriable(groupErr), "DeleteGroups: %v", groupErr)
	require.Zero(t, cluster.describeLog(node, "altered").Settings.GetRetentionMs())
	cluster.describeLog(node, "deleted")
}
