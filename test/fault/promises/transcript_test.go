package promises

// This file defines the record of a run, and the content of the records that clients append.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
)

const (
	// The size of a value tells whether a Kafka producer has sent it.
	valueBytes, kafkaValueBytes = 256, 248
	// maxStoredRecordBytes exceeds what retention counts for one record.
	maxStoredRecordBytes = 750
	paddingHeader        = "padding"
)

// padding makes batches compressible.
var padding = make([]byte, 256)

// logSpec describes one log name.
type logSpec struct {
	index       uint32
	name, topic string
	partition   int32
	settings    *weirv1.LogSettings
	// The operator repeatedly deletes a log with isUndeleted or isRecreated. One with isConditional gets only conditional appends.
	isUndeleted, isRecreated, isConditional bool
	// changeCount is odd from the start of a deletion until the log exists again.
	changeCount atomic.Int64
}

func (l *logSpec) hasRetention() bool {
	return l.settings.GetRetentionBytes() > 0 || l.settings.GetRetentionMs() > 0
}

func (l *logSpec) keepsAllRecords() bool { return !l.hasRetention() && !l.isRecreated }

// call is the common part of all calls. failure is nil after a success, and has the code TIMEOUT if no answer arrived.
type call struct {
	log                *logSpec
	via                string
	startTime, endTime time.Duration
	failure            *weirv1.Error
}

func (c call) describe() string {
	return fmt.Sprintf("log=%s via=%s startTime=%v endTime=%v failure=%v", c.log.name, c.via, c.startTime, c.endTime, c.failure)
}

// batch is the content of an append, whose IDs are consecutive from firstID.
type batch struct {
	log            *logSpec
	firstID        history.ID
	records        []*weirv1.Record
	operations     []*history.Append
	key            string
	expectedOffset *uint64
}

// appendCall is one attempt to append a batch.
type appendCall struct {
	call
	batch       *batch
	offset      uint64
	isDuplicate bool
}

// observation is a record that a client has received.
type observation struct {
	offset uint64
	// id is history.InvalidID if the value, the key, the headers or the producer's timestamp differ from what was sent.
	id history.ID
	// timestampNanos is the leader's, which Kafka does not return. eventMillis is what Kafka returns.
	timestampNanos, eventMillis int64
}

type readKind string

const (
	pageRead      readKind = "page"
	tailRead      readKind = "tail"
	seekRead      readKind = "seek"
	lookupRead    readKind = "lookup"
	kafkaSeekRead readKind = "kafka seek"
	endRead       readKind = "end offset"
)

// readCall is one read, or one response to a tail that began at startTime.
type readCall struct {
	call
	kind readKind
	// from is the offset of a page or tail, or the exclusive upper bound of a lookup. seekTime is in nanoseconds, or in milliseconds for Kafka.
	from     uint64
	seekTime int64
	key      string
	records  []observation
	// endOffset is the result of a kafkaSeekRead.
	firstOffset, endOffset uint64
}

type cursorCall struct {
	call
	kind   history.CursorCallKind
	offset uint64
}

// groupCall is a commit of the Kafka group, or the fetch of its offset with which a member takes over a partition.
type groupCall struct {
	call
	isFetch bool
	offset  uint64
}

// absence is one deletion of a log with the following undelete or creation.
type absence struct {
	deletion, creation call
}

// restore describes the loss of the cluster. Its maps are by log index.
type restore struct {
	// The backup has all that was acknowledged before uploadedTime.
	uploadedTime, lossTime, endTime time.Duration
	// uploadedOffsets is what the lost cluster has reported, and nextOffsets what the restore has.
	uploadedOffsets, nextOffsets map[uint32]uint64
}

// calls has each kind of call in the order of completion.
type calls struct {
	appends    []appendCall
	reads      []readCall
	cursors    []cursorCall
	groupCalls []groupCall
	absences   []absence
	restore    *restore
}

// transcript is the record of a run.
type transcript struct {
	history history.History
	logs    []*logSpec
	// originMillis is the lowest timestamp of a Kafka producer.
	originMillis int64

	mutex sync.Mutex
	calls
}

func getValueID(value []byte) history.ID { return history.ID(binary.LittleEndian.Uint64(value)) }

func hashID(id history.ID) uint32 {
	return crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64(nil, uint64(id)))
}

