package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreKeepsTheLiveKeyOfARemovedRecord(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const log, valueCount, valueBytes = "payments", 100, 8000
		isDuplicate := func(target *virtual.Cluster, number int) bool {
			result, err := appendKeyed(t.Context(), target, log, createValue(log, number, valueBytes))
			require.NoError(t, err)
			return result.Duplicate
		}
		createLog(t, c, log, &weirv1.LogSettings{RetentionBytes: 300_000})
		appendValues(t, c, log, 0, valueCount, valueBytes)
		waitForTrim(t, c, log)
		require.True(t, isDuplicate(c, 0))
		time.Sleep(maxLoss)
		c.Destroy()

		successor := c.StartSuccessor()
		restore(t, successor, &weirv1.RestoreRequest{})
		require.Positive(t, describeLog(t, successor, log).FirstOffset)
		require.True(t, isDuplicate(successor, valueCount-1))
		hasRemovedRecordsKey := isDuplicate(successor, 0)
		knownbug.ExpectFailure(t, "restored-keys", func(t require.TestingT) { require.True(t, hasRemovedRecordsKey) })
	})
}
