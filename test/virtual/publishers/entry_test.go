package publishers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestFirstKeyedAppendToALogTakesOneRoundTrip(t *testing.T) {
	const delay = 20 * time.Millisecond
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c", "d", "e", "f"}
		c.CreateLogs(3, logs...)
		addIdleClients(t, c)
		// The entry node learns the leaders from another publisher's appends.
		for _, log := range logs {
			_, err := newClientOf(c, c.Nodes[0]).AppendBatch(t.Context(), log, newKeyedBatch("other"))
			require.NoError(t, err)
		}
		c.Network.SetInterface(publisherHost, network.Conditions{Delay: delay}, network.Conditions{})
		publisher := newClientOf(c, c.Nodes[0])
		for index, log := range logs {
			startTime := time.Now()
			result, err := publisher.AppendBatch(t.Context(), log, newKeyedBatch("first"))
			require.NoError(t, err)
			require.Equal(t, client.AppendResult{Offset: 1}, result)
			if index > 0 {
				require.Less(t, time.Since(startTime), 2*delay, log)
			}
		}
	})
}

func TestEntryNodeFollowsTheLifecycleOfALog(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		addIdleClients(t, c)
		publisher := c.NewClient(publisherHost)
		for round := range 3 {
			_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("absent"))
			require.ErrorIs(t, err, client.ErrNotFound)
			c.CreateLogs(3, testLog)
			key := fmt.Sprint("key-", round)
			_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch(key))
			require.NoError(t, err)
			_, err = publisher.Append(t.Context(), testLog, client.Record{Value: []byte("plain")})
			require.NoError(t, err)
			require.Equal(t, []string{key, "plain"}, listValues(t, c, testLog))
			_, err = c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: testLog})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
	})
}

func TestLeaderChecksTheTokenOfAForwardedAppend(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 5, IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog, "secret")
		addIdleClients(t, c)
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "publisher", Grants: []*weirv1.Grant{{LogPrefix: testLog, Right: weirv1.Right_RIGHT_APPEND}},
		})
		require.NoError(t, err)
		leader := c.FindLeader(testLog)
		followers := c.ListOthers(leader)
		entry := followers[len(followers)-1] // The catalog's leader is the first node.
		publisher := newClientOf(c, entry, client.WithToken(token.Secret))
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("allowed"))
		require.NoError(t, err)
		for _, log := range []string{"secret", "absent"} {
			_, err = publisher.AppendBatch(t.Context(), log, newKeyedBatch("denied"))
			require.ErrorIs(t, err, client.ErrPermissionDenied, log)
		}

		// The entry node learns of the revocation only after it has forwarded the next append.
		for _, other := range c.ListOthers(entry) {
			c.Network.SetLink(other.Name, entry.Name, network.Conditions{Delay: 200 * time.Millisecond})
		}
		go func() {
			_, err := leader.Admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "publisher"})
			assert.NoError(t, err)
		}()
		time.Sleep(100 * time.Millisecond)
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("revoked"))
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		c.Network.Heal()
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"allowed"}, listValues(t, c, testLog))
	})
}

func TestFastPublisherConnectsDirectlyAndFallsBackToItsEntryNode(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		addIdleClients(t, c)
		var meter trafficMeter
		publisher := loadgen.StreamAppender{Client: c.NewClient(publisherHost, meter.newDialer(c))}
		waitForResult := c.StartLoad(loadgen.Config{
			NewAppender: func() (loadgen.Appender, error) { return publisher, nil }, StartsCold: true,
			Logs: 20, RecordBytes: 16, Verify: true, Steps: []loadgen.Step{
				{Rate: 5, Duration: 30 * time.Second}, {Rate: 500, Duration: 15 * time.Second},
			},
		})
		time.Sleep(29 * time.Second)
		const baseCount = 2 // The entry node and the standby.
		require.EqualValues(t, baseCount, meter.openCount.Load())
		time.Sleep(12 * time.Second)
		require.EqualValues(t, len(c.Nodes), meter.openCount.Load())
		frozen := c.FindLeader("bench-0")
		frozen.SetFrozen(true)
		time.Sleep(3 * time.Second)
		frozen.SetFrozen(false)
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
	})
}

func TestPublishersSpreadBeyondTheirOnlyServer(t *testing.T) {
	machine.SkipLongTest(t)
	const clientCount = 300
	virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
		addIdleClients(t, c)
		waitForResult := c.StartLoad(loadgen.Config{
			Logs: 6, Rate: clientCount, Duration: 25 * time.Second, RecordBytes: 16, IdempotencyKeys: true, Verify: true,
			Connections: clientCount, SharesLogs: true, StartsCold: true,
			NewAppender: func() (loadgen.Appender, error) {
				return loadgen.StreamAppender{Client: newClientOf(c, c.Nodes[0])}, nil
			},
		})
		time.Sleep(24 * time.Second)
		stream, err := c.Nodes[0].Logs.AppendStream(withEntryHeader(t.Context()))
		require.NoError(t, err)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Less(t, int(response.StreamCount), idleClientCount+clientCount*3/4)
		require.Zero(t, waitForResult().CountMissed())
	})
}

