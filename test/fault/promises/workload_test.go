package promises

// This file has the clients that use the Go client, plain gRPC and HTTP.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// maxBatchRecordCount is enough for the Go client to compress a batch.
	maxBatchRecordCount = 40
	cursorName          = "position"
	callTimeout         = 3 * time.Second
)

// workload runs clients, and records their calls in its transcript.
type workload struct {
	*transcript
	*clients
	// loadFactor divides the pause of each worker.
	loadFactor float64

	// ctx ends the workers, but not their calls.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	sampleMutex sync.Mutex
	// samples has some records of each log that were read, and keyedBatches each batch with an idempotency key that was sent.
	samples      map[*logSpec][]observation
	keyedBatches []*batch
}

func (w *workload) start() {
	w.ctx, w.cancel = context.WithCancel(w.run.Context())
	for _, log := range w.logs {
		w.startWorkers(1, 300*time.Millisecond, func() func() { return func() { w.useCursor(log) } })
		w.startWorkers(1, 100*time.Millisecond, func() func() { return w.newFollower(log) })
		if log.isConditional {
			w.startWorkers(3, 30*time.Millisecond, func() func() { return w.newConditionalAppender(log) })
		} else {
			w.startWorkers(1, 40*time.Millisecond, func() func() { return w.newPipelinedAppender(log) })
			w.startWorkers(1, 100*time.Millisecond, func() func() { return func() { w.produceWithKafka(log) } })
		}
	}
	w.startWorkers(12, 100*time.Millisecond, w.newAppender)
	w.startWorkers(4, 60*time.Millisecond, w.newRepeater)
	w.startWorkers(6, 100*time.Millisecond, func() func() { return w.readRandomly })
	w.startWorkers(2, 100*time.Millisecond, func() func() { return w.tailWithGRPC })
	w.startWorkers(2, 100*time.Millisecond, func() func() { return w.consumeWithKafka })
	w.startWorkers(1, 100*time.Millisecond, func() func() { return w.seekWithKafka })
	w.startWorkers(2, time.Second, func() func() { return w.runGroupMember })
}

// stop returns once every call has its outcome.
func (w *workload) stop() {
	w.cancel()
	w.workers.Wait()
}

// startWorkers starts goroutines that each repeat a step from newStep, with random pauses of meanInterval.
func (w *workload) startWorkers(count int, meanInterval time.Duration, newStep func() (step func())) {
	for range count {
		step := newStep()
		w.workers.Go(func() {
			for w.pause(meanInterval) {
				step()
			}
		})
	}
}

// pause returns false once the workload stops.
func (w *workload) pause(meanInterval time.Duration) bool {
	return sleep(w.ctx, time.Duration(2*rand.Float64()*float64(meanInterval)/w.loadFactor))
}

func sleep(ctx context.Context, duration time.Duration) (isComplete bool) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// timeCall runs send with timeout.
func (w *workload) timeCall(log *logSpec, via string, timeout time.Duration, send func(context.Context) error) call {
	ctx, cancel := context.WithTimeout(w.run.Context(), timeout)
	defer cancel()
	return w.completeCall(call{log: log, via: via, startTime: w.run.Now()}, send(ctx))
}

func (w *workload) completeCall(begun call, err error) call {
	begun.endTime = w.run.Now()
	begun.failure = convertError(begun.via, err)
	return begun
}

// drawLog prefers the first logs.
func (w *workload) drawLog(isSuitable func(*logSpec) bool) *logSpec {
	for {
		if log := w.logs[max(0, rand.IntN(len(w.logs)+3)-3)]; isSuitable == nil || isSuitable(log) {
			return log
		}
	}
}

// drawSample returns a record of any age or a recent one, or the zero value.
func (w *workload) drawSample(log *logSpec) observation {
	w.sampleMutex.Lock()
	defer w.sampleMutex.Unlock()
	samples := w.samples[log]
	if len(samples) == 0 {
		return observation{}
	}
	return drawElement(samples[max(0, len(samples)-drawElement([]int{10, len(samples)})):])
}

