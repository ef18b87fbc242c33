package paths

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	forwardingTimeout = 2 * time.Second
	// concurrentAppendCount is enough for the forwarding node to open a stream.
	concurrentAppendCount = 8
	testCursor            = "ledger"
)

func appendThrough(ctx context.Context, node *virtual.Node) error {
	ctx, cancel := context.WithTimeout(ctx, forwardingTimeout)
	defer cancel()
	_, err := node.Logs.Append(ctx, &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
	return err
}

func setCursorThrough(ctx context.Context, node *virtual.Node, offset uint64) error {
	ctx, cancel := context.WithTimeout(ctx, forwardingTimeout)
	defer cancel()
	_, err := node.Logs.SetCursor(ctx, &weirv1.SetCursorRequest{Log: testLog, Name: testCursor, Offset: offset})
	return err
}

// startAppends starts concurrentAppendCount goroutines, each of which appends roundCount records through node.
func startAppends(ctx context.Context, node *virtual.Node, roundCount int) *errgroup.Group {
	var group errgroup.Group
	for range concurrentAppendCount {
		group.Go(func() (err error) {
			for round := 0; round < roundCount && err == nil; round++ {
				err = appendThrough(ctx, node)
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	return &group
}

func requireLogState(t *testing.T, node *virtual.Node, expectedRecordCount int, expectedCursor uint64) {
	t.Helper()
	page, err := node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
	require.NoError(t, err)
	require.Len(t, page.Records, expectedRecordCount)
	listing, err := node.Logs.ListCursors(t.Context(), &weirv1.ListCursorsRequest{Log: testLog})
	require.NoError(t, err)
	require.Equal(t, expectedCursor, listing.Cursors[0].Offset)
}

func setLinks(c *virtual.Cluster, node, otherNode *virtual.Node, conditions network.Conditions) {
	c.Network.SetLinks(virtual.ListNames(node), virtual.ListNames(otherNode), conditions)
}

// A refusing link carries heartbeats on its open connections, so the forwarding node does not suspect the leader.
func TestForwardingBypassesAFailedLinkToTheLeader(t *testing.T) {
	for name, conditions := range map[string]network.Conditions{"cut": {IsDropping: true}, "refused": {IsRefusing: true}} {
		for _, nodeCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, nodeCount), func(t *testing.T) {
				t.Parallel()
				virtual.Run(t, virtual.Options{NodeCount: nodeCount, IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
					c.CreateLogs(3, testLog)
					replicas := c.FindReplicas(testLog)
					time.Sleep(65 * time.Second) // The nodes close their unused connections.
					for index, forwarder := range c.ListOthers(replicas[0]) {
						setLinks(c, forwarder, replicas[0], conditions)
						time.Sleep(time.Second)
						require.NoError(t, startAppends(t.Context(), forwarder, 2).Wait(), forwarder.Name)
						require.NoError(t, setCursorThrough(t.Context(), forwarder, uint64(index+1)))
						requireLogState(t, forwarder, (index+1)*2*concurrentAppendCount, uint64(index+1))
						c.Network.Heal()
						time.Sleep(5 * time.Second)
					}
					require.Equal(t, replicas[0].Name, c.FindLeader(testLog).Name)
				})
			})
		}
	}
}

// runWithTunnel runs test once forwarder has stored one record and the cursor 0 through relay. The log has one
// replica, so no fault changes its leader.
func runWithTunnel(t *testing.T, test func(t *testing.T, c *virtual.Cluster, forwarder, relay, leader *virtual.Node)) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		others := c.ListOthers(leader)
		setLinks(c, others[0], leader, network.Conditions{IsDropping: true})
		time.Sleep(time.Second)
		require.NoError(t, appendThrough(t.Context(), others[0]))
		require.NoError(t, setCursorThrough(t.Context(), others[0], 0))
		test(t, c, others[0], others[1], leader)
	})
}

