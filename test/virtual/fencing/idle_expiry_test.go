package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestIdleLogExpiresAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	const idleLog, age = "idle", 20 * time.Second
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.CreateLogs(3, idleLog)
		update := &weirv1.UpdateLogRequest{Name: idleLog, RetentionMs: new(uint64(age.Milliseconds())), Confirm: true}
		_, err := f.Admin().UpdateLog(f.newContext(time.Minute), update)
		require.NoError(t, err)
		f.appendRepeatedly(idleLog, 2, smallValueBytes)
		for range 4 { // Each term counts at least half.
			time.Sleep(age / 2)
			leader := f.FindLeader(idleLog)
			leader.Stop()
			leader.Start()
		}
		time.Sleep(age / 4)
		page, err := f.FindLeader(idleLog).Logs.Read(t.Context(), &weirv1.ReadRequest{Log: idleLog})
		require.NoError(t, err)
		require.Empty(t, page.Records)
	})
}
