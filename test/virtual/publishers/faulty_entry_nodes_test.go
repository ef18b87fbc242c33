package publishers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// connectToNodesWithoutReplica creates testLog on three of five nodes. The others are the publisher's primary and its standby.
func connectToNodesWithoutReplica(t *testing.T, c *virtual.Cluster) (publisher *client.Client, entryNodes []*virtual.Node) {
	c.CreateLogs(3, testLog)
	addIdleClients(t, c)
	replicas := c.FindReplicas(testLog)
	entryNodes = c.ListOthers(replicas...)
	c.Network.SetLinks([]string{publisherHost}, virtual.ListNames(replicas...), network.Conditions{IsRefusing: true})
	var meter trafficMeter
	publisher = newClientOf(c, entryNodes[0], meter.newDialer(c))
	for meter.openCount.Load() < 2 {
		_, err := publisher.Append(t.Context(), testLog, client.Record{})
		require.NoError(t, err)
		time.Sleep(250 * time.Millisecond)
	}
	c.Network.Heal()
	return publisher, entryNodes
}

func TestPublisherLeavesAnIsolatedAndASilentEntryNodeInTime(t *testing.T) {
	for name, silentIndex := range map[string]int{"silent primary": 0, "silent standby": 1} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
				publisher, entryNodes := connectToNodesWithoutReplica(t, c)
				entryNodes[silentIndex].LosePower()
				c.Isolate(entryNodes[1-silentIndex])
				time.Sleep(3 * time.Second)
				_, err := publisher.Append(t.Context(), testLog, client.Record{})
				require.NoError(t, err)
			})
		})
	}
}

// Only the two remaining replicas of the log reach its leader, and the publisher has a session with neither.
func TestPublisherFindsAnEntryNodeInTimeWhileMostNodesAreFaulty(t *testing.T) {
	for name, frozenIndex := range map[string]int{"frozen primary": 0, "frozen standby": 1, "frozen replica": 2, "none frozen": -1} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
				publisher, entryNodes := connectToNodesWithoutReplica(t, c)
				for index, node := range append(entryNodes, c.FindReplicas(testLog)[1]) {
					if index == frozenIndex {
						node.SetFrozen(true)
						defer node.SetFrozen(false)
					} else {
						c.Isolate(node)
					}
				}
				time.Sleep(3 * time.Second)
				_, err := publisher.Append(t.Context(), testLog, client.Record{})
				require.NoError(t, err)
			})
		})
	}
}
