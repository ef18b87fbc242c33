package fault

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/test/fault/history"
)

// keySampleInterval is the number of offsets for each record that lookups may ask for.
const keySampleInterval = 16

type keyedRecord struct {
	log    *Log
	key    []byte
	offset uint64
}

func (l *Load) maybeSampleKey(record keyedRecord) {
	if l.HasRecordKeys && record.offset%keySampleInterval == 0 {
		l.readMutex.Lock()
		defer l.readMutex.Unlock()
		l.keyedRecords = append(l.keyedRecords, record)
	}
}

// StartLookups looks up rate keys per second, of records that were acknowledged before the call, until the load
// stops. A wrong answer fails the run. SummarizeReads includes the lookups.
func (l *Load) StartLookups(rate int) {
	l.readMutex.Lock()
	records := l.keyedRecords
	l.readMutex.Unlock()
	l.generators.Go(func() {
		l.generateOperations(rate, func(_ *Log, dueTime time.Duration) {
			l.calls.Go(func() { l.lookUpRecord(records[rand.IntN(len(records))], dueTime) })
		})
	})
}

func (l *Load) lookUpRecord(expected keyedRecord, dueTime time.Duration) {
	r := l.run
	ctx, cancel := context.WithDeadline(r.ctx, r.startTime.Add(dueTime+Deadline))
	defer cancel()
	lookup := history.Append{Log: expected.log.Index, DueTime: dueTime, StartTime: r.Now()}
	found, err := l.Client.LookupKey(ctx, expected.log.Name, expected.key, 2)
	lookup.EndTime = r.Now()
	lookup.Outcome = ClassifyError(err)
	if err == nil && (len(found) != 1 || found[0].Offset != expected.offset) {
		r.Require(false, "a lookup finds exactly the acknowledged record (P1)",
			"log=%s expectedOffset=%d recordCount=%d", expected.log.Name, expected.offset, len(found))
	}
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.reads = append(l.reads, lookup)
}
