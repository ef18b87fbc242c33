package client

import (
	"cmp"
	"context"
	"errors"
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
}

// Position is where a read starts. The zero value is the oldest record that retention has kept.
type Position struct {
	offset    *uint64
	unixNanos *int64
	// generation, if not nil, is the recovery generation in which offset was obtained.
	generation *uint32
}

// AtOffset returns the position of the record with the given offset.
func AtOffset(offset uint64) Position { return Position{offset: &offset} }

// AtOffsetInGeneration is AtOffset for an offset from a Page with the given RecoveryGeneration. A read from it fails
// with ErrOffsetOutOfRange if a later forced recovery may have replaced records below offset.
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
	// EndOffset is the offset that the next appended record will get.
	EndOffset uint64
	// RecoveryGeneration is 0 until a forced recovery of the log, and changes with each.
	RecoveryGeneration uint32
}

// Read returns up to limit records, or about 1 MiB, from start. A limit of 0 selects 1,000. The result
// reflects every append that was acknowledged before the call. At the end of the log it has no records. It returns
// ErrNotFound once for each time that the client returned the offset of start for a log that has since been deleted.
func (c *Client) Read(ctx context.Context, log string, start Position, limit int) (Page, error) {
	response, err := c.fetchPage(ctx, log, start, limit)
	if err != nil {
		return Page{}, err
	}
	return Page{
		Records:     convertRecords(response.Records),
		NextOffset:  response.NextOffset,
		FirstOffset: response.FirstOffset,
		EndOffset:   response.EndOffset,

		RecoveryGeneration: response.RecoveryGeneration,
	}, nil
}

// fetchPage reads from the log that supplied the offset of start, or else from the one that has the name now.
func (c *Client) fetchPage(ctx context.Context, log string, start Position, limit int) (*weirv1.ReadResponse, error) {
	logRoute := &c.getProducer(log).route
	origins := &logRoute.origins
	held := origins.positions.findEntry(start.offset)
	pinnedLogID := held.logID
	request := &weirv1.ReadRequest{
		Log: log, From: start.offset, FromTimeUnixNanos: start.unixNanos, Limit: clampLimit(limit),
	}
	requestTick := origins.beginRead()
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.ReadResponse, error) {
		request.LogId = cmp.Or(pinnedLogID, selected.logID)
		request.RecoveryGeneration = cmp.Or(start.generation, logRoute.getStartGeneration(request.LogId, held))
		response, err := selected.session.service.Read(ctx, request)
		return response, checkRoute(logRoute, selected, pinnedLogID, err)
	})
	if err == nil || voidsOffsets(err) {
		origins.positions.release(held, err != nil)
	}
	if err == nil {
		origins.recordLog(request.LogId, requestTick)
		origins.recordPage(readHistory{request.LogId, response.RecoveryGeneration}, response.NextOffset, len(response.Records))
		logRoute.recordGeneration(request.LogId, response.RecoveryGeneration)
	}
	logRoute.recordRecoveryError(err)
	return response, err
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
	logRoute := &c.getProducer(request.Log).route
	pageEnds := &logRoute.origins.lookupEnds
	held := pageEnds.findEntry(request.BeforeOffset)
	pinnedLogID := held.logID
	lookUp := func(ctx context.Context, selected target) (*weirv1.LookupKeyResponse, error) {
		request.LogId = cmp.Or(pinnedLogID, selected.logID)
		response, err := selected.session.service.LookupKey(ctx, request)
		return response, checkRoute(logRoute, selected, pinnedLogID, err)
	}
	response, err := callUnary(ctx, c, request.Log, lookUp)
	if err == nil || errors.Is(err, ErrNotFound) {
		pageEnds.release(held, err != nil)
	}
	records := convertRecords(response.GetRecords())
	if len(records) > 0 {
		pageEnds.add(records[len(records)-1].Offset, readHistory{logID: request.LogId})
	}
	return records, err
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
