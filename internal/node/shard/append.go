package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
)

const (
	defaultTimeout = 2 * time.Second
	// maxTimeout keeps a deadline on the node's clock from overflowing.
	maxTimeout = 365 * 24 * time.Hour
	// submitChunkSize is how many appends share one acquisition of a shard's locks.
	submitChunkSize = 64
)

// Append is one atomic batch of records.
type Append struct {
	Log            ids.LogID
	Records        []*weirv1.Record
	IdempotencyKey string
	ExpectedOffset *uint64
	Producer       *weirv1.Producer
	// CompressedRecords and CompressedRecordCount are those of weirv1.StreamAppend.
	CompressedRecords     []byte
	CompressedRecordCount uint32
	// Batch, if not nil, replaces Records and Producer.
	Batch Batch
	// RecoveryGeneration is the highest that the client has seen.
	RecoveryGeneration uint32
	// Timeout is the time left until the client's deadline. The default is 2 s.
	Timeout time.Duration
	// TimeoutStart is the time from which Timeout counts. The default is the time of the submission.
	TimeoutStart time.Time
	// SendTime is when the client sent the append, on this node's clock. The default is the time of the submission.
	SendTime time.Time
	// MinKeyWindow is that of replica.Timing.
	MinKeyWindow time.Duration
	// IsOpenLoop is that of weirv1.StreamAppend.
	IsOpenLoop bool
	// RequestID is returned in the result.
	RequestID uint64
	Origin    admission.Origin
}

// AppendResult is the answer to one Append.
type AppendResult struct {
	RequestID uint64
	// Offset is that of the first record, and Duplicate means that an earlier request stored it.
	Offset    uint64
	Duplicate bool
	// Timestamp is that of the records, in Unix nanoseconds. It may be 0 for a duplicate.
	Timestamp int64
	// KeyLifetime is that of replica.AppendResult.
	KeyLifetime time.Duration
	// Err is nil, a *NotLeaderError or a *weirv1.Error. It may be shared, and must not be modified.
	Err error
}

// AppendSink receives exactly one result per append. Its value must be comparable.
type AppendSink interface {
	// CompleteAppends runs on a shard's goroutine or the submitter's. It must not block or keep results.
	CompleteAppends(results []AppendResult)
}

// submission is the token owner of the proposals that one call queued.
type submission struct {
	sink      AppendSink
	startTime time.Duration
}

// SubmitAppends proposes appends, those of one log in order. It never blocks and keeps no reference to appends.
func (set *Set) SubmitAppends(appends []Append, sink AppendSink) {
	owner := &submission{sink: sink, startTime: set.now()}
	chunk := submitChunkPool.Get().(*submitChunk)
	for index, s := range set.shards {
		for i := range appends {
			if set.findShardIndex(appends[i].Log) == index {
				chunk.requests = append(chunk.requests, &appends[i])
			}
			if len(chunk.requests) == submitChunkSize || (i == len(appends)-1 && len(chunk.requests) > 0) {
				s.submitAppends(chunk, owner)
				chunk.reset()
			}
		}
	}
	submitChunkPool.Put(chunk)
	set.loop.runForProposals()
}

// submitChunk holds up to submitChunkSize appends for one shard. On the stack of each of hundreds of connections, its
// arrays would take 15 KB that are never in the CPU's cache.
type submitChunk struct {
	requests  []*Append
	offers    []admission.Request
	decisions []admission.Decision
	proposals []proposal
}

var submitChunkPool = sync.Pool{New: func() any { return new(submitChunk) }}

func (c *submitChunk) reset() {
	clear(c.requests)
	clear(c.proposals)
	*c = submitChunk{requests: c.requests[:0], offers: c.offers[:0], decisions: c.decisions[:0], proposals: c.proposals[:0]}
}

