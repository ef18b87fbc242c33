package bounds

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	// standbyLoadBytes is the write rate. It is well above the minimum rate of a fetch.
	standbyLoadBytes = 4 << 20
	// absence is how long the follower of a laggingLog misses that load.
	absence = 8 * time.Second
)

var standbyOptions = virtual.Options{Configure: func(settings *config.Node) {
	settings.BacklogLimitBytes = 16 << 20
	settings.SegmentBytes = 4 << 20
}}

func newStandbyLoad(duration time.Duration) loadgen.Config {
	return loadgen.Config{Logs: 1, Rate: 64, RecordBytes: standbyLoadBytes / 64, Duration: duration, Verify: true}
}

// laggingLog is a log whose follower has just returned.
type laggingLog struct {
	t                       *testing.T
	cluster                 *virtual.Cluster
	name                    string
	leader, other, follower *virtual.Node
	returnTime              time.Time
}

// restartFollower stops a follower of log for absence, and calls prepare before it reaches its peers again.
func restartFollower(t *testing.T, c *virtual.Cluster, log string, prepare func(follower *virtual.Node)) *laggingLog {
	return restartFollowerAfter(t, c, log, absence, prepare)
}

func restartFollowerAfter(t *testing.T, c *virtual.Cluster, log string, absence time.Duration, prepare func(*virtual.Node)) *laggingLog {
	replicas := c.FindReplicas(log)
	l := &laggingLog{t: t, cluster: c, name: log, other: replicas[1], leader: replicas[0], follower: replicas[2]}
	l.follower.Kill()
	const startDuration = 2 * time.Second
	time.Sleep(absence - startDuration)
	// The start replays the WAL at the full speed, and fetches nothing yet.
	c.Isolate(l.follower)
	l.follower.Start()
	time.Sleep(startDuration)
	prepare(l.follower)
	c.Network.Heal()
	l.returnTime = time.Now()
	return l
}

// limitDisk returns a function that limits a node's disk to factor times the write rate.
func limitDisk(factor float64) func(*virtual.Node) {
	return func(node *virtual.Node) {
		node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: int64(factor * standbyLoadBytes)})
	}
}

func (l *laggingLog) fetchStatus() (status *weirv1.ReplicaStatus, hasSpare bool) {
	description, err := l.leader.Admin.DescribeLog(l.t.Context(), &weirv1.DescribeLogRequest{Name: l.name})
	require.NoError(l.t, err)
	index := slices.IndexFunc(description.Replicas, func(r *weirv1.ReplicaStatus) bool { return r.Node == l.follower.Name })
	return description.Replicas[index], description.HasSpare
}

// waitUntil polls until isReached, which must be within timeout of the follower's return.
func (l *laggingLog) waitUntil(timeout time.Duration, isReached func(status *weirv1.ReplicaStatus, hasSpare bool) bool) {
	l.t.Helper()
	for ; ; time.Sleep(100 * time.Millisecond) {
		status, hasSpare := l.fetchStatus()
		if isReached(status, hasSpare) {
			return
		}
		require.Less(l.t, time.Since(l.returnTime), timeout, "status=%v", status)
	}
}

func isComplete(status *weirv1.ReplicaStatus, _ bool) bool {
	return status.State == "replicating" && !status.LacksHistory && status.LagBytes < standbyLoadBytes
}

func isOnStandby(status *weirv1.ReplicaStatus, _ bool) bool { return status.State == "standby" }

// A disk of 1.8 times the write rate cannot follow the log at all, and one of 2.3 times has little left.
func TestHistoryConvergesAtTheDiskRateLessTheWriteRate(t *testing.T) {
	t.Parallel()
	for factor, loadDuration := range map[float64]time.Duration{1.8: 32 * time.Second, 2.3: 24 * time.Second} {
		virtual.Run(t, standbyOptions, func(t *testing.T, c *virtual.Cluster) {
			load := newStandbyLoad(loadDuration)
			requireNoMiss(t, c, load, func() {
				l := restartFollower(t, c, load.FormatLogName(0), limitDisk(factor))
				l.waitUntil(5*time.Second, isOnStandby)
				status, _ := l.fetchStatus()
				idealSeconds := float64(status.MissingHistoryBytes+status.LagBytes) / ((factor - 1) * standbyLoadBytes)
				// The last rounds of the snapshot take about a second.
				timeout := time.Since(l.returnTime) + time.Second + time.Duration(1.3*idealSeconds*float64(time.Second))
				var estimatedTime time.Time
				l.waitUntil(timeout, func(status *weirv1.ReplicaStatus, hasSpare bool) bool {
					require.True(t, hasSpare, "factor=%v status=%v", factor, status)
					if status.MissingHistoryBytes > standbyLoadBytes {
						estimatedTime = time.Now().Add(time.Duration(status.Recovery.GetRemainingSeconds() * float64(time.Second)))
					}
					return isComplete(status, hasSpare)
				})
				t.Logf("factor=%v elapsed=%v timeout=%v estimate=%v", factor, time.Since(l.returnTime), timeout, estimatedTime.Sub(l.returnTime))
				require.WithinDuration(t, time.Now(), estimatedTime, timeout/4)
			})
		})
	}
}

