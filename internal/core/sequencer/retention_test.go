package sequencer

import (
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// planMaintenance answers the search of a plan as a store does, and plans again.
func (l *testLog) planMaintenance(policy Policy) Maintenance {
	policy.LastSearch = l.lastSearch
	plan := l.state.PlanMaintenance(policy, l.term, l.now)
	if plan.Search == nil {
		return plan
	}
	l.searchCount++
	l.lastSearch = &TrimSearchResult{Search: *plan.Search}
	index := sort.Search(len(l.frames), func(index int) bool { return plan.Search.MustKeep(l.frames[index]) })
	if index > 0 {
		l.lastSearch.Last = l.frames[index-1]
	}
	if index < len(l.frames) {
		l.lastSearch.Next = l.frames[index]
	}
	policy.LastSearch = l.lastSearch
	return l.state.PlanMaintenance(policy, l.term, l.now)
}

// enforceRetention commits the trims that are due, and returns the number of retained records.
func (l *testLog) enforceRetention() int {
	for plan := l.planMaintenance(Policy{}); plan.Command == CommandTrim; plan = l.planMaintenance(Policy{}) {
		l.commit(plan.EncodePayload())
	}
	return int(l.state.NextOffset() - l.state.FirstOffset())
}

func (l *testLog) appendEachSecond(recordCount, valueBytes int) {
	for range recordCount {
		l.now += time.Second
		l.commitAppend(Header{}, string(make([]byte, valueBytes)))
	}
}

// The retention begins with records from before the upgrade entry, whose marks have been thinned.
func TestRetentionIsNeverEarlyAndNotMuchLate(t *testing.T) {
	const legacyCount, keptCount = 15_000, 5000
	for _, retention := range []Retention{{MaxBytes: keptCount * 100}, {MaxAge: keptCount * time.Second}} {
		l := createTestLog(t)
		l.appendEachSecond(legacyCount, 100)
		l.retention = retention
		l.beginHistory()
		for count := range 3 * keptCount {
			l.appendEachSecond(1, 100)
			maxCount := keptCount * 5 / 4
			if count >= keptCount {
				maxCount = keptCount + keptCount/trimsPerRetention + 1
			}
			if retainedCount := l.enforceRetention(); retainedCount < keptCount || retainedCount > maxCount {
				t.Fatalf("retention=%+v count=%d: retainedCount=%d", retention, count, retainedCount)
			}
			require.Equal(t, 100*(l.state.NextOffset()-l.state.FirstOffset()), l.state.RetainedBytes())
		}
		require.Empty(t, l.state.marks)
		require.LessOrEqual(t, l.searchCount, 1+int(2*keptCount*time.Second/maxTrimInterval))
		l.restart()
	}
}

func requireExactTrimAfterLowering(t *testing.T, retention Retention, keptCount int) {
	for recordCount := 5000; recordCount < 5400; recordCount += 80 {
		l := createUpgradedLog(t)
		l.appendEachSecond(recordCount, 1000)
		l.setRetention(retention)
		require.Equal(t, keptCount, l.enforceRetention())
		l.restart()
	}
}

func TestLoweredRetentionIsNotExceededMuch(t *testing.T) {
	requireExactTrimAfterLowering(t, Retention{MaxBytes: 100 * 1000}, 100)
}

func TestLoweredAgeIsNotExceededMuch(t *testing.T) {
	requireExactTrimAfterLowering(t, Retention{MaxAge: 100 * time.Second}, 100)
}

func TestSearchByAFormerRetentionTrimsNothing(t *testing.T) {
	l := createUpgradedLog(t)
	l.appendEachSecond(100, 10)
	l.setRetention(Retention{MaxBytes: 10})
	require.Equal(t, CommandTrim, l.planMaintenance(Policy{}).Command)
	l.setRetention(Retention{MaxBytes: 500})
	require.Equal(t, 50, l.enforceRetention())
}

func TestIdleLogIsSearchedOnlyWhenARecordMayBeDue(t *testing.T) {
	l := createUpgradedLog(t)
	l.advanceTime(30 * day)
	l.appendEachSecond(100, 10)
	l.setRetention(Retention{MaxBytes: 505, MaxAge: 7 * day})
	l.runIdleTerm(6 * day)
	require.Equal(t, 51, l.enforceRetention())
	require.Equal(t, 1, l.searchCount)
}