// addRecords completes read and records it. It returns the offset at which the read continues.
func (w *workload) addRecords(read readCall, records []*weirv1.StoredRecord) (nextOffset uint64) {
	nextOffset = read.from
	for _, record := range records {
		read.records = append(read.records, w.observeRecord(record))
		nextOffset = record.Offset + 1
	}
	if read.kind == tailRead {
		read.endOffset = nextOffset
	}
	w.addRead(read)
	w.sampleMutex.Lock()
	defer w.sampleMutex.Unlock()
	for _, record := range read.records {
		if samples := w.samples[read.log]; len(samples) == 0 || record.offset > samples[len(samples)-1].offset {
			w.samples[read.log] = append(samples, record)
		}
	}
	return nextOffset
}

func drawRecordCount() int {
	if rand.IntN(30) == 0 {
		return maxBatchRecordCount
	}
	return 1 + rand.IntN(3)
}

func (b *batch) createRequest() *weirv1.AppendRequest {
	return &weirv1.AppendRequest{Log: b.log.name, Records: b.records, IdempotencyKey: b.key, ExpectedOffset: b.expectedOffset}
}

func (w *workload) sendBatch(sent *batch) appendCall {
	via := drawVia()
	attempt := appendCall{batch: sent}
	attempt.call = w.timeCall(sent.log, via, callTimeout, func(ctx context.Context) error {
		response, err := w.getAPI(via).Append(ctx, sent.createRequest(), failFast)
		attempt.offset = response.GetOffset()
		attempt.isDuplicate = response.GetDuplicate()
		return err
	})
	w.addAppend(attempt)
	return attempt
}

// newAppender sends most batches with a key, and repeats those through any interface until they are acknowledged.
func (w *workload) newAppender() func() {
	writer := w.addWriter(valueBytes, false)
	return func() {
		log := w.drawLog(func(log *logSpec) bool { return !log.isConditional })
		sent := writer.createBatch(log, drawRecordCount(), w.run.Now())
		if log.isRecreated || rand.IntN(5) == 0 {
			w.sendBatch(sent)
			return
		}
		sent.key = fmt.Sprint(sent.firstID)
		if rand.IntN(3) == 0 {
			w.workers.Go(func() { w.sendBatch(sent) }) // Two attempts are then in flight.
		}
		for range 3 {
			if w.sendBatch(sent).failure == nil || w.ctx.Err() != nil {
				break
			}
		}
		w.sampleMutex.Lock()
		defer w.sampleMutex.Unlock()
		w.keyedBatches = append(w.keyedBatches, sent)
	}
}

// newRepeater sends a key of any age again, and then sometimes with another payload.
func (w *workload) newRepeater() func() {
	writer := w.addWriter(valueBytes, false)
	return func() {
		w.sampleMutex.Lock()
		batches := w.keyedBatches
		w.sampleMutex.Unlock()
		if len(batches) == 0 {
			return
		}
		original := drawElement(batches)
		if w.sendBatch(original).failure == nil && rand.IntN(4) == 0 {
			other := writer.createBatch(original.log, 1, w.run.Now())
			other.key = original.key
			w.sendBatch(other)
		}
	}
}

// newPipelinedAppender does not wait for results, and relies on the order of one Go client.
func (w *workload) newPipelinedAppender(log *logSpec) func() {
	writer := w.addWriter(valueBytes, true)
	sender := drawElement(w.goClients)
	return func() {
		begun := call{log: log, via: viaGo, startTime: w.run.Now()}
		sent := writer.createBatch(log, 1, begun.startTime)
		if !log.isRecreated && rand.IntN(2) == 0 {
			sent.key = fmt.Sprint(sent.firstID)
		}
		w.workers.Add(1)
		sender.AppendAsync(w.run.Context(), log.name, convertToGoBatch(sent.createRequest()), func(result client.AppendResult, err error) {
			defer w.workers.Done()
			w.addAppend(appendCall{call: w.completeCall(begun, err), batch: sent, offset: result.Offset, isDuplicate: result.Duplicate})
		})
	}
}