// submitAppends runs on the submitter's goroutine. It encodes only what is admitted,
// so that a refusal costs a small part of an append.
func (s *shard) submitAppends(chunk *submitChunk, owner *submission) {
	requests := chunk.requests
	var failures []AppendResult
	addFailure := func(requestID uint64, err error) {
		if failures == nil {
			failures = make([]AppendResult, 0, len(requests))
		}
		failures = append(failures, AppendResult{RequestID: requestID, Err: err})
	}
	s.set.loop.load.recordAppends(requests)
	for _, request := range requests {
		chunk.offers = append(chunk.offers, admission.Request{
			Log: request.Log, Producer: request.getProducer(), SizeBytes: request.estimateBytes(), Origin: request.Origin,
		})
	}
	chunk.decisions = s.set.services.Admission.Admit(owner.startTime, chunk.decisions, chunk.offers...)
	decisions := chunk.decisions
	var refusal error
	for i, request := range requests {
		if !decisions[i].IsAdmitted && request.Origin.ExceedsRateLimit {
			addFailure(request.RequestID, ErrRateLimit)
		} else if !decisions[i].IsAdmitted {
			if refusal == nil {
				refusal = newOverloadError(request.Origin.QueueDelay)
			}
			addFailure(request.RequestID, refusal)
		}
	}
	if len(failures) > 0 {
		s.set.services.Metrics.AppendsBusy.Add(float64(len(failures)))
	}

	for i, request := range requests {
		if !decisions[i].IsAdmitted {
			continue
		}
		data, err := s.set.encodeAppend(request)
		if err != nil {
			addFailure(request.RequestID, err)
			completion := admission.Completion{Reservation: decisions[i].Reservation, AdmitTime: owner.startTime}
			s.set.services.Admission.Release(owner.startTime, time.Now().UnixNano(), completion)
			continue
		}
		sendTime := owner.startTime
		if !request.SendTime.IsZero() {
			sendTime = request.SendTime.Sub(s.set.config.StartTime)
		}
		timeoutStart := owner.startTime
		if !request.TimeoutStart.IsZero() {
			timeoutStart = request.TimeoutStart.Sub(s.set.config.StartTime)
		}
		chunk.proposals = append(chunk.proposals, proposal{
			log: request.Log, data: data, legacyKey: sequencer.HashLegacyKey(request.IdempotencyKey),
			timing: replica.Timing{
				SendTime: sendTime, Deadline: timeoutStart + min(cmp.Or(request.Timeout, defaultTimeout), maxTimeout),
				MinKeyWindow: request.MinKeyWindow,
			},
			token: replica.Token{Owner: owner, ID: request.RequestID, Reservation: decisions[i].Reservation},
		})
	}
	if proposals := chunk.proposals; len(proposals) > 0 && !s.inbox.addProposals(proposals...) {
		for i := range proposals {
			addFailure(proposals[i].token.ID, ErrClosed)
		}
	}
	if len(failures) > 0 {
		owner.sink.CompleteAppends(failures)
	}
}

// newOverloadError delays the retry of an append by as long as it has waited to be read. With thousands of publishers,
// a refusal costs almost as much as a commit, and earlier retries would multiply the load.
func newOverloadError(queueDelay time.Duration) error {
	if queueDelay < time.Millisecond {
		return errOverloaded
	}
	return newBusyError(overloadMessage, overloadRetryDelay+queueDelay)
}

// estimateBytes returns about the size of the entry payload.
func (a *Append) estimateBytes() (sizeBytes int) {
	if a.Batch != nil {
		return a.Batch.EncodedSize()
	}
	for _, source := range a.Records {
		sizeBytes += source.SizeVT()
	}
	return sizeBytes + len(a.CompressedRecords)
}

func convertProducer(producer *weirv1.Producer) sequencer.Producer {
	return sequencer.Producer{
		ID: producer.GetId(), Epoch: producer.GetEpoch(), Sequence: producer.GetSequence(),
		FirstUnacknowledged: producer.GetFirstUnacknowledged(), BeginIndex: producer.GetBeginIndex(),
	}
}

