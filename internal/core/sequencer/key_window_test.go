package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testWindows = []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, 21 * time.Second, time.Minute, MaxDuration}

func (l *testLog) advanceTime(duration time.Duration) {
	l.now += duration
	l.commit(EncodeControl(CommandAdvanceTime, 0))
}

// salvage replaces both states with what the frames alone give, or together with earlier.
func (l *testLog) salvage(earlier *AppliedState) {
	records := StoredRecords{
		NextOffset: l.state.NextOffset(), TotalBytes: l.state.TotalBytes(), Earlier: earlier,
		IsUpgraded: len(l.frames) > 0, IsSegmentOpen: l.state.IsSegmentOpen(), HistoryNonce: l.state.HistoryNonce(),
	}
	if records.IsUpgraded {
		records.LogTime = l.frames[len(l.frames)-1].LogTime
	}
	for _, key := range slices.Backward(l.keys) {
		if !records.AddKey(key, l.keyWindow) {
			break
		}
	}
	l.applied = NewSalvagedState(records, l.index+1, l.keyWindow)
	require.NoError(l.t, l.state.Restore(l.applied.Encode(nil), KeySuffix{Keys: l.keys}))
	l.term += 1 << 32
	l.beginHistory()
}

// A key is live exactly until its age, in whole seconds, first reaches the window that the log has at that time.
func TestKeysFollowAnySequenceOfWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createUpgradedLog(t)
		creationTimes := map[KeyHash]time.Duration{}
		var follower State
		t.Repeat(map[string]func(*rapid.T){
			"append": func(*rapid.T) {
				hash := HashKey(fmt.Sprint(l.index))
				l.commitAppend(Header{Key: hash}, "value")
				creationTimes[hash] = time.Duration(roundUpToSeconds(l.now)) * time.Second
			},
			"setWindow": func(t *rapid.T) { l.setKeyWindow(rapid.SampledFrom(testWindows).Draw(t, "window")) },
			"advanceTime": func(t *rapid.T) {
				l.advanceTime(time.Duration(rapid.IntRange(1, 40).Draw(t, "steps")) * 700 * time.Millisecond)
			},
			"trim":    func(*rapid.T) { l.commit(EncodeTrim(l.state.NextOffset())) },
			"restart": func(*rapid.T) { l.restart() },
			"installSnapshot": func(t *rapid.T) {
				require.NoError(t, follower.Restore(l.applied.Encode(nil), KeySuffix{FirstOffset: follower.NextOffset(), Keys: l.keys}))
				require.Equal(t, l.state.KeyCount(), follower.KeyCount())
			},
			"": func(t *rapid.T) {
				for _, key := range l.keys {
					if l.now-creationTimes[key.Hash] >= l.keyWindow {
						delete(creationTimes, key.Hash)
					}
					_, isExpected := creationTimes[key.Hash]
					require.Equal(t, isExpected, l.state.ContainsKey(key.Hash), "key=%+v", key)
					require.Equal(t, isExpected, l.applied.IsKeyLive(&key), "key=%+v", key)
					require.False(t, isExpected && key.Offset < l.state.FirstOffset(), "key=%+v was trimmed", key)
				}
			},
		})
	})
}

// The same entries go to a log that is upgraded and to one that is not, whose keys have their promised life.
func TestUpgradeKeepsThePromisedLifeOfKeysAndRevivesNone(t *testing.T) {
	for seed := range uint64(500) {
		var logs [2]*testLog
		for index := range logs {
			l := createTestLog(t)
			random := rand.New(rand.NewPCG(seed, 2))
			for range seed {
				l.now += time.Duration(random.IntN(900)) * time.Millisecond
				l.commitLegacyKeyEntry(random)
			}
			l.advanceTime(0)
			logs[index] = l
		}
		upgraded, reference := logs[0], logs[1]
		upgraded.beginHistory()
		require.Equal(t, reference.state.KeyCount(), upgraded.state.KeyCount(), "seed=%d", seed)
		upgraded.commitAppend(Header{Key: HashKey("later")}, "value")
		for endTime := upgraded.now + upgraded.keyWindow; upgraded.now < endTime; reference.advanceTime(time.Second) {
			upgraded.restart()
			for _, key := range reference.keys {
				require.True(t, upgraded.applied.IsKeyLive(&key) || !reference.applied.IsKeyLive(&key), "seed=%d key=%+v", seed, key)
			}
			upgraded.advanceTime(time.Second)
		}
		upgraded.advanceTime(time.Second)
		require.Zero(t, upgraded.state.KeyCount(), "seed=%d", seed)
	}
}

func TestUpgradeCompletesARaiseThatNoEntryHadApplied(t *testing.T) {
	l := createTestLog(t)
	l.commit(setFlag(append(AppendHeader(nil, &Header{RecordCount: 1, Key: HashKey("extended")}), "value"...), flagRecordsKeyWindow))
	l.keyWindow = time.Hour
	l.beginHistory()
	l.advanceTime(time.Hour - 1)
	require.Equal(t, 1, l.state.KeyCount())
	l.advanceTime(1)
	require.Zero(t, l.state.KeyCount())
}

// appendKeyEachSecond returns the highest number of live keys during duration, in which the window is set again and again.
func (l *testLog) appendKeyEachSecond(duration time.Duration) (maxKeyCount int) {
	for range duration / time.Second {
		l.now += time.Second
		l.commitAppend(Header{Key: HashKey(fmt.Sprint(l.index))}, "value")
		if l.state.IsUpgraded() {
			l.setKeyWindow(l.keyWindow)
		}
		maxKeyCount = max(maxKeyCount, l.state.KeyCount())
	}
	return maxKeyCount
}

