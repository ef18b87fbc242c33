package fencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestCatalogRecoveryNamesRestoredLogsAndSkipsAMissingCopy(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 2}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		voter := f.FindLeader(catalogLog)
		other := f.ListOthers(voter)[0]
		c.CreateLogs(1, testLog, "copied", "other")
		f.moveSoleReplica(testLog, other)
		f.moveSoleReplica("copied", voter)
		f.moveSoleReplica("other", other)
		f.appendValues(voter, testLog, "uncopied")
		f.appendValues(voter, "copied", "a", "b")
		backups := f.backUpNodes(backupSet{}, voter)
		f.appendValues(voter, "copied", "lost")
		f.moveSoleReplica(testLog, voter)
		f.restoreNodes(f.backUpNodes(backups, other), f.Nodes...)

		request := &weirv1.RecoverLogRequest{Log: catalogLog}
		response, err := voter.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.EqualExportedValues(t, []*weirv1.RestoredLog{{Log: testLog}, {Log: "copied"}}, response.RestoredLogs)

		request.Confirm = true
		response, err = voter.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		expected := []*weirv1.RestoredLog{{Log: testLog}, {Log: "copied", Recovered: true, NextOffset: 2}}
		require.EqualExportedValues(t, expected, response.RestoredLogs)
		f.requireValues("copied", "a", "b")
		f.requireNoService(voter)
	})
}

// restoreWithoutWAL kills all nodes, and restores damaged and others from new backups. That of damaged lacks its WAL.
func (f fixture) restoreWithoutWAL(damaged *virtual.Node, others ...*virtual.Node) {
	time.Sleep(2 * checkpointTime)
	backups := f.backUpNodes(backupSet{}, f.Nodes...)
	for _, path := range backups[damaged].ListFiles(virtual.DataDirectory) {
		if strings.Contains(path, "/wal/") {
			require.NoError(f.t, backups[damaged].RemoveFile(path))
		}
	}
	killNodes(f.Nodes...)
	f.restoreNodes(backups, append(others, damaged)...)
}

func TestRestoreOfTheCatalogsOnlyVoterReportsItsUnusableWAL(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		voter := f.Nodes[0]
		c.CreateLogs(1, testLog)
		f.appendValues(voter, testLog, "stored")
		f.restoreWithoutWAL(voter)
		err := f.tryRecovery(voter, catalogLog)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, err)
		require.ErrorContains(t, err, cluster.LostCatalogReason)
		f.recoverLogs(voter, catalogLog, testLog)
		f.requireValues(testLog, "stored")
	})
}

func TestCatalogIsRecoveredAtARestoredNodeWithAnUnusableWAL(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.CreateLogs(1, unreplicatedLog)
		damaged := f.FindLeader(unreplicatedLog)
		// Without the third node, damaged waits for a majority of the catalog before it opens its WAL.
		f.restoreWithoutWAL(damaged, f.ListOthers(damaged)[0])
		f.recoverLogs(damaged, catalogLog)
		time.Sleep(healTime)
		f.recoverLogs(damaged, testLog)
		values, err := f.readValues(damaged, testLog)
		require.NoError(t, err)
		require.Equal(t, []string{"shared"}, values)
	})
}
