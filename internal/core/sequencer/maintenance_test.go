package sequencer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

// runIdleTerm commits what a new leader plans within duration, and returns the number of those entries.
func (l *testLog) runIdleTerm(duration time.Duration) (entryCount int) {
	l.term++
	l.lastSearch = nil
	policy := Policy{TermStartTime: l.now}
	endTime := l.now + duration
	for {
		policy.WallClock = l.wallClock + int64(l.now)
		plan := l.planMaintenance(policy)
		if plan.Command == 0 || l.now+plan.Delay >= endTime {
			l.now = endTime
			return entryCount
		}
		l.now += plan.Delay
		if plan.Delay == 0 {
			l.commit(plan.EncodePayload())
			entryCount++
			require.Less(l.t, entryCount, 100, "plan=%+v", plan)
		}
	}
}

func TestIdleRecordsAndKeysExpireInShortTerms(t *testing.T) {
	const lifetime = 90 * day
	for _, termDuration := range []time.Duration{time.Hour, day, 30 * day} {
		for retention, header := range map[Retention]Header{{MaxAge: lifetime}: {}, {}: {Key: HashKey("payment")}} {
			l := createTestLog(t)
			l.keyWindow, l.retention = lifetime, retention
			l.beginHistory()
			l.commitAppend(header, "value")
			for l.state.KeyCount() > 0 || (retention.MaxAge > 0 && l.state.FirstOffset() == 0) {
				require.Less(t, l.now, 2*lifetime, "termDuration=%v retention=%+v", termDuration, retention)
				require.LessOrEqual(t, l.runIdleTerm(termDuration), 20)
			}
			require.GreaterOrEqual(t, l.now, lifetime)
			require.Zero(t, l.runIdleTerm(lifetime), "nothing is left to expire")
		}
	}
}

func TestLeaderTrimsExactlyToItsFirstStoredOffset(t *testing.T) {
	const recordCount = 300
	for number := range uint64(2 * recordCount) {
		offset, isUpgraded := number/2+1, number%2 == 1
		l := createTestLog(t)
		for index := range recordCount {
			l.commitAppend(Header{}, strings.Repeat("x", index%3*minMarkBytes))
		}
		require.Len(t, l.state.marks, maxMarks)
		if isUpgraded {
			l.beginHistory()
		}
		policy := Policy{FirstStoredOffset: offset}
		for range 3 {
			l.commitAppend(Header{}, "")
			if plan := l.state.PlanMaintenance(policy, l.term, l.now); plan.Command != 0 {
				l.commit(plan.EncodePayload())
			}
		}
		require.Equal(t, offset, l.state.FirstOffset())
		l.commit(EncodeSeal())
		require.Zero(t, l.state.PlanMaintenance(policy, l.term, l.now))
	}
}

func TestLeaderExpiresOnlyTheKeysBeforeItsFirstStoredOffset(t *testing.T) {
	l := createTestLog(t)
	l.commitAppend(Header{Key: HashKey("removed")}, "value")
	l.commitAppend(Header{Key: HashKey("stored")}, "value")
	for _, expected := range []Command{CommandExpireKeys, CommandTrim} {
		plan := l.state.PlanMaintenance(Policy{FirstStoredOffset: 1}, l.term, l.now)
		require.Equal(t, expected, plan.Command)
		l.commit(plan.EncodePayload())
	}
	require.EqualValues(t, 1, l.state.FirstOffset())
	require.False(t, l.state.ContainsKey(HashKey("removed")))
	require.True(t, l.state.ContainsKey(HashKey("stored")))
}
