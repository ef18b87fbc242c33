package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

func TestSalvageWithoutACheckpointKeepsAnExtendedKey(t *testing.T) {
	l := createLogWithExtendedKey(t)
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	require.True(t, l.state.ContainsKey(HashKey("extended")))
	salvaged := NewSalvagedState(StoredRecords{NextOffset: 2, LastKey: l.keys[1]}, l.index+1, l.keyWindow)
	state, err := RestoreState(salvaged.Encode(nil), l.keys)
	require.NoError(t, err)
	require.True(t, state.ContainsKey(HashKey("later")))
	knownbug.ExpectFailure(t, "frames-2", func(t require.TestingT) { require.True(t, state.ContainsKey(HashKey("extended"))) })
}