func TestNewClientPassesOverServersThatDoNotAnswer(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		others := c.ListOthers(c.FindLeader(testLog))
		c.Network.SetLinks([]string{publisherHost}, virtual.ListNames(others...), network.Conditions{IsDropping: true})
		for range 20 {
			_, err := c.NewClient(publisherHost).Append(t.Context(), testLog, client.Record{})
			require.NoError(t, err)
		}
	})
}

func TestOccasionalReaderKeepsItsConnection(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		addIdleClients(t, c)
		var meter trafficMeter
		// An entry node that leads the log would serve the reads on its own connection.
		publisher := newClientOf(c, c.ListOthers(c.FindLeader(testLog))[0], meter.newDialer(c))
		for range 4 {
			_, err := publisher.Append(t.Context(), testLog, client.Record{})
			require.NoError(t, err)
			_, err = publisher.Read(t.Context(), testLog, client.Position{}, 1)
			require.NoError(t, err)
			time.Sleep(20 * time.Second)
		}
		require.EqualValues(t, 2, meter.connectionCount.Load(), "the entry node and the leader")
	})
}

func TestModeratePublisherConnectsDirectlyOnlyAmongFew(t *testing.T) {
	for otherCount, expectedCount := range map[int]int{300: 3, 900: 2} {
		t.Run(fmt.Sprint("otherCount=", otherCount), func(t *testing.T) {
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				for index := range 2 * otherCount {
					stream, err := c.Nodes[index%len(c.Nodes)].Logs.AppendStream(withEntryHeader(t.Context()))
					require.NoError(t, err)
					_, err = stream.Recv()
					require.NoError(t, err)
				}
				var meter trafficMeter
				publisher := loadgen.StreamAppender{Client: c.NewClient(publisherHost, meter.newDialer(c))}
				waitForResult := c.StartLoad(loadgen.Config{
					NewAppender: func() (loadgen.Appender, error) { return publisher, nil }, StartsCold: true,
					Logs: 12, RecordBytes: 16, Verify: true, Rate: 50, Duration: 12 * time.Second,
				})
				time.Sleep(11 * time.Second)
				require.EqualValues(t, expectedCount, meter.openCount.Load())
				require.Zero(t, waitForResult().CountMissed())
			})
		})
	}
}

func TestFastPublisherKeepsOneConnectionToEachNode(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c", "d", "e", "f"}
		c.CreateLogs(3, logs...)
		addIdleClients(t, c)
		var meter trafficMeter
		publisher := c.NewClient(publisherHost, meter.newDialer(c))
		var openCounts []int
		for index := range 1000 {
			log := logs[index%len(logs)]
			_, err := publisher.AppendBatch(t.Context(), log, newKeyedBatch(fmt.Sprint(index)))
			require.NoError(t, err)
			_, err = publisher.Read(t.Context(), log, client.Position{}, 1)
			require.NoError(t, err)
			time.Sleep(20 * time.Millisecond)
			openCounts = append(openCounts, int(meter.openCount.Load()))
		}
		// The client renews its standby at random times. That adds a connection during the handshake, and then removes one
		// until the next read from that node.
		require.LessOrEqual(t, slices.Max(openCounts), len(c.Nodes)+1)
		for window := range slices.Chunk(openCounts, 10) {
			require.Contains(t, window, len(c.Nodes), "openCounts=%v", openCounts)
		}
	})
}

func TestReadsShareTheConnectionToTheEntryNode(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		addIdleClients(t, c)
		var meter trafficMeter
		reader := newClientOf(c, c.FindLeader(testLog), meter.newDialer(c))
		_, err := reader.Read(t.Context(), testLog, client.Position{}, 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, meter.connectionCount.Load())
	})
}

func TestPublisherLeavesTwoEntryNodesThatAPartitionSeparatesFromTheLeader(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		addIdleClients(t, c)
		leader := c.FindLeader(testLog)
		others := c.ListOthers(leader)
		c.Network.SetLink(publisherHost, leader.Name, network.Conditions{IsRefusing: true})
		publisher := newClientOf(c, others[0])
		for range 40 {
			_, err := publisher.Append(t.Context(), testLog, client.Record{})
			require.NoError(t, err)
			time.Sleep(250 * time.Millisecond)
		}
		c.Network.Heal()
		c.Isolate(leader)
		time.Sleep(time.Second)
		_, _ = publisher.Append(t.Context(), testLog, client.Record{}) // The entry nodes find that their links have failed.
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
	})
}
