package paths

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

var clientHosts = []string{virtual.ClientHost}

// The fault lasts from second 1 to second 7. A tunnel adds a hop, so the latency shows when the client has returned.
func TestClientBypassesItsLinkToTheLeader(t *testing.T) {
	for name, conditions := range map[string]network.Conditions{
		"cut":     {IsDropping: true},
		"refused": {IsRefusing: true},
		"delay":   {Delay: 550 * time.Millisecond},
		"rate":    {BytesPerSecond: 20_000},
		"loss":    {LossPercent: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
				waitForResult := c.StartLoad(loadgen.Config{
					Logs: 1, Rate: 200, RecordBytes: 1024, Duration: 15 * time.Second, Verify: true,
					TailReaders: 1, ReadRate: 10,
				})
				time.Sleep(time.Second)
				leader := c.FindLeader("bench-0")
				c.Network.SetLinks(clientHosts, virtual.ListNames(leader), conditions)
				if conditions.IsRefusing {
					c.Network.ResetConnections(virtual.ClientHost, leader.Name)
				}
				time.Sleep(6 * time.Second)
				c.Network.Heal()
				result := waitForResult()
				t.Logf("longest append %v ms, read %v ms, tail %v ms; p50 before %v, during %v, after %v", result.MaxMs,
					result.Reads.MaxMs, result.Tail.MaxMs, result.Seconds[0].P50Ms, result.Seconds[4].P50Ms, result.Seconds[14].P50Ms)
				require.Zero(t, result.CountMissed(), result.FirstError)
				require.Zero(t, result.Reads.CountMissed())
				require.Zero(t, result.Tail.CountMissed())
				require.InEpsilon(t, result.Seconds[0].P50Ms, result.Seconds[14].P50Ms, 0.1)
			})
		})
	}
}

func TestChangeOfPathFailsNoAppendOfAClientWithoutRetries(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		sender := c.NewClient(virtual.ClientHost, client.WithoutRetries())
		waitForResult := c.StartLoadFrom(sender, loadgen.Config{
			Logs: 1, Rate: 200, RecordBytes: 1024, Duration: 5 * time.Second,
		})
		time.Sleep(time.Second)
		leader := virtual.ListNames(c.FindLeader("bench-0"))
		c.Network.SetLinks(clientHosts, leader, network.Conditions{Delay: 150 * time.Millisecond})
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
		require.Less(t, result.Seconds[4].P50Ms, 50.0)
	})
}

// No other path is better here, and a change of path would send each append again.
func TestLargeAppendsPassAClientsSlowInterface(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		slow := network.Conditions{BytesPerSecond: 1_000_000}
		c.Network.SetInterface(virtual.ClientHost, slow, slow)
		config := loadgen.Config{Logs: 1, Rate: 1, RecordBytes: 600_000, Duration: 15 * time.Second, Verify: true}
		result := c.StartLoad(config)()
		t.Logf("longest append %v ms, p50 %v ms", result.MaxMs, result.P50Ms)
		require.Zero(t, result.CountMissed(), result.FirstError)
	})
}

func TestTunnelLeadsOnlyToTheGRPCPortOfAMember(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		for _, address := range []string{"", c.Nodes[1].Settings.PeerAddress, c.Nodes[1].Settings.HTTPAddress} {
			stream, err := c.Nodes[0].Logs.Tunnel(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&weirv1.TunnelRequest{Address: address}))
			_, err = stream.Recv()
			require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, weirv1.ExtractError(err).GetCode(), address)
		}
	})
}
