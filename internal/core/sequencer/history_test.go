package sequencer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createUpgradedLog(t require.TestingT) *testLog {
	l := createTestLog(t)
	l.beginHistory()
	return l
}

func (l *testLog) buildSettings() Settings {
	return Settings{Retention: l.retention, KeyWindow: l.keyWindow, SegmentBytes: l.segmentBytes, Revision: Revision{Version: l.index + 1}}
}

func (l *testLog) beginHistory() { l.commit(EncodeBeginHistory(l.index+1, 0, l.buildSettings())) }

func (l *testLog) setKeyWindow(window time.Duration) {
	l.keyWindow = window
	l.commit(EncodeSettings(l.buildSettings()))
}

func (l *testLog) setRetention(retention Retention) {
	l.retention = retention
	l.commit(EncodeSettings(l.buildSettings()))
}

func (l *testLog) requireSegmentEffect(beginsSegment, sealsSegment bool) {
	require.Equal(l.t, [2]bool{beginsSegment, sealsSegment}, [2]bool{l.effect.BeginsSegment, l.effect.SealsSegment})
	l.restart()
}

func TestOnlyTheUpgradeEntryEnablesVersion4(t *testing.T) {
	l := createTestLog(t)
	l.commitAppend(Header{}, "a")
	require.Equal(t, Effect{Records: []byte("a"), TotalBytes: 1}, l.effect)
	expected := l.applied.Encode(nil)
	l.commit(EncodeSettings(Settings{}))
	l.commit(EncodeSeal())
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursorWithMetadata("c", 0, "metadata", Header{})).Outcome)
	require.Equal(t, expected, l.applied.Encode(nil))

	l.beginHistory()
	l.requireSegmentEffect(false, false)
	require.EqualValues(t, 4, l.applied.Encode(nil)[0])
	l.now += time.Second
	l.commitAppend(Header{}, "bc")
	require.Equal(t, Effect{
		Records: []byte("bc"), IsUpgraded: true, BeginsSegment: true, HistoryNonce: 5, LogTime: time.Second, TotalBytes: 3,
	}, l.effect)
}

func TestOnlyAForcedRecoveryBeginsAnotherHistory(t *testing.T) {
	l := createUpgradedLog(t)
	nonce := l.state.HistoryNonce()
	l.commitAppend(Header{}, "a")
	l.term++
	require.True(t, l.state.HasHistory(l.term))
	l.beginHistory()
	l.requireSegmentEffect(false, false)
	require.Equal(t, nonce, l.state.HistoryNonce())

	l.term += 1 << 32
	require.False(t, l.state.HasHistory(l.term))
	l.beginHistory()
	l.requireSegmentEffect(false, true)
	require.Equal(t, nonce, l.effect.HistoryNonce, "the seal belongs to the former history")
	l.commitAppend(Header{}, "b")
	l.requireSegmentEffect(true, false)
	require.NotEqual(t, nonce, l.effect.HistoryNonce)
}

func TestNextRecordsSkipToTheMinOffset(t *testing.T) {
	l := createTestLog(t)
	l.commit(EncodeBeginHistory(1, 100, Settings{}))
	require.Zero(t, l.state.NextOffset())
	l.requireAppend(Header{HasExpectedOffset: true}, "a", OutcomeStored, 100)
	require.EqualValues(t, 100, l.state.FirstOffset())
	l.commit(EncodeBeginHistory(1, 200, Settings{}))
	l.commit(EncodeBeginHistory(1, 150, Settings{}))
	l.restart()
	l.requireAppend(Header{}, "b", OutcomeStored, 200)
	l.restart()
	require.Equal(t, Gaps{{0, 100}, {101, 200}}, l.state.Gaps())
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursor("c", 102)).Outcome)
	require.Equal(t, OutcomeExecuted, l.commit(EncodeSetCursor("c", 101)).Outcome)
	l.commit(EncodeTrim(101))
	require.EqualValues(t, 200, l.state.FirstOffset(), "a trim to the start of a gap passes it")
	l.commit(EncodeTrim(201))
	require.EqualValues(t, 2, l.state.Gaps().CountRecords(0, l.state.NextOffset()), "the lag of a cursor that retention has passed")
}

func TestSegmentIsSealedBySizeAndByRecordCount(t *testing.T) {
	l := createTestLog(t)
	l.segmentBytes = MinSegmentBytes
	l.beginHistory()
	half := strings.Repeat("x", MinSegmentBytes/2-frameHeaderBytes)
	l.commitAppend(Header{}, half)
	l.requireSegmentEffect(true, false)
	l.commitAppend(Header{HasExpectedOffset: true}, half)
	l.requireSegmentEffect(false, false)
	l.commitAppend(Header{}, half)
	l.requireSegmentEffect(false, true)
	l.commitAppend(Header{RecordCount: MaxSegmentRecords}, "x")
	l.requireSegmentEffect(true, true)
}

