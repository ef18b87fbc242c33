package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// A log of one replica has no source for a repair.
func TestStatusReportsDamageAfterAFailedRepair(t *testing.T) {
	const value = "damaged on the sole replica"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.appendValues(holder, unreplicatedLog, value)
		time.Sleep(checkpointTime)
		holder.Stop()
		holder.Start()
		time.Sleep(healTime)
		f.WaitUntilHealthy()

		require.NoError(t, holder.Disk.FlipBit(f.findSegmentValue(holder, value)))
		require.ErrorContains(t, f.CompareReplicas(f.newContext(time.Minute)), "corrupt")
		_, err := holder.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: unreplicatedLog, From: new(uint64(1))})
		require.ErrorContains(t, err, "repaired")
		time.Sleep(healTime)
		status := f.fetchStatus()
		knownbug.ExpectFailure(t, "durability-2", func(t require.TestingT) {
			require.NotEqual(t, "healthy", status.Health, "problems=%v", status.Problems)
		})
	})
}
