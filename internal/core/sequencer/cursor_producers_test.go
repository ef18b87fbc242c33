package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedCursorCommandHasNoEffectAfterARestore(t *testing.T) {
	deletion := EncodeCursorUpdate("ledger", nil, Header{Producer: Producer{ID: 7, Epoch: 1}})
	require.EqualValues(t, 3, deletion[0], "v0.2.0 would ignore the producer")
	var state State
	var applied AppliedState
	for index, data := range [][]byte{deletion, EncodeSetCursor("ledger", 0)} {
		applied.Apply(uint64(index+1), 1, data, state.Sequence(uint64(index+1), 1, data))
	}
	var restored State
	require.NoError(t, restored.decode(applied.Encode(nil)))
	result := restored.Sequence(3, 1, deletion)
	require.Equal(t, OutcomeExecuted, result.Outcome)
	applied.Apply(3, 1, deletion, result)
	require.Contains(t, restored.Cursors(), "ledger")
	require.Equal(t, restored.encode(nil), applied.Encode(nil))
}
