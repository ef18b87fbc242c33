package publishers

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// reviewDuration covers a client's first review of its sessions, after which a fast publisher bypasses its entry node.
const reviewDuration = 9 * time.Second

// countMisses appends to testLog at a rate that is worth direct sessions, and returns the number of failed appends.
func countMisses(t *testing.T, publisher *client.Client, duration time.Duration) int64 {
	var calls sync.WaitGroup
	var missCount atomic.Int64
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(2 * time.Millisecond) {
		calls.Add(1)
		publisher.AppendAsync(t.Context(), testLog, client.Batch{Records: []client.Record{{}}}, func(_ client.AppendResult, err error) {
			if err != nil {
				missCount.Add(1)
			}
			calls.Done()
		})
	}
	calls.Wait()
	return missCount.Load()
}

// runOnBothPaths runs check with direct clients, and then with clients that have an entry node.
func runOnBothPaths(t *testing.T, options virtual.Options, check func(*testing.T, *virtual.Cluster)) {
	for _, hasEntryNode := range []bool{false, true} {
		t.Run(fmt.Sprint("hasEntryNode=", hasEntryNode), func(t *testing.T) {
			virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				c.WaitUntilHealthy()
				if hasEntryNode {
					addIdleClients(t, c)
				}
				check(t, c)
			})
		})
	}
}

func TestFastPublisherLeavesAnIsolatedLeader(t *testing.T) {
	runOnBothPaths(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader(testLog)
		publisher := newClientOf(c, leader)
		require.Zero(t, countMisses(t, publisher, reviewDuration))
		c.Isolate(leader)
		countMisses(t, publisher, 3*time.Second)
		require.Zero(t, countMisses(t, publisher, 5*time.Second))
	})
}

func TestFastPublisherFollowsAMoveOfAllReplicas(t *testing.T) {
	runOnBothPaths(t, virtual.Options{NodeCount: 7}, func(t *testing.T, c *virtual.Cluster) {
		sources := c.FindReplicas(testLog)
		others := c.ListOthers(sources...)
		// The entry node has no replica, so its routes name no leader.
		publisher := newClientOf(c, others[3], client.WithAppendTimeout(time.Second))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		// A standby on a former replica would forward the appends that bypass the entry node.
		c.Network.SetLinks([]string{publisherHost}, virtual.ListNames(sources...), network.Conditions{IsRefusing: true})
		for index, source := range sources {
			c.WaitUntil("the replica has moved", func(ctx context.Context) error {
				_, err := c.Admin().MoveReplica(ctx, &weirv1.MoveReplicaRequest{Log: testLog, FromNode: source.Name, ToNode: others[index].Name})
				if slices.Contains(c.FindReplicas(testLog), source) {
					return fmt.Errorf("%s still has a replica: %w", source.Name, err)
				}
				return nil
			})
		}
		for range reviewDuration / time.Second {
			_, err := publisher.Append(t.Context(), testLog, client.Record{})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		c.Network.Heal()
		c.Network.SetInterface(publisherHost, network.Conditions{Delay: 10 * time.Millisecond}, network.Conditions{})
		require.Zero(t, countMisses(t, publisher, reviewDuration+4*time.Second))
	})
}

func TestCancelledKeyedAppendDelaysNoOtherBeyondTheFailover(t *testing.T) {
	runOnBothPaths(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader(testLog)
		publisher := newClientOf(c, leader, client.WithAppendTimeout(time.Minute))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		leader.LosePower()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Millisecond, cancel)
		cancelled := newKeyedBatch("cancelled")
		_, err = publisher.AppendBatch(ctx, testLog, cancelled)
		require.ErrorIs(t, err, client.ErrTimeout)
		clear(cancelled.Records[0].Value)
		time.Sleep(3 * time.Second)
		require.Equal(t, []string{"first"}, listValues(t, c, testLog), "it is repeated only for a successor")

		startTime := time.Now()
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("last"))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
		require.Equal(t, []string{"first", "cancelled", "last"}, listValues(t, c, testLog))
	})
}

func TestCancelledKeyedAppendDelaysNoLaterLogOfItsName(t *testing.T) {
	runOnBothPaths(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader(testLog)
		publisher := newClientOf(c, leader, client.WithAppendTimeout(time.Minute))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		leader.LosePower()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Millisecond, cancel)
		_, err = publisher.AppendBatch(ctx, testLog, newKeyedBatch("cancelled"))
		require.ErrorIs(t, err, client.ErrTimeout)
		time.Sleep(3 * time.Second)
		leader.Start()
		time.Sleep(3 * time.Second)
		_, err = c.ListOthers(leader)[0].Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: testLog})
		require.NoError(t, err)
		c.CreateLogs(3, testLog)

		startTime := time.Now()
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("last"))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
		require.Equal(t, []string{"last"}, listValues(t, c, testLog))
	})
}

func TestUnknownNamesDelayNoLookupWithoutTheCatalogsMajority(t *testing.T) {
	runOnBothPaths(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "single")
		survivor := c.FindLeader("single")
		time.Sleep(time.Second)
		for _, other := range c.ListOthers(survivor) {
			other.Kill()
		}
		time.Sleep(3 * time.Second)
		publisher := newClientOf(c, survivor, client.WithAppendTimeout(time.Minute))
		for index := range 4 {
			publisher.AppendAsync(t.Context(), fmt.Sprint("absent-", index), newKeyedBatch("key"), func(client.AppendResult, error) {})
			time.Sleep(400 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := publisher.Read(ctx, "single", client.Position{}, 1)
		require.NoError(t, err)
	})
}

func TestReaderBypassesACutLinkToTheLeader(t *testing.T) {
	runOnBothPaths(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader(testLog)
		reader := newClientOf(c, leader).NewReader(testLog, client.Position{})
		defer reader.Close()
		measureDelay := func() time.Duration {
			startTime := time.Now()
			_, err := c.Client.Append(t.Context(), testLog, client.Record{})
			require.NoError(t, err)
			_, err = reader.Next(t.Context())
			require.NoError(t, err)
			return time.Since(startTime)
		}
		measureDelay()
		c.Network.SetLink(publisherHost, leader.Name, network.Conditions{IsDropping: true})
		c.Network.SetLink(leader.Name, publisherHost, network.Conditions{IsDropping: true})
		require.Less(t, measureDelay(), time.Second)
	})
}
