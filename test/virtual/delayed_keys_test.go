package virtual

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/socket/sockettest"
)

const delayedKey = "order-17"

func setKeyWindow(t *testing.T, c *Cluster, window time.Duration) {
	request := &weirv1.UpdateLogRequest{Name: testLog, IdempotencyWindowMs: new(uint64(window.Milliseconds()))}
	_, err := c.Admin().UpdateLog(t.Context(), request)
	require.NoError(t, err)
}

// expireKeyAndRaiseWindow stores delayedKey with a window of a second, and raises the window after its expiry.
func expireKeyAndRaiseWindow(t *testing.T, c *Cluster) {
	setKeyWindow(t, c, time.Second)
	_, err := c.Client.AppendBatch(t.Context(), testLog, client.Batch{Records: []client.Record{{}}, IdempotencyKey: delayedKey})
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	setKeyWindow(t, c, time.Hour)
}

func requireRecordCount(t *testing.T, c *Cluster, expectedCount int) {
	page, err := c.Client.Read(t.Context(), testLog, client.Position{}, 0)
	require.NoError(t, err)
	require.Len(t, page.Records, expectedCount)
}

func TestKeyedAppendThatIsDelayedAcrossARaiseIsNotStoredAgain(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		sockets := c.Network.StartProcess("delayed")
		t.Cleanup(sockets.Exit)
		delayer := &sockettest.Delayer{}
		publisher := c.NewClient("publisher", client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := sockets.Dial(ctx, address)
			return delayer.Wrap(connection), err
		}), client.WithAppendTimeout(time.Minute))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)

		delayer.Start()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(250*time.Millisecond, cancel)
		_, err = publisher.AppendBatch(ctx, testLog, client.Batch{Records: []client.Record{{}}, IdempotencyKey: delayedKey})
		require.ErrorIs(t, err, client.ErrTimeout)
		expireKeyAndRaiseWindow(t, c)
		delayer.Deliver()
		requireRecordCount(t, c, 2)
	})
}

func TestUnaryKeyedAppendIsRefusedOnlyIfItWasSentBeforeARaise(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		createRequest := func(node *Node, key string) *weirv1.AppendRequest {
			routes, err := node.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{})
			require.NoError(t, err)
			return &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}, IdempotencyKey: key, SendTime: routes.NodeTime}
		}
		sendRequest := func(node *Node, request *weirv1.AppendRequest) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			_, err := node.Logs.Append(ctx, request)
			return err
		}
		delayed := map[*Node]*weirv1.AppendRequest{}
		for _, node := range c.Nodes {
			delayed[node] = createRequest(node, delayedKey)
		}
		requireRefusals := func() {
			for _, node := range c.Nodes {
				err := sendRequest(node, delayed[node])
				require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode(), "node=%s err=%v", node.Name, err)
			}
		}
		expireKeyAndRaiseWindow(t, c)
		requireRefusals()

		// The new replica has never had the former window.
		source := c.FindLeader(testLog)
		target := c.ListOthers(source)[0]
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: testLog, FromNode: source.Name, ToNode: target.Name})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		require.Equal(t, target.Name, c.FindLeader(testLog).Name)
		requireRefusals()

		for _, node := range c.Nodes {
			request := createRequest(node, node.Name)
			time.Sleep(5 * time.Second)
			require.NoError(t, sendRequest(node, request))
		}
		requireRecordCount(t, c, 1+len(c.Nodes))
	})
}

func TestDelayedKeyedAppendIsRefusedByALeaderThatHasJustStarted(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		forwarder := c.ListOthers(leader)[0]
		routes, err := forwarder.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{})
		require.NoError(t, err)
		expireKeyAndRaiseWindow(t, c)
		leader.Kill()
		leader.Start()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}, IdempotencyKey: delayedKey, SendTime: routes.NodeTime}
		_, err = forwarder.Logs.Append(ctx, request)
		require.Error(t, err)
		requireRecordCount(t, c, 1)
	})
}

// appendWithSendTime sends an append with delayedKey to node, and returns its error code and duration.
func appendWithSendTime(t *testing.T, node *Node, sendTime *weirv1.NodeTime) (weirv1.ErrorCode, time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	startTime := time.Now()
	_, err := node.Logs.Append(ctx,
		&weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}, IdempotencyKey: delayedKey, SendTime: sendTime})
	return weirv1.ExtractError(err).GetCode(), time.Since(startTime)
}

func fetchNodeTime(t *testing.T, node *Node) *weirv1.NodeTime {
	routes, err := node.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{})
	require.NoError(t, err)
	return routes.NodeTime
}

func TestRetriesOfAForwarderKeepTheSendTimeOfAKeyedAppend(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		forwarder := c.ListOthers(leader)[0]
		sendTime := fetchNodeTime(t, forwarder)
		expireKeyAndRaiseWindow(t, c)
		leader.SetFrozen(true)
		time.AfterFunc(10*time.Second, func() { leader.SetFrozen(false) })

		code, _ := appendWithSendTime(t, forwarder, sendTime)
		require.Contains(t, []weirv1.ErrorCode{weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ErrorCode_ERROR_CODE_TIMEOUT}, code)
		requireRecordCount(t, c, 1)
	})
}

func TestKeyedAppendFromBeforeALongElectionEndsWithThatElection(t *testing.T) {
	Run(t, Options{NodeCount: 3}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		leader := c.FindLeader(testLog)
		followers := c.ListOthers(leader)
		forwarder, outdated := followers[0], followers[1]
		// Only the forwarder can win the election. Its append also gives it a reading of the leader's clock.
		outdated.Kill()
		_, err := forwarder.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
		require.NoError(t, err)
		sendTime := fetchNodeTime(t, forwarder)
		leader.SetFrozen(true)
		time.AfterFunc(1500*time.Millisecond, outdated.Start)

		_, duration := appendWithSendTime(t, forwarder, sendTime)
		require.Less(t, duration, 10*time.Second)
		code, _ := appendWithSendTime(t, forwarder, fetchNodeTime(t, forwarder))
		require.Zero(t, code, "a repeat with a new send time must succeed")
		leader.SetFrozen(false)
		requireRecordCount(t, c, 2)
	})
}
