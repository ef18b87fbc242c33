package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreWarnsOfTheKeysOfRemovedRecords(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const valueCount, valueBytes = 40, 10_000
		for name, retentionBytes := range map[string]uint64{"whole": 0, "trimmed": 10 * valueBytes} {
			request := &weirv1.CreateLogsRequest{Names: []string{name}, Settings: &weirv1.LogSettings{RetentionBytes: retentionBytes}}
			_, err := c.Admin().CreateLogs(t.Context(), request)
			require.NoError(t, err)
			appendValues(t, c, name, 0, valueCount, valueBytes)
		}
		time.Sleep(time.Minute)
		require.Empty(t, restore(t, c, &weirv1.RestoreRequest{Log: "whole", NewName: "whole-copy"}).Warnings)
		warnings := restore(t, c, &weirv1.RestoreRequest{Log: "trimmed", NewName: "trimmed-copy"}).Warnings
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], `"trimmed-copy", lose the idempotency keys`)
	})
}
