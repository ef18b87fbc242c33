package paths

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestNodeThatStartsDuringADNSOutageForwardsAppends(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, testLog)
		forwarder := c.ListOthers(c.FindLeader(testLog))[0]
		var isDNSDown atomic.Bool
		forwarder.LookupHost = func(ctx context.Context, name string) ([]string, error) {
			if isDNSDown.Load() {
				return nil, &net.DNSError{Name: name, IsTimeout: true}
			}
			return c.Network.LookupHost(ctx, name)
		}
		restartAndAppend := func() error {
			forwarder.Stop()
			forwarder.Start()
			return virtual.Retry(t.Context(), time.Minute, func(ctx context.Context) error {
				_, err := forwarder.Logs.Append(ctx, &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
				return err
			})
		}
		require.NoError(t, restartAndAppend())
		isDNSDown.Store(true)
		err := restartAndAppend()
		knownbug.ExpectFailure(t, "start-without-dns", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// TestNodeWithTwiceTheRoundTripOfItsZoneIsDegraded has the same fault with two nodes in each region.
func TestSlowNodeThatIsAloneInItsRegionIsDegraded(t *testing.T) {
	t.Parallel()
	options := describeRegions(3, 70*time.Millisecond)
	options.Configure = func(settings *config.Node) { settings.FaultInjection = true }
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		slow := c.FindLeader(testLog)
		faults := &weirv1.Faults{NetworkDelayNanos: new(int64(100 * time.Millisecond))}
		_, err := slow.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: slow.Name, Faults: faults})
		require.NoError(t, err)
		time.Sleep(maxResumeDelay)
		leader := c.FindLeader(testLog)
		knownbug.ExpectFailure(t, "distant-slow-node", func(t require.TestingT) { require.NotEqual(t, slow.Name, leader.Name) })
	})
}

// TestLogsResumeAfterTheLossOfARegion has nodes that start at this distance. Of many logs, some have a split vote in every run.
func TestLogsResumeInTimeAfterTheRoundTripHasRisen(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 30, Rate: 60, Duration: 4 * time.Second, Deadline: maxResumeDelay, RecordBytes: 100}
		publisher := c.NewClient(virtual.ClientHost, client.WithAppendTimeout(maxResumeDelay))
		require.Zero(t, c.StartLoadFrom(publisher, load)().CountMissed())
		for _, node := range c.Nodes {
			faults := &weirv1.Faults{NetworkDelayNanos: new(int64(150 * time.Millisecond))}
			_, err := node.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, c.StartLoadFrom(publisher, load)().CountMissed())
		waitForResult := c.StartLoadFrom(publisher, load)
		c.FindLeader(load.FormatLogName(0)).LosePower()
		result := waitForResult()
		knownbug.ExpectFailure(t, "publishers-4", func(t require.TestingT) { require.Zero(t, result.CountMissed()) })
	})
}
