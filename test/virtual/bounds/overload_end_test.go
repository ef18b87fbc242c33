package bounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// The publisher leaves the overload with a queue, which it sends in bursts, and pauses after each refusal. Whether the
// refusals last depends on the order of goroutines, so they must end in each of many runs.
func TestRefusalsOfOnePublisherEndAfterAnOverload(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	const runCount = 20
	missCount := 0
	for run := 0; run < runCount && missCount == 0; run++ {
		virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
			setDiskRate := func(bytesPerSecond int64) {
				for _, node := range c.Nodes {
					node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: bytesPerSecond})
				}
			}
			waitForResult := c.StartLoad(loadgen.Config{Logs: 1, Rate: 400, RecordBytes: 16 << 10, Duration: 10 * time.Second})
			time.Sleep(time.Second)
			setDiskRate(5e6)
			time.Sleep(4 * time.Second)
			setDiskRate(125e6)
			result := waitForResult()
			require.Positive(t, result.Busy)
			for _, interval := range result.Seconds[7:] {
				missCount += int(interval.CountMissed())
			}
		})
	}
	require.Zero(t, missCount, "appends that missed over 2 s after the overload")
}
