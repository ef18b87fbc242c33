package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// enforceKeyWindow commits the entries that are due for l.keyWindow and a retention that only live keys delay.
func (l *testLog) enforceKeyWindow() {
	policy := Policy{NeedsKeyExtension: true, NeedsKeyMemory: true, Retention: Retention{MaxBytes: 1}}
	l.enforceKeyPolicy(policy)
}

func (l *testLog) enforceKeyPolicy(policy Policy) {
	policy.KeyWindow = l.keyWindow
	for entryCount := 0; ; entryCount++ {
		plan := l.state.PlanMaintenance(policy, l.term, l.now)
		if plan.Command == 0 || plan.Delay > 0 {
			return
		}
		require.Less(l.t, entryCount, 10, "plan=%+v", plan)
		l.commit(plan.EncodePayload())
	}
}

func TestKeysFollowAnySequenceOfWindows(t *testing.T) {
	const maxWindow = time.Minute
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		l.recordsKeyWindow = rapid.Bool().Draw(t, "recordsKeyWindow")
		// creationTimes has the keys whose age has never reached the window.
		creationTimes := map[KeyHash]time.Duration{}
		isExpired := map[KeyHash]bool{}
		// maxExpiries has the expiry at each append, plus the growth of the window since.
		maxExpiries := map[KeyHash]time.Duration{}
		var lastExpiry time.Duration
		var follower State
		t.Repeat(map[string]func(*rapid.T){
			"append": func(*rapid.T) {
				hash := HashKey(fmt.Sprint(l.index))
				l.commitAppend(Header{Key: hash}, "value")
				creationTimes[hash] = l.now
				lastExpiry = max(lastExpiry, time.Duration(roundUpToSeconds(l.now)+roundUpToSeconds(l.keyWindow))*time.Second)
				maxExpiries[hash] = lastExpiry
			},
			"setWindow": func(t *rapid.T) {
				formerSeconds := roundUpToSeconds(l.keyWindow)
				l.keyWindow = maxWindow / time.Duration(rapid.IntRange(1, 20).Draw(t, "divisor"))
				growth := time.Duration(subtractSaturating(roundUpToSeconds(l.keyWindow), formerSeconds)) * time.Second
				lastExpiry += growth
				for hash := range maxExpiries {
					maxExpiries[hash] += growth
				}
			},
			"advanceTime": func(t *rapid.T) {
				l.now += time.Duration(rapid.IntRange(1, 40).Draw(t, "steps")) * 700 * time.Millisecond
			},
			"restart": func(*rapid.T) { l.restart() },
			"installSnapshot": func(t *rapid.T) {
				require.NoError(t, follower.Restore(l.applied.Encode(nil), KeySuffix{FirstOffset: follower.NextOffset(), Keys: l.keys}))
				require.Equal(t, l.state.KeyCount(), follower.KeyCount())
			},
			"": func(t *rapid.T) {
				l.commit(EncodeControl(CommandAdvanceTime, 0))
				l.enforceKeyWindow()
				for _, key := range l.keys {
					if l.now-creationTimes[key.Hash] >= l.keyWindow {
						delete(creationTimes, key.Hash)
					}
					_, isRequired := creationTimes[key.Hash]
					isLive := l.state.ContainsKey(key.Hash)
					require.Equal(t, isLive, l.applied.IsKeyLive(&key), "key=%+v", key)
					require.False(t, isRequired && !isLive, "key=%+v expired early", key)
					require.False(t, isLive && l.now >= maxExpiries[key.Hash], "key=%+v expires late", key)
					require.False(t, isLive && isExpired[key.Hash], "key=%+v is live after its expiry", key)
					require.False(t, isLive && key.Offset < l.state.FirstOffset(), "key=%+v was trimmed", key)
					isExpired[key.Hash] = !isLive
				}
			},
		})
		// A cutoff that is pending at a raise defers the next one.
		hasPendingCutoff := l.state.keyCutoff.pendingSeconds != 0
		l.now += maxWindow + time.Second
		if hasPendingCutoff {
			l.enforceKeyWindow()
			l.now += l.keyWindow + 2*time.Second
		}
		l.enforceKeyWindow()
		require.Zero(t, l.state.KeyCount())
	})
}

func createLogWithExtendedKey(t *testing.T) *testLog {
	l := createTestLog(t)
	l.commitAppend(Header{Key: HashKey("extended")}, "value")
	l.keyWindow = time.Hour
	l.enforceKeyWindow()
	l.now += time.Minute
	return l
}

func TestLoweredWindowEndsAnExtension(t *testing.T) {
	l := createLogWithExtendedKey(t)
	l.keyWindow = time.Second
	l.enforceKeyWindow()
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	require.Equal(t, 2, l.state.KeyCount())
	l.now += time.Second
	l.enforceKeyWindow()
	require.Zero(t, l.state.KeyCount())
}

func TestSalvagedStateKeepsAnExtension(t *testing.T) {
	l := createLogWithExtendedKey(t)
	l.commitAppend(Header{Key: HashKey("later")}, "value")
	records := StoredRecords{NextOffset: 2, LastKey: l.keys[1], Earlier: l.applied, MayHaveKeyExtension: true}
	salvaged := NewSalvagedState(records, l.index+1, l.keyWindow)
	state, err := RestoreState(salvaged.Encode(nil), l.keys)
	require.NoError(t, err)
	require.Equal(t, 2, state.KeyCount())
}