// encodeAppend returns the entry payload of request. This is the only copy of the records on a leader before
// the WAL and the peers' frames.
func (set *Set) encodeAppend(request *Append) ([]byte, error) {
	if request.RecoveryGeneration > 0 {
		if err := set.GetRecoveryPoints(request.Log).checkGeneration(request.RecoveryGeneration); err != nil {
			return nil, err
		}
	}
	if request.Batch != nil {
		return set.encodeBatch(request)
	}
	if request.CompressedRecordCount > 0 {
		return set.encodeCompressed(request)
	}
	if len(request.Records) == 0 {
		return nil, newInvalidError("an append needs at least one record")
	}
	var storage [4]record.Record
	records := storage[:0]
	for _, source := range request.Records {
		converted := record.Record{Key: source.GetKey(), Value: source.GetValue(), HasNullValue: source.GetNullValue()}
		if converted.HasNullValue && len(converted.Value) > 0 {
			return nil, newInvalidError("a record with null_value has a value of %d bytes", len(converted.Value))
		}
		for _, header := range source.GetHeaders() {
			if !utf8.ValidString(header.GetKey()) {
				return nil, newInvalidError("header key %.100q is not valid UTF-8", header.GetKey())
			}
			converted.Headers.Add(header.GetKey(), header.GetValue())
		}
		records = append(records, converted)
	}
	header := request.buildHeader(uint32(len(records)))
	data, err := set.allocatePayload(request.Log, &header, record.BatchSize(records))
	if err != nil {
		return nil, err
	}
	return record.AppendBatch(data, records), nil
}

func (a *Append) buildHeader(recordCount uint32) sequencer.Header {
	header := sequencer.Header{RecordCount: recordCount, Key: sequencer.HashKey(a.IdempotencyKey), Producer: convertProducer(a.Producer)}
	header.Producer.KeepsOutcome = a.Producer.GetKeepsDuplicateFlag() && header.Producer.ID != 0 && header.HasKey()
	if a.ExpectedOffset != nil {
		header.HasExpectedOffset, header.ExpectedOffset = true, *a.ExpectedOffset
	}
	return header
}

func (set *Set) checkRecordBytes(log ids.LogID, sizeBytes int) error {
	if sizeBytes > set.config.MaxAppendBytes && log != ids.CatalogLog {
		return newInvalidError("the append's records take %d bytes, the limit is %d", sizeBytes, set.config.MaxAppendBytes)
	}
	return nil
}

// allocatePayload returns the encoded header, with capacity for records of sizeBytes.
func (set *Set) allocatePayload(log ids.LogID, header *sequencer.Header, sizeBytes int) ([]byte, error) {
	if err := set.checkRecordBytes(log, sizeBytes); err != nil {
		return nil, err
	}
	var headerStorage [sequencer.MaxHeaderBytes]byte
	encodedHeader := sequencer.AppendHeader(headerStorage[:0], header)
	return append(make([]byte, 0, len(encodedHeader)+sizeBytes+sequencer.KeySearchCapacityBytes), encodedHeader...), nil
}

// resultChannel is the sink of a single request. Its buffer holds the result.
type resultChannel chan AppendResult

func (c resultChannel) CompleteAppends(results []AppendResult) { c <- results[0] }

// Append proposes request and waits for its result. The timeout is that of ctx unless request has one.
func (set *Set) Append(ctx context.Context, request Append) (AppendResult, error) {
	if request.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.Timeout)
		defer cancel()
	}
	request.Timeout = max(set.computeDeadline(ctx)-set.now(), 1)
	sink := make(resultChannel, 1)
	set.SubmitAppends([]Append{request}, sink)
	return sink.waitForResult(ctx)
}

// admitCommand asks for the admission of an entry without a producer.
func (set *Set) admitCommand(now time.Duration, log ids.LogID, sizeBytes int) (admission.Reservation, bool) {
	decision := set.services.Admission.Admit(now, nil, admission.Request{Log: log, SizeBytes: sizeBytes})[0]
	return decision.Reservation, decision.IsAdmitted
}

