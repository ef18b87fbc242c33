package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
)

func TestBufferOfAFetchFollowsItsRecords(t *testing.T) {
	const gapEnd, maxBufferBytes = 1 << 40, 8 << 10
	read := &partitionRead{view: &node.LogView{}, grantedBytes: 1 << 20}
	read.view.NextOffset = gapEnd + 3
	read.view.Gaps = sequencer.Gaps{{Start: 3, End: gapEnd}}
	read.allocateOutput(&record.Batch{RecordCount: 3}, 30)
	require.LessOrEqual(t, cap(read.encoder.Output), maxBufferBytes, "a gap has no records")

	// The later records are far smaller than the first.
	read = &partitionRead{view: &node.LogView{}, grantedBytes: 1 << 20}
	read.view.NextOffset = 1000
	read.allocateOutput(&record.Batch{RecordCount: 1}, 1000)
	read.encoder.Output = append(read.encoder.Output, "records"...)
	read.shrinkOutput()
	require.Equal(t, "records", string(read.encoder.Output))
	require.LessOrEqual(t, cap(read.encoder.Output), maxBufferBytes)
	require.Nil(t, read.buffer)
}