func TestStandbyReplacesAFailedVoterWithoutAMiss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fail func(*laggingLog)
		// lacksHistory is false once the standby copies what it has missed during its fetch.
		lacksHistory bool
	}{
		"leader":   {func(l *laggingLog) { l.leader.LosePower() }, true},
		"follower": {func(l *laggingLog) { l.other.LosePower() }, true},
		// No verdict names a link that carries half of the load.
		"limited link": {func(l *laggingLog) {
			limit := network.Conditions{BytesPerSecond: standbyLoadBytes / 2}
			l.cluster.Network.SetInterface(l.other.Name, network.Conditions{}, limit)
			time.Sleep(6 * time.Second)
			l.cluster.Network.Heal()
		}, true},
		"hung disk": {func(l *laggingLog) { l.other.Disk.SetSpeed(disk.Speed{BytesPerSecond: 1}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, standbyOptions, func(t *testing.T, c *virtual.Cluster) {
				load := newStandbyLoad(absence + 13*time.Second)
				requireNoMiss(t, c, load, func() {
					l := restartFollower(t, c, load.FormatLogName(0), limitDisk(2.7))
					l.waitUntil(10*time.Second, func(status *weirv1.ReplicaStatus, hasSpare bool) bool {
						return isOnStandby(status, hasSpare) && status.LacksHistory == test.lacksHistory && status.LagBytes > 2*standbyLoadBytes
					})
					test.fail(l)
				})
			})
		})
	}
}

// A leader pauses a follower only once it has a checkpoint beyond it, which by default can take 10 s.
//
// Four logs share the follower's disk in an order that varies between runs, so about one cluster in ten does not reach the
// state before that. Such a cluster gets no second fault, and the next one does. No cluster may miss an append.
func TestStandbyThatIsNotPausedYetSkipsWhatItHasMissed(t *testing.T) {
	t.Parallel()
	const maxClusterCount = 6
	isFaultInjected := false
	for index := 0; index < maxClusterCount && !isFaultInjected; index++ {
		virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
			const longAbsence = 13 * time.Second
			load := newStandbyLoad(longAbsence + 11*time.Second)
			load.Logs = 4
			requireNoMiss(t, c, load, func() {
				l := restartFollowerAfter(t, c, load.FormatLogName(0), longAbsence, limitDisk(2.3))
				for ; !isFaultInjected && time.Since(l.returnTime) < 9500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
					if status, hasSpare := l.fetchStatus(); isOnStandby(status, hasSpare) && status.LagBytes > standbyLoadBytes {
						l.other.Kill()
						isFaultInjected = true
					}
				}
			})
		})
	}
	require.True(t, isFaultInjected, "none of %d clusters had a standby with a lag above %d bytes", maxClusterCount, standbyLoadBytes)
}

func TestVoterOnAFastDiskFollowsWhileItsSourcesAreSlow(t *testing.T) {
	t.Parallel()
	virtual.Run(t, standbyOptions, func(t *testing.T, c *virtual.Cluster) {
		load := newStandbyLoad(absence + 7*time.Second)
		requireNoMiss(t, c, load, func() {
			l := restartFollower(t, c, load.FormatLogName(0), func(*virtual.Node) {
				for _, source := range c.Nodes {
					if source.IsRunning() {
						limitDisk(2.7)(source)
					}
				}
			})
			limitDisk(100)(l.follower)
			l.waitUntil(5*time.Second, func(status *weirv1.ReplicaStatus, _ bool) bool {
				return status.LacksHistory && status.State == "replicating"
			})
			l.waitUntil(10*time.Second, func(status *weirv1.ReplicaStatus, _ bool) bool {
				require.Equal(t, "replicating", status.State)
				return time.Since(l.returnTime) > 5*time.Second
			})
		})
	})
}
