package guards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const peerDelay = 20 * time.Millisecond

// runWithDistantFollowers gives run a log with ten records, whose entries take peerDelay to reach a follower.
func runWithDistantFollowers(t *testing.T, version ids.ClusterVersion, run func(t *testing.T, c *virtual.Cluster, leader *virtual.Node)) {
	virtual.Run(t, virtual.Options{IsSecure: true, GetVersionLimit: func() ids.ClusterVersion { return version }}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, logName)
		_, err := c.Client.Append(t.Context(), logName, make([]client.Record, 10)...)
		require.NoError(t, err)
		leader := c.FindLeader(logName)
		require.NoError(t, setCursor(t, leader, 2))
		c.Network.SetLinks([]string{leader.Name}, virtual.ListNames(c.ListOthers(leader)...), network.Conditions{Delay: peerDelay})
		run(t, c, leader)
	})
}

func setCursor(t *testing.T, n *virtual.Node, offset uint64) error {
	_, err := weirv1.SendCursorUpdate(0, func(token *uint64) (*weirv1.SetCursorResponse, error) {
		return n.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: logName, Name: "ledger", Offset: offset, FencingToken: token})
	})
	return err
}

func TestRewindAgainstAnUpdateInFlightIsAudited(t *testing.T) {
	runWithDistantFollowers(t, ids.ClusterVersion5, func(t *testing.T, _ *virtual.Cluster, leader *virtual.Node) {
		advance := make(chan error, 1)
		go func() { advance <- setCursor(t, leader, 9) }()
		time.Sleep(peerDelay / 2)
		require.NoError(t, setCursor(t, leader, 5))
		require.NoError(t, <-advance)
		require.Equal(t, []string{`token:admin SetCursor OK cursor "ledger" of log "payments" at offset 9 moves back to 5`},
			listAuditLines(t, leader, "cursor"))
	})
}

// crashDuringRewind cuts the power of leader once the followers have its entry, and returns the audited rewinds.
func crashDuringRewind(t *testing.T, c *virtual.Cluster, leader *virtual.Node) []string {
	rewind := make(chan error, 1)
	go func() { rewind <- setCursor(t, leader, 1) }()
	time.Sleep(peerDelay * 3 / 2)
	leader.LosePower()
	leader.Disk.SetSpeed(disk.DefaultSpeed)
	leader.Start()
	require.Error(t, <-rewind)
	c.WaitUntilHealthy()
	response, err := c.ListOthers(leader)[0].Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: logName, Name: "ledger"})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Cursor.Offset)
	return listAuditLines(t, leader, "cursor")
}

var interruptedRewindLines = []string{`token:admin SetCursor Started cursor "ledger" of log "payments" at offset 2 moves back to 1`}

func TestCrashKeepsTheEventOfARewindThatWaitsForItsCommit(t *testing.T) {
	runWithDistantFollowers(t, ids.ClusterVersion5, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		require.Equal(t, interruptedRewindLines, crashDuringRewind(t, c, leader))
	})
}

func TestCrashKeepsTheEventOfARewindThatCommitsBeforeAnyDiskHasIt(t *testing.T) {
	// The cluster version stands for any reason why no copy arrives.
	runWithDistantFollowers(t, ids.ClusterVersion4, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		leader.Disk.SetSpeed(disk.Speed{SyncLatency: 10 * peerDelay})
		lines := crashDuringRewind(t, c, leader)
		knownbug.ExpectFailure(t, "audit-gaps", func(t require.TestingT) { require.Equal(t, interruptedRewindLines, lines) })
	})
}
