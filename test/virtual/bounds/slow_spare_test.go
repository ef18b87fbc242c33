package bounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// Following the log needs a disk of twice the write rate. Either the standby is no spare, or it must carry the load.
func TestSpareOnASlowDiskCarriesTheLoadAfterAnotherLoss(t *testing.T) {
	t.Parallel()
	virtual.Run(t, standbyOptions, func(t *testing.T, c *virtual.Cluster) {
		load := newStandbyLoad(absence + 25*time.Second)
		var wasSpare bool
		result := runUnderLoad(t, c, load, func() {
			l := restartFollower(t, c, load.FormatLogName(0), limitDisk(1.4))
			l.waitUntil(10*time.Second, func(status *weirv1.ReplicaStatus, hasSpare bool) bool {
				wasSpare = hasSpare
				return isOnStandby(status, hasSpare)
			})
			l.other.Kill()
		})
		knownbug.ExpectFailure(t, "slow-spare", func(t require.TestingT) {
			if wasSpare {
				require.Zero(t, result.CountMissed(), "offered=%d busy=%d timedOut=%d", result.Offered, result.Busy, result.TimedOut)
			}
		})
	})
}