func (w *workload) newConditionalAppender(log *logSpec) func() {
	writer := w.addWriter(valueBytes, false)
	var endOffset uint64
	return func() {
		sent := writer.createBatch(log, 1+rand.IntN(2), w.run.Now())
		sent.expectedOffset = new(endOffset)
		if attempt := w.sendBatch(sent); attempt.failure == nil {
			endOffset = attempt.offset + uint64(len(sent.records))
		} else if attempt.failure.Code == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
			endOffset = attempt.failure.NextOffset
			attempt.failure = nil
			w.addRead(readCall{call: attempt.call, kind: endRead, endOffset: endOffset})
		}
	}
}

// readPage reads by offset or by time. A request without either starts at the oldest record.
func (w *workload) readPage(log *logSpec, request *weirv1.ReadRequest, timeout time.Duration) (read readCall, nextOffset uint64) {
	via := drawVia()
	request.Log = log.name
	read = readCall{kind: pageRead, from: request.GetFrom(), seekTime: request.GetFromTimeUnixNanos()}
	if request.FromTimeUnixNanos != nil {
		read.kind = seekRead
	}
	var response *weirv1.ReadResponse
	read.call = w.timeCall(log, via, timeout, func(ctx context.Context) (err error) {
		response, err = w.getAPI(via).Read(ctx, request, failFast)
		return err
	})
	read.firstOffset = response.GetFirstOffset()
	read.endOffset = response.GetEndOffset()
	return read, w.addRecords(read, response.GetRecords())
}

func (w *workload) readRandomly() {
	log := w.drawLog(nil)
	sample := w.drawSample(log)
	limit := 1 + rand.Uint32N(30)
	switch rand.IntN(3) {
	case 0:
		w.readPage(log, &weirv1.ReadRequest{From: &sample.offset, Limit: limit}, callTimeout)
	case 1:
		w.readPage(log, &weirv1.ReadRequest{FromTimeUnixNanos: new(sample.timestampNanos + rand.Int64N(2)), Limit: limit}, callTimeout)
	default:
		request := &weirv1.LookupKeyRequest{Log: log.name, Key: []byte(computeRecordKey(sample.id)), Limit: limit}
		read := readCall{kind: lookupRead, from: math.MaxUint64, key: string(request.Key)}
		if rand.IntN(2) == 0 {
			read.from = sample.offset + 1
			request.BeforeOffset = new(read.from)
		}
		via := drawVia()
		var response *weirv1.LookupKeyResponse
		read.call = w.timeCall(log, via, callTimeout, func(ctx context.Context) (err error) {
			response, err = w.getAPI(via).LookupKey(ctx, request, failFast)
			return err
		})
		w.addRecords(read, response.GetRecords())
	}
}

// newFollower reads log with one Go reader after another, each of which continues where the last has failed.
func (w *workload) newFollower(log *logSpec) func() {
	var position uint64
	w.sampleMutex.Lock()
	defer w.sampleMutex.Unlock()
	if samples := w.samples[log]; len(samples) > 0 {
		position = samples[len(samples)-1].offset + 1
	}
	return func() {
		begun := call{log: log, via: viaGo, startTime: w.run.Now()}
		reader := drawElement(w.goClients).NewReader(log.name, client.AtOffset(position))
		defer reader.Close()
		for {
			records, err := reader.Next(w.ctx)
			read := readCall{call: w.completeCall(begun, err), kind: tailRead, from: position}
			position = w.addRecords(read, convertGoRecords(records))
			if err == nil {
				continue
			}
			if read.failure.FirstOffset > position {
				position = read.failure.FirstOffset
				if log.isRecreated {
					position = 0
				}
			}
			return
		}
	}
}

func drawTailDuration() time.Duration { return time.Second + rand.N(10*time.Second) }

// tailWithGRPC and consumeWithKafka end after this many records, because they may begin far behind.
const maxTailRecordCount = 1000

