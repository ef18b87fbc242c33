package keys

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRecoveryFromAStoreWithoutAWALFetchesTheKeysOfAReachableReplica(t *testing.T) {
	runWithLog(t, virtual.Options{NodeCount: 5}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		replicas := l.FindReplicas(logName)
		survivor, keyHolder, lost := replicas[0], replicas[1], replicas[2]
		lostFile := listFiles(survivor, ".keyindex")[0]
		l.storeTrimmedKeys()
		lost.Kill()
		l.removeFiles(survivor, lostFile)
		l.removeFiles(survivor, "/wal/")
		survivor.Start()
		l.WaitUntil("the log is recovered", func(ctx context.Context) error {
			_, err := keyHolder.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, FromNode: survivor.Name, Confirm: true})
			return err
		})
		l.FindLeader(logName)
		isDuplicate := func(number int) bool {
			result, err := l.Client.AppendBatch(t.Context(), logName, buildBatch(number))
			require.NoError(t, err)
			return result.Duplicate
		}
		require.True(t, isDuplicate(len(l.offsets)-1))
		hasKeyOfLostFile := isDuplicate(0)
		knownbug.ExpectFailure(t, "recovered-keys", func(t require.TestingT) { require.True(t, hasKeyOfLostFile) })
	})
}
