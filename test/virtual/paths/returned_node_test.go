package paths

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// requestStatuses makes each of nodes call all nodes on its pooled connections.
func requestStatuses(t *testing.T, nodes []*virtual.Node) {
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			_, err := node.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
			assert.NoError(t, err)
		})
	}
	calls.Wait()
}

// A returned node is part of the majority seconds before the pooled connections to its gRPC port end their backoff.
func TestStatusCountsAReturnedNodeDuringTheBackoffOfItsConnections(t *testing.T) {
	// An open connection retransmits after 6.2 s and 12.6 s. A closed one sends a SYN after about 4 s and 6 s.
	for name, testCase := range map[string]struct {
		outage                        time.Duration
		isConnectionClosed, isRelayed bool
	}{
		"retransmission":         {outage: 6500 * time.Millisecond},
		"reconnection":           {outage: 4200 * time.Millisecond, isConnectionClosed: true},
		"relayed retransmission": {outage: 6500 * time.Millisecond, isRelayed: true},
		"relayed reconnection":   {outage: 4200 * time.Millisecond, isConnectionClosed: true, isRelayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{NodeCount: 4, IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				c.WaitUntilHealthy()
				replicas := c.FindReplicas(testLog)
				// The node without a replica of testLog must share no log with the returned node.
				catalogNodes := c.FindReplicas("_catalog")
				index := max(0, slices.IndexFunc(replicas, func(node *virtual.Node) bool { return !slices.Contains(catalogNodes, node) }))
				returned := replicas[index]
				others := slices.Delete(slices.Clone(replicas), index, index+1)
				leader, failed, observer := others[0], others[1], others[0]
				if testCase.isRelayed {
					observer = c.ListOthers(replicas...)[0]
				}
				_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: testLog, ToNode: leader.Name})
				require.NoError(t, err)
				requestStatuses(t, c.Nodes)

				if testCase.isConnectionClosed {
					for _, node := range c.ListOthers(returned) {
						c.Network.ResetConnections(node.Name, returned.Name)
					}
				}
				returned.LosePower()
				returnTime := time.Now().Add(testCase.outage)
				time.Sleep(time.Millisecond)
				requestStatuses(t, c.ListOthers(returned))
				time.Sleep(time.Until(returnTime))
				returned.Start()
				failed.Kill()
				require.NoError(t, waitForAppend(t.Context(), leader))

				status, err := observer.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
				require.NoError(t, err)
				require.Zero(t, status.UnavailableLogCount, "problems=%v", status.Problems)
				description, err := observer.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
				require.NoError(t, err)
				require.NotContains(t, description.Problem, "unavailable")
			})
		})
	}
}
