package fencing

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
)

// One node loses its WAL and its first segment. Its second segment has the only intact copy of a record.
func TestOnlyIntactCopyInAnUnusableImportRepairsTheOtherReplicas(t *testing.T) {
	t.Parallel()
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

// One node loses its WAL, and has the only intact copy of a record after a damaged frame of its last segment.
func TestOnlyIntactCopyAfterDamageInAnInheritedStoreIsKept(t *testing.T) {
	t.Parallel()
	const earlierValue, value = "damaged on the inheritor", "damaged on the others"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		for _, appended := range []string{earlierValue, value} {
			f.appendWithoutKey(appended)
			f.appendRepeatedly(testLog, 10, smallValueBytes)
		}
		time.Sleep(replica.DefaultKeyWindow + checkpointTime)
		inheritor := f.Nodes[2]
		inheritor.Stop()
		require.NoError(t, inheritor.Disk.FlipBit(f.findSegmentValue(inheritor, earlierValue)))
		for _, node := range f.ListOthers(inheritor) {
			require.NoError(t, node.Disk.FlipBit(f.findSegmentValue(node, value)))
		}
		intactSegment, _ := f.findSegmentValue(inheritor, value)
		require.NotEmpty(t, intactSegment)
		f.loseWALs(inheritor)

		intactSegment, _ = f.findSegmentValue(inheritor, value)
		require.NotEmpty(t, intactSegment)
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
	})
}

// One node loses its WAL and the end of its first segment, so no frame leads to the only intact copy in its second.
func TestOnlyIntactCopyAfterAGapInAnInheritedStoreIsKept(t *testing.T) {
	t.Parallel()
	const earlierValue, value = "in the first segment", "in the second segment"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.appendRepeatedly(testLog, 3*keptValueCount, smallValueBytes)
		f.appendWithoutKey(earlierValue)
		f.lowerSizeLimit(testLog) // The trim ends the first segment.
		time.Sleep(replica.DefaultKeyWindow + checkpointTime)
		f.appendWithoutKey(value)
		f.appendRepeatedly(testLog, 10, smallValueBytes)
		time.Sleep(checkpointTime)
		inheritor := f.Nodes[2]
		inheritor.Stop()
		for _, node := range f.ListOthers(inheritor) {
			require.NoError(t, node.Disk.FlipBit(f.findSegmentValue(node, value)))
		}
		firstSegment, fileOffset := f.findSegmentValue(inheritor, earlierValue)
		require.NoError(t, inheritor.Disk.FlipBit(firstSegment, fileOffset))
		require.NoError(t, inheritor.Disk.Files().RemoveAll(strings.TrimSuffix(firstSegment, ".seg")+".idx"))
		f.loseWALs(inheritor)

		intactSegment, _ := f.findSegmentValue(inheritor, value)
		require.NotEmpty(t, intactSegment)
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
	})
}
