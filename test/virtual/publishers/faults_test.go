//go:build !race

package publishers

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	publisherCount = 400
	appendRate     = 400
	// By faultTime every publisher has its standby.
	faultTime, faultDuration = 12 * time.Second, 4 * time.Second
	// maxDirectClients is the number of clients that may connect to every node.
	maxDirectClients = 128
)

// startPublishers starts cold publishers, each with one append a second to any log.
func startPublishers(c *virtual.Cluster, meter *trafficMeter, restartTime time.Duration) func() *loadgen.Result {
	dialer := meter.newDialer(c)
	return c.StartLoad(loadgen.Config{
		Logs: 24, Zipf: 0.8, Rate: appendRate, Duration: faultTime + faultDuration, RecordBytes: 16,
		IdempotencyKeys: true, Verify: true, Connections: publisherCount, SharesLogs: true, StartsCold: true,
		RestartAfter: restartTime, AllowReordering: restartTime != 0,
		NewAppender: func() (loadgen.Appender, error) {
			return loadgen.StreamAppender{Client: c.NewClient(publisherHost, dialer)}, nil
		},
	})
}

// The bounds are the same for both sizes of the cluster, and hold for the publishers that begin after it has many clients.
func TestLossOfAZoneCostsBoundedWorkAndNoDeadline(t *testing.T) {
	for name, fail := range map[string]func(*virtual.Cluster, []*virtual.Node){
		"killed": func(_ *virtual.Cluster, zone []*virtual.Node) {
			for _, node := range zone {
				node.Kill()
			}
		},
		"frozen": func(_ *virtual.Cluster, zone []*virtual.Node) {
			for _, node := range zone {
				node.SetFrozen(true)
			}
		},
		"cut off from the nodes": func(c *virtual.Cluster, zone []*virtual.Node) { c.Isolate(zone...) },
		"cut off from the publishers": func(c *virtual.Cluster, zone []*virtual.Node) {
			c.Network.SetLinks([]string{publisherHost}, virtual.ListNames(zone...), network.Conditions{IsDropping: true})
		},
	} {
		for _, nodeCount := range []int{6, 12} {
			t.Run(fmt.Sprintf("%s, nodeCount=%d", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				options := virtual.Options{NodeCount: nodeCount, Zones: []string{"a", "b", "c"}}
				virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) { checkZoneFault(t, c, fail) })
			})
		}
	}
}

func checkZoneFault(t *testing.T, c *virtual.Cluster, fail func(*virtual.Cluster, []*virtual.Node)) {
	addIdleClients(t, c)
	var meter trafficMeter
	waitForResult := startPublishers(c, &meter, 0)
	time.Sleep(faultTime)
	assert.LessOrEqual(t, meter.openCount.Load(), int64(2*publisherCount))

	var zone []*virtual.Node
	for index := 1; index < len(c.Nodes); index += 3 {
		zone = append(zone, c.Nodes[index])
	}
	meter.connectionCount.Store(0)
	meter.writeCount.Store(0)
	fail(c, zone)
	time.Sleep(faultDuration)
	connectionCount := meter.connectionCount.Load()
	extraWriteCount := meter.writeCount.Load() - appendRate*int64(faultDuration/time.Second)
	t.Logf("connectionCount=%d extraWriteCount=%d", connectionCount, extraWriteCount)
	assert.LessOrEqual(t, connectionCount, int64(publisherCount))
	// These are all retries, probes, lookups and reports, and the writes that open the connections.
	assert.LessOrEqual(t, extraWriteCount, int64(5*publisherCount))

	c.Network.Heal()
	for _, node := range zone {
		node.SetFrozen(false)
	}
	result := waitForResult()
	require.Zero(t, result.CountMissed(), result.FirstError)
}

// The nodes compute the handshakes one after another, and the first to finish must not be told to open more.
func TestPublishersThatStartTogetherOpenOneConnectionEach(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		for _, node := range c.Nodes {
			node.Stop()
			node.ThreadCount = 1
			node.HasLimitedCPU = true
			node.Start()
		}
		c.WaitUntilHealthy()
		c.CreateLogs(3, testLog)
		var meter trafficMeter
		dialer := meter.newDialer(c)
		var publishers sync.WaitGroup
		for range publisherCount {
			publisher := c.NewClient(publisherHost, dialer)
			publishers.Go(func() {
				_, err := publisher.Append(t.Context(), testLog, client.Record{})
				assert.NoError(t, err)
			})
		}
		publishers.Wait()
		require.EqualValues(t, publisherCount, meter.connectionCount.Load())
	})
}

func TestRestartOfAllPublishersCostsOneConnectionEach(t *testing.T) {
	const nodeCount = 6
	virtual.Run(t, virtual.Options{NodeCount: nodeCount}, func(t *testing.T, c *virtual.Cluster) {
		var meter trafficMeter
		waitForResult := startPublishers(c, &meter, faultTime)
		time.Sleep(faultTime)
		require.LessOrEqual(t, meter.openCount.Load(), int64(2*publisherCount+maxDirectClients*nodeCount/2))
		meter.connectionCount.Store(0)
		time.Sleep(2 * time.Second)
		require.LessOrEqual(t, meter.connectionCount.Load(), int64(publisherCount))
		result := waitForResult()
		require.Zero(t, result.CountMissed(), result.FirstError)
	})
}
