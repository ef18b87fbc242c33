package paths

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// refuseGRPCCalls makes the gRPC ports of targets unreachable for callers. The peer ports' connections are reopened,
// one link at a time, so that no leader loses its majority.
func refuseGRPCCalls(c *virtual.Cluster, callers, targets []*virtual.Node) {
	for _, target := range targets {
		for _, caller := range callers {
			if caller != target {
				c.Network.SetLink(caller.Name, target.Name, network.Conditions{RefusedPort: strconv.Itoa(config.DefaultBasePort)})
				c.Network.ResetConnections(caller.Name, target.Name)
				time.Sleep(150 * time.Millisecond)
			}
		}
	}
}

// fetchTerm returns the term of the replica of testLog on node, without a call to another node.
func fetchTerm(t *testing.T, node *virtual.Node) uint64 {
	routes, err := node.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{Logs: []string{testLog}})
	require.NoError(t, err)
	status, err := node.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{LogIds: []uint64{routes.Routes[0].LogId}})
	require.NoError(t, err)
	return status.Replicas[0].Term
}

// waitForAppend allows the promised 5 s, less the duration of refuseGRPCCalls.
func waitForAppend(ctx context.Context, node *virtual.Node) error {
	return virtual.Retry(ctx, 4500*time.Millisecond, func(ctx context.Context) error { return appendThrough(ctx, node) })
}

func TestLeaderWithoutAReachableGRPCPortIsReplaced(t *testing.T) {
	for name, catalogIndex := range map[string]int{"controller": 0, "other node": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				leader := c.FindReplicas("_catalog")[catalogIndex]
				_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: testLog, ToNode: leader.Name})
				require.NoError(t, err)
				others := c.ListOthers(leader)
				refuseGRPCCalls(c, others, []*virtual.Node{leader})
				require.NoError(t, waitForAppend(t.Context(), others[0]))
				_, err = others[1].Admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"later"}})
				require.NoError(t, err)
				for range 60 { // Balancing must not return the log.
					time.Sleep(500 * time.Millisecond)
					startTime := time.Now()
					require.NoError(t, appendThrough(t.Context(), others[0]))
					require.Less(t, time.Since(startTime), 100*time.Millisecond)
				}
			})
		})
	}
}

func TestLeaderWithoutGRPCInEitherDirectionIsReplaced(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		replicas := c.FindReplicas(testLog)
		refuseGRPCCalls(c, replicas[:1], replicas[1:])
		refuseGRPCCalls(c, replicas[1:], replicas[:1])
		err := waitForAppend(t.Context(), replicas[1])
		knownbug.ExpectFailure(t, "records-4", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestOtherFaultsOfGRPCPortsMoveNoLeader(t *testing.T) {
	for name, injectFault := range map[string]func(c *virtual.Cluster, controller []*virtual.Node){
		"all ports":              func(c *virtual.Cluster, _ []*virtual.Node) { refuseGRPCCalls(c, c.Nodes, c.Nodes) },
		"the controller's calls": func(c *virtual.Cluster, controller []*virtual.Node) { refuseGRPCCalls(c, controller, c.Nodes) },
		"isolated controller":    func(c *virtual.Cluster, controller []*virtual.Node) { c.Isolate(controller...) },
		"each follower's calls in turn": func(c *virtual.Cluster, _ []*virtual.Node) {
			replicas := c.FindReplicas(testLog)
			refuseGRPCCalls(c, replicas[1:2], replicas[:1])
			time.Sleep(10 * time.Second)
			c.Network.Heal()
			time.Sleep(time.Second)
			refuseGRPCCalls(c, replicas[2:], replicas[:1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				leader, controller := c.FindLeader(testLog), c.FindLeader("_catalog")
				require.NotEqual(t, controller.Name, leader.Name)
				time.Sleep(3 * time.Second)
				expectedTerm := fetchTerm(t, leader)
				injectFault(c, []*virtual.Node{controller})
				time.Sleep(8 * time.Second) // After 10 s, a new controller may balance the leaders.
				require.Equal(t, expectedTerm, fetchTerm(t, leader))
			})
		})
	}
}
