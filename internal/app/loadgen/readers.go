package loadgen

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxConcurrentReads bounds the goroutines of outstanding reads. A read beyond it counts as failed.
	maxConcurrentReads = 20_000
	drainPollInterval  = 5 * time.Millisecond
)

// readRecord looks up a key, or reads the newest acknowledged record of log and checks that it is there.
func (r *run) readRecord(ctx context.Context, log *logState, number uint64) (isStale bool, err error) {
	if r.config.LooksUpKeys {
		_, err := r.client.LookupKey(ctx, log.name, r.workload.appendKey(nil, number), 1)
		return false, err
	}
	acknowledgedEnd := log.acknowledgedEnd.Load()
	page, err := r.client.Read(ctx, log.name, client.AtOffset(max(acknowledgedEnd, log.startOffset+1)-1), 1)
	return err == nil && acknowledgedEnd > 0 && (len(page.Records) == 0 || page.EndOffset < acknowledgedEnd), err
}

// generateReads calls readRecord, open loop.
func (r *run) generateReads(ctx context.Context) (summary *Statistics, staleCount int64) {
	var outcomes accumulator
	var stale atomic.Int64
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	readSchedule := Step{Rate: r.config.ReadRate, Duration: r.schedule.getDuration()}
	deadline := r.config.getDeadline()
	for number := range readSchedule.countOperations() {
		dueTime := r.startTime.Add(readSchedule.getDueTime(number))
		if r.isStopped.Load() || !timer.WaitUntil(ctx, dueTime) {
			break
		}
		log := &r.logs[r.workload.selectLogAt(^number, dueTime.Sub(r.startTime))]
		started := reads.TryGo(func() error {
			readContext, cancel := context.WithDeadline(ctx, dueTime.Add(deadline))
			defer cancel()
			isStale, err := r.readRecord(readContext, log, number)
			latency := time.Since(dueTime)
			outcomes.record(classifyOutcome(err, latency, deadline), latency)
			if isStale {
				stale.Add(1)
			}
			return nil
		})
		if !started {
			outcomes.record(outcomeFailed, 0)
		}
	}
	_ = reads.Wait() // No read returns an error.
	return new(outcomes.summarize(r.config.Histograms)), stale.Load()
}

// tailReaders follows the busiest logs during the load. It times only this run's records, whose clock it shares.
type tailReaders struct {
	run        *run
	readers    []*tailReader
	goroutines sync.WaitGroup
	// startTime is set before the run's first append.
	startTime atomic.Pointer[time.Time]
	outcomes  accumulator
}

type tailReader struct {
	*client.Reader
	log        *logState
	nextOffset atomic.Uint64
}

func (r *run) startTailReaders(ctx context.Context) *tailReaders {
	tails := &tailReaders{run: r}
	for index := range r.config.TailReaders {
		if !r.config.Shard.containsLog(index) {
			continue
		}
		log := &r.logs[index]
		reader := &tailReader{Reader: r.client.NewReader(log.name, client.AtOffset(log.startOffset)), log: log}
		reader.nextOffset.Store(log.startOffset)
		tails.readers = append(tails.readers, reader)
		tails.goroutines.Go(func() { tails.followLog(ctx, reader) })
	}
	return tails
}

func (t *tailReaders) followLog(ctx context.Context, reader *tailReader) {
	r := t.run
	for {
		records, err := reader.Next(ctx)
		if err != nil {
			return // finish counts the records that the reader did not get.
		}
		now := time.Now()
		for _, record := range records {
			if runID, number := parseIdentity(record.Value); runID == r.workload.runID {
				latency := now.Sub(*t.startTime.Load()) - r.schedule.getDueTime(number)
				t.outcomes.record(classifyOutcome(nil, latency, r.config.getDeadline()), latency)
			}
		}
		reader.nextOffset.Store(records[len(records)-1].Offset + 1)
	}
}

// finish gives the readers one deadline to catch up, and counts the records that they lack as failed.
func (t *tailReaders) finish(ctx context.Context) *Statistics {
	if len(t.readers) == 0 {
		return nil
	}
	deadline := time.Now().Add(t.run.config.getDeadline())
	for t.countMissing() > 0 && time.Now().Before(deadline) {
		if !timer.WaitUntil(ctx, time.Now().Add(drainPollInterval)) {
			break
		}
	}
	t.close()
	t.outcomes.counts[outcomeFailed] += t.countMissing()
	return new(t.outcomes.summarize(t.run.config.Histograms))
}

func (t *tailReaders) countMissing() (count int64) {
	for _, reader := range t.readers {
		count += max(int64(reader.log.acknowledgedEnd.Load())-int64(reader.nextOffset.Load()), 0)
	}
	return count
}

func (t *tailReaders) close() {
	for _, reader := range t.readers {
		reader.Close()
	}
	t.goroutines.Wait()
}
