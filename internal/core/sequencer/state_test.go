package sequencer

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/internal/ids"
)

const testKeyWindow = 10 * time.Second

// testLog feeds a State and an AppliedState, and checks that they agree.
type testLog struct {
	t         require.TestingT
	state     *State
	applied   *AppliedState
	keys      []Key
	index     uint64
	term      uint64
	now       time.Duration
	wallClock int64
	keyWindow time.Duration
	// retention and segmentBytes are, with keyWindow, what the next entry with settings has.
	retention    Retention
	segmentBytes uint64
	// effect is that of the last entry, and frames has the end of each append since the upgrade entry.
	effect Effect
	frames []Boundary
	// lastSearch is Policy.LastSearch, and searchCount the number of searches.
	lastSearch  *TrimSearchResult
	searchCount int
}

func createTestLog(t require.TestingT) *testLog {
	return &testLog{t: t, state: &State{}, applied: &AppliedState{}, term: 1, keyWindow: testKeyWindow}
}

func (l *testLog) commit(data []byte) Result {
	var payload Payload
	if payload.Decode(data) == nil {
		payload.Stamp(data, l.wallClock, l.now, l.keyWindow)
	}
	l.index++
	result := l.state.Sequence(l.index, l.term, data)
	l.effect = l.applied.Apply(l.index, l.term, data, result)
	if l.effect.IsUpgraded && result.Outcome == OutcomeStored {
		l.frames = append(l.frames, Boundary{Offset: l.applied.NextOffset(), TotalBytes: l.effect.TotalBytes, LogTime: l.effect.LogTime})
	}
	if l.effect.HasKey {
		key, err := DecodeKey(AppendKey(nil, &l.effect.Key))
		require.NoError(l.t, err)
		l.keys = append(l.keys, key)
	}
	return result
}

func (l *testLog) commitAppend(header Header, body string) Result {
	header.RecordCount = max(header.RecordCount, 1)
	return l.commit(append(AppendHeader(nil, &header), body...))
}

// restart replaces both states with those of a checkpoint.
func (l *testLog) restart() {
	encoded := l.applied.Encode(nil)
	keyCount := l.state.KeyCount()
	require.Equal(l.t, l.state.encode(nil), encoded)
	var err error
	l.state, err = RestoreState(encoded, l.keys)
	require.NoError(l.t, err)
	require.Equal(l.t, keyCount, l.state.KeyCount())
	l.applied, err = DecodeAppliedState(encoded)
	require.NoError(l.t, err)
}

func (l *testLog) requireAppend(header Header, body string, outcome Outcome, offset uint64) {
	result := l.commitAppend(header, body)
	require.Equal(l.t, fmt.Sprint(outcome, offset), fmt.Sprint(result.Outcome, result.Offset), "header=%+v", header)
}

// createNumbered returns the header of an epoch's append with the given ordinal, which counts from 1.
func createNumbered(id uint64, epoch uint32, ordinal uint64) Header {
	return Header{Producer: Producer{ID: id, Epoch: epoch, Sequence: ids.FirstSequence + ordinal - 1}}
}

func TestOffsetsAreDenseAndTimestampsNeverDecrease(t *testing.T) {
	l := createTestLog(t)
	l.wallClock = 500
	require.Equal(t, Result{
		Outcome: OutcomeStored, Timestamp: 500, RecordCount: 3,
	}, l.commitAppend(Header{RecordCount: 3}, "abc"))
	require.Equal(t, OutcomeInvalid, l.commit([]byte("malformed")).Outcome)
	require.Equal(t, OutcomeInvalid, l.commit(AppendHeader(nil, &Header{})).Outcome)
	l.restart()
	l.wallClock = 100
	require.Equal(t, Result{
		Outcome: OutcomeStored, Offset: 3, Timestamp: 500, RecordCount: 1,
	}, l.commitAppend(Header{}, "d"))
}

func TestProducerOrderAndFencing(t *testing.T) {
	l := createTestLog(t)
	l.requireAppend(createNumbered(1, 0, 2), "b", OutcomeSequenceGap, 0)
	l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeStored, 0)
	l.requireAppend(createNumbered(1, 0, 2), "b", OutcomeStored, 1)
	l.restart()
	l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeDuplicate, 0)
	l.requireAppend(createNumbered(1, 1, 1), "c", OutcomeStored, 2)
	l.requireAppend(createNumbered(1, 0, 3), "abandoned", OutcomeProducerFenced, 0)
}