// computeRecordKey gives half of the records one of a few frequent keys, and the others a rare one.
func computeRecordKey(id history.ID) string {
	hash := hashID(id)
	if hash%2 == 0 {
		return fmt.Sprint("frequent-", hash/2%8)
	}
	return fmt.Sprint("rare-", hash/2%5000)
}

// computeProducerMillis rises with the number of a writer's append, but not monotonically.
func (t *transcript) computeProducerMillis(id history.ID) int64 {
	return t.originMillis + int64(uint32(id))*30 + int64(hashID(id)%5000)
}

// observeRecord identifies record. A Kafka consumer's has ProducerTimestampUnixMillis and no TimestampUnixNanos.
func (t *transcript) observeRecord(record *weirv1.StoredRecord) observation {
	observed := observation{
		offset: record.Offset, id: t.history.IdentifyValue(record.Value), timestampNanos: record.TimestampUnixNanos,
		eventMillis: record.TimestampUnixNanos / int64(time.Millisecond),
	}
	if record.ProducerTimestampUnixMillis != nil {
		observed.eventMillis = *record.ProducerTimestampUnixMillis
	}
	hasExpectedTime := record.ProducerTimestampUnixMillis == nil || record.TimestampUnixNanos == 0
	if len(record.Value) == kafkaValueBytes {
		hasExpectedTime = observed.eventMillis == t.computeProducerMillis(observed.id)
	}
	if !hasExpectedTime || string(record.Key) != computeRecordKey(observed.id) || record.GetNullValue() ||
		len(record.Headers) != 1 || record.Headers[0].Key != paddingHeader || !bytes.Equal(record.Headers[0].Value, padding) {
		observed.id = history.InvalidID
	}
	return observed
}

// writer creates the batches of one goroutine.
type writer struct {
	*history.Writer
	valueBytes int
}

func (t *transcript) addWriter(valueBytes int, isOrdered bool) writer {
	return writer{t.history.AddWriter(valueBytes, isOrdered), valueBytes}
}

func (w writer) createBatch(log *logSpec, recordCount int, startTime time.Duration) *batch {
	created := &batch{log: log}
	for range recordCount {
		value := make([]byte, w.valueBytes)
		created.operations = append(created.operations, w.AddAppend(log.index, startTime, startTime, value))
		created.records = append(created.records, &weirv1.Record{
			Key: []byte(computeRecordKey(getValueID(value))), Value: value, Headers: []*weirv1.Header{{Key: paddingHeader, Value: padding}},
		})
	}
	created.firstID = getValueID(created.records[0].Value)
	return created
}

// isUnknownOutcome follows docs/errors.md.
func isUnknownOutcome(failure *weirv1.Error) bool {
	return slices.Contains([]weirv1.ErrorCode{
		weirv1.ErrorCode_ERROR_CODE_TIMEOUT, weirv1.ErrorCode_ERROR_CODE_INTERNAL, weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
	}, failure.GetCode())
}

// addAppend gives the history one outcome for all attempts of a batch: the first acknowledgement, or else an unknown outcome, or else a refusal.
func (t *transcript) addAppend(attempt appendCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appends = append(t.appends, attempt)
	for index, operation := range attempt.batch.operations {
		if operation.Outcome == history.Acknowledged {
			return
		}
		operation.EndTime = attempt.endTime
		switch {
		case attempt.failure == nil:
			operation.Outcome = history.Acknowledged
			operation.Offset = attempt.offset + uint64(index)
		case isUnknownOutcome(attempt.failure):
			operation.Outcome = history.TimedOut
		case operation.Outcome == history.Pending:
			operation.Outcome = history.Refused
		}
	}
}

func (t *transcript) addRead(read readCall) {
	addCall(t, &t.reads, read)
	if read.failure != nil || read.kind == lookupRead || read.kind == kafkaSeekRead {
		return
	}
	// The records need no comparison there, because the contents consist of them.
	t.history.AddRead(history.Read{
		Log: read.log.index, StartTime: read.startTime, EndTime: read.endTime, EndOffset: read.endOffset, IsTail: read.kind == tailRead,
	})
}

func (t *transcript) addCursorCall(cursor cursorCall) {
	addCall(t, &t.cursors, cursor)
	t.history.AddCursorCall(cursor.log.index, history.CursorCall{
		Kind: cursor.kind, StartTime: cursor.startTime, EndTime: cursor.endTime, Offset: cursor.offset,
	})
}

func addCall[Call any](t *transcript, list *[]Call, added Call) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*list = append(*list, added)
}
