package fault

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// Deadline is the time that a publisher waits, counted from the append's due time.
	Deadline = 2 * time.Second
	// RecordBytes is the default size of a value.
	RecordBytes = KiB

	zipfExponent = 0.8
)

// LoadOptions configures StartLoad.
type LoadOptions struct {
	// Logs share the load by a Zipf distribution with exponent 0.8. The first is the busiest.
	Logs []*Log
	// Rate and ReadRate are the numbers of appends and of linearizable reads per second.
	Rate, ReadRate int
	// ValueBytes is RecordBytes by default.
	ValueBytes int
	// Client is Run.Client by default.
	Client *client.Client
	// IsUnordered must be set if Client was created with client.WithoutRetries.
	IsUnordered bool
	// HasRecordKeys gives each record a key of its own, for StartLookups.
	HasRecordKeys bool
	// HasIdempotencyKeys gives each append a random idempotency key.
	HasIdempotencyKeys bool
}

// Load is an open-loop generator: operation i is due at i/rate seconds, whatever happened to earlier ones.
type Load struct {
	LoadOptions
	run              *Run
	writer           *history.Writer
	cumulativeShares []float64
	isStopped        atomic.Bool
	generators       sync.WaitGroup
	calls            sync.WaitGroup
	requests         sync.Pool

	acknowledgedCount       atomic.Int64
	firstRefusal, firstBusy atomic.Pointer[error]

	readMutex sync.Mutex
	// reads holds the timing and outcome of each read, in the form of an append.
	reads []history.Append
	// keyedRecords is a sample of the acknowledged records if HasRecordKeys is set.
	keyedRecords []keyedRecord
}

// NewLoad returns a load that has no generator, for use with SubmitAppend.
func (r *Run) NewLoad(options LoadOptions) *Load {
	options.ValueBytes = cmp.Or(options.ValueBytes, RecordBytes)
	options.Client = cmp.Or(options.Client, r.Client)
	load := &Load{LoadOptions: options, run: r, writer: r.History.AddWriter(options.ValueBytes, !options.IsUnordered)}
	total := 0.0
	for index := range options.Logs {
		total += math.Pow(float64(index+1), -zipfExponent)
		load.cumulativeShares = append(load.cumulativeShares, total)
	}
	r.loads = append(r.loads, load)
	r.AddCleanup(func() {
		load.isStopped.Store(true)
		load.generators.Wait()
	})
	return load
}

// StartLoad starts a load, which runs until Stop or Run.StopLoads.
func (r *Run) StartLoad(options LoadOptions) *Load {
	load := r.NewLoad(options)
	load.generators.Go(func() { load.generateOperations(load.Rate, load.SubmitAppend) })
	load.generators.Go(func() { load.generateOperations(load.ReadRate, load.submitRead) })
	return load
}

// Stop ends the load and waits for the outcome of every operation.
func (l *Load) Stop() {
	l.isStopped.Store(true)
	l.generators.Wait()
	done := make(chan struct{})
	go func() {
		l.calls.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(CallTimeout):
		l.run.Fatalf("P3: an operation has no outcome %v after the load stopped", CallTimeout)
	}
}

// StopLoads stops every load.
func (r *Run) StopLoads() {
	for _, load := range r.loads {
		load.isStopped.Store(true)
	}
	for _, load := range r.loads {
		load.Stop()
	}
}

// AcknowledgedCount returns the number of appends that have been acknowledged so far.
func (l *Load) AcknowledgedCount() int64 { return l.acknowledgedCount.Load() }

// WaitForAcknowledgements waits until count more appends have been acknowledged.
func (l *Load) WaitForAcknowledgements(count int) {
	expected := l.AcknowledgedCount() + int64(count)
	l.run.WaitUntil(CallTimeout+10*time.Second*time.Duration(count/l.Rate), "appends are acknowledged", func() error {
		if l.AcknowledgedCount() < expected {
			return errors.New("too few acknowledgements")
		}
		return nil
	})
}

