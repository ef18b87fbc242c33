package bounds

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const loadBytesPerSecond = 2 << 20

func newRecoveryLoad(duration time.Duration) loadgen.Config {
	return loadgen.Config{Logs: 1, Rate: 128, RecordBytes: loadBytesPerSecond / 128, Duration: duration, Verify: true}
}

func newRecoveryOptions(throttlesWriters bool) virtual.Options {
	return virtual.Options{Configure: func(settings *config.Node) {
		settings.FaultInjection = true // Its file system must also let virtual time pass during a slow write.
		settings.BacklogLimitBytes = 2 << 20
		settings.ThrottleWriters = throttlesWriters
	}}
}

// pauseAndRecoverFollower stops a follower's disk for two backlog limits of newRecoveryLoad, and waits for the start
// and the end of its recovery at diskBytesPerSecond.
func pauseAndRecoverFollower(t *testing.T, c *virtual.Cluster, log string, diskBytesPerSecond int64) {
	replicas := c.FindReplicas(log)
	follower := replicas[1]
	follower.Disk.SetSpeed(disk.Speed{BytesPerSecond: 1})
	time.Sleep(2 * time.Second)
	follower.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: diskBytesPerSecond})
	fetchState := func() string {
		description, err := replicas[0].Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: log})
		require.NoError(t, err)
		index := slices.IndexFunc(description.Replicas, func(r *weirv1.ReplicaStatus) bool { return r.Node == follower.Name })
		return description.Replicas[index].State
	}
	deadline := time.Now().Add(2 * time.Minute)
	for _, expected := range []string{"recovering", "replicating"} {
		// The interval is short, because a follower that is slower than the writers soon pauses again.
		for ; fetchState() != expected; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the follower has not reached state=%s", expected)
		}
	}
}

func TestRecoveryThatIsFasterThanTheWritersEndsWithoutAMiss(t *testing.T) {
	t.Parallel()
	virtual.Run(t, newRecoveryOptions(false), func(t *testing.T, c *virtual.Cluster) {
		load := newRecoveryLoad(10 * time.Second)
		requireNoMiss(t, c, load, func() { pauseAndRecoverFollower(t, c, load.FormatLogName(0), 3*loadBytesPerSecond) })
	})
}

func TestRecoveryThatIsSlowerThanThrottledWritersEnds(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	virtual.Run(t, newRecoveryOptions(true), func(t *testing.T, c *virtual.Cluster) {
		load := newRecoveryLoad(time.Minute)
		result := runUnderLoad(t, c, load, func() { pauseAndRecoverFollower(t, c, load.FormatLogName(0), loadBytesPerSecond*3/4) })
		require.Positive(t, result.Busy)
		require.Equal(t, result.Busy, result.CountMissed())
	})
}

func TestRecoveryOnAFullDiskThrottlesNoWriter(t *testing.T) {
	t.Parallel()
	virtual.Run(t, newRecoveryOptions(true), func(t *testing.T, c *virtual.Cluster) {
		load := newRecoveryLoad(25 * time.Second)
		result := runUnderLoad(t, c, load, func() {
			follower := c.FindReplicas(load.FormatLogName(0))[1]
			setFaults := func(faults *weirv1.Faults) {
				_, err := follower.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: follower.Name, Faults: faults})
				require.NoError(t, err)
			}
			follower.Disk.SetSpeed(disk.Speed{BytesPerSecond: 1})
			time.Sleep(3 * time.Second)
			follower.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond})
			setFaults(&weirv1.Faults{NetworkBytesPerSecond: new(uint64(loadBytesPerSecond / 2))})
			time.Sleep(10 * time.Second)
			setFaults(&weirv1.Faults{DiskFull: new(true)})
		})
		require.Positive(t, result.Busy)
		for _, interval := range result.Seconds[18:] {
			require.Zero(t, interval.CountMissed(), "second=%d", interval.Second)
		}
	})
}
