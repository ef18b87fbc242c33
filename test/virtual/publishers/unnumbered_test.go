package publishers

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestRetryStoresNoCopyIfTheWindowIsShorterThanTheTimeout(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, time.Second)
		addIdleClients(t, c)
		publisher := c.NewClient(publisherHost, client.WithAppendTimeout(time.Minute))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		// The append is stored, and its result is lost until its key has expired.
		c.Network.SetInterface(publisherHost, network.Conditions{}, network.Conditions{IsDropping: true})
		time.AfterFunc(300*time.Millisecond, func() {
			c.Network.SetInterface(publisherHost, network.Conditions{IsDropping: true}, network.Conditions{IsDropping: true})
		})
		time.AfterFunc(5*time.Second, c.Network.Heal)
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("second"))
		require.NoError(t, err)
		require.Equal(t, []string{"first", "second"}, listValues(t, c, testLog))
	})
}

// The first append is held on its way to the entry node, and the client sends the second through the standby.
func TestCancelledAppendIsNotStoredAfterItsSuccessor(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, time.Minute)
		c.CreateLogs(3, "other")
		addIdleClients(t, c)
		entry := c.Nodes[0]
		publisher := newClientOf(c, entry)
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		c.Network.SetLink(publisherHost, entry.Name, network.Conditions{IsHolding: true})
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Millisecond, cancel)
		_, err = publisher.AppendBatch(ctx, testLog, newKeyedBatch("cancelled"))
		require.ErrorIs(t, err, client.ErrTimeout)
		_, err = publisher.AppendBatch(t.Context(), "other", newKeyedBatch("moves the client"))
		require.NoError(t, err)

		time.AfterFunc(300*time.Millisecond, c.Network.Heal)
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("last"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, []string{"first", "cancelled", "last"}, listValues(t, c, testLog))
	})
}

func TestCancellationDoesNotDelayTheNextAppend(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		_, err := c.Client.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Microsecond, cancel)
		_, err = c.Client.AppendBatch(ctx, testLog, newKeyedBatch("cancelled"))
		require.ErrorIs(t, err, client.ErrTimeout)
		startTime := time.Now()
		_, err = c.Client.AppendBatch(t.Context(), testLog, newKeyedBatch("last"))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}
