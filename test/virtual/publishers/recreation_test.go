package publishers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// connectPublisher returns a client of the first node that does not know the ID of testLog.
func connectPublisher(t *testing.T, c *virtual.Cluster) *client.Client {
	addIdleClients(t, c)
	c.CreateLogs(3, "other")
	createKnownLog(t, c)
	publisher := newClientOf(c, c.Nodes[0], client.WithAppendTimeout(time.Minute))
	_, err := publisher.AppendBatch(t.Context(), "other", newKeyedBatch("connects"))
	require.NoError(t, err)
	return publisher
}

func recreateLog(t *testing.T, c *virtual.Cluster) {
	_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: testLog})
	require.NoError(t, err)
	createKnownLog(t, c)
}

// createKnownLog creates testLog with one record, from which every node learns how to reach its leader.
func createKnownLog(t *testing.T, c *virtual.Cluster) {
	c.CreateLogs(3, testLog)
	for _, node := range c.Nodes {
		_, err := newClientOnHost(c, "other-publisher", node).AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
	}
}

func TestDelayedAttemptByNameIsNotStoredInARecreatedLog(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		publisher := connectPublisher(t, c)
		c.Network.SetLink(publisherHost, c.Nodes[0].Name, network.Conditions{IsHolding: true})
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("deleted"))
		require.NoError(t, err)
		recreateLog(t, c)
		c.Network.Heal()
		time.Sleep(time.Second)
		require.Equal(t, []string{"first"}, listValues(t, c, testLog))
	})
}

func TestRetryByNameIsNotStoredInARecreatedLog(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		publisher := connectPublisher(t, c)
		c.Network.SetInterface(publisherHost, network.Conditions{}, network.Conditions{IsDropping: true})
		results := make(chan error, 1)
		publisher.AppendAsync(t.Context(), testLog, newKeyedBatch("deleted"), func(_ client.AppendResult, err error) { results <- err })
		time.Sleep(300 * time.Millisecond)
		c.Network.SetInterface(publisherHost, network.Conditions{IsDropping: true}, network.Conditions{IsDropping: true})
		require.Equal(t, []string{"first", "deleted"}, listValues(t, c, testLog))
		recreateLog(t, c)
		time.Sleep(15 * time.Second) // The connection ends, and its result is lost.
		c.Network.Heal()
		err := <-results
		require.Equal(t, []string{"first"}, listValues(t, c, testLog))
		require.ErrorIs(t, err, client.ErrTimeout)
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("next"))
		require.NoError(t, err)
	})
}