func TestFailedConditionIsRepeatedOnRetry(t *testing.T) {
	l := createTestLog(t)
	header := createNumbered(1, 0, 1)
	header.HasExpectedOffset = true
	header.ExpectedOffset = 1
	l.requireAppend(header, "a", OutcomeConditionFailed, 0)
	l.requireAppend(Header{HasExpectedOffset: true}, "b", OutcomeStored, 0)
	l.requireAppend(header, "a", OutcomeConditionFailed, 0)
	header.Producer.Sequence++
	l.requireAppend(header, "a", OutcomeStored, 1)
}

func TestEvictedProducerIsNeverStoredTwice(t *testing.T) {
	for name, evict := range map[string]func(*testLog){
		"by count": func(l *testLog) {
			for id := range uint64(MaxProducersWithoutQuota) {
				l.commitAppend(createNumbered(id+2, 0, 1), "other")
			}
		},
		"by time": func(l *testLog) { l.now += ProducerIdleTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			l := createTestLog(t)
			l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeStored, 0)
			evict(l)
			l.restart()
			l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeProducerExpired, 0)
			header := createNumbered(1, 1, 1)
			header.Producer.BeginIndex = l.index
			l.requireAppend(header, "b", OutcomeStored, l.state.NextOffset())
		})
	}
}

func TestResultsAreBoundedByAcknowledgementAndByLimit(t *testing.T) {
	l := createTestLog(t)
	for sequence := uint64(1); sequence <= 3*MaxUnacknowledged; sequence++ {
		acknowledging := createNumbered(1, 0, sequence)
		acknowledging.RecordCount = uint32(1 + sequence%5)
		acknowledging.Producer.FirstUnacknowledged = acknowledging.Producer.Sequence
		l.commitAppend(acknowledging, "a")
		l.commitAppend(createNumbered(2, 0, sequence), "b")
	}
	require.Empty(t, l.state.producers.closedRuns[1])
	require.Len(t, l.state.producers.closedRuns[2], MaxUnacknowledged-1)
	l.restart()
	l.requireAppend(createNumbered(2, 0, 1), "b", OutcomeProducerExpired, 0)
	require.Equal(t, OutcomeDuplicate, l.commitAppend(createNumbered(2, 0, 2*MaxUnacknowledged+1), "b").Outcome)
}

func TestKeyWindowIgnoresClocksOfOtherLeaders(t *testing.T) {
	l := createTestLog(t)
	header := Header{Key: HashKey("payment"), HasExpectedOffset: true}
	l.requireAppend(header, "a", OutcomeStored, 0)
	l.requireAppend(header, "b", OutcomeKeyConflict, 0)
	l.term = 2
	l.now = 1000 * time.Hour
	l.wallClock = 1 << 60
	l.requireAppend(header, "a", OutcomeDuplicate, 0)
	l.restart()
	l.now += testKeyWindow - 1
	l.requireAppend(header, "a", OutcomeDuplicate, 0)
	l.now++
	l.requireAppend(Header{Key: header.Key}, "b", OutcomeStored, 1)
	l.restart()
}

func TestCursors(t *testing.T) {
	l := createTestLog(t)
	l.commitAppend(Header{RecordCount: 5}, "records")
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursor("a", 6)).Outcome)
	require.Equal(t, OutcomeInvalid, l.commit(EncodeSetCursor("", 0)).Outcome)
	for i := range MaxCursors {
		require.Equal(t, OutcomeExecuted, l.commit(EncodeSetCursor(fmt.Sprint(i), 5)).Outcome)
	}
	require.Equal(t, OutcomeCursorLimit, l.commit(EncodeSetCursor("a", 0)).Outcome)
	l.commit(EncodeSetCursor("1", 2))
	l.commit(EncodeDeleteCursor("2"))
	l.restart()
	require.Equal(t, uint64(2), l.state.Cursors()["1"])
	require.Len(t, l.state.Cursors(), MaxCursors-1)
}

func TestTrimKeepsRecordsOfLiveKeys(t *testing.T) {
	l := createUpgradedLog(t)
	body := string(make([]byte, minMarkBytes))
	l.commitAppend(Header{}, body)
	l.commitAppend(Header{Key: HashKey("payment")}, body)
	l.commitAppend(Header{}, body)
	require.Equal(t, Result{Outcome: OutcomeTrimmed, Offset: 1}, l.commit(EncodeTrim(3)))
	l.setRetention(Retention{MaxBytes: 1})
	require.Equal(t, Maintenance{Command: CommandAdvanceTime, Delay: testKeyWindow},
		l.state.PlanMaintenance(Policy{}, l.term, l.now))
	l.now += testKeyWindow
	require.Equal(t, Result{Outcome: OutcomeTrimmed, Offset: 3}, l.commit(EncodeTrim(3)))
	require.Zero(t, l.state.RetainedBytes())
	l.restart()
}

