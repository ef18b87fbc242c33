//go:build !race

package overload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// measureGoodput sends rate appends per second, open loop. It returns the acknowledgements per second of the second half.
func measureGoodput(ctx context.Context, services []weirv1.LogServiceClient, rate, seconds int) int64 {
	duration := time.Duration(seconds) * time.Second
	var acknowledgedCount atomic.Int64
	startTime := time.Now()
	var calls sync.WaitGroup
	for index := range rate * seconds {
		calls.Go(func() {
			callContext, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			err := appendRecord(callContext, services[index%len(services)])
			if elapsed := time.Since(startTime); err == nil && elapsed >= duration/2 && elapsed < duration {
				acknowledgedCount.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	calls.Wait()
	return 2 * acknowledgedCount.Load() / int64(seconds)
}

func TestGoodputOfUnaryAppendsSurvivesThreeTimesTheirRate(t *testing.T) {
	const connectionCount, sustainedRate, seconds = 200, 800, 8
	runLimitedNode(t, func(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
		node.Stop()
		node.CPUSlowdown = 30
		node.Start()
		c.WaitUntilHealthy()
		ctx := virtual.WithToken(t.Context(), createToken(t, c, "checkout", 0))
		services := make([]weirv1.LogServiceClient, connectionCount)
		for index := range services {
			services[index] = weirv1.NewLogServiceClient(node.Connect(fmt.Sprint("publisher", index)))
			require.NoError(t, appendRecord(ctx, services[index]))
		}
		const minGoodput = int64(sustainedRate * 9 / 10)
		require.Greater(t, measureGoodput(ctx, services, sustainedRate, seconds), minGoodput)
		goodput := measureGoodput(ctx, services, 3*sustainedRate, seconds)
		knownbug.ExpectFailure(t, "overload-goodput", func(t require.TestingT) { require.Greater(t, goodput, minGoodput) })
	})
}
