package sequencer

import (
	"testing"
	"time"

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
	require.True(t, state.ContainsKey(HashKey("extended")))
}

func TestSalvageWithoutACheckpointKeepsAKeyAfterALateExtension(t *testing.T) {
	l := createTestLog(t)
	l.commit(EncodeControl(CommandAdvanceTime, 0))
	l.commitAppend(Header{Key: HashKey("extended")}, "value")
	l.keyWindow = time.Hour
	l.now += time.Second
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	l.enforceKeyWindow()
	l.applied = NewSalvagedState(StoredRecords{NextOffset: 2, LastKey: l.keys[1], MayHaveKeyExtension: true}, l.index+1, l.keyWindow)
	state := l.state
	require.NoError(t, state.Restore(l.applied.Encode(nil), KeySuffix{Keys: l.keys}))
	for range 2 {
		l.now += time.Minute
		l.commit(EncodeControl(CommandAdvanceTime, 0))
	}
	knownbug.ExpectFailure(t, "frames-2", func(t require.TestingT) { require.True(t, state.ContainsKey(HashKey("extended"))) })
}
