package sequencer

import (
	"testing"
	"time"
)

var futureRecord = timedRecord{"a", uint64((1000 * time.Hour).Milliseconds())}

func TestFutureTimestampOfAnEvictedProducerBlocksNoOther(t *testing.T) {
	l := createTestLog(t)
	l.commit(EncodeBeginHistory(1, 0, Settings{}))
	l.wallClock = int64(time.Second)
	l.requireRecords(OutcomeStored, Producer{ID: 1}, timedRecord{"a", 10})
	l.requireRecords(OutcomeStored, Producer{ID: 2}, futureRecord)
	l.requireRecords(OutcomeStored, Producer{ID: 3}, timedRecord{"a", 10})
	l.now += RecordProducerIdleTimeout
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 2, Epoch: 1}, futureRecord)
	l.restart()
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: 2, Epoch: 1}, futureRecord)
	l.requireRecords(OutcomeStored, Producer{ID: 2, Epoch: 1}, timedRecord{"b", futureRecord.timestamp + 1})
	l.requireRecords(OutcomeStored, Producer{ID: 1, Epoch: 1}, timedRecord{"b", 11})
	l.requireRecords(OutcomeStored, Producer{ID: 3, Epoch: 1}, timedRecord{"b", 11})
}

func TestSalvagedLogRefusesARetryWithAFutureTimestamp(t *testing.T) {
	l := createTestLog(t)
	records := StoredRecords{Timestamp: int64(10 * time.Millisecond), IsUpgraded: true}
	l.applied = NewSalvagedState(records, 1, testKeyWindow)
	l.state.logState = l.applied.logState
	l.restart()
	l.requireRecords(OutcomePossibleDuplicate, Producer{ID: CreateRecordProducerID(10_000, 3), Epoch: 1}, futureRecord)
	l.requireRecords(OutcomeStored, Producer{ID: CreateRecordProducerID(10_001, 1)}, futureRecord)
}
