package fencing

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestVerifiedNodeIsNotSuspectAfterACrash(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		restored := f.Nodes[0]
		restored.Kill()
		require.NoError(t, restored.Disk.RestoreFiles(restored.Disk.Clone(), false))
		restored.Start()
		f.WaitUntil("the verification", func(ctx context.Context) error {
			response, err := f.Nodes[1].Admin.Verify(ctx, &weirv1.VerifyRequest{Logs: []string{testLog}})
			if len(response.GetFailures()) > 0 {
				return fmt.Errorf("failures=%v", response.Failures)
			}
			return err
		})
		killNodes(restored, f.Nodes[2])
		restored.Start()
		f.appendValues(f.Nodes[1], testLog, "served by a majority")
	})
}

func TestVerifyOfAllLogsCoversTheCatalog(t *testing.T) {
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
