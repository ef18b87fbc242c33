package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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
	require.True(t, salvageAfterLateExtension(t, true).ContainsKey(HashKey("extended")))
}

func TestSalvageWithoutACheckpointKeepsAnExtendedKeyFromBeforeAnUpgrade(t *testing.T) {
	state := salvageAfterLateExtension(t, false)
	knownbug.ExpectFailure(t, "frames-2", func(t require.TestingT) { require.True(t, state.ContainsKey(HashKey("extended"))) })
}

// salvageAfterLateExtension appends a key between a raise of the window and its control entries.
func salvageAfterLateExtension(t *testing.T, isFirstWindowRecorded bool) *State {
	l := createTestLog(t)
	l.recordsKeyWindow = isFirstWindowRecorded
	l.commit(EncodeControl(CommandAdvanceTime, 0))
	l.commitAppend(Header{Key: HashKey("extended")}, "value")
	l.recordsKeyWindow = true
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
	return state
}

// Control entries lag here, so the newest key can precede or follow those of any change of the window.
func TestSalvageKeepsKeysAfterAnySequenceOfWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		l.recordsKeyWindow = true
		creationTimes := map[KeyHash]time.Duration{}
		promisedWindows := map[KeyHash]time.Duration{}
		appendKey := func(*rapid.T) {
			hash := HashKey(fmt.Sprint(l.index))
			l.commitAppend(Header{Key: hash}, "value")
			creationTimes[hash], promisedWindows[hash] = l.now, l.keyWindow
		}
		appendKey(t)
		windows := []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, 21 * time.Second, time.Minute}
		t.Repeat(map[string]func(*rapid.T){
			"append": appendKey,
			"setWindow": func(t *rapid.T) {
				l.keyWindow = rapid.SampledFrom(windows).Draw(t, "window")
				for hash, window := range promisedWindows {
					promisedWindows[hash] = min(window, l.keyWindow)
				}
			},
			"confirmWindow": func(*rapid.T) {
				l.enforceKeyPolicy(Policy{NeedsKeyExtension: true})
				for hash, window := range promisedWindows {
					if l.now-creationTimes[hash] < window {
						promisedWindows[hash] = l.keyWindow
					}
				}
			},
			"runMaintenance": func(*rapid.T) { l.enforceKeyPolicy(Policy{}) },
			"advanceTime": func(t *rapid.T) {
				l.now += time.Duration(rapid.IntRange(1, 30).Draw(t, "steps")) * 500 * time.Millisecond
				l.commit(EncodeControl(CommandAdvanceTime, 0))
			},
			"restart": func(*rapid.T) { l.restart() },
		})
		records := StoredRecords{NextOffset: l.state.NextOffset(), LastKey: l.keys[len(l.keys)-1], MayHaveKeyExtension: true}
		l.applied = NewSalvagedState(records, l.index+1, l.keyWindow)
		require.NoError(t, l.state.Restore(l.applied.Encode(nil), KeySuffix{Keys: l.keys}))
		for endTime := l.now + time.Minute; l.now < endTime; l.now += 500 * time.Millisecond {
			l.commit(EncodeControl(CommandAdvanceTime, 0))
			for _, key := range l.keys {
				isRequired := l.now-creationTimes[key.Hash] < promisedWindows[key.Hash]
				require.True(t, !isRequired || l.state.ContainsKey(key.Hash), "key=%+v expired early", key)
			}
		}
	})
}
