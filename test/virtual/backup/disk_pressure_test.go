package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// Only one node has the limit, which follows most of the logs, and no log fills a segment.
func TestLocalHistoryLimitHoldsWithManyLogs(t *testing.T) {
	const limitBytes, logCount, roundCount, valueBytes = 256 << 10, 30, 6, 10_000
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		var logs []string
		for index := range logCount {
			logs = append(logs, fmt.Sprint("log-", index))
		}
		c.CreateLogs(3, logs...)
		limited := c.Nodes[2]
		limited.Terminate()
		limited.Settings.LocalHistoryBytes = config.ByteSize(limitBytes)
		limited.Start()
		for round := range roundCount {
			for _, log := range logs {
				appendUnkeyed(t, c, log, createValue(log, round, valueBytes))
			}
			time.Sleep(time.Second)
		}
		time.Sleep(30 * time.Second)
		localBytes := 0
		for _, log := range logs {
			for _, replica := range describeLog(t, c, log).Replicas {
				if replica.Node == limited.Name {
					localBytes += (roundCount - int(replica.EvictedOffsetCount)) * valueBytes
				}
			}
			require.Len(t, readValues(t, c, log), roundCount)
		}
		require.LessOrEqual(t, localBytes, 2*limitBytes)
		verifyBackup(t, c)
	})
}

func appendUnkeyed(t *testing.T, c *virtual.Cluster, log, value string) {
	_, err := c.Client.Append(t.Context(), log, client.Record{Value: []byte(value)})
	require.NoError(t, err)
}
