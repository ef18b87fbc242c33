package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// Retention waits for segment objects, so a log without them fills the disk.
func TestUnreadableLogsDelayNoSegmentObjectOfOtherLogs(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		const retention = 6 * time.Minute
		var damagedLogs, intactLogs []string
		for number := range 20 {
			damagedLogs, intactLogs = append(damagedLogs, fmt.Sprint("damaged-", number)), append(intactLogs, fmt.Sprint("intact-", number))
		}
		logs := slices.Concat(damagedLogs, intactLogs)
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names: logs, ReplicaCount: 1, Settings: &weirv1.LogSettings{RetentionMs: uint64(retention.Milliseconds())},
		})
		require.NoError(t, err)
		for _, log := range logs {
			appendValues(t, c, log, 0, 3, 5000)
		}
		verifyBackup(t, c)
		dueTime := time.Now().Add(retention / 2)
		for _, log := range damagedLogs {
			c.DamageValue(c.Nodes[0], []byte(createValue(log, 0, 100)))
		}

		time.Sleep(time.Until(dueTime) + maxLoss)
		for _, log := range intactLogs {
			require.NotEmpty(t, selectObjects(c, formatSegmentDirectory(t, c, log)), "log=%s has no segment object", log)
		}
		for range 20 {
			require.Contains(t, getStatus(t, c).String(), "cannot upload a segment object")
			time.Sleep(time.Second)
		}

		time.Sleep(2 * retention)
		require.NotZero(t, describeLog(t, c, intactLogs[0]).FirstOffset)
		firstOffset := describeLog(t, c, damagedLogs[0]).FirstOffset
		knownbug.ExpectFailure(t, "damage-stops-retention", func(check require.TestingT) { require.NotZero(check, firstOffset) })

		// The procedure of docs/known-issues.md.
		for _, log := range damagedLogs {
			_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: log, SkipUpload: true})
			require.NoError(t, err)
		}
		time.Sleep(maxLoss)
		require.NotContains(t, getStatus(t, c).String(), "cannot upload")
	})
}