// proposeAndWait proposes an encoded command.
func (set *Set) proposeAndWait(ctx context.Context, log ids.LogID, data []byte) (AppendResult, error) {
	s := set.findShard(log)
	sink := make(resultChannel, 1)
	owner := &submission{sink: sink, startTime: set.now()}
	reservation, isAdmitted := set.admitCommand(owner.startTime, log, len(data))
	if !isAdmitted {
		return AppendResult{}, errOverloaded
	}
	if !s.inbox.addProposals(proposal{
		log: log, data: data, timing: replica.Timing{Deadline: set.computeDeadline(ctx)},
		token: replica.Token{Owner: owner, Reservation: reservation},
	}) {
		return AppendResult{}, ErrClosed
	}
	set.loop.runForProposals()
	return sink.waitForResult(ctx)
}

func (c resultChannel) waitForResult(ctx context.Context) (AppendResult, error) {
	select {
	case result := <-c:
		return result, result.Err
	case <-ctx.Done():
		return AppendResult{}, errUnknownOutcome
	}
}

// computeDeadline returns the deadline of ctx on the node's clock.
func (set *Set) computeDeadline(ctx context.Context) time.Duration {
	if deadline, found := ctx.Deadline(); found {
		return min(deadline.Sub(set.config.StartTime), set.now()+maxTimeout)
	}
	return set.now() + defaultTimeout
}

func (s *shard) completeAppend(token replica.Token, result *replica.AppendResult) {
	owner := token.Owner.(*submission)
	converted := AppendResult{RequestID: token.ID, Err: convertCode(result.Code, result.Leader, result.Cause)}
	switch result.Code {
	case replica.CodeOK:
		converted.Offset, converted.Err = result.Result.Offset, convertOutcome(result)
		converted.Timestamp = result.Result.Timestamp
		converted.KeyLifetime = result.KeyLifetime
		converted.Duplicate = result.Result.Outcome == sequencer.OutcomeDuplicate
		s.latencies.record(s.now, s.now-owner.startTime)
		s.set.services.Metrics.AppendSeconds.Observe((s.now - owner.startTime).Seconds())
	case replica.CodeBusy, replica.CodeDiskFull:
		s.set.services.Metrics.AppendsBusy.Inc()
	case replica.CodeTimeout:
		s.set.services.Metrics.AppendsTimedOut.Inc()
	default:
	}
	s.completions.add(owner.sink, converted)
	s.unreleased = append(s.unreleased, admission.Completion{
		Reservation: token.Reservation, AdmitTime: owner.startTime, IsCommitted: result.Code == replica.CodeOK,
	})
}

// completionBuffer groups the results of one iteration by sink. The zero value is empty.
type completionBuffer struct {
	groups  []completionGroup
	indexes map[AppendSink]int
}

type completionGroup struct {
	sink    AppendSink
	results []AppendResult
}

func (b *completionBuffer) add(sink AppendSink, result AppendResult) {
	index, found := b.indexes[sink]
	if !found {
		if b.indexes == nil {
			b.indexes = make(map[AppendSink]int)
		}
		index = len(b.groups)
		b.indexes[sink] = index
		b.groups = slices.Grow(b.groups, 1)[:index+1] // Reuses the results array of an earlier iteration.
		b.groups[index].sink = sink
	}
	b.groups[index].results = append(b.groups[index].results, result)
}

func (b *completionBuffer) isEmpty() bool { return len(b.groups) == 0 }

func (b *completionBuffer) flush() {
	for i := range b.groups {
		group := &b.groups[i]
		group.sink.CompleteAppends(group.results)
		delete(b.indexes, group.sink)
		group.sink = nil
		group.results = group.results[:0]
	}
	b.groups = b.groups[:0]
}
