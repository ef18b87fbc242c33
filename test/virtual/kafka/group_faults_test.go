package kafka

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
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

func TestGroupLogShrinksWithTheCluster(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{5: 3, 3: 1} {
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: nodeCount}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(expectedCount, topicName)
				committer := c.NewKafkaClient("consumer")
				requireCode(t, nil, commitOffset(t, committer, 0, -1))

				leaving := c.Nodes[nodeCount-1]
				_, err := c.Admin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: leaving.Name})
				require.NoError(t, err)
				c.WaitUntil("the node is removed", func(ctx context.Context) error {
					response, err := c.Admin().ListNodes(ctx, &weirv1.ListNodesRequest{})
					if len(response.GetNodes()) == nodeCount {
						return fmt.Errorf("nodes=%v", response.Nodes)
					}
					return err
				})
				response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{Prefix: "_kafka-groups-"})
				require.NoError(t, err)
				require.Len(t, response.Logs[0].Nodes, expectedCount)
				c.WaitUntilHealthy()
				requireCode(t, nil, commitOffset(t, committer, 0, -1))
			})
		})
	}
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

func TestCursorCallWithALogIDReachesNoLaterLog(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		routes, err := leader.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{Logs: []string{topicName}})
		require.NoError(t, err)
		formerID := routes.Routes[0].LogId
		requireCode(t, nil, connectBroker(t, c, leader).deleteTopic(topicName))
		c.CreateLogs(3, topicName)
		_, err = leader.Logs.ListCursors(t.Context(), &weirv1.ListCursorsRequest{Log: topicName, LogId: formerID})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, weirv1.ExtractError(err).GetCode())
		_, err = leader.Logs.DeleteCursor(t.Context(), &weirv1.DeleteCursorRequest{Log: topicName, Name: "ledger", LogId: formerID})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, weirv1.ExtractError(err).GetCode())
	})
}

// An unfinished deletion keeps a cursor whose revision has changed, so only an update may change it.
func TestCursorRevisionChangesOnlyWithAnUpdate(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		follower := c.ListOthers(leader)[0]
		fetchRevision := func() uint64 {
			response, err := follower.Logs.ListCursors(t.Context(), &weirv1.ListCursorsRequest{Log: topicName})
			require.NoError(t, err)
			return response.Cursors[0].GetRevision()
		}
		operator := c.NewClient("operator")
		require.NoError(t, operator.SetCursor(t.Context(), topicName, "ledger", 0))
		revision := fetchRevision()
		c.Isolate(leader)
		time.Sleep(5 * time.Second)
		require.Equal(t, revision, fetchRevision())
		c.Network.Heal()
		require.NoError(t, operator.SetCursor(t.Context(), topicName, "ledger", 0))
		require.NotEqual(t, revision, fetchRevision())
	})
}

func TestStaleNodeCallsNoTopicUnknown(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader("_catalog")
		stale := c.ListOthers(leader)[0]
		// An isolated node answers only a request for which it knows a leader.
		singles := []string{"x", "y", "z"}
		c.CreateLogs(1, singles...)
		localTopic := singles[slices.IndexFunc(singles, func(log string) bool { return c.FindLeader(log) == stale })]
		c.Isolate(stale)
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.createTopic("a", 1, 3))
		requireCode(t, kerr.LeaderNotAvailable, connectBroker(t, c, stale).getMetadata("a", localTopic).Topics[0].ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, b.getMetadata("b").Topics[0].ErrorCode)
	})
}
