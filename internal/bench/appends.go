package bench

import (
	"context"
	"errors"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/pace"
)

// ratePerGenerator is well below what one goroutine can submit.
const ratePerGenerator = 100_000

var errNeverSent = errors.New("never sent: the generator was behind its schedule by more than the deadline")

// appendRequest is the reusable state of one append, so that the generator allocates nothing.
type appendRequest struct {
	run      *run
	records  [1]client.Record
	callback func(client.AppendResult, error)

	number uint64
	log    *logState
	second *secondState
}

// deadlineContext carries a deadline without a timer. AppendAsync needs no more, and does not retain it.
type deadlineContext struct {
	context.Context
	deadline time.Time
}

func (c *deadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (r *run) countGenerators() uint64 {
	return uint64((r.config.Rate + ratePerGenerator - 1) / ratePerGenerator)
}

// generateAppends submits, in order, the appends whose number modulo the generator count is generatorIndex.
func (r *run) generateAppends(ctx context.Context, generatorIndex uint64, seconds *secondTable) {
	appendContext := &deadlineContext{Context: context.Background()}
	totalCount, step := r.schedule.countDueBefore(r.config.Duration), r.countGenerators()
	var second *secondState
	for number := generatorIndex; number < totalCount && ctx.Err() == nil; number += step {
		dueTime := r.schedule.getDueTime(number)
		lag := time.Since(r.startTime) - dueTime
		if lag < 0 && !pace.WaitForTick(ctx, r.startTime, dueTime) {
			return
		}
		raiseTo(&r.maxSendLag, int64(lag))
		if index := int(dueTime / time.Second); second == nil || second.index != index {
			second = seconds.getSecond(index)
		}
		request := r.getRequest()
		request.number, request.second, request.log = number, second, &r.logs[r.workload.selectLog(number)]
		if lag >= r.config.getDeadline() {
			request.complete(client.AppendResult{}, errNeverSent)
			continue
		}
		record := &request.records[0]
		record.Key = r.workload.appendKey(record.Key[:0], number)
		r.workload.fillValue(record.Value, number)
		batch := client.Batch{Records: request.records[:]}
		if r.config.IdempotencyKeys {
			batch.IdempotencyKey = r.workload.formatIdempotencyKey(number)
		}
		appendContext.deadline = r.startTime.Add(dueTime + r.config.getDeadline())
		r.client.AppendAsync(appendContext, request.log.name, batch, request.callback)
	}
}

func (r *run) getRequest() *appendRequest {
	if request, ok := r.requests.Get().(*appendRequest); ok {
		return request
	}
	request := &appendRequest{run: r}
	request.records[0].Value = make([]byte, r.config.RecordBytes)
	request.callback = request.complete
	return request
}

func (a *appendRequest) complete(result client.AppendResult, err error) {
	r := a.run
	latency := time.Since(r.startTime) - r.schedule.getDueTime(a.number)
	if err == nil {
		raiseTo(&a.log.acknowledgedEnd, result.Offset+1)
	} else if r.firstError.Load() == nil {
		r.firstError.CompareAndSwap(nil, new(err))
	}
	if r.history != nil {
		r.history.recordOutcome(a.number, result.Offset, err)
	}
	a.second.recordOutcome(a.log.groupIndex, classifyOutcome(err, latency, r.config.getDeadline()), latency)
	r.requests.Put(a)
}
