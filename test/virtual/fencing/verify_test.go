package fencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// A log of one replica keeps the node's rollback mark in force until its recovery.
func TestVerifiedNodeIsNotSuspectAfterACrash(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		restored := f.createUnreplicatedLog()
		others := f.ListOthers(restored)
		f.restoreNodes(f.backUpNodes(backupSet{}, restored), restored)
		time.Sleep(healTime)
		verifyLog := func() string {
			request := &weirv1.VerifyRequest{Logs: []string{testLog}}
			response, err := others[0].Admin.Verify(f.newContext(time.Minute), request)
			require.NoError(t, err)
			return fmt.Sprint(response.Failures)
		}
		require.Contains(t, verifyLog(), "not all its replicas are confirmed")
		f.recoverLogs(restored, unreplicatedLog)
		require.Equal(t, "[]", verifyLog())
		killNodes(restored, others[1])
		restored.Start()
		f.appendValues(others[0], testLog, "served by a majority")
	})
}

func TestVerifyOfAllLogsCoversTheCatalog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, logNodes := f.separateLogFromCatalog()
		verifyLogs := func(names ...string) []*weirv1.VerifyFailure {
			response, err := logNodes[0].Admin.Verify(f.newContext(time.Minute), &weirv1.VerifyRequest{Logs: names})
			require.NoError(t, err)
			require.EqualValues(t, 1, response.CheckedCount)
			return response.Failures
		}
		catalogNodes[1].Kill()
		failures := verifyLogs()
		require.Len(t, failures, 1)
		require.Equal(t, catalogLog, failures[0].Log)

		killNodes(catalogNodes...)
		failures = verifyLogs()
		require.Len(t, failures, 1)
		require.Contains(t, failures[0].Message, "the list of logs may be incomplete")
		require.Empty(t, verifyLogs(testLog))
	})
}

// Calls on a pooled connection that was refused keep failing while its next attempt waits for a retransmission.
func TestVerifyReachesANodeThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		for index := range 10 {
			f.Nodes[1].Kill()
			f.fetchStatus()
			f.Isolate(f.Nodes[1])
			time.Sleep(time.Second + time.Duration(index)*300*time.Millisecond)
			f.Network.Heal()
			f.Nodes[1].Start()
			f.WaitUntilHealthy()
			f.VerifyReplicas()
		}
	})
}
