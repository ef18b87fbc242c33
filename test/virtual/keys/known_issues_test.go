package keys

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRecoveryWithoutAWALReportsTheLossOfItsFirstKeyFile(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		survivor := l.FindLeader(logName)
		lostFile := listFiles(survivor, ".keyindex")[0]
		l.storeTrimmedKeys()
		l.removeFiles(survivor, lostFile)
		l.removeFiles(survivor, "/wal/")
		survivor.Start()
		l.waitForNewNodeID(survivor)
		response := l.recoverLogFrom(survivor)
		l.FindLeader(logName)
		isDuplicate := func(number int) bool {
			result, err := l.Client.AppendBatch(t.Context(), logName, buildBatch(number))
			require.NoError(t, err)
			return result.Duplicate
		}
		require.True(t, isDuplicate(keyCount))
		hasKeyOfLostFile := isDuplicate(0)
		knownbug.ExpectFailure(t, "recovered-keys", func(t require.TestingT) {
			require.True(t, hasKeyOfLostFile || response.LosesIdempotencyKeys)
		})
	})
}
