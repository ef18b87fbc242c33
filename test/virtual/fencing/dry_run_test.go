package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestDryRunOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		lagging := replicas[2]
		time.Sleep(checkpointTime)
		lagging.Stop()
		f.appendValues(replicas[0], testLog, "later")
		time.Sleep(checkpointTime)
		replicas[0].Stop()
		f.loseWALs(replicas[1])
		lagging.Start()
		time.Sleep(healTime)
		observer := f.ListOthers(replicas...)[0]
		f.requireRecoveryOffset(observer, &weirv1.RecoverLogRequest{Log: testLog}, 2)
		lagging.LosePower()
		lagging.Start()
		replicas[1].Kill()
		time.Sleep(healTime)
		require.ErrorContains(t, f.tryRecovery(observer, testLog), "does not answer now")
		f.restartWithoutFiles(replicas[1], "/")
		require.ErrorContains(t, f.tryRecovery(observer, testLog), "reported offset 2")
	})
}

func TestRecoveryFromAChosenNodeRefusesDamageThatFollowsItsDryRun(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder, segmentPath := f.createInheritedStore()
		preview := &weirv1.RecoverLogRequest{Log: unreplicatedLog, FromNode: holder.Name}
		confirmed := &weirv1.RecoverLogRequest{Log: unreplicatedLog, FromNode: holder.Name, Confirm: true}
		f.requireRecoveryOffset(holder, preview, 3)
		require.NoError(t, holder.Disk.FlipBit(segmentPath, 50_000))
		_, err := holder.Admin.RecoverLog(f.newContext(time.Minute), confirmed)
		require.ErrorContains(t, err, "reported offset 3")

		f.requireRecoveryOffset(holder, preview, 1)
		f.requireRecoveryOffset(holder, confirmed, 1)
	})
}

func TestDryRunNeedsNoFreeSpace(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(_ *testing.T, f fixture) {
		holder, _ := f.createInheritedStore()
		f.setFaults(holder, &weirv1.Faults{DiskFull: new(true)})
		f.requireRecoveryOffset(holder, &weirv1.RecoverLogRequest{Log: unreplicatedLog}, 3)
	})
}
