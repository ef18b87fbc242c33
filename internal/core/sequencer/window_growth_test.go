package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/test/knownbug"
)

// appendKeyEachSecond returns the highest number of live keys during duration.
func (l *testLog) appendKeyEachSecond(duration time.Duration, policy Policy) (maxKeyCount int) {
	for range duration / time.Second {
		l.now += time.Second
		l.commitAppend(Header{Key: HashKey(fmt.Sprint(l.index))}, "value")
		l.enforceKeyPolicy(policy)
		maxKeyCount = max(maxKeyCount, l.state.KeyCount())
	}
	return maxKeyCount
}

func TestExtensionHoldsTheKeysOfOneWindow(t *testing.T) {
	for _, growth := range []time.Duration{0, time.Second, 5 * time.Second, time.Minute} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("growth=%v,isRestarted=%t", growth, isRestarted), func(t *testing.T) {
				l := createTestLog(t)
				for range 3 {
					if isRestarted {
						l.restart()
					}
					l.appendKeyEachSecond(l.keyWindow, Policy{})
					l.keyWindow += growth
					l.enforceKeyWindow()
					maxKeyCount := l.appendKeyEachSecond(2*l.keyWindow, Policy{NeedsKeyExtension: true})
					require.Equal(t, int(l.keyWindow/time.Second), maxKeyCount)
				}
			})
		}
	}
}

func TestUnchangedWindowExtendsNoRestoredKey(t *testing.T) {
	l := createTestLog(t)
	l.recordsKeyWindow = true
	expectedCount := l.appendKeyEachSecond(l.keyWindow, Policy{})
	l.restart()
	require.Equal(t, expectedCount, l.appendKeyEachSecond(l.keyWindow, Policy{NeedsKeyExtension: true}))
}

func TestUnchangedWindowExtendsNoKeyFromBeforeAnUpgrade(t *testing.T) {
	l := createTestLog(t)
	expectedCount := l.appendKeyEachSecond(l.keyWindow, Policy{})
	l.restart()
	l.recordsKeyWindow = true
	maxKeyCount := l.appendKeyEachSecond(l.keyWindow, Policy{NeedsKeyExtension: true})
	knownbug.ExpectFailure(t, "frames-3", func(t require.TestingT) { require.Equal(t, expectedCount, maxKeyCount) })
}

// Control entries lag here, so the live keys have several windows, and unknown ones after an early restart.
func TestLateExtensionCoversKeysOfMixedWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		l.recordsKeyWindow = rapid.Bool().Draw(t, "recordsKeyWindow")
		creationTimes := map[KeyHash]time.Duration{}
		promisedWindows := map[KeyHash]time.Duration{}
		isExpired := map[KeyHash]bool{}
		windows := []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, 21 * time.Second, time.Minute, MaxDuration}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(*rapid.T) {
				hash := HashKey(fmt.Sprint(l.index))
				l.commitAppend(Header{Key: hash}, "value")
				creationTimes[hash], promisedWindows[hash] = l.now, l.keyWindow
			},
			"setWindow": func(t *rapid.T) {
				l.keyWindow = rapid.SampledFrom(windows).Draw(t, "window")
				for hash, window := range promisedWindows {
					promisedWindows[hash] = min(window, l.keyWindow)
				}
			},
			"confirmWindow": func(t *rapid.T) {
				l.enforceKeyWindow()
				require.True(t, l.state.HasKeyWindow(l.keyWindow))
				for hash := range promisedWindows {
					if !isExpired[hash] {
						promisedWindows[hash] = l.keyWindow
					}
				}
			},
			"upgradeCluster": func(*rapid.T) { l.recordsKeyWindow = true },
			"runMaintenance": func(*rapid.T) { l.enforceKeyPolicy(Policy{}) },
			"advanceTime": func(t *rapid.T) {
				l.now += time.Duration(rapid.IntRange(1, 30).Draw(t, "steps")) * 500 * time.Millisecond
			},
			"restart": func(*rapid.T) { l.restart() },
			"": func(t *rapid.T) {
				l.commit(EncodeControl(CommandAdvanceTime, 0))
				for _, key := range l.keys {
					isLive := l.state.ContainsKey(key.Hash)
					require.Equal(t, isLive, l.applied.IsKeyLive(&key), "key=%+v", key)
					require.True(t, isLive || l.now-creationTimes[key.Hash] >= promisedWindows[key.Hash], "key=%+v expired early", key)
					require.False(t, isLive && isExpired[key.Hash], "key=%+v is live after its expiry", key)
					isExpired[key.Hash] = !isLive
				}
			},
		})
	})
}

func TestSalvageKeepsKeysThatWereCreatedDuringAPause(t *testing.T) {
	l := createLogWithExtendedKey(t)
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	l.applied = NewSalvagedState(StoredRecords{NextOffset: 2, LastKey: l.keys[1], MayHaveKeyExtension: true}, l.index+1, l.keyWindow)
	require.NoError(t, l.state.Restore(l.applied.Encode(nil), KeySuffix{Keys: l.keys}))
	l.commit(EncodeControl(CommandAdvanceTime, 0))
	l.now += l.keyWindow - time.Second
	l.requireAppend(Header{Key: HashKey("later")}, "value", OutcomeDuplicate, 1)
}
