package loadgen

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// ratePerGenerator is well below what one goroutine can submit.
	ratePerGenerator = 50_000
	// An append with less than 1/minTimeoutDivisor of its timeout left fails unsent. A late generator would otherwise
	// stay one timeout behind, and send nothing but appends that expire.
	minTimeoutDivisor = 8
)

var errNeverSent = errors.New("never sent: the generator was behind its schedule by nearly the deadline, or more")

// appendRequest is the reusable state of one append, so that the generator allocates nothing.
type appendRequest struct {
	run      *run
	records  [1]client.Record
	callback func(client.AppendResult, error)

	number  uint64
	dueTime time.Duration
	log     *logState
	second  *secondState
	// completed is nil in an open loop.
	completed chan struct{}
}

// deadlineContext carries a deadline without a timer. AppendAsync needs no more, and does not retain it.
type deadlineContext struct {
	context.Context
	deadline time.Time
}

func (c *deadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (r *run) countGenerators() uint64 {
	highestRate := 0
	for _, step := range r.schedule {
		highestRate = max(highestRate, step.Rate)
	}
	return uint64(cmp.Or(r.config.Publishers, (highestRate+ratePerGenerator-1)/ratePerGenerator))
}

// generator submits, in order, the appends whose number modulo the generator count is its index.
type generator struct {
	run     *run
	seconds secondCursor
	context deadlineContext
	// completed is nil in an open loop.
	completed chan struct{}
}

func (r *run) generateAppends(ctx context.Context, generatorIndex uint64, seconds *secondTable) {
	g := &generator{
		run: r, seconds: secondCursor{table: seconds}, context: deadlineContext{Context: context.Background()},
	}
	defer func() {
		if ctx.Err() == nil {
			g.seconds.close()
		}
	}()
	if r.config.Publishers > 0 {
		g.completed = make(chan struct{}, 1)
	}
	totalCount := r.schedule.countOperations()
	stride := r.countGenerators()
	for number := generatorIndex; number < totalCount && ctx.Err() == nil && !r.isStopped.Load(); number += stride {
		now := time.Since(r.startTime)
		if g.completed != nil {
			if now >= r.config.Duration {
				return
			}
			g.submitAppend(number, now, 0)
			<-g.completed
			continue
		}
		dueTime := r.schedule.getDueTime(number)
		if now < dueTime {
			if !timer.WaitForTick(ctx, r.startTime, dueTime) {
				return
			}
			now = time.Since(r.startTime)
		}
		g.submitAppend(number, dueTime, now-dueTime)
	}
}

func (g *generator) submitAppend(number uint64, dueTime, lag time.Duration) {
	r := g.run
	request := r.getRequest()
	request.number = number
	request.dueTime = dueTime
	request.completed = g.completed
	request.second = g.seconds.addAppend(dueTime, lag)
	request.log = &r.logs[r.workload.selectLog(number)]
	if deadline := r.config.getDeadline(); lag >= deadline-deadline/minTimeoutDivisor {
		request.complete(client.AppendResult{}, errNeverSent)
		return
	}
	g.context.deadline = r.startTime.Add(dueTime + r.config.getDeadline())
	r.selectAppender(number).AppendAsync(&g.context, request.log.name, r.buildBatch(&request.records, number), request.callback)
}

// buildBatch reuses the memory of records.
func (r *run) buildBatch(records *[1]client.Record, number uint64) client.Batch {
	record := &records[0]
	record.Key = r.workload.appendKey(record.Key[:0], number)
	record.Value = r.workload.buildValue(record.Value, number)
	batch := client.Batch{Records: records[:]}
	if r.config.IdempotencyKeys {
		batch.IdempotencyKey = r.workload.formatIdempotencyKey(number)
	}
	return batch
}

func isTemporary(err error) bool {
	return errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrTimeout)
}

// repeatAppend submits an append that has failed with err again, without a pause, up to Config.Repeats times.
func (r *run) repeatAppend(number uint64, log string, err error) {
	batch := r.buildBatch(new([1]client.Record), number)
	completed := make(chan struct{}, 1)
	for count := 0; count < r.config.Repeats && isTemporary(err); count++ {
		r.selectAppender(number).AppendAsync(context.Background(), log, batch, func(result client.AppendResult, failure error) {
			err = failure
			// The refusal of a repeat says nothing about the earlier submissions.
			if r.history != nil && (err == nil || errors.Is(err, client.ErrTimeout)) {
				r.history.recordOutcome(number, result.Offset, err)
			}
			completed <- struct{}{}
		})
		<-completed
	}
}

func (r *run) getRequest() *appendRequest {
	if request, ok := r.requests.Get().(*appendRequest); ok {
		return request
	}
	request := &appendRequest{run: r}
	request.callback = request.complete
	return request
}

func (a *appendRequest) complete(result client.AppendResult, err error) {
	r := a.run
	latency := time.Since(r.startTime) - a.dueTime
	if err == nil {
		raiseTo(&a.log.acknowledgedEnd, result.Offset+1)
	} else if r.firstError.Load() == nil {
		r.firstError.CompareAndSwap(nil, new(err))
	}
	if r.history != nil {
		r.history.recordOutcome(a.number, result.Offset, err)
	}
	if r.config.Repeats > 0 && isTemporary(err) {
		number, log := a.number, a.log.name
		r.repeats.Go(func() { r.repeatAppend(number, log, err) })
	}
	a.log.recordWait(a.dueTime, latency)
	a.second.recordOutcome(a.log.groupIndex, classifyOutcome(err, latency, r.config.getDeadline()), latency)
	if a.completed != nil {
		a.completed <- struct{}{}
	}
	r.requests.Put(a)
}
