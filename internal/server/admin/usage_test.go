package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func (c *testCluster) setCursor(logName, name string, offset uint64) {
	c.callLeader(logName, func(ctx context.Context, leader *node.Node, request node.ReadRequest) error {
		_, err := leader.UpdateCursor(ctx, node.CursorUpdate{Log: request.Log, Name: name, Offset: &offset})
		return err
	})
}

func TestUsageIsExactBeyondTheRowsOfEachNode(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		// Log i has i+2 records. The consumer "shared" lacks one record of each log, and all of the last. On every other
		// node, the consumers of single logs therefore rank above it.
		const logCount = 12
		for index := range logCount {
			name := fmt.Sprintf("Log-%02d", index)
			c.createLogs(1, name)
			for offset := range index + 2 {
				c.appendValues(name, fmt.Sprint(offset, strings.Repeat("x", 100)))
			}
			c.setCursor(name, "own-"+name, uint64(index))
			c.setCursor(name, "shared", uint64(index+1)%logCount)
		}
		usage, err := c.getAdmin().GetUsage(t.Context(), &weirv1.GetUsageRequest{Limit: 2})
		require.NoError(t, err)
		require.Equal(t, (&weirv1.ConsumerLag{
			Name: "shared", LogCount: logCount, LagRecords: 24, MaxLagRecords: 13, MaxLagLog: "Log-11",
		}).String(), usage.Consumers[0].String())
		require.Equal(t, []any{"own-Log-00", "Log-11", "Log-10", uint64(13), 2, 2, 2},
			[]any{usage.Consumers[1].Name, usage.Logs[0].Name, usage.Logs[1].Name, usage.Logs[0].RecordCount,
				len(usage.Logs), len(usage.Consumers), len(usage.Cursors)})
		require.EqualValues(t, 24+2*logCount, usage.LagRecords)
		require.Zero(t, usage.UnreportedLogCount)
		require.InDelta(t, 13*101, usage.Logs[0].SizeBytes, 13*50)
		require.Equal(t, usage.Logs[0].SizeBytes, c.describeLog("Log-11").SizeBytes)

		listing, err := c.getAdmin().ListLogs(t.Context(), &weirv1.ListLogsRequest{IncludeSizes: true})
		require.NoError(t, err)
		var totalBytes uint64
		for _, log := range listing.Logs {
			totalBytes += log.GetSizeBytes()
		}
		require.Equal(t, usage.SizeBytes, totalBytes)

		usage, err = c.getAdmin().GetUsage(t.Context(), &weirv1.GetUsageRequest{LogSearch: "LOG-1", Consumers: []string{"shared"}})
		require.NoError(t, err)
		require.Len(t, usage.Cursors, 2)
		require.Equal(t, (&weirv1.CursorLag{Log: "Log-10", Name: "shared", Offset: 11, LagRecords: 1}).String(), usage.Cursors[1].String())

		lostCount := c.nodes[0].member.Catalog().CountReplicasOn(c.nodes[2].member.NodeID())
		require.Positive(t, lostCount)
		c.nodes[2].stop()
		usage, err = c.getAdmin().GetUsage(t.Context(), &weirv1.GetUsageRequest{})
		require.NoError(t, err)
		require.EqualValues(t, lostCount, usage.UnreportedLogCount)
	})
}
