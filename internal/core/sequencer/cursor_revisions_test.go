package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorRevisionChangesWithEachUpdateAndSurvivesARestore(t *testing.T) {
	update := EncodeCursorUpdate("ledger", new(uint64(0)), Header{SetsRevision: true})
	numbered := EncodeCursorUpdate("ledger", new(uint64(0)), Header{SetsRevision: true, Producer: Producer{ID: 7, Epoch: 1}})
	var state State
	var applied AppliedState
	for position, step := range []struct {
		data             []byte
		expectedRevision uint64
		expectedVersion  byte
	}{{EncodeSetCursor("ledger", 0), 0, 1}, {update, 2, 3}, {update, 3, 3}, {numbered, 4, 3}, {numbered, 4, 3}} {
		index := uint64(position + 1)
		applied.Apply(index, 1, step.data, state.Sequence(index, 1, step.data))
		encoded := applied.Encode(nil)
		require.Equal(t, state.encode(nil), encoded)
		require.Equal(t, step.expectedVersion, step.data[0])
		require.Equal(t, step.expectedVersion, encoded[0])
		salvaged := NewSalvagedState(StoredRecords{Earlier: &applied}, index+1, 0)
		for _, data := range [][]byte{encoded, salvaged.Encode(nil)} {
			var restored State
			require.NoError(t, restored.decode(data))
			require.Equal(t, step.expectedRevision, restored.CursorRevision("ledger"), "index=%d", index)
		}
	}
}
