package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestStaleNodeGivesAGroupLogAllItsReplicas(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		stale := c.ListOthers(c.FindLeader("_catalog"))[2]
		c.Isolate(stale)
		stale.SetFrozen(true)
		c.AddNode().Start()
		time.Sleep(5 * time.Second)
		c.Isolate(stale)
		stale.SetFrozen(false)
		time.AfterFunc(time.Second, c.Network.Heal)
		b := connectBroker(t, c, stale)
		retryChange(t, func() int16 {
			request := &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"}
			return b.call(request).(*kmsg.FindCoordinatorResponse).ErrorCode
		})
		response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 5, response.Logs[0].ReplicaCount)
	})
}

func TestCommitOfTheEarliestOffsetMovesTheCursorToTheStart(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		requireCode(t, nil, connectBroker(t, c, leader).produceBatch(newBatch("a", "b")).ErrorCode)
		committer := c.NewKafkaClient("consumer")
		requireCode(t, nil, commitOffset(t, committer, 1, -1))
		requireCode(t, nil, commitOffset(t, committer, -2, -1))
		response, err := leader.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: topicName, Name: "ledger"})
		require.NoError(t, err)
		require.Zero(t, response.Cursor.Offset)
	})
}