func TestInsertedMarksStayOrderedAndBoundedAndExpireNothingEarly(t *testing.T) {
	const recordCount, valueBytes = 2000, 100
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		for range recordCount {
			l.commitAppend(Header{}, string(make([]byte, valueBytes)))
			l.now += time.Second
		}
		l.commit(EncodeTrim(rapid.Uint64Range(0, recordCount).Draw(t, "trimOffset")))
		data := EncodeControl(CommandInsertMarks, 0)
		for _, offset := range rapid.SliceOfN(rapid.Uint64Range(0, recordCount+10), 100, 100).Draw(t, "offsets") {
			for _, value := range []uint64{offset, 0, offset, offset * valueBytes} {
				data = binary.LittleEndian.AppendUint64(data, value)
			}
		}
		l.commit(data)
		l.restart()
		for index, current := range l.state.marks {
			require.Greater(t, current.offset, l.state.FirstOffset())
			require.True(t, current.isBefore(l.state.getMark(index+1)))
			require.Equal(t, current.offset*valueBytes, current.bytes)
			require.GreaterOrEqual(t, current.logTime, time.Duration(current.offset-1)*time.Second)
		}
	})
}

// The model remembers every result, and the state must agree with it across restarts.
func TestProducersAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		var results [3][]Result
		var acknowledged [3]int
		for range 200 {
			id := rapid.IntRange(0, 2).Draw(t, "id")
			position := rapid.IntRange(acknowledged[id], len(results[id])+1).Draw(t, "position")
			header := createNumbered(uint64(id+1), 0, uint64(position+1))
			header.RecordCount = rapid.Uint32Range(1, 2).Draw(t, "recordCount")
			header.Producer.FirstUnacknowledged = uint64(acknowledged[id] + ids.FirstSequence)
			header.HasExpectedOffset = rapid.IntRange(0, 5).Draw(t, "condition") == 0
			switch nextOffset := l.state.NextOffset(); {
			case position < len(results[id]):
				l.requireAppend(header, "a", results[id][position].Outcome, results[id][position].Offset)
				acknowledged[id] = rapid.IntRange(acknowledged[id], position).Draw(t, "acknowledged")
			case position > len(results[id]):
				l.requireAppend(header, "a", OutcomeSequenceGap, 0)
				l.restart()
			case header.HasExpectedOffset && nextOffset > 0:
				l.requireAppend(header, "a", OutcomeConditionFailed, nextOffset)
				results[id] = append(results[id], Result{Outcome: OutcomeConditionFailed, Offset: nextOffset})
			default:
				l.requireAppend(header, "a", OutcomeStored, nextOffset)
				results[id] = append(results[id], Result{Outcome: OutcomeDuplicate, Offset: nextOffset})
			}
		}
	})
}

func FuzzSequence(f *testing.F) {
	f.Add(append(AppendHeader(nil, &Header{
		RecordCount: 1, Key: HashKey("a"), Producer: Producer{ID: 1, Sequence: ids.FirstSequence},
		HasExpectedOffset: true,
	}), 'a'))
	f.Add(EncodeSetCursor("a", 0))
	f.Add(EncodeTrim(1))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := createTestLog(t)
		l.commit(append([]byte(nil), data...))
		l.commit(append([]byte(nil), data...))
		l.restart()
	})
}

func FuzzDecodeState(f *testing.F) {
	l := createTestLog(f)
	l.commitAppend(createNumbered(1, 0, 1), "a")
	l.commitAppend(createNumbered(2, 0, 1), "b")
	l.commit(EncodeSetCursor("consumer", 1))
	encoded := l.applied.Encode(nil)
	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := DecodeAppliedState(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		_, err = DecodeAppliedState(state.Encode(nil))
		require.NoError(t, err)
	})
}

func BenchmarkSequence(b *testing.B) {
	for _, hasKey := range []bool{false, true} {
		b.Run(fmt.Sprintf("hasKey=%v", hasKey), func(b *testing.B) {
			state := &State{}
			state.Sequence(0, 1, EncodeBeginHistory(1, 0, Settings{}))
			buffer := make([]byte, 1024)
			index := uint64(0)
			b.ReportAllocs()
			for b.Loop() {
				index++
				header := Header{
					RecordCount: 1,
					Producer: Producer{
						ID: 1, Sequence: ids.FirstSequence + index - 1, FirstUnacknowledged: index - 1,
					},
				}
				if hasKey {
					header.Key = createTestHash(index)
				}
				AppendHeader(buffer[:0], &header)
				var payload Payload
				_ = payload.Decode(buffer)
				payload.Stamp(buffer, 0, time.Duration(index)*25*time.Microsecond, 2*time.Minute)
				state.Sequence(index, 1, buffer)
			}
		})
	}
}
