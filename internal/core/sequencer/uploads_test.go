package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (l *testLog) commitUploads(uploads Uploads) {
	l.commit(EncodeUploads(l.state.HistoryNonce(), uploads))
}

func TestUploadMarksNeverMoveBackAndEndWithTheirHistory(t *testing.T) {
	l := createUpgradedLog(t)
	l.appendEachSecond(10, 100)
	early, late := UploadMark{Byte: 500, Offset: 3, Index: 4}, UploadMark{Byte: 900, Offset: 6, Index: 7, StateHash: 1}
	l.commitUploads(Uploads{Tail: late})
	l.commitUploads(Uploads{Tail: early, Segment: early})
	l.commitUploads(Uploads{Tail: UploadMark{Byte: 5000, Offset: 11}})
	decoded, err := DecodeAppliedState(l.state.encode(nil))
	require.NoError(t, err)
	require.Equal(t, late, decoded.Uploads().GetEnd())
	require.Equal(t, early, decoded.Uploads().Segment)

	formerNonce := l.state.HistoryNonce()
	l.term += 1 << 32
	l.beginHistory()
	l.commit(EncodeUploads(formerNonce, Uploads{Tail: late}))
	require.Zero(t, l.state.Uploads())
}

func TestRetentionWaitsForSegmentObjects(t *testing.T) {
	l := createUpgradedLog(t)
	l.setRetention(Retention{MaxBytes: 1})
	l.appendEachSecond(10, 100)
	policy := Policy{WaitsForUploads: true}
	l.commitUploads(Uploads{Tail: UploadMark{Byte: 900, Offset: 8}})
	require.NotEqual(t, CommandTrim, l.planMaintenance(policy).Command)

	l.commitUploads(Uploads{Segment: UploadMark{Byte: 500, Offset: 4}})
	plan := l.planMaintenance(policy)
	require.Equal(t, CommandTrim, plan.Command)
	require.EqualValues(t, 4, plan.Operand)
}

func TestBackupForgetsOnlyIdleProducersAndStoresNoRetryTwice(t *testing.T) {
	const producerCount, recentCount = 3000, 300
	l := createTestLog(t)
	l.beginHistory()
	l.commit(EncodeControl(CommandSetProducerQuota, 1<<30))
	for id := range uint64(producerCount) {
		if id == producerCount-recentCount {
			require.False(t, l.applied.ForgetIdleProducers())
			l.now += backupProducerAge
		}
		l.requireAppend(Header{Producer: Producer{ID: id + 1}}, "a", OutcomeStored, id)
	}
	wholeBytes := len(l.applied.Encode(nil))
	require.True(t, l.applied.ForgetIdleProducers())
	require.Less(t, len(l.applied.Encode(nil)), wholeBytes/5)
	restored, err := RestoreState(l.applied.Encode(nil), nil)
	require.NoError(t, err)
	l.state = restored
	l.requireAppend(Header{Producer: Producer{ID: producerCount - recentCount}}, "a", OutcomeProducerExpired, 0)
	l.requireAppend(Header{Producer: Producer{ID: producerCount - recentCount + 1}}, "a", OutcomeDuplicate, producerCount-recentCount)
}
