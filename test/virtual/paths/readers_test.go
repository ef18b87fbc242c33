package paths

import (
	"context"
	"fmt"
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

func pollReader(t *testing.T, reader *client.Reader, timeout time.Duration) ([]client.StoredRecord, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return reader.Next(ctx)
}

func appendRecord(c *virtual.Cluster, log string, value []byte) {
	c.WaitUntil("an append is acknowledged", func(ctx context.Context) error {
		_, err := c.Client.Append(ctx, log, client.Record{Value: value})
		return err
	})
}

func TestLargeResponseArrivesOnASlowLink(t *testing.T) {
	const recordBytes, transferTime = 1_000_000, 8 * time.Second
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		appendRecord(c, testLog, make([]byte, recordBytes))
		limit := network.Conditions{BytesPerSecond: recordBytes / int64(transferTime.Seconds())}
		c.Network.SetInterface("consumer", network.Conditions{}, limit)
		consumer := c.NewClient("consumer")
		reader := consumer.NewReader(testLog, client.Position{})
		defer reader.Close()
		_, err := pollReader(t, reader, transferTime*5/4)
		require.NoError(t, err)
		_, err = consumer.Read(t.Context(), testLog, client.Position{}, 0)
		require.NoError(t, err)
	})
}

func TestReaderWithShortTimeoutsFollowsANewLeader(t *testing.T) {
	const pollTimeout = 5 * time.Millisecond
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		appendRecord(c, testLog, nil)
		c.Network.SetInterface("consumer", network.Conditions{Delay: 2 * pollTimeout}, network.Conditions{})
		reader := c.NewClient("consumer").NewReader(testLog, client.Position{})
		defer reader.Close()
		_, err := pollReader(t, reader, time.Second)
		require.NoError(t, err)
		c.FindLeader(testLog).Kill()
		appendRecord(c, testLog, nil)
		err = client.ErrTimeout
		for deadline := time.Now().Add(5 * time.Second); err != nil && time.Now().Before(deadline); {
			_, err = pollReader(t, reader, pollTimeout)
		}
		require.NoError(t, err)
	})
}

// recreateLogWithout creates testLog, isolates outdated, and then replaces the log by one with a record.
func recreateLogWithout(c *virtual.Cluster, outdated *virtual.Node) {
	c.CreateLogs(3, testLog)
	c.WaitUntilHealthy()
	c.Isolate(outdated)
	c.WaitUntil("the log is deleted", func(ctx context.Context) error {
		_, err := c.Admin().DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: testLog})
		return err
	})
	c.CreateLogs(3, testLog)
	appendRecord(c, testLog, nil)
}

func TestNewTailAtAnOutdatedNodeReadsTheRecreatedLog(t *testing.T) {
	// Node 0 serves the administrative calls.
	for index := 1; index < 4; index++ {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
				recreateLogWithout(c, c.Nodes[index])
				stream, err := c.Nodes[index].Logs.Tail(t.Context(), &weirv1.TailRequest{Log: testLog, From: new(uint64(0))})
				require.NoError(t, err)
				time.Sleep(100 * time.Millisecond)
				c.Network.Heal()
				response, err := stream.Recv()
				require.NoError(t, err)
				require.Len(t, response.Records, 1)
			})
		})
	}
}

func TestNewReaderIgnoresTheRouteOfAnOutdatedNode(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		recreateLogWithout(c, c.Nodes[3])
		for range 4 {
			consumer := c.NewClient("consumer")
			for range 2 * len(c.Nodes) {
				reader := consumer.NewReader(testLog, client.Position{})
				_, err := pollReader(t, reader, 5*time.Second)
				reader.Close()
				require.NoError(t, err)
			}
		}
	})
}

func TestClientResolvesNamesBeyondAnIsolatedNode(t *testing.T) {
	const newLog = "refunds"
	virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		publisher := c.NewClient("publisher", client.WithAppendTimeout(5*time.Second))
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		isolated := c.Nodes[3]
		for _, node := range c.ListOthers(isolated) {
			c.Network.ResetConnections("publisher", node.Name)
		}
		c.Isolate(isolated)
		c.CreateLogs(3, newLog)
		c.FindLeader(newLog)
		_, err = publisher.Append(t.Context(), newLog, client.Record{})
		require.NoError(t, err)
	})
}

// Each path is late behind its own responses, and a change of path discards them.
func TestReaderKeepsItsPathIfAllAreEquallySlow(t *testing.T) {
	const recordCount, bytesPerSecond = 60, 250_000
	const transferTime = recordCount * time.Second
	// Appends may change the path once, which loses up to a response and a send buffer.
	for appendCount, timeout := range map[int]time.Duration{0: transferTime * 11 / 10, 1000: 2 * transferTime} {
		t.Run(fmt.Sprint("appendCount=", appendCount), func(t *testing.T) {
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				for range recordCount {
					appendRecord(c, testLog, make([]byte, bytesPerSecond))
				}
				c.Network.SetInterface("consumer", network.Conditions{}, network.Conditions{BytesPerSecond: bytesPerSecond})
				consumer := c.NewClient("consumer")
				reader := consumer.NewReader(testLog, client.Position{})
				defer reader.Close()
				reader.ReuseRecords = true
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				go func() {
					for index := 0; index < appendCount && ctx.Err() == nil; index++ {
						_, _ = consumer.Append(ctx, testLog, client.Record{}) // Its result waits behind the responses.
					}
				}()
				for count := 0; count < recordCount; {
					records, err := reader.Next(ctx)
					require.NoError(t, err, "count=%d", count)
					count += len(records)
				}
			})
		})
	}
}

func TestClientLeavesASlowLinkOnceTheOtherPathsHaveRecovered(t *testing.T) {
	const recordBytes = 50_000
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		for range 200 {
			appendRecord(c, testLog, make([]byte, recordBytes))
		}
		leader := c.FindLeader(testLog)
		limitFollowers := func(bytesPerSecond int64) {
			for _, follower := range c.ListOthers(leader) {
				c.Network.SetLink(follower.Name, "consumer", network.Conditions{BytesPerSecond: bytesPerSecond})
			}
		}
		c.Network.SetLink(leader.Name, "consumer", network.Conditions{BytesPerSecond: 300_000})
		limitFollowers(1_000_000)
		consumer := c.NewClient("consumer")
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		calls.Go(func() {
			for ctx.Err() == nil {
				reader := consumer.NewReader(testLog, client.Position{})
				for count := 0; count < 200 && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					records, _ := reader.Next(ctx)
					count += len(records)
				}
				reader.Close()
			}
		})
		var failureCount atomic.Int32
		appendFor := func(duration time.Duration, countsFailures bool) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				calls.Go(func() {
					if _, err := consumer.Append(t.Context(), testLog, client.Record{}); err != nil && countsFailures {
						failureCount.Add(1)
					}
				})
			}
		}
		appendFor(8*time.Second, false)
		limitFollowers(0)
		appendFor(2*time.Second, false)
		appendFor(15*time.Second, true)
		cancel()
		calls.Wait()
		require.Zero(t, failureCount.Load())
	})
}
