package sequencer

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createTimedRecord(sequence uint64) timedRecord {
	return timedRecord{value: strconv.FormatUint(sequence, 10), timestamp: sequence}
}

// storeTerms stores 10 appends of producer 1, the only one of the log, in each of termCount new terms.
func (l *testLog) storeTerms(termCount int) {
	for range termCount {
		l.term++
		for range 10 {
			sequence := l.state.NextOffset()
			l.requireRecords(OutcomeStored, Producer{ID: 1, Sequence: sequence}, createTimedRecord(sequence))
		}
		l.restart()
	}
}

func TestLastAppendsOfFormerTermsAreRemembered(t *testing.T) {
	l := createTestLog(t)
	l.wallClock = 77
	l.storeTerms(maxFormerTerms + 1)
	for sequence := range l.state.NextOffset() {
		if sequence%10 < MaxStoredBatches {
			continue
		}
		retry := createTimedRecord(sequence)
		expected := Result{Outcome: OutcomeDuplicate, Offset: sequence, Timestamp: 77}
		require.Equal(t, expected, l.commitRecords(Producer{ID: 1, Sequence: sequence}, retry))
		l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 1}, retry)
	}
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 1}, timedRecord{"old event", 0})
	require.EqualValues(t, recordProducerMemoryBytes, l.state.ProducerBytes())
}

func TestAppendOfADroppedTermIsNotStoredAgain(t *testing.T) {
	l := createTestLog(t)
	l.storeTerms(maxFormerTerms + 2)
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 1}, createTimedRecord(9))
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 2}, createTimedRecord(l.state.NextOffset()))
}

func TestAppendOfAnExpiredTermIsNotStoredAgain(t *testing.T) {
	l := createTestLog(t)
	l.storeTerms(2)
	l.now += formerTermRetention + time.Second
	l.requireRecords(OutcomeStored, Producer{ID: 1, Sequence: 20}, createTimedRecord(20))
	require.EqualValues(t, recordProducerMemoryBytes, l.state.ProducerBytes())
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Sequence: 8}, createTimedRecord(8))
	l.restart()
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 1, Epoch: 1}, createTimedRecord(9))
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 2}, createTimedRecord(21))
}

func TestFormerTermBytesCoverTheHeap(t *testing.T) {
	requireProducerBytesCoverTheHeap(t, func(l *testLog, id uint64) {
		l.commitRecords(Producer{ID: id}, timedRecord{})
		l.term++
		l.commitRecords(Producer{ID: id, Sequence: 1}, timedRecord{})
	})
}
