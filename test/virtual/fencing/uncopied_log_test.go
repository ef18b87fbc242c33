package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreDoesNotEmptyALogThatMovedOntoCopiedNodes(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 6}, func(t *testing.T, f fixture) {
		sources := f.FindReplicas(testLog)
		targets := f.ListOthers(sources...)
		backups := f.backUpNodes(backupSet{}, targets...)
		f.moveReplicas(targets)
		f.backUpNodes(backups, sources...)
		f.restoreNodes(backups, f.Nodes...)
		f.recoverLogs(f.Nodes[0], catalogLog)
		time.Sleep(healTime)
		logsByCause := map[string][]string{}
		for _, problem := range f.fetchStatus().Problems {
			logsByCause[problem.Cause] = problem.Logs
		}
		require.Empty(t, logsByCause["possible-loss"])
		require.Equal(t, []string{testLog}, logsByCause["missing-copy"])
		f.requireNoService(f.Nodes[0])

		f.requireRecoveryOffset(f.Nodes[0], &weirv1.RecoverLogRequest{Log: testLog, Confirm: true}, 0)
		f.appendValues(f.Nodes[0], testLog, "new")
		f.requireRefusedOffset(1, 0)
	})
}
