package client

import (
	"context"
	"math"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// StoredRecord is a record together with its position in a log. Its byte slices share memory with the
// other records of the same response, so clone a small record before retaining it.
type StoredRecord struct {
	Record
	Offset uint64
	// Timestamp is assigned by the leader and never decreases within a log.
	Timestamp time.Time
	// ProducerTimestamp is the time that a Kafka producer gave the record, or the zero value if the log stored none.
	ProducerTimestamp time.Time
	// HasProducerTimestamp tells a stored ProducerTimestamp, which may be the zero value too, from an absent one.
	HasProducerTimestamp bool
}

// Position is where a read starts. The zero value is the oldest record that retention has kept.
type Position struct {
	offset    *uint64
	unixNanos *int64
	// generation, if not nil, is the recovery generation in which offset was obtained.
	generation *uint32
}

// AtOffset returns the position of the record with the given offset. Offset 0 is the start of every log.
func AtOffset(offset uint64) Position { return Position{offset: &offset} }

// AtOffsetInGeneration is AtOffset for an offset from a Page with the given RecoveryGeneration. A read from it also
// fails with ErrOffsetOutOfRange if a later forced recovery has kept other records below offset than the page's log had.
func AtOffsetInGeneration(offset uint64, generation uint32) Position {
	return Position{offset: &offset, generation: &generation}
}

// AtTime returns the position of the first record whose timestamp is not before start.
func AtTime(start time.Time) Position {
	// Unlike UnixNano, Sub saturates for times that 64 bits cannot hold.
	return Position{unixNanos: new(int64(start.Sub(time.Unix(0, 0))))}
}

// Page is the result of one Read.
type Page struct {
	Records []StoredRecord
	// NextOffset continues the read.
	NextOffset uint64
	// FirstOffset is the oldest offset that retention has kept.
	FirstOffset uint64
	// EndOffset is the offset after the last record, or 0 if the log never had one.
	EndOffset uint64
	// RecoveryGeneration is 0 until a forced recovery of the log, and changes with each.
	RecoveryGeneration uint32
}

// Read returns up to limit records, or about 1 MiB, from start. A limit of 0 selects 1,000. The result
// reflects every append that was acknowledged before the call. At the end of the log it has no records. It returns
// ErrNotFound if the offset of start is from a deleted log, even if another log now has its name.
func (c *Client) Read(ctx context.Context, log string, start Position, limit int) (Page, error) {
	request := &weirv1.ReadRequest{
		Log: log, From: start.offset, FromTimeUnixNanos: start.unixNanos, Limit: clampLimit(limit),
	}
	logRoute := &c.getProducer(log).route
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.ReadResponse, error) {
		if err := logRoute.checkCluster(selected.logID, start.offset); err != nil {
			return nil, err
		}
		request.LogId = selected.logID
		request.RecoveryGeneration = logRoute.selectReadGeneration(selected.logID, start.generation)
		response, err := selected.session.service.Read(ctx, request)
		return response, checkRoute(logRoute, selected, 0, err)
	})
	if err != nil {
		logRoute.recordRecoveryError(err)
		return Page{}, err
	}
	logRoute.recordGeneration(request.LogId, response.RecoveryGeneration)
	return Page{
		Records:     convertRecords(response.Records),
		NextOffset:  response.NextOffset,
		FirstOffset: response.FirstOffset,
		EndOffset:   response.EndOffset,

		RecoveryGeneration: response.RecoveryGeneration,
	}, nil
}

// LookupKey returns the newest records with key, newest first. A limit of 0 selects 100. It is linearizable.
func (c *Client) LookupKey(ctx context.Context, log string, key []byte, limit int) ([]StoredRecord, error) {
	return c.lookupKey(ctx, &weirv1.LookupKeyRequest{Log: log, Key: key, Limit: clampLimit(limit)})
}

// LookupKeyBefore is LookupKey for the records below beforeOffset. It pages through a key's history.
func (c *Client) LookupKeyBefore(
	ctx context.Context, log string, key []byte, beforeOffset uint64, limit int,
) ([]StoredRecord, error) {
	return c.lookupKey(ctx, &weirv1.LookupKeyRequest{
		Log: log, Key: key, Limit: clampLimit(limit), BeforeOffset: &beforeOffset,
	})
}

func (c *Client) lookupKey(ctx context.Context, request *weirv1.LookupKeyRequest) ([]StoredRecord, error) {
	lookUp := func(ctx context.Context, selected target) (*weirv1.LookupKeyResponse, error) {
		request.LogId = selected.logID
		response, err := selected.session.service.LookupKey(ctx, request)
		return response, checkRoute(&c.getProducer(request.Log).route, selected, 0, err)
	}
	response, err := callUnary(ctx, c, request.Log, lookUp)
	return convertRecords(response.GetRecords()), err
}

func clampLimit(limit int) uint32 { return uint32(min(max(limit, 0), math.MaxInt32)) }

func convertRecords(messages []*weirv1.StoredRecord) []StoredRecord {
	if len(messages) == 0 {
		return nil
	}
	records := make([]StoredRecord, len(messages))
	for index, message := range messages {
		records[index].setFields(message)
	}
	return records
}