func (l *Load) generateOperations(rate int, submit func(log *Log, dueTime time.Duration)) {
	startTime := l.run.Now()
	tick := Select(l.run, 2*time.Millisecond, timer.Tick)
	for number := int64(0); rate > 0 && !l.isStopped.Load(); number++ {
		dueTime := startTime + time.Duration(number*int64(time.Second)/int64(rate))
		if now := l.run.Now(); now < dueTime {
			timer.Sleep((dueTime + tick - 1).Truncate(tick) - now)
		}
		index, _ := slices.BinarySearch(l.cumulativeShares, rand.Float64()*l.cumulativeShares[len(l.Logs)-1])
		submit(l.Logs[index], dueTime)
	}
}

// appendRequest is the reusable state of one append. It is also the append's context, which has a deadline but
// no timer: AppendAsync does not observe cancellation.
type appendRequest struct {
	context.Context
	load      *Load
	log       *Log
	operation *history.Append
	records   [1]client.Record
	callback  func(client.AppendResult, error)
}

func (a *appendRequest) Deadline() (time.Time, bool) {
	return a.load.run.startTime.Add(a.operation.DueTime + Deadline), true
}

// SubmitAppend starts one append without waiting for it. Only one goroutine may call it.
func (l *Load) SubmitAppend(log *Log, dueTime time.Duration) {
	request, isReused := l.requests.Get().(*appendRequest)
	if !isReused {
		request = &appendRequest{Context: context.Background(), load: l}
		request.records[0].Value = make([]byte, l.ValueBytes)
		request.callback = request.recordOutcome
	}
	request.log, request.operation = log, l.writer.AddAppend(log.Index, dueTime, l.run.Now(), request.records[0].Value)
	if l.HasRecordKeys {
		request.records[0].Key = binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	}
	batch := client.Batch{Records: request.records[:]}
	if l.HasIdempotencyKeys {
		batch.IdempotencyKey = strconv.FormatUint(rand.Uint64(), 16)
	}
	l.calls.Add(1)
	l.Client.AppendAsync(request, log.Name, batch, request.callback)
}

func (a *appendRequest) recordOutcome(result client.AppendResult, err error) {
	load := a.load
	operation := a.operation
	operation.EndTime, operation.Offset, operation.Outcome = load.run.Now(), result.Offset, ClassifyError(err)
	switch operation.Outcome {
	case history.Acknowledged:
		load.acknowledgedCount.Add(1)
		a.log.acknowledgedEnd.Store(result.Offset + 1)
		load.maybeSampleKey(keyedRecord{a.log, a.records[0].Key, result.Offset})
	case history.Busy:
		if load.firstBusy.Load() == nil {
			load.firstBusy.Store(new(err))
		}
	case history.Refused:
		load.firstRefusal.CompareAndSwap(nil, new(err))
	}
	load.requests.Put(a)
	load.calls.Done()
}

// ClassifyError returns the outcome that the client's documentation assigns to err.
func ClassifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Acknowledged
	case errors.Is(err, client.ErrTimeout):
		return history.TimedOut
	case !errors.Is(err, client.ErrBusy):
		return history.Refused
	}
	if _, isFromServer := errors.AsType[*client.Error](err); isFromServer {
		return history.Busy
	}
	return history.Shed
}

// submitRead reads a recently acknowledged record.
func (l *Load) submitRead(log *Log, dueTime time.Duration) {
	l.calls.Go(func() {
		r := l.run
		ctx, cancel := context.WithDeadline(r.ctx, r.startTime.Add(dueTime+Deadline))
		defer cancel()
		from := max(log.acknowledgedEnd.Load(), 1) - 1
		startTime := r.Now()
		page, err := l.Client.Read(ctx, log.Name, client.AtOffset(from), 1)
		endTime := r.Now()
		if err == nil {
			read := history.Read{Log: log.Index, StartTime: startTime, EndTime: endTime, EndOffset: page.EndOffset}
			for _, record := range page.Records {
				read.Records = append(read.Records, history.Observation{
					Offset: record.Offset, ID: r.History.IdentifyValue(record.Value),
				})
			}
			if len(read.Records) == 0 {
				// An empty page claims that the log ends at or before from.
				read.EndOffset = min(read.EndOffset, from)
			}
			r.History.AddRead(read)
		}
		l.readMutex.Lock()
		defer l.readMutex.Unlock()
		l.reads = append(l.reads, history.Append{
			Log: log.Index, DueTime: dueTime, StartTime: startTime, EndTime: endTime, Outcome: ClassifyError(err),
		})
	})
}
