package seeded

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

// consumer reads one log in three ways, each on its own goroutine.
type consumer struct {
	*scenario
	client *client.Client
	log    *logState
	// nextOffset follows the last record that readNewRecords has received.
	nextOffset atomic.Uint64
	// lastRecord is that record. Its ID is history.InvalidID after an error that made readNewRecords start again.
	lastRecord history.Observation
	// isTrimmed tells for each first offset whether retention is its cause.
	isTrimmed map[uint64]bool
}

func (c *consumer) recordRead(read history.Read, records []client.StoredRecord) {
	read.Log = c.log.index
	read.EndTime = c.getTime()
	read.Records = c.identifyRecords(records)
	c.history.AddRead(read)
}

func (c *consumer) identifyRecords(records []client.StoredRecord) (observations []history.Observation) {
	for _, record := range records {
		observation := history.Observation{Offset: record.Offset, ID: c.history.IdentifyValue(record.Value)}
		observations = append(observations, observation)
	}
	return observations
}

func (c *consumer) readNewRecords(ctx context.Context) {
	startTime := c.getTime()
	page, err := c.client.Read(ctx, c.log.name, client.AtOffset(c.nextOffset.Load()), 0)
	c.requireKnownError(err)
	if err == nil {
		c.recordRead(history.Read{StartTime: startTime, EndOffset: page.EndOffset}, page.Records)
	}
	trim := trimObservation{startTime: startTime, endTime: c.getTime(), firstOffset: page.FirstOffset, endOffset: page.EndOffset}
	if page.FirstOffset > 0 && c.isCausedByRetention(ctx, page.FirstOffset) {
		c.log.trims = append(c.log.trims, trim)
	}
	c.recordContinuation(page.Records, err)
	if !errors.Is(err, client.ErrTimeout) {
		c.nextOffset.Store(min(page.NextOffset, page.EndOffset))
	}
}

// isCausedByRetention reports whether the log is known to have had records below firstOffset.
func (c *consumer) isCausedByRetention(ctx context.Context, firstOffset uint64) bool {
	if _, isKnown := c.isTrimmed[firstOffset]; !isKnown {
		_, err := c.client.Read(ctx, c.log.name, client.AtOffset(0), 1)
		if refusal, isRefusal := errors.AsType[*client.Error](err); err == nil || (isRefusal && refusal.FirstOffset == firstOffset) {
			c.isTrimmed[firstOffset] = err != nil
		}
	}
	return c.isTrimmed[firstOffset]
}

// followLog returns when ctx ends, or the log has been deleted or recovered.
func (c *consumer) followLog(ctx context.Context) {
	startTime := c.getTime()
	reader := c.client.NewReader(c.log.name, client.Position{})
	defer reader.Close()
	for {
		records, err := reader.Next(ctx)
		if err != nil {
			c.requireKnownError(err)
			return
		}
		endOffset := records[len(records)-1].Offset + 1
		c.recordRead(history.Read{StartTime: startTime, EndOffset: endOffset, IsTail: true}, records)
	}
}

func (c *consumer) readCursor(ctx context.Context) {
	read := history.CursorCall{Kind: history.CursorRead, StartTime: c.getTime(), Offset: history.AbsentCursor}
	cursors, err := c.client.ListCursors(ctx, c.log.name)
	if len(cursors) > 0 {
		read.Offset = cursors[0].Offset
	}
	c.recordCursorCall(read, err)
}

func (c *consumer) advanceCursor(ctx context.Context) {
	update := history.CursorCall{Kind: history.CursorSet, StartTime: c.getTime(), Offset: c.nextOffset.Load()}
	err := c.client.SetCursor(ctx, c.log.name, cursorName, update.Offset)
	if errors.Is(err, client.ErrTimeout) {
		update.Kind = history.CursorMaybeSet
		err = nil
	}
	c.recordCursorCall(update, err)
}

func (c *consumer) recordCursorCall(call history.CursorCall, err error) {
	c.requireKnownError(err)
	if err == nil {
		call.EndTime = c.getTime()
		c.history.AddCursorCall(c.log.index, call)
	}
}
