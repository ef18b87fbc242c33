package paths

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	testLog = "payments"
	// maxDelayAfterElection is the part of a failover that clients and forwarding nodes may take.
	maxDelayAfterElection = 60 * time.Millisecond
	maxWait               = 400 * time.Millisecond
)

func waitForElection(t *testing.T, candidates []*virtual.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ; ; time.Sleep(time.Millisecond) {
		for _, candidate := range candidates {
			response, err := candidate.Logs.GetRoutes(ctx, &weirv1.GetRoutesRequest{Logs: []string{testLog}})
			require.NoError(t, err)
			if response.Routes[0].LeaderAddress == candidate.Settings.Address {
				return
			}
		}
	}
}

// listCalls returns one call of each kind. Three of them append a record.
func listCalls(ctx context.Context, c *virtual.Cluster, replicas []*virtual.Node) map[string]func() error {
	appendThrough := func(node *virtual.Node) error {
		_, err := node.Logs.Append(ctx, &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
		return err
	}
	return map[string]func() error{
		"append": func() error {
			_, err := c.Client.Append(ctx, testLog, client.Record{})
			return err
		},
		"read": func() error {
			_, err := c.Client.Read(ctx, testLog, client.Position{}, 1)
			return err
		},
		"forwarded by a follower":   func() error { return appendThrough(replicas[1]) },
		"forwarded by another node": func() error { return appendThrough(c.ListOthers(replicas...)[0]) },
	}
}

func TestCallsFollowAnElectionAtOnce(t *testing.T) {
	for name, failLeader := range map[string]func(*virtual.Cluster, *virtual.Node){
		"frozen":     func(_ *virtual.Cluster, leader *virtual.Node) { leader.SetFrozen(true) },
		"power loss": func(_ *virtual.Cluster, leader *virtual.Node) { leader.LosePower() },
		"isolated":   func(c *virtual.Cluster, leader *virtual.Node) { c.Isolate(leader) },
		"delayed": func(c *virtual.Cluster, leader *virtual.Node) {
			c.Network.SetInterface(leader.Name, network.Conditions{Delay: 550 * time.Millisecond}, network.Conditions{})
		},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s, seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				virtual.Run(t, virtual.Options{NodeCount: 5, Seed: seed}, func(t *testing.T, c *virtual.Cluster) {
					checkFailover(t, c, failLeader)
				})
			})
		}
	}
}

func checkFailover(t *testing.T, c *virtual.Cluster, failLeader func(*virtual.Cluster, *virtual.Node)) {
	c.CreateLogs(3, testLog)
	time.Sleep(2 * time.Second)
	replicas := c.FindReplicas(testLog)
	calls := listCalls(t.Context(), c, replicas)
	for name, call := range calls {
		require.NoError(t, call(), name)
	}
	reader := c.NewClient("consumer").NewReader(testLog, client.Position{})
	defer reader.Close()
	calls["tail"] = func() error {
		_, err := reader.Next(t.Context())
		return err
	}
	require.NoError(t, calls["tail"]())

	failLeader(c, replicas[0])
	startTime := time.Now()
	var durations sync.Map
	var callers sync.WaitGroup
	for name, call := range calls {
		callers.Go(func() {
			assert.NoError(t, call(), name)
			durations.Store(name, time.Since(startTime))
		})
	}
	waitForElection(t, replicas[1:])
	electionDuration := time.Since(startTime)
	callers.Wait()
	for name, duration := range durations.Range {
		delay := duration.(time.Duration) - electionDuration
		t.Logf("%s: %v after an election of %v", name, delay, electionDuration)
		assert.LessOrEqual(t, delay, maxDelayAfterElection, name)
		assert.LessOrEqual(t, duration, maxWait, name)
	}

	replicas[0].SetFrozen(false)
	c.Network.Heal()
	time.Sleep(3 * time.Second)
	page, err := c.Client.Read(t.Context(), testLog, client.Position{}, 0)
	require.NoError(t, err)
	require.Len(t, page.Records, 6)
}

// Lookups rotate over the nodes, so one of these meets the frozen node.
func TestRouteLookupLeavesAFrozenNode(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
		c.CreateLogs(1, logs...)
		frozen := c.FindLeader(logs[0])
		_, err := c.Client.Append(t.Context(), logs[0], client.Record{})
		require.NoError(t, err)
		logs = slices.DeleteFunc(logs, func(log string) bool { return c.FindLeader(log) == frozen })
		require.GreaterOrEqual(t, len(logs), len(c.Nodes))
		frozen.SetFrozen(true)
		defer frozen.SetFrozen(false)
		for _, log := range logs {
			startTime := time.Now()
			_, err := c.Client.Append(t.Context(), log, client.Record{})
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), maxWait)
		}
	})
}
