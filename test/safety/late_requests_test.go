package safety

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/internal/sys/socket/sockettest"
)

// newDelayedClient returns a client whose connections to the leader of log pass through the returned Delayer.
func (c *testCluster) newDelayedClient(log string, options ...client.Option) (*client.Client, *sockettest.Delayer) {
	leader := c.FindNode(c.describeLog(c.Nodes[0], log).Leader)
	delayer := &sockettest.Delayer{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := socket.OS.Dial(ctx, address)
		if err != nil || address != leader.Address {
			return connection, err
		}
		return delayer.Wrap(connection), nil
	}
	options = append(options, client.WithDialer(dial), client.WithAppendTimeout(callTimeout))
	return c.newClient(options...), delayer
}

func TestDelayedCursorUpdateHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	other := cluster.newClient(client.WithAppendTimeout(callTimeout))
	_, err := other.Append(t.Context(), "payments", make([]client.Record, 10)...)
	require.NoError(t, err)

	for name, update := range map[string]func(*testing.T, *client.Client, string){
		"retried-update": func(t *testing.T, consumer *client.Client, name string) {
			for offset := range uint64(10) {
				require.NoError(t, consumer.SetCursor(t.Context(), "payments", name, offset+1))
			}
		},
		"retried-deletion": func(t *testing.T, consumer *client.Client, name string) {
			require.NoError(t, consumer.DeleteCursor(t.Context(), "payments", name))
			require.NoError(t, consumer.SetCursor(t.Context(), "payments", name, 10))
		},
		"timeout-before-another-client": func(t *testing.T, consumer *client.Client, name string) {
			ctx := cluster.newAdminContext(100 * time.Millisecond)
			require.ErrorIs(t, consumer.SetCursor(ctx, "payments", name, 1), client.ErrTimeout)
			require.NoError(t, other.SetCursor(t.Context(), "payments", name, 10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			consumer, delayer := cluster.newDelayedClient("payments")
			// The append connects the client to the leader.
			_, err := consumer.Append(t.Context(), "payments", client.Record{})
			require.NoError(t, err)
			require.NoError(t, consumer.SetCursor(t.Context(), "payments", name, 0))
			delayer.Start()
			update(t, consumer, name)
			delayer.Deliver()
			cursor, err := other.GetCursor(t.Context(), "payments", name)
			require.NoError(t, err)
			require.EqualValues(t, 10, cursor.Offset)
		})
	}
}

func TestDelayedKeyedAppendIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	const window = time.Second
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	for log, timeout := range map[string]time.Duration{"after-deadline": window / 2, "before-deadline": callTimeout} {
		t.Run(log, func(t *testing.T) {
			t.Parallel()
			cluster.createLogs(cluster.Nodes[0], &weirv1.LogSettings{
				IdempotencyWindowMs: uint64(window.Milliseconds()),
			}, log)
			publisher, delayer := cluster.newDelayedClient(log)
			_, err := publisher.Append(t.Context(), log, client.Record{Value: []byte("first")})
			require.NoError(t, err)

			delayer.Start()
			batch := client.Batch{Records: []client.Record{{Value: []byte("keyed")}}, IdempotencyKey: "order-17"}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			time.AfterFunc(window/4, cancel)
			_, err = publisher.AppendBatch(ctx, log, batch)
			require.ErrorIs(t, err, client.ErrTimeout)
			_, err = cluster.newClient(client.WithAppendTimeout(callTimeout)).AppendBatch(t.Context(), log, batch)
			require.NoError(t, err)
			time.Sleep(3 * window) // The log rounds the key's expiry up to seconds.
			delayer.Deliver()

			_, err = cluster.appendValue(cluster.Nodes[0], log, "last", callTimeout)
			require.NoError(t, err)
			require.Equal(t, []string{"first", "keyed", "last"}, cluster.readValues(cluster.Nodes[0], log))
		})
	}
}

func TestDelayedAdministrativeChangeHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	operator, delayer := cluster.newDelayedClient("payments")
	setRetention := func(caller *client.Client, retentionBytes uint64, timeout time.Duration) error {
		request := &weirv1.UpdateLogRequest{Name: "payments", RetentionBytes: &retentionBytes, Confirm: true}
		_, err := caller.Admin().UpdateLog(cluster.newAdminContext(timeout), request)
		return err
	}
	require.NoError(t, setRetention(operator, 1<<31, callTimeout))
	delayer.StartAt([]byte("payments"))
	require.Error(t, setRetention(operator, 1<<30, time.Second))
	require.NoError(t, setRetention(cluster.newClient(), 1<<40, callTimeout))
	delayer.Deliver()
	time.Sleep(time.Second)
	require.EqualValues(t, 1<<40, cluster.describeLog(cluster.Nodes[0], "payments").Settings.RetentionBytes)
}
