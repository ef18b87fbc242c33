package virtual

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/sys/socket/sockettest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// delayPlainCall runs call on a connection to the leader of testLog until it times out. The returned Delayer holds its
// request.
func delayPlainCall(t *testing.T, c *Cluster, call func(context.Context, weirv1.LogServiceClient) error) *sockettest.Delayer {
	sockets := c.Network.StartProcess("plain")
	t.Cleanup(sockets.Exit)
	delayer := &sockettest.Delayer{}
	connection, err := grpc.NewClient("passthrough:///"+c.FindLeader(testLog).Settings.Address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			netConn, err := sockets.Dial(ctx, address)
			return delayer.Wrap(netConn), err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	service := weirv1.NewLogServiceClient(connection)
	_, err = service.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{})
	require.NoError(t, err)
	delayer.Start()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, call(ctx, service))
	return delayer
}

// countCopiesOfDelayedAppend delivers a keyed append without a send time once the window of its repeat has passed.
func countCopiesOfDelayedAppend(t *testing.T, c *Cluster, window time.Duration) int {
	_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
		Names: []string{testLog}, ReplicaCount: 1,
		Settings: &weirv1.LogSettings{IdempotencyWindowMs: uint64(window.Milliseconds())},
	})
	require.NoError(t, err)
	request := &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}, IdempotencyKey: "order-17"}
	delayer := delayPlainCall(t, c, func(ctx context.Context, service weirv1.LogServiceClient) error {
		_, err := service.Append(ctx, request)
		return err
	})
	_, err = c.Nodes[0].Logs.Append(t.Context(), request)
	require.NoError(t, err)
	time.Sleep(window + 2*time.Second)
	delayer.Deliver()
	page, err := c.Client.Read(t.Context(), testLog, client.Position{}, 0)
	require.NoError(t, err)
	return len(page.Records)
}

func TestPlainKeyedAppendIsNotStoredAfterTheDefaultWindow(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		require.Equal(t, 1, countCopiesOfDelayedAppend(t, c, replica.DefaultKeyWindow))
	})
}

func TestPlainKeyedAppendIsNotStoredAfterAShortWindow(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		count := countCopiesOfDelayedAppend(t, c, time.Second)
		require.NotZero(t, count)
		knownbug.ExpectFailure(t, "journal-10", func(t require.TestingT) { require.Equal(t, 1, count) })
	})
}

func TestDelayedPlainCursorUpdateHasNoEffect(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		_, err := c.Client.Append(t.Context(), testLog, make([]client.Record, 2)...)
		require.NoError(t, err)
		delayer := delayPlainCall(t, c, func(ctx context.Context, service weirv1.LogServiceClient) error {
			_, err := service.SetCursor(ctx, &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 1})
			return err
		})
		require.NoError(t, c.Client.SetCursor(t.Context(), testLog, "ledger", 2))
		delayer.Deliver()
		cursor, err := c.Client.GetCursor(t.Context(), testLog, "ledger")
		require.NoError(t, err)
		require.EqualValues(t, 2, cursor.Offset)
	})
}

func TestOnlyAFencedUpdateLowersACursor(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		_, err := c.Client.Append(t.Context(), testLog, make([]client.Record, 2)...)
		require.NoError(t, err)
		for _, node := range c.Nodes {
			setCursor := func(offset uint64, token *uint64) (*weirv1.SetCursorResponse, error) {
				return node.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: offset, FencingToken: token})
			}
			for range 2 {
				_, err = setCursor(2, nil)
				require.NoError(t, err)
			}
			_, err = setCursor(1, nil)
			require.ErrorContains(t, err, "needs a fencing_token", "node=%s", node.Name)
			_, err = weirv1.SendCursorUpdate(0, func(token *uint64) (*weirv1.SetCursorResponse, error) { return setCursor(1, token) })
			require.NoError(t, err)
		}
	})
}

func TestPlainUpdateLowersNoCursorThatIsBeingRaised(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		_, err := c.Client.Append(t.Context(), testLog, make([]client.Record, 2)...)
		require.NoError(t, err)
		node := c.Nodes[0]
		node.Disk.SetSpeed(disk.Speed{SyncLatency: 100 * time.Millisecond})
		raised := make(chan error)
		go func() {
			_, err := node.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 2})
			raised <- err
		}()
		time.Sleep(10 * time.Millisecond)
		_, err = node.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 1})
		require.NoError(t, <-raised)
		require.ErrorContains(t, err, "needs a fencing_token")
	})
}

func TestDelayedPlainCursorUpdateUndoesNoRewind(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		_, err := c.Client.Append(t.Context(), testLog, make([]client.Record, 2)...)
		require.NoError(t, err)
		delayer := delayPlainCall(t, c, func(ctx context.Context, service weirv1.LogServiceClient) error {
			_, err := service.SetCursor(ctx, &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 2})
			return err
		})
		require.NoError(t, c.Client.SetCursor(t.Context(), testLog, "ledger", 1))
		delayer.Deliver()
		cursor, err := c.Client.GetCursor(t.Context(), testLog, "ledger")
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "journal-10", func(t require.TestingT) { require.EqualValues(t, 1, cursor.Offset) })
	})
}