func TestIdleSegmentIsSealedByAgeWithOneEntry(t *testing.T) {
	l := createUpgradedLog(t)
	l.commitAppend(Header{}, "a")
	entryCount := 0
	for l.state.IsSegmentOpen() {
		require.LessOrEqual(t, l.now, DefaultSegmentAge)
		entryCount += l.runIdleTerm(time.Hour)
	}
	l.requireSegmentEffect(false, true)
	require.GreaterOrEqual(t, l.now, DefaultSegmentAge)
	require.Equal(t, 1, entryCount+l.runIdleTerm(10*day))
}

func TestTrimSealsASegmentThatIsLargeOrWhollyTrimmed(t *testing.T) {
	for body, isLarge := range map[string]bool{"a": false, strings.Repeat("x", minTrimmedSegmentBytes): true} {
		l := createUpgradedLog(t)
		l.commitAppend(Header{}, body)
		l.commitAppend(Header{}, "b")
		l.commit(EncodeMeasuredTrim(1, uint64(len(body))))
		l.requireSegmentEffect(false, isLarge)
		require.EqualValues(t, 1, l.state.RetainedBytes())
		l.commit(EncodeTrim(2))
		l.requireSegmentEffect(false, !isLarge)
	}
}

func TestOnlyALaterRevisionChangesTheLimits(t *testing.T) {
	current := Settings{Retention: Retention{MaxBytes: 5, MaxAge: 5}, KeyWindow: 5, Revision: Revision{HistoryID: 1, Version: 5}}
	other := Settings{Retention: Retention{MaxBytes: 1}, KeyWindow: 9}
	raised := Settings{Retention: Retention{MaxBytes: 5}, KeyWindow: 9}
	for revision, expected := range map[Revision]Settings{
		{1, 4, 0}: current, {1, 5, 0}: current, {0, 9, 0}: current, {1, 6, 0}: other, {2, 1, 0}: other, {2, 0, 0}: raised,
		{2, 1, LimitMaxBytes}: raised, {2, 1, LimitMaxAge | LimitKeyWindow}: other,
	} {
		if expected != current {
			expected.Revision = revision
		}
		proposed := other
		proposed.Revision, proposed.SegmentBytes, expected.SegmentBytes = revision, 7, 7
		require.Equal(t, expected, current.Merge(proposed), "revision=%+v", revision)
	}
}

func TestEntryLowersNoInheritedLimit(t *testing.T) {
	high := Settings{Retention: Retention{MaxBytes: 9, MaxAge: 9}, KeyWindow: 9, Revision: Revision{Version: 1 << 20}}
	for inherited, expected := range map[LimitSet][3]int{
		LimitMaxBytes: {9, 1, 1}, LimitMaxAge: {1, 9, 1}, LimitKeyWindow: {1, 1, 9}, AllLimits: {9, 9, 9},
	} {
		l := createUpgradedLog(t)
		l.commit(EncodeSettings(high))
		revision := Revision{HistoryID: 1, Version: 1, InheritedLimits: inherited}
		l.commit(EncodeSettings(Settings{Retention: Retention{MaxBytes: 1, MaxAge: 1}, KeyWindow: 1, Revision: revision}))
		actual := l.state.Settings()
		require.Equal(t, expected, [3]int{int(actual.Retention.MaxBytes), int(actual.Retention.MaxAge), int(actual.KeyWindow)})
	}
}

func TestCursorMetadataIsBoundedAndCounted(t *testing.T) {
	l := createUpgradedLog(t)
	l.commit(EncodeSetCursor("c", 0))
	plainBytes := l.state.CursorBytes()
	metadata := strings.Repeat("m", MaxCursorMetadataBytes)
	require.Equal(t, OutcomeExecuted, l.commit(EncodeSetCursorWithMetadata("c", 0, metadata, Header{})).Outcome)
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursorWithMetadata("c", 0, metadata+"m", Header{})).Outcome)
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursorWithMetadata(metadata, 0, "m", Header{})).Outcome)
	l.restart()
	require.Equal(t, metadata, l.state.CursorMetadata("c"))
	require.Equal(t, plainBytes+2*MaxCursorMetadataBytes, l.state.CursorBytes())
	l.commit(EncodeSetCursor("c", 0))
	require.Equal(t, plainBytes, l.state.CursorBytes())
	l.commit(EncodeSetCursorWithMetadata("c", 0, metadata, Header{}))
	l.commit(EncodeDeleteCursor("c"))
	require.Zero(t, l.state.CursorBytes())
}
