package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// expectMissedAppends requires a correct history, and marks its missed appends as the bug with bugID.
func expectMissedAppends(t *testing.T, bugID string, result *loadgen.Result) {
	t.Helper()
	require.NoError(t, result.CheckCorrectness())
	knownbug.ExpectFailure(t, bugID, func(t require.TestingT) { require.Zero(t, result.CountMissed()) })
}

func TestMovingALeaderOnEquallySlowDisksMissesNoAppend(t *testing.T) {
	t.Parallel()
	Run(t, Options{NodeCount: 4}, func(t *testing.T, c *Cluster) {
		load := loadgen.Config{Logs: 1, Rate: 100, RecordBytes: 100, Duration: 20 * time.Second, Verify: true}
		waitForResult := c.StartLoad(load)
		replicas := c.FindReplicas(load.FormatLogName(0))
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 400 * time.Millisecond})
		}
		time.Sleep(3 * time.Second)
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{
			Log: load.FormatLogName(0), FromNode: replicas[0].Name, ToNode: c.ListOthers(replicas...)[0].Name,
		})
		require.NoError(t, err)
		expectMissedAppends(t, "journal-15", waitForResult())
	})
}

func TestSlowDiskDuringAnotherNodesCatchUpMissesNoAppend(t *testing.T) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		restarted, slow := c.Nodes[0], c.Nodes[1]
		waitForResult := c.StartLoad(loadgen.Config{
			Logs: 12, Rate: 100, RecordBytes: 4096, Duration: 18 * time.Second, Verify: true,
		})
		time.Sleep(time.Second)
		restarted.Kill()
		time.Sleep(6 * time.Second)
		restarted.Start()
		time.Sleep(60 * time.Millisecond) // The node opens its WAL at full speed.
		restarted.Disk.SetSpeed(disk.Speed{BytesPerSecond: 1e6})
		slow.Disk.SetSpeed(disk.Speed{SyncLatency: 400 * time.Millisecond})
		expectMissedAppends(t, "journal-23", waitForResult())
	})
}