func TestRaisedWindowHoldsTheKeysOfOneWindow(t *testing.T) {
	for _, growth := range []time.Duration{0, time.Second, 5 * time.Second, time.Minute} {
		l := createUpgradedLog(t)
		for range 3 {
			l.appendKeyEachSecond(l.keyWindow)
			l.restart()
			l.setKeyWindow(l.keyWindow + growth)
			require.Equal(t, int(l.keyWindow/time.Second), l.appendKeyEachSecond(2*l.keyWindow), "growth=%v", growth)
		}
	}
}

func TestUnchangedWindowExtendsNoKeyFromBeforeAnUpgrade(t *testing.T) {
	l := createTestLog(t)
	expectedCount := l.appendKeyEachSecond(l.keyWindow)
	l.restart()
	l.beginHistory()
	require.Equal(t, expectedCount, l.appendKeyEachSecond(l.keyWindow))
}

func TestUnchangedWindowExtendsNoKeyAfterASalvage(t *testing.T) {
	// A salvage of frames of version 1 resumes a second early, because their expiries were rounded up.
	for l, marginCount := range map[*testLog]int{createUpgradedLog(t): 0, createTestLog(t): 1} {
		expectedCount := l.appendKeyEachSecond(3 * l.keyWindow)
		l.salvage(nil)
		require.Equal(t, expectedCount+marginCount, l.appendKeyEachSecond(l.keyWindow))
	}
}

func TestSalvageWithoutACheckpointKeepsAnExtendedKeyFromBeforeAnUpgrade(t *testing.T) {
	l := createTestLog(t)
	l.advanceTime(0)
	l.commitAppend(Header{Key: HashKey("extended")}, "value")
	l.beginHistory()
	l.now += time.Second
	l.setKeyWindow(time.Hour)
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	l.salvage(nil)
	for range 2 {
		l.advanceTime(time.Minute)
	}
	require.True(t, l.state.ContainsKey(HashKey("extended")))
}

// On v0.3.0, a key could precede the entry that extended the earlier ones, whose window the state had not recorded.
func TestSalvageWithoutACheckpointKeepsAKeyAfterALateExtension(t *testing.T) {
	for _, hasVersion2Frame := range []bool{false, true} {
		l := createTestLog(t)
		l.advanceTime(0)
		l.commitAppend(Header{Key: HashKey("extended")}, "value")
		l.keyWindow = time.Hour
		l.now += time.Second
		l.commitAppend(Header{Key: HashKey("later")}, "value")
		l.commit(EncodeControl(CommandExtendKeys, uint64(roundUpToSeconds(testKeyWindow))<<32|3600))
		if hasVersion2Frame {
			l.beginHistory()
			l.commitAppend(Header{}, "value")
		}
		l.salvage(nil)
		l.advanceTime(time.Hour - 2*time.Second)
		require.Equal(t, 2, l.state.KeyCount())
		l.advanceTime(3 * time.Second)
		require.Zero(t, l.state.KeyCount())
	}
}

// The entries that v0.3.0 proposed for a raise are lost with the WAL, and the store has only frames of version 1.
func TestSalvageKeepsKeysThatVersion3HasExtended(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		l := createTestLog(t)
		l.commitAppend(Header{Key: HashKey("extended")}, "value")
		l.commit(EncodeControl(CommandExtendKeys, uint64(roundUpToSeconds(l.keyWindow))<<32|3600))
		l.keyWindow = time.Hour
		l.now += time.Minute
		l.commitAppend(Header{Key: HashKey("later")}, "value")
		l.salvage(map[bool]*AppliedState{true: l.applied}[hasCheckpoint])
		l.advanceTime(time.Hour - time.Minute - time.Second)
		require.Equal(t, 2, l.state.KeyCount())
		l.advanceTime(time.Minute)
		l.requireAppend(Header{Key: HashKey("later")}, "value", OutcomeDuplicate, 1)
	}
}

func TestSalvageKeepsKeysAfterAnySequenceOfWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		var earlier *AppliedState
		creationTimes := map[KeyHash]time.Duration{}
		appendKey := func(*rapid.T) {
			hash := HashKey(fmt.Sprint(l.index))
			l.commitAppend(Header{Key: hash}, "value")
			creationTimes[hash] = l.now
		}
		appendKey(t)
		t.Repeat(map[string]func(*rapid.T){
			"append":  appendKey,
			"upgrade": func(*rapid.T) { l.beginHistory() },
			"setWindow": func(t *rapid.T) {
				l.beginHistory()
				l.setKeyWindow(rapid.SampledFrom(testWindows).Draw(t, "window"))
			},
			"advanceTime": func(t *rapid.T) {
				l.advanceTime(time.Duration(rapid.IntRange(1, 30).Draw(t, "steps")) * 500 * time.Millisecond)
			},
			"saveState": func(*rapid.T) { earlier, _ = DecodeAppliedState(l.applied.Encode(nil)) },
			"restart":   func(*rapid.T) { l.restart() },
		})
		liveKeys := slices.DeleteFunc(slices.Clone(l.keys), func(key Key) bool { return !l.applied.IsKeyLive(&key) })
		l.salvage(earlier)
		for endTime := l.now + time.Minute; l.now < endTime; l.advanceTime(500 * time.Millisecond) {
			for _, key := range liveKeys {
				isRequired := l.now-creationTimes[key.Hash] < l.keyWindow
				require.True(t, !isRequired || l.state.ContainsKey(key.Hash), "key=%+v expired early", key)
			}
		}
		l.restart()
	})
}
