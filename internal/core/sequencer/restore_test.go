package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// appendKeys commits count appends with new keys, interval apart.
func (l *testLog) appendKeys(count int, interval time.Duration) {
	for range count {
		l.now += interval
		require.Equal(l.t, OutcomeStored, l.commitAppend(Header{Key: createTestHash(l.index)}, "record").Outcome)
	}
}

func TestRestoreInsertsOnlyNewKeysInBoundedSteps(t *testing.T) {
	const knownCount, newCount, interval = 3 * restoreStepKeys, 2 * restoreStepKeys, testKeyWindow / (5 * restoreStepKeys)
	l := createTestLog(t)
	l.appendKeys(knownCount, interval)
	follower, err := RestoreState(l.applied.Encode(nil), l.keys)
	require.NoError(t, err)

	// The second snapshot arrives before the keys of the first are inserted, and the oldest keys expire meanwhile.
	for range 2 {
		firstOffset := l.applied.NextOffset()
		l.appendKeys(newCount, interval)
		suffix := KeySuffix{FirstOffset: firstOffset, Keys: l.keys[firstOffset:]}
		require.NoError(t, follower.Restore(l.applied.Encode(nil), suffix))
	}
	require.Equal(t, 2*newCount-2*restoreStepKeys, follower.pendingKeys.count)
	require.False(t, follower.RestoreKeys())
	require.True(t, follower.RestoreKeys())

	require.Less(t, l.state.KeyCount(), len(l.keys))
	require.Equal(t, l.state.KeyCount(), follower.KeyCount())
	for _, key := range l.keys {
		require.Equal(t, l.state.ContainsKey(key.Hash), follower.ContainsKey(key.Hash), "offset=%d", key.Offset)
	}
}

func TestSequenceSeesKeysThatWaitForTheirInsertion(t *testing.T) {
	l := createTestLog(t)
	l.appendKeys(2*restoreStepKeys, 0)
	l.state = &State{}
	require.NoError(t, l.state.Restore(l.applied.Encode(nil), KeySuffix{Keys: l.keys}))
	require.True(t, l.state.IsRestoringKeys())
	newest := l.keys[len(l.keys)-1]
	l.requireAppend(Header{Key: newest.Hash}, "record", OutcomeDuplicate, newest.Offset)
}

func TestRestoreRefusesKeysAfterAGap(t *testing.T) {
	l := createTestLog(t)
	l.appendKeys(2, 0)
	var state State
	require.Error(t, state.Restore(l.applied.Encode(nil), KeySuffix{FirstOffset: 1, Keys: l.keys[1:]}))
	require.Zero(t, state.NextOffset())
}
