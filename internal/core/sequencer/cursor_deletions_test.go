package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACountedDeletionOfAnUpgradedLogEnablesVersion5(t *testing.T) {
	header := Header{CountsDeletion: true}
	counted, creation := EncodeCursorUpdate("c", nil, header), EncodeCursorUpdate("c", new(uint64(0)), header)
	require.EqualValues(t, 5, counted[0])
	require.Equal(t, EncodeSetCursor("c", 0), creation)

	l := createTestLog(t)
	l.commit(creation)
	l.commit(counted)
	require.EqualValues(t, 1, l.applied.Encode(nil)[0])

	l.beginHistory()
	hashes := []uint64{l.applied.ComputeUploadHash()}
	l.commit(creation)
	l.commit(EncodeDeleteCursor("c"))
	l.commit(counted) // The cursor is absent.
	require.EqualValues(t, 4, l.applied.Encode(nil)[0])
	require.Equal(t, hashes[0], l.applied.ComputeUploadHash())

	for range 2 {
		l.commit(creation)
		l.commit(counted)
		l.restart()
		require.EqualValues(t, 5, l.applied.Encode(nil)[0])
		require.Equal(t, l.state.ComputeUploadHash(), l.applied.ComputeUploadHash())
		require.NotContains(t, hashes, l.applied.ComputeUploadHash())
		hashes = append(hashes, l.applied.ComputeUploadHash())
	}
}
