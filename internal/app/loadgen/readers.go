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

// generateReads reads, open loop, the newest acknowledged record of a log, and checks that it is there.
func (r *run) generateReads(ctx context.Context) (summary *Statistics, staleCount int64) {
	var outcomes accumulator
	var stale atomic.Int64
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	readSchedule := schedule(r.config.ReadRate)
	deadline := r.config.getDeadline()
	for number := range readSchedule.countDueBefore(r.config.Duration) {
		dueTime := r.startTime.Add(readSchedule.getDueTime(number))
		if !timer.WaitUntil(ctx, dueTime) {
			break
		}
		log := &r.logs[r.workload.selectLog(^number)]
		started := reads.TryGo(func() error {
			readContext, cancel := context.WithDeadline(ctx, dueTime.Add(deadline))
			defer cancel()
			acknowledgedEnd := log.acknowledgedEnd.Load()
			page, err := r.client.Read(readContext, log.name,
				client.AtOffset(max(acknowledgedEnd, log.startOffset+1)-1), 1)
			latency := time.Since(dueTime)
			outcomes.record(classifyOutcome(err, latency, deadline), latency)
			if err == nil && acknowledgedEnd > 0 && (len(page.Records) == 0 || page.EndOffset < acknowledgedEnd) {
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

// tailReaders follows the busiest logs during the load.
type tailReaders struct {
	run        *run
	readers    []*client.Reader
	goroutines sync.WaitGroup
	// nextOffsets holds the progress of each reader.
	nextOffsets []atomic.Uint64
	outcomes    accumulator
}

func (r *run) openTailReaders() *tailReaders {
	tails := &tailReaders{run: r, nextOffsets: make([]atomic.Uint64, r.config.TailReaders)}
	for index := range r.config.TailReaders {
		log := &r.logs[index]
		tails.readers = append(tails.readers, r.client.NewReader(log.name, client.AtOffset(log.startOffset)))
		tails.nextOffsets[index].Store(log.startOffset)
	}
	return tails
}

func (t *tailReaders) start(ctx context.Context) {
	for index := range t.readers {
		t.goroutines.Go(func() { t.followLog(ctx, index) })
	}
}

func (t *tailReaders) followLog(ctx context.Context, index int) {
	r := t.run
	for {
		records, err := t.readers[index].Next(ctx)
		if err != nil {
			return // finish counts the records that the reader did not get.
		}
		now := time.Since(r.startTime)
		for _, record := range records {
			if number, isOwn := r.workload.parseNumber(record.Value); isOwn {
				latency := now - r.schedule.getDueTime(number)
				t.outcomes.record(classifyOutcome(nil, latency, r.config.getDeadline()), latency)
			}
		}
		t.nextOffsets[index].Store(records[len(records)-1].Offset + 1)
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
	for index := range t.readers {
		count += max(int64(t.run.logs[index].acknowledgedEnd.Load())-int64(t.nextOffsets[index].Load()), 0)
	}
	return count
}

func (t *tailReaders) close() {
	for _, reader := range t.readers {
		reader.Close()
	}
	t.goroutines.Wait()
}
