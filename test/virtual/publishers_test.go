package virtual

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// publisherSet has several clients of one log whose commits take 8 ms, and observes their sockets.
type publisherSet struct {
	t       *testing.T
	clients []*client.Client
	// writeTimes has a key for each period of 4 ms in which a client wrote.
	writeTimes sync.Map
	// prefaceCount counts the HTTP/2 connections, including those in tunnels.
	prefaceCount atomic.Int64
}

type publisherSocket struct {
	net.Conn
	publishers *publisherSet
}

func (s publisherSocket) Write(data []byte) (int, error) {
	s.publishers.writeTimes.Store(time.Now().UnixMilli()/4, nil)
	s.publishers.prefaceCount.Add(int64(bytes.Count(data, []byte("PRI * HTTP/2.0"))))
	return s.Conn.Write(data)
}

func startPublishers(t *testing.T, c *Cluster) *publisherSet {
	c.Network.SetLinks(ListNames(c.Nodes...), ListNames(c.Nodes...), network.Conditions{Delay: 4 * time.Millisecond})
	publishers := &publisherSet{t: t}
	process := c.Network.StartProcess("publisher")
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := process.Dial(ctx, address)
		return publisherSocket{Conn: connection, publishers: publishers}, err
	}
	for range 10 {
		publisher := c.NewClient("publisher", client.WithDialer(dial))
		_, err := publisher.Append(t.Context(), "payments", client.Record{})
		require.NoError(t, err)
		publishers.clients = append(publishers.clients, publisher)
	}
	return publishers
}

// offerLoad offers rate appends in one second, and returns the number of periods of 4 ms that had a write.
func (p *publisherSet) offerLoad(rate int) (periodCount int) {
	p.writeTimes.Clear()
	var appends sync.WaitGroup
	for index := range rate {
		appends.Go(func() {
			_, err := p.clients[index%len(p.clients)].Append(p.t.Context(), "payments", client.Record{})
			assert.NoError(p.t, err)
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	appends.Wait()
	for range p.writeTimes.Range {
		periodCount++
	}
	return periodCount
}

func setThreadCount(c *Cluster, threadCount int) {
	for _, node := range c.Nodes {
		node.Stop()
		node.ThreadCount = threadCount
		node.Start()
	}
	c.WaitUntilHealthy()
}

// A node with busyThreadCount threads is busy at busyRate.
const idleRate, busyRate, busyThreadCount = 250, 7000, 2

func TestPublishersSendTogetherOnlyWhileTheNodeIsBusy(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		setThreadCount(c, busyThreadCount)
		c.CreateLogs(3, "payments")
		publishers := startPublishers(t, c)
		require.GreaterOrEqual(t, publishers.offerLoad(idleRate), 240)
		require.Less(t, publishers.offerLoad(busyRate), 220)
		publishers.offerLoad(idleRate)
		require.GreaterOrEqual(t, publishers.offerLoad(idleRate), 240)
	})
}

func TestShortStallOfABusyNodeCausesNoTrialOfOtherPaths(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		setThreadCount(c, busyThreadCount)
		c.CreateLogs(3, "payments")
		publishers := startPublishers(t, c)
		leader := c.FindLeader("payments")
		go func() {
			time.Sleep(600 * time.Millisecond)
			c.Network.SetLink(leader.Name, "publisher", network.Conditions{IsHolding: true})
			time.Sleep(350 * time.Millisecond)
			c.Network.SetLink(leader.Name, "publisher", network.Conditions{})
		}()
		publishers.offerLoad(busyRate)
		require.EqualValues(t, len(publishers.clients)*len(c.Nodes), publishers.prefaceCount.Load())
	})
}

func TestClientWhoseConnectionsAreAllSlowTriesNoOtherPath(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, "payments")
		c.Network.SetInterface("publisher", network.Conditions{Delay: 40 * time.Millisecond}, network.Conditions{})
		c.Network.SetLink("publisher", c.FindLeader("payments").Name, network.Conditions{Delay: 60 * time.Millisecond})
		publishers := startPublishers(t, c)
		require.EqualValues(t, len(publishers.clients)*len(c.Nodes), publishers.prefaceCount.Load())
	})
}

func TestPublishersOfNodesWithManyClientsKeepTheirConnectionsAndStillFailOver(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		setThreadCount(c, 1)
		c.CreateLogs(3, "payments")
		addIdleStreams(t, c)
		publishers := startPublishers(t, c)
		c.Network.SetInterface("publisher", network.Conditions{}, network.Conditions{IsHolding: true})
		time.AfterFunc(900*time.Millisecond, c.Network.Heal)
		publishers.offerLoad(idleRate)
		require.LessOrEqual(t, publishers.prefaceCount.Load(), int64(2*len(publishers.clients)), "an entry node and a standby")

		for range 12 {
			publishers.offerLoad(20)
		}
		status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.InDelta(t, 20, status.GetAppends().GetAcknowledgedPerSecond(), 4)

		c.Network.SetLink("publisher", c.FindLeader("payments").Name, network.Conditions{IsDropping: true})
		publishers.offerLoad(idleRate)
		c.Network.Heal()
		leader := c.FindLeader("payments")
		leader.SetFrozen(true)
		publishers.offerLoad(idleRate)
		leader.SetFrozen(false)
		c.WaitUntilHealthy()
		c.FindLeader("payments").Kill()
		publishers.offerLoad(idleRate)
	})
}

// addIdleStreams gives each node of one thread many clients.
func addIdleStreams(t *testing.T, c *Cluster) {
	for _, node := range c.Nodes {
		ctx := metadata.AppendToOutgoingContext(t.Context(), weirv1.StreamVersionHeader, "2")
		for range 200 {
			_, err := node.Logs.AppendStream(ctx)
			require.NoError(t, err)
		}
	}
}

func TestDirectPublishersKeepTheirConnectionsToNodesWithManyClients(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		setThreadCount(c, 1)
		c.CreateLogs(3, "payments")
		publishers := startPublishers(t, c)
		addIdleStreams(t, c)
		time.Sleep(100 * time.Millisecond)
		for _, publisher := range publishers.clients {
			_, err := publisher.Append(t.Context(), "payments", client.Record{})
			require.NoError(t, err)
		}
		c.Network.SetInterface("publisher", network.Conditions{}, network.Conditions{IsHolding: true})
		time.AfterFunc(900*time.Millisecond, c.Network.Heal)
		publishers.offerLoad(idleRate)
		require.EqualValues(t, len(publishers.clients)*len(c.Nodes), publishers.prefaceCount.Load())
	})
}
