package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

// runIdleTerm commits what a new leader plans within duration, and returns the number of those entries.
func (l *testLog) runIdleTerm(retention Retention, duration time.Duration) (entryCount int) {
	l.term++
	policy := Policy{Retention: retention, TermStartTime: l.now}
	endTime := l.now + duration
	for {
		plan := l.state.PlanMaintenance(policy, l.term, l.now)
		if plan.Command == 0 || l.now+plan.Delay >= endTime {
			l.now = endTime
			return entryCount
		}
		l.now += plan.Delay
		if plan.Delay == 0 {
			l.commit(EncodeControl(plan.Command, plan.Operand))
			entryCount++
		}
	}
}

func TestIdleRecordsAndKeysExpireInShortTerms(t *testing.T) {
	const lifetime = 90 * day
	for _, termDuration := range []time.Duration{time.Hour, day, 30 * day} {
		for retention, header := range map[Retention]Header{{MaxAge: lifetime}: {}, {}: {Key: HashKey("payment")}} {
			l := createTestLog(t)
			l.keyWindow = lifetime
			l.commitAppend(header, "value")
			for l.state.KeyCount() > 0 || (retention.MaxAge > 0 && l.state.FirstOffset() == 0) {
				require.Less(t, l.now, 2*lifetime, "termDuration=%v retention=%+v", termDuration, retention)
				require.LessOrEqual(t, l.runIdleTerm(retention, termDuration), 20)
			}
			require.GreaterOrEqual(t, l.now, lifetime)
			require.Zero(t, l.runIdleTerm(retention, lifetime), "nothing is left to expire")
		}
	}
}
