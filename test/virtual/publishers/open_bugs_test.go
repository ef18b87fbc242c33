package publishers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The first attempt of the repeat is held on its way to the entry node, and the second meets a key that expires in 2 s.
func TestRepeatOfAnExpiringKeyTimesOutOnlyAtItsDeadline(t *testing.T) {
	const window, timeout = 20 * time.Second, 10 * time.Second
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLogWithWindow(t, c, window)
		addIdleClients(t, c)
		entry := c.Nodes[0]
		publisher := newClientOf(c, entry, client.WithAppendTimeout(timeout))
		_, err := publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		time.Sleep(window - 2*time.Second)

		c.Network.SetLink(publisherHost, entry.Name, network.Conditions{IsHolding: true})
		startTime := time.Now()
		_, err = publisher.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		elapsed := time.Since(startTime)
		knownbug.ExpectFailure(t, "early-timeout", func(t require.TestingT) {
			require.True(t, err == nil || elapsed >= timeout, "elapsed=%v err=%v", elapsed, err)
		})
	})
}

func TestTokenWithoutARateLimitDelaysNoOtherOnTheLinkToALeader(t *testing.T) {
	maxLatency := floodLink(t, 0)
	knownbug.ExpectFailure(t, "shared-link", func(t require.TestingT) { require.Less(t, maxLatency, 20*time.Millisecond) })
}

// TestDelayedResponsesAreNoEvidenceOfASlowLeader has the same fault with twenty appends a second.
func TestDelayedResponsesToARarePublisherAreNoEvidenceOfASlowLeader(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		c.WaitUntilHealthy()
		leader := c.FindLeader(testLog)
		publisher := c.NewClient(publisherHost)
		measureRoundTrip := func(appendCount int) (maxRoundTripMs float64) {
			for range appendCount {
				_, err := publisher.Append(t.Context(), testLog, client.Record{})
				require.NoError(t, err)
				status, err := leader.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
				require.NoError(t, err)
				maxRoundTripMs = max(maxRoundTripMs, status.Status.RoundTripMs)
				time.Sleep(time.Second)
			}
			return maxRoundTripMs
		}
		marginMs := float64(health.ClientDelayMargin.Milliseconds())
		require.Less(t, measureRoundTrip(20), marginMs)
		c.Network.SetInterface(publisherHost, network.Conditions{}, network.Conditions{Delay: 300 * time.Millisecond})
		roundTripMs := measureRoundTrip(15)
		knownbug.ExpectFailure(t, "stale-clock-reading", func(t require.TestingT) { require.Less(t, roundTripMs, marginMs) })
	})
}

// Each client draws its entry node, so all of them get the leader's region in fewer than one run of 10^9.
func TestPublishersInTheLeadersRegionTakeOneRoundTrip(t *testing.T) {
	const roundTrip, publisherCount = 100 * time.Millisecond, 20
	options := virtual.Options{Zones: []string{"a", "b", "c"}, GetZoneRoundTrip: func(string, string) time.Duration { return roundTrip }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}, Settings: &weirv1.LogSettings{LeaderZone: "a"}})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.Equal(t, "a", c.FindLeader(testLog).Settings.Zone)
		measureMaxLatency := func() (maxLatency time.Duration) {
			for range publisherCount {
				publisher := c.NewClient(virtual.ClientHost)
				var latency time.Duration
				for range 3 { // The first ones also connect.
					startTime := time.Now()
					_, err := publisher.Append(t.Context(), testLog, client.Record{})
					require.NoError(t, err)
					latency = time.Since(startTime)
				}
				require.NoError(t, publisher.Close())
				maxLatency = max(maxLatency, latency)
			}
			return maxLatency
		}
		require.Less(t, measureMaxLatency(), 2*roundTrip)
		addIdleClients(t, c)
		maxLatency := measureMaxLatency()
		knownbug.ExpectFailure(t, "publishers-8", func(t require.TestingT) { require.Less(t, maxLatency, 2*roundTrip) })
	})
}