func (w *workload) tailWithGRPC() {
	log := w.drawLog(nil)
	position := w.drawSample(log).offset
	ctx, cancel := context.WithTimeout(w.ctx, drawTailDuration())
	defer cancel()
	begun := call{log: log, via: viaGRPC, startTime: w.run.Now()}
	request := &weirv1.TailRequest{Log: log.name, From: new(position), MaxBytes: 64 * fault.KiB}
	stream, err := weirv1.NewLogServiceClient(drawElement(w.connections)).Tail(ctx, request, failFast)
	for recordCount := 0; err == nil && recordCount < maxTailRecordCount; {
		var response *weirv1.TailResponse
		response, err = stream.Recv()
		recordCount += len(response.GetRecords())
		position = w.addRecords(readCall{call: w.completeCall(begun, err), kind: tailRead, from: position}, response.GetRecords())
	}
}

// useCursor reads or sets the cursor of log through any interface.
func (w *workload) useCursor(log *logSpec) {
	via := drawVia()
	if !log.isUndeleted && !log.isRecreated && rand.IntN(4) == 0 {
		via = viaKafka
	}
	if rand.IntN(2) == 0 {
		w.readCursor(log, via)
		return
	}
	request := &weirv1.SetCursorRequest{Log: log.name, Name: cursorName, Offset: w.drawSample(log).offset, FencingToken: new(uint64)}
	cursor := cursorCall{kind: history.CursorSet, offset: request.Offset}
	cursor.call = w.timeCall(log, via, callTimeout, func(ctx context.Context) error {
		if via == viaKafka {
			return w.commitKafkaOffset(ctx, log, request.Offset)
		}
		_, err := w.getAPI(via).SetCursor(ctx, request, failFast)
		if failure := convertError(via, err); failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
			request.FencingToken = &failure.FencingToken
			_, err = w.getAPI(via).SetCursor(ctx, request, failFast)
		}
		return err
	})
	if cursor.failure != nil {
		cursor.kind = history.CursorMaybeSet
		if via == viaKafka {
			cursor.kind = history.CursorMaybeSetLater
		}
	}
	w.addCursorCall(cursor)
}

func (w *workload) readCursor(log *logSpec, via string) (isRead bool) {
	cursor := cursorCall{kind: history.CursorRead}
	changeCount := log.changeCount.Load()
	cursor.call = w.timeCall(log, via, callTimeout, func(ctx context.Context) (err error) {
		if via == viaKafka {
			cursor.offset, err = w.fetchKafkaOffset(ctx, log)
			return err
		}
		response, err := w.getAPI(via).GetCursor(ctx, &weirv1.GetCursorRequest{Log: log.name, Name: cursorName}, failFast)
		cursor.offset = response.GetCursor().GetOffset()
		return err
	})
	hasLogExisted := changeCount%2 == 0 && log.changeCount.Load() == changeCount
	if cursor.failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND && hasLogExisted {
		cursor.offset = history.AbsentCursor
	} else if cursor.failure != nil {
		return false
	}
	w.addCursorCall(cursor)
	return true
}

// readAllRecords reads each log from its oldest record to its end, and its cursor. The cluster must be healthy.
func (w *workload) readAllRecords() {
	var readers sync.WaitGroup
	var mutex sync.Mutex
	var failures []string
	for _, log := range w.logs {
		readers.Go(func() {
			if err := w.readLog(log); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, err.Error())
			}
		})
	}
	readers.Wait()
	slices.Sort(failures)
	w.run.Require(len(failures) == 0, readableExpectation, "%d logs; failures=%v", len(w.logs), failures)
}

const readableExpectation = "every retained record is readable"

func (w *workload) readLog(log *logSpec) error {
	request := &weirv1.ReadRequest{}
	for deadline := w.run.Now() + fault.CallTimeout; ; {
		read, nextOffset := w.readPage(log, request, fault.CallTimeout)
		switch {
		case read.failure == nil && nextOffset >= read.endOffset && w.readCursor(log, viaGo):
			return nil
		case read.failure == nil && nextOffset > read.from:
			request.From = &nextOffset
			deadline = w.run.Now() + fault.CallTimeout
		case read.failure == nil && read.firstOffset > read.from:
			request.From = &read.firstOffset
		case w.run.Now() > deadline:
			return fmt.Errorf("offset=%d: %s", read.from, read.describe())
		case read.failure.GetFirstOffset() > read.from:
			request.From = nil
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
}
