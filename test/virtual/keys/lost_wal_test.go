package keys

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// recoverWithoutWAL removes the WAL of the sole replica survivor, and its files with one of parts in their path.
func (l *keyedLog) recoverWithoutWAL(survivor *virtual.Node, parts ...string) *weirv1.RecoverLogResponse {
	for _, part := range append(parts, "/wal/") {
		l.removeFiles(survivor, part)
	}
	survivor.Start()
	l.waitForNewNodeID(survivor)
	response := l.recoverLogFrom(survivor)
	l.FindLeader(logName)
	return response
}

func (l *keyedLog) isDuplicate(number int) bool {
	result, err := l.Client.AppendBatch(l.t.Context(), logName, buildBatch(number))
	require.NoError(l.t, err)
	return result.Duplicate
}

func TestRecoveryWithoutAWALReportsTheLossOfItsFirstKeyFile(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		survivor := l.FindLeader(logName)
		lostFile := listFiles(survivor, ".keyindex")[0]
		l.storeTrimmedKeys()
		response := l.recoverWithoutWAL(survivor, lostFile)
		require.True(t, l.isDuplicate(keyCount))
		require.True(t, l.isDuplicate(0) || response.LosesIdempotencyKeys)
	})
}

func TestRecoveryWithoutAWALReportsTheLossOfAllKeyFiles(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		require.True(t, l.recoverWithoutWAL(l.FindLeader(logName), ".keyindex").LosesIdempotencyKeys)
	})
}

func TestRecoveryWithoutAWALReportsTheLossOfTheKeyDirectoryByItsLastSeal(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		l.storeTrimmedKeys()
		require.True(t, l.recoverWithoutWAL(l.FindLeader(logName), "/keys/").LosesIdempotencyKeys)
	})
}

func TestRecoveryWithoutAWALReportsTheLossOfAKeyDirectoryThatNoSealNames(t *testing.T) {
	runWithLog(t, virtual.Options{}, 1, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		response := l.recoverWithoutWAL(l.FindLeader(logName), "/keys/")
		require.False(t, l.isDuplicate(0))
		require.True(t, response.LosesIdempotencyKeys)
	})
}

func TestRecoveryWithoutAWALReportsNoExpiredKeyFile(t *testing.T) {
	const window = 2 * time.Minute
	settings := newTrimmedSettings()
	settings.IdempotencyWindowMs = uint64(window.Milliseconds())
	runWithLog(t, virtual.Options{}, 1, settings, func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		survivor := l.FindLeader(logName)
		time.Sleep(2 * window)
		require.Empty(t, listFiles(survivor, ".keyindex"))
		require.False(t, l.recoverWithoutWAL(survivor).LosesIdempotencyKeys)
	})
}
