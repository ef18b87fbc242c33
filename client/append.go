package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
)

const (
	// appendOverheadBytes is charged to the buffer for the client's own state of one append.
	appendOverheadBytes = 256
	// fieldOverheadBytes bounds the framing of one record or header in a request.
	fieldOverheadBytes = 16
	// maxRequestBytes keeps any one append inside the message limit, whose violation would end the stream.
	maxRequestBytes = weirv1.MaxMessageBytes - 1024
)

// Record is the unit that an application appends. Key and Value are opaque bytes.
type Record struct {
	Key     []byte
	Value   []byte
	Headers []Header
	// NullValue makes Kafka consumers receive a null value instead of an empty one. It requires an empty Value.
	NullValue bool
}

// Header is one item of a record's metadata. Key is UTF-8 text, and keys may repeat.
type Header struct {
	Key   string
	Value []byte
}

// Batch is one append: records that are stored atomically, at consecutive offsets.
type Batch struct {
	Records []Record
	// IdempotencyKey, if not empty, makes a repeat within the log's idempotency window return the
	// original offset, whichever process sends it.
	IdempotencyKey string
	// ExpectedOffset, if not nil, makes the append fail with ErrConditionFailed unless the log ends at
	// this offset.
	ExpectedOffset *uint64
}

// AppendResult is the acknowledgement of an append.
type AppendResult struct {
	// Offset is the offset of the first record.
	Offset uint64
	// Duplicate is true if an earlier attempt, or an earlier append with the same idempotency key, stored
	// the records.
	Duplicate bool
}

// Append stores records atomically and waits until a majority of the log's replicas has synced them.
func (c *Client) Append(ctx context.Context, log string, records ...Record) (AppendResult, error) {
	return c.AppendBatch(ctx, log, Batch{Records: records})
}

// AppendBatch is Append with an idempotency key or a condition. It does not refer to batch after it returns.
func (c *Client) AppendBatch(ctx context.Context, log string, batch Batch) (AppendResult, error) {
	var result AppendResult
	var resultErr error
	done := make(chan struct{})
	pending := c.submitAppend(ctx, log, batch, func(acknowledged AppendResult, err error) {
		result = acknowledged
		resultErr = err
		close(done)
	})
	select {
	case <-done:
	case <-ctx.Done():
		if pending != nil {
			pending.producer.cancelAppend(pending, ctx.Err())
		}
		<-done
	}
	return result, resultErr
}

// AppendAsync submits an append without blocking, and calls callback exactly once with its outcome. The
// deadline of ctx applies, but a later cancellation does not. The caller must not modify batch, or the
// bytes that it refers to, until the callback runs.
//
// Callbacks run in any order, on the client's goroutines or inside a call to AppendAsync. They may call
// AppendAsync. They must not block, because a blocked callback delays the results of other appends.
func (c *Client) AppendAsync(ctx context.Context, log string, batch Batch, callback func(AppendResult, error)) {
	c.submitAppend(ctx, log, batch, callback)
}

// submitAppend returns nil if it rejected the append without a producer.
func (c *Client) submitAppend(
	ctx context.Context, log string, batch Batch, callback func(AppendResult, error),
) *pendingAppend {
	requestBytes, err := batch.validate()
	if err == nil && ctx.Err() != nil {
		err = newTimeoutError(ctx.Err(), nil)
	}
	if err != nil {
		callback(AppendResult{}, err)
		return nil
	}
	var compressedRecords []byte
	if c.config.compressionEnabled && requestBytes >= minCompressedBytes {
		compressedRecords = c.compressors.compressRecords(batch.Records)
	}
	now := c.getTime()
	c.closedLoop.recordSubmission(now)
	deadline := now + c.config.appendTimeout
	if contextDeadline, ok := ctx.Deadline(); ok {
		deadline = min(deadline, contextDeadline.Sub(c.startTime))
	}
	pending := &pendingAppend{
		producer:          c.getProducer(log),
		batch:             batch,
		compressedRecords: compressedRecords,
		callback:          callback,
		bufferBytes:       int64(requestBytes) + appendOverheadBytes,
		submitTime:        now,
		deadline:          deadline,
	}
	pending.producer.submitAppend(pending)
	return pending
}

// validate returns an upper bound of the batch's size in a request. The server enforces its own, lower limit.
func (b *Batch) validate() (requestBytes int, err error) {
	if len(b.Records) == 0 {
		return 0, fmt.Errorf("%w: the append has no records", ErrInvalid)
	}
	if !utf8.ValidString(b.IdempotencyKey) {
		return 0, fmt.Errorf("%w: idempotency key %q is not UTF-8", ErrInvalid, b.IdempotencyKey)
	}
	requestBytes = len(b.IdempotencyKey)
	elementCount := len(b.Records)
	for index := range b.Records {
		source := &b.Records[index]
		if source.NullValue && len(source.Value) > 0 {
			return 0, fmt.Errorf("%w: a record with null_value has a value of %d bytes", ErrInvalid, len(source.Value))
		}
		elementCount += len(source.Headers)
		requestBytes += fieldOverheadBytes + len(source.Key) + len(source.Value)
		for _, header := range source.Headers {
			if !utf8.ValidString(header.Key) {
				return 0, fmt.Errorf("%w: header key %q is not UTF-8", ErrInvalid, header.Key)
			}
			requestBytes += fieldOverheadBytes + len(header.Key) + len(header.Value)
		}
	}
	if elementCount > weirv1.MaxRequestElements {
		return 0, fmt.Errorf("%w: the append has %d records and headers, the limit is %d",
			ErrInvalid, elementCount, weirv1.MaxRequestElements)
	}
	if requestBytes > maxRequestBytes {
		return 0, fmt.Errorf("%w: the append's %d bytes exceed the message limit of %d",
			ErrInvalid, requestBytes, maxRequestBytes)
	}
	return requestBytes, nil
}

