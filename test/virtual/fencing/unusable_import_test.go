package fencing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
)

// One node loses its WAL and its first segment. Its second segment has the only intact copy of a record.
func TestOnlyIntactCopyInAnUnusableImportRepairsTheOtherReplicas(t *testing.T) {
	const (
		earlierValue  = "in the first segment"
		value         = "in the second segment"
		fillerCount   = 3 * keptValueCount
		valueOffset   = fillerCount + 2
		repairTimeout = 30 * time.Second
	)
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.appendRepeatedly(testLog, fillerCount, smallValueBytes)
		f.appendWithoutKey(earlierValue)
		// A trim ends the first segment early. Each repair attempt would take much longer with a full one.
		f.lowerSizeLimit(testLog)
		time.Sleep(replica.DefaultKeyWindow + checkpointTime)
		f.appendWithoutKey(value)
		f.appendRepeatedly(testLog, 10, smallValueBytes)
		time.Sleep(checkpointTime)
		inheritor := f.Nodes[2]
		inheritor.Stop()
		for _, node := range f.ListOthers(inheritor) {
			require.NoError(t, node.Disk.FlipBit(f.findSegmentValue(node, value)))
		}
		firstSegment, _ := f.findSegmentValue(inheritor, earlierValue)
		require.NoError(t, inheritor.Disk.RemoveFile(firstSegment))
		f.loseWALs(inheritor)

		request := &weirv1.ReadRequest{Log: testLog, From: new(uint64(valueOffset)), Limit: 1}
		var response *weirv1.ReadResponse
		readErr := virtual.Retry(t.Context(), repairTimeout, func(ctx context.Context) (err error) {
			response, err = f.Nodes[0].Logs.Read(ctx, request)
			return err
		})
		intactSegment, _ := f.findSegmentValue(inheritor, value)
		require.NotEmpty(t, intactSegment, "node=%s has no intact copy of offset=%d", inheritor.Name, valueOffset)
		require.NoError(t, readErr)
		require.Equal(t, []string{value}, listValues(response.Records))
		require.NoError(t, virtual.Retry(t.Context(), repairTimeout, f.CompareReplicas))
	})
}
