package bounds

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const sparedLog = "orders"

func describeSparedLog(t *testing.T, node *virtual.Node) *weirv1.DescribeLogResponse {
	description, err := node.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: sparedLog})
	require.NoError(t, err)
	return description
}

// requireSpare checks that the log has a spare 30 s after a fault.
func requireSpare(t *testing.T, survivor *virtual.Node) {
	time.Sleep(30 * time.Second)
	description := describeSparedLog(t, survivor)
	require.True(t, description.HasSpare, "%v", description)
}

// appendAfterLoss kills lost, and fails unless an append through survivor succeeds within 5 s.
func appendAfterLoss(ctx context.Context, lost, survivor *virtual.Node) error {
	lost.Kill()
	return virtual.Retry(ctx, 5*time.Second, func(ctx context.Context) error {
		_, err := survivor.Logs.Append(ctx, &weirv1.AppendRequest{Log: sparedLog, Records: []*weirv1.Record{{Value: []byte("last")}}})
		return err
	})
}

func TestNodeThatIsDisconnectedFromItsPeersGetsALoan(t *testing.T) {
	t.Parallel()
	for name, isPartial := range map[string]bool{"all peers": false, "other voters": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{NodeCount: 5, Configure: func(settings *config.Node) { settings.FaultInjection = true }}
			virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, sparedLog)
				time.Sleep(20 * time.Second)
				replicas := c.FindReplicas(sparedLog)
				first, others := replicas[0], replicas[1:]
				peers := virtual.ListNames(c.ListOthers(first)...)
				if isPartial {
					peers = virtual.ListNames(others...)
				}
				_, err := first.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{
					Node: first.Name, Faults: &weirv1.Faults{DropTo: peers, DropFrom: peers},
				})
				require.NoError(t, err)
				requireSpare(t, others[1])
				require.NoError(t, appendAfterLoss(t.Context(), others[0], others[1]))

				others[0].Start()
				_, err = first.Admin.ClearFaults(t.Context(), &weirv1.ClearFaultsRequest{Node: first.Name})
				require.NoError(t, err)
				c.WaitUntil("the replicas are equal", c.CompareReplicas)
				require.ElementsMatch(t, virtual.ListNames(replicas...), virtual.ListNames(c.FindReplicas(sparedLog)...))
			})
		})
	}
}

// On the slow link, the successor takes so long for its tail that the log has a loan before the first loss.
const slowLinkRate, fastLinkRate = 8 << 20 / 100, 40 << 20 / 100

// loseNodeDuringDecommissioning decommissions replicas[2], whose successor needs 100 s for the history at bytesPerSecond, and
// kills replicas[0] meanwhile. It returns once the log has a spare again.
func loseNodeDuringDecommissioning(t *testing.T, c *virtual.Cluster, bytesPerSecond int64) (replicas []*virtual.Node) {
	const recordBytes = 512 << 10
	historyBytes := 100 * bytesPerSecond
	c.CreateLogs(3, sparedLog)
	for range (historyBytes + recordBytes - 1) / recordBytes {
		request := &weirv1.AppendRequest{Log: sparedLog, Records: []*weirv1.Record{{Value: make([]byte, recordBytes)}}}
		_, err := c.Nodes[0].Logs.Append(t.Context(), request)
		require.NoError(t, err)
	}
	replicas = c.FindReplicas(sparedLog)
	for _, node := range c.ListOthers(replicas...) {
		c.Network.SetInterface(node.Name, network.Conditions{}, network.Conditions{BytesPerSecond: bytesPerSecond})
	}
	leaving := replicas[2]
	_, err := c.Admin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: leaving.Name})
	require.NoError(t, err)
	time.Sleep(30 * time.Second)
	require.True(t, slices.ContainsFunc(describeSparedLog(t, leaving).Replicas, func(replica *weirv1.ReplicaStatus) bool {
		return replica.MissingHistoryBytes > uint64(historyBytes/2)
	}))
	replicas[0].Kill()
	requireSpare(t, leaving)
	return replicas
}

// The stall depends on the order of events, and shows in about half of the runs.
func TestMajorityElectsALeaderWhileAFetchSaturatesAVotersLink(t *testing.T) {
	t.Parallel()
	const maxRunCount = 25
	var err error
	for runIndex := 0; runIndex < maxRunCount && err == nil && !t.Failed(); runIndex++ {
		virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
			replicas := loseNodeDuringDecommissioning(t, c, slowLinkRate)
			err = appendAfterLoss(t.Context(), replicas[1], replicas[2])
		})
	}
	knownbug.ExpectFailure(t, "saturated-election", func(t require.TestingT) { require.NoError(t, err) })
}

func TestDecommissioningNodeIsASpareUntilItsSuccessorHasTheHistory(t *testing.T) {
	t.Parallel()
	for name, bytesPerSecond := range map[string]int64{"successor votes": fastLinkRate, "successor has a loan": slowLinkRate} {
		t.Run(name, func(t *testing.T) { testLossDuringDecommissioning(t, bytesPerSecond) })
	}
}

func testLossDuringDecommissioning(t *testing.T, bytesPerSecond int64) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 6}, func(t *testing.T, c *virtual.Cluster) {
		replicas := loseNodeDuringDecommissioning(t, c, bytesPerSecond)
		leaving := replicas[2]
		if bytesPerSecond == slowLinkRate {
			c.Network.Heal() // TestMajorityElectsALeaderWhileAFetchSaturatesAVotersLink keeps the limit.
		}
		require.NoError(t, appendAfterLoss(t.Context(), replicas[1], leaving))

		c.Network.Heal()
		replicas[1].Start()
		c.WaitUntil("another replica votes instead of the leaving one", func(context.Context) error {
			description := describeSparedLog(t, replicas[1])
			isLeavingVoter := func(replica *weirv1.ReplicaStatus) bool { return replica.IsOnLoan && replica.Node == leaving.Name }
			if !description.HasSpare || slices.ContainsFunc(description.Replicas, isLeavingVoter) {
				return fmt.Errorf("%v", description)
			}
			return nil
		})
		replicas[0].Start()
		c.WaitUntil("the replicas are equal", c.CompareReplicas)
		require.NotContains(t, virtual.ListNames(c.FindReplicas(sparedLog)...), leaving.Name)
	})
}