// computeRecordBytes returns the size that a node compares with its limit.
func (b *Batch) computeRecordBytes() int {
	records := make([]record.Record, len(b.Records))
	for index := range b.Records {
		b.Records[index].convert(&records[index])
	}
	return record.BatchSize(records)
}

// placeholderBatch takes the place of an orphaned append. It consumes the sequence number and stores nothing, because
// its condition cannot hold. The append itself could be stored long after its deadline, even a second time if the
// application has repeated its idempotency key and the window has passed.
var placeholderBatch = Batch{Records: []Record{{}}, ExpectedOffset: new(uint64(math.MaxUint64))}

// appendState is the stage of an append in its producer's queue.
type appendState uint8

const (
	// stateActive means that the application waits for the outcome.
	stateActive appendState = iota
	// stateOrphaned means that the application got ErrTimeout, and that the append may be stored. If a
	// later append of its epoch needs its sequence number to be filled, placeholderBatch is sent with it. An append
	// without a number is itself repeated if a later one waits for its result; see unnumbered.go.
	stateOrphaned
	// stateDecided means that the log has consumed the sequence number.
	stateDecided
	// stateWithdrawn means that the append failed and that no attempt can be stored.
	stateWithdrawn
)

// pendingAppend is an append in a producer's queue. The producer's mutex guards it.
type pendingAppend struct {
	producer *producer
	// batchMutex lets a session read batch without the producer's mutex. Replacing batch takes both.
	batchMutex sync.Mutex
	batch      Batch
	// compressedRecords, if not nil, can be sent instead of batch.Records, and is replaced with them.
	compressedRecords []byte
	callback          func(AppendResult, error)
	bufferBytes       int64
	submitTime        time.Duration
	deadline          time.Duration

	state appendState
	// numbered is true while the append holds sequence in the producer's current epoch.
	numbered bool
	sequence uint64
	// reliesOnKey means that the append is sent without a number, and its idempotency key protects its retries.
	reliesOnKey  bool
	attemptCount uint32
	sendTime     time.Duration
	// inFlight is true while the latest attempt awaits its result.
	inFlight bool
	// uncertain is true if an earlier attempt ended with an unknown outcome.
	uncertain bool

	// The outcome waits here for its callback until the producer's mutex is released.
	result        AppendResult
	err           error
	nextCompleted *pendingAppend
}

// readBatch calls read unless the append is settled, when the application may have reused the batch's memory.
func (a *pendingAppend) readBatch(read func(*Batch)) (isRead bool) {
	a.batchMutex.Lock()
	isRead = a.batch.Records != nil
	if isRead {
		read(&a.batch)
	}
	a.batchMutex.Unlock()
	return isRead
}

// releaseBatch ends every reference to the application's memory.
func (a *pendingAppend) releaseBatch() {
	var kept Batch
	if a.isUnnumberedOrphan() {
		kept = a.batch.clone()
	} else if a.state == stateOrphaned {
		kept = placeholderBatch
	}
	a.batchMutex.Lock()
	a.batch = kept
	a.compressedRecords = nil
	a.batchMutex.Unlock()
}

// clone returns a batch that shares no records with b.
func (b *Batch) clone() Batch {
	cloned := *b
	cloned.Records = slices.Clone(b.Records)
	for index := range cloned.Records {
		copied := &cloned.Records[index]
		copied.Key = slices.Clone(copied.Key)
		copied.Value = slices.Clone(copied.Value)
		copied.Headers = slices.Clone(copied.Headers)
		for headerIndex, header := range copied.Headers {
			copied.Headers[headerIndex].Value = slices.Clone(header.Value)
		}
	}
	return cloned
}

func (a *pendingAppend) isUnnumberedOrphan() bool { return a.state == stateOrphaned && a.reliesOnKey }

func (a *pendingAppend) mayBeStored() bool { return a.inFlight || a.uncertain }

// isNearDeadline reports whether sendTime is in the second half of the append's timeout.
func (a *pendingAppend) isNearDeadline(sendTime time.Duration) bool {
	return sendTime >= a.deadline-(a.deadline-a.submitTime)/2
}

func (a *pendingAppend) isSettled() bool { return a.state == stateDecided || a.state == stateWithdrawn }
