package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// runWithGroup runs test with the coordinator of the group "ledger", which has an offset and no member.
func runWithGroup(t *testing.T, options virtual.Options, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		committer := c.NewKafkaClient("consumer")
		requireCode(t, nil, commitOffset(t, committer, 0, -1))
		committer.Close()
		c.WaitUntilHealthy()
		found := connectBroker(t, c, leader).call(&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"})
		test(t, c, c.FindNode(found.(*kmsg.FindCoordinatorResponse).Host))
	})
}

// requireCompleteListing lists groups as clients do, at the brokers that bootstrap names, and returns the hosts of those.
func requireCompleteListing(t *testing.T, c *virtual.Cluster, bootstrap *virtual.Node) (hosts []string) {
	t.Helper()
	metadata := connectBroker(t, c, bootstrap).call(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}})
	var names []string
	for _, listed := range metadata.(*kmsg.MetadataResponse).Brokers {
		hosts = append(hosts, listed.Host)
		response := connectBroker(t, c, c.FindNode(listed.Host)).call(&kmsg.ListGroupsRequest{}).(*kmsg.ListGroupsResponse)
		requireCode(t, nil, response.ErrorCode)
		for _, group := range response.Groups {
			names = append(names, group.Group)
		}
	}
	require.Equal(t, []string{"ledger"}, names)
	return hosts
}

func cutLink(c *virtual.Cluster, first, second *virtual.Node) {
	c.Network.SetLink(first.Name, second.Name, network.Conditions{IsDropping: true})
	c.Network.SetLink(second.Name, first.Name, network.Conditions{IsDropping: true})
}

func TestGroupIsListedThroughANodeWithoutALinkToItsCoordinator(t *testing.T) {
	for name, nodeCount := range map[string]int{"three nodes": 3, "a node without a replica": 4} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, virtual.Options{NodeCount: nodeCount}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
				for _, bootstrap := range c.ListOthers(coordinator) {
					cutLink(c, coordinator, bootstrap)
					time.Sleep(4 * time.Second)
					requireCompleteListing(t, c, bootstrap)
					c.Network.Heal()
					c.WaitUntilHealthy()
				}
			})
		})
	}
}

// moveCoordinatorBehindACutLink returns a node that the new coordinator cannot inform, so its replica names the former one.
func moveCoordinatorBehindACutLink(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) *virtual.Node {
	response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{Prefix: "_kafka-groups-"})
	require.NoError(t, err)
	others := c.ListOthers(coordinator)
	bootstrap, successor := others[0], others[1]
	cutLink(c, bootstrap, successor)
	time.Sleep(4 * time.Second)
	_, err = coordinator.Admin.TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: response.Logs[0].Name, ToNode: successor.Name})
	require.NoError(t, err)
	time.Sleep(100 * time.Millisecond)
	return bootstrap
}

func TestGroupIsListedAfterItsCoordinatorMovesBehindACutLink(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
		requireCompleteListing(t, c, moveCoordinatorBehindACutLink(t, c, coordinator))
	})
}

func TestDistantNodeListsACoordinatorThatHasMovedBehindACutLink(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
		bootstrap := moveCoordinatorBehindACutLink(t, c, coordinator)
		for _, delay := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond} {
			c.Network.SetLink(coordinator.Name, bootstrap.Name, network.Conditions{Delay: delay})
			metadata := connectBroker(t, c, bootstrap).call(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}})
			require.Len(t, metadata.(*kmsg.MetadataResponse).Brokers, 3)
			require.Len(t, connectBroker(t, c, bootstrap).getMetadata(topicName).Brokers, 3)
		}
	})
}

func TestDistantNodeListsGroupsBesideADeadNode(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
		others := c.ListOthers(coordinator)
		others[1].Kill()
		c.Network.SetLink(coordinator.Name, others[0].Name, network.Conditions{Delay: 150 * time.Millisecond})
		time.Sleep(4 * time.Second)
		require.NotContains(t, requireCompleteListing(t, c, others[0]), others[1].Name)
	})
}

// The request would hold up the appends behind it on its connection.
func TestMetadataBesideADeadNodeWaitsOnlyBrieflyForASilentLeader(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		followers := c.ListOthers(leader)
		followers[1].Kill()
		time.Sleep(4 * time.Second)
		b := connectBroker(t, c, followers[0])
		leader.SetFrozen(true)
		defer leader.SetFrozen(false)
		startTime := time.Now()
		requireCode(t, nil, b.getMetadata(topicName).Topics[0].Partitions[0].ErrorCode)
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}

func TestGroupIsListedThroughANodeWithoutALinkToItsOnlyReplica(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{Prefix: "_kafka-groups-"})
		require.NoError(t, err)
		groupLog := response.Logs[0].Name
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: groupLog, ReplicaCount: new(uint32(1)), Confirm: true})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		replicas := c.FindReplicas(groupLog)
		require.Len(t, replicas, 1)
		bootstrap := c.ListOthers(replicas...)[0]
		cutLink(c, replicas[0], bootstrap)
		time.Sleep(4 * time.Second)
		requireCompleteListing(t, c, bootstrap)
	})
}

func TestListingFailsWhileAGroupLogHasNoLeader(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
		for _, first := range c.Nodes {
			for _, second := range c.ListOthers(first) {
				cutLink(c, first, second)
			}
		}
		time.Sleep(4 * time.Second)
		for _, node := range c.Nodes {
			response := connectBroker(t, c, node).call(&kmsg.ListGroupsRequest{}).(*kmsg.ListGroupsResponse)
			requireCode(t, kerr.CoordinatorLoadInProgress, response.ErrorCode)
		}
		c.Network.Heal()
		c.WaitUntilHealthy()
		requireCompleteListing(t, c, coordinator)
	})
}

func TestGroupIsListedWithoutItsFormerCoordinator(t *testing.T) {
	runWithGroup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, coordinator *virtual.Node) {
		c.Isolate(coordinator)
		time.Sleep(4 * time.Second)
		for _, bootstrap := range c.ListOthers(coordinator) {
			require.NotContains(t, requireCompleteListing(t, c, bootstrap), coordinator.Name)
		}
	})
}