func TestWritesThatATunnelDelaysHaveNoEffect(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c *virtual.Cluster, forwarder, relay, leader *virtual.Node) {
		c.Network.SetLink(relay.Name, leader.Name, network.Conditions{IsHolding: true})
		require.Error(t, appendThrough(t.Context(), forwarder))
		require.Error(t, setCursorThrough(t.Context(), forwarder, 0))
		require.NoError(t, setCursorThrough(t.Context(), leader, 1))
		c.Network.Heal()
		time.Sleep(5 * time.Second)
		requireLogState(t, leader, 1, 1)
	})
}

func TestAppendWhoseTunnelBreaksIsStoredOnce(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c *virtual.Cluster, forwarder, relay, leader *virtual.Node) {
		c.Network.SetLink(leader.Name, relay.Name, network.Conditions{IsDropping: true})
		var group errgroup.Group
		group.Go(func() error { return appendThrough(t.Context(), forwarder) })
		time.Sleep(50 * time.Millisecond)
		requireLogState(t, leader, 2, 0)
		c.Network.ResetConnections(leader.Name, relay.Name)
		c.Network.SetLink(leader.Name, relay.Name, network.Conditions{})
		require.NoError(t, group.Wait())
		requireLogState(t, leader, 2, 0)
	})
}

func TestForwardingLeavesTheRelayOnceTheLinkHasReturned(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c *virtual.Cluster, forwarder, relay, _ *virtual.Node) {
		appends := startAppends(t.Context(), forwarder, 100)
		time.Sleep(time.Second)
		c.Network.Heal()
		time.Sleep(5 * time.Second)
		c.Isolate(relay)
		require.NoError(t, appends.Wait())
	})
}

func TestCatalogCallsBypassACutLinkToItsLeader(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		replicas := c.FindReplicas("_catalog")
		setLinks(c, replicas[1], replicas[0], network.Conditions{IsDropping: true})
		time.Sleep(time.Second)
		err := appendThrough(t.Context(), replicas[1])
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, weirv1.ExtractError(err).GetCode(), err)
		_, err = replicas[1].Admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}})
		require.NoError(t, err)
		require.NoError(t, appendThrough(t.Context(), replicas[1]))
	})
}

// The relay is chosen at random, so each candidate is frozen in turn.
func TestForwardingLeavesAFrozenRelay(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		forwarder := c.ListOthers(leader)[0]
		setLinks(c, forwarder, leader, network.Conditions{IsDropping: true})
		time.Sleep(time.Second)
		require.NoError(t, setCursorThrough(t.Context(), forwarder, 0))
		const roundCount = 10
		for index, relay := range c.ListOthers(leader, forwarder) {
			appends := startAppends(t.Context(), forwarder, roundCount)
			time.Sleep(300 * time.Millisecond)
			relay.SetFrozen(true)
			err := appends.Wait()
			relay.SetFrozen(false)
			require.NoError(t, err, relay.Name)
			time.Sleep(3 * time.Second) // The relay delivers the appends that were repeated on another path.
			requireLogState(t, leader, (index+1)*roundCount*concurrentAppendCount, 0)
		}
	})
}

func TestForwardingLeavesARelayThatHasLostItsLinkToTheLeader(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		leader := c.FindLeader(testLog)
		forwarder := c.ListOthers(leader)[0]
		setLinks(c, forwarder, leader, network.Conditions{IsDropping: true})
		time.Sleep(time.Second)
		require.NoError(t, appendThrough(t.Context(), forwarder))
		var err error
		for _, relay := range c.ListOthers(leader, forwarder) {
			setLinks(c, relay, leader, network.Conditions{IsHolding: true})
			err = appendThrough(t.Context(), forwarder)
			setLinks(c, relay, leader, network.Conditions{})
			if err != nil {
				break
			}
		}
		knownbug.ExpectFailure(t, "relay-link", func(t require.TestingT) { require.NoError(t, err) })
	})
}
