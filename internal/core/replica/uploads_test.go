package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// The caller repeats its marks until they are applied, which on a full disk may take indefinitely.
func TestRecordedUploadsCostNoFurtherEntry(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
	leader := c.findLeader(firstLog)
	mark := sequencer.UploadMark{Byte: 100, Offset: 1}
	for _, uploads := range []sequencer.Uploads{{Tail: mark}, {Tail: mark, Segment: mark}} {
		expectedIndex := leader.replica.core.LastIndex() + 1
		for range 3 {
			leader.drive(func(r *Replica) { r.RecordUploads(r.state.HistoryNonce(), uploads) })
			c.runFor(time.Second)
			require.Equal(t, expectedIndex, leader.replica.core.LastIndex(), "uploads=%+v", uploads)
		}
	}
}
