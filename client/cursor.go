package client

import (
	"cmp"
	"context"
	"errors"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Cursor is a consumer's durable position, replicated with its log.
type Cursor struct {
	Name string
	// Offset is the next offset that the consumer will read.
	Offset uint64
	// LagRecords is the number of records from Offset to the end of the log.
	LagRecords uint64
	// RecoveryGeneration is the one in which Offset is valid; see AtOffsetInGeneration.
	RecoveryGeneration uint32
}

// SetCursor stores offset under name. An update that returned an error may still take effect, but never after an update
// that began later, from any client. It returns ErrOffsetOutOfRange if the log ends before offset, and ErrNotFound if
// the log from which the client has read was deleted, even if another log now has its name. An offset that the client
// has returned from both logs may be refused once for each name, unless the consumer began again with GetCursor. After a
// refusal, so is every other offset that only the deleted log has returned, until GetCursor and a read have followed.
func (c *Client) SetCursor(ctx context.Context, log, name string, offset uint64) error {
	logRoute := &c.getProducer(log).route
	request := &weirv1.SetCursorRequest{Log: log, Name: name, Offset: offset}
	var origin cursorOrigin
	if offset > 0 {
		var isAmbiguous bool
		origin, isAmbiguous = logRoute.origins.resolveCursorOrigin(name, offset)
		if isAmbiguous {
			return convertFailure(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
				"offset=%d of cursor %q may belong to a deleted log that had the name %q", offset, name, log))
		}
		request.LogId = origin.logID
		entry := logRoute.origins.positions.findEntry(&offset)
		generation := cmp.Or(origin.generation, logRoute.getOffsetGeneration(cmp.Or(request.LogId, logRoute.getLogID()), entry))
		request.RecoveryGeneration = selectEarlierGeneration(generation, origin.earliestGeneration)
		if request.RecoveryGeneration != generation {
			origin.source = nil // A refusal says nothing about the reader.
		}
	}
	cached, _ := logRoute.fencingTokens.LoadAndDelete(name)
	cachedToken, _ := cached.(uint64)
	result, err := updateCursor(ctx, c, log, cachedToken, func(
		ctx context.Context, service weirv1.LogServiceClient, token *uint64, producer *weirv1.Producer,
	) (*weirv1.SetCursorResponse, error) {
		request.FencingToken = token
		request.Producer = producer
		return service.SetCursor(ctx, request)
	})
	if err == nil {
		logRoute.fencingTokens.Store(name, result.FencingToken)
		logRoute.origins.recordCursorLog(name, request.LogId, offset)
	}
	logRoute.origins.recordCursorFailure(name, offset, origin, err)
	logRoute.recordRecoveryError(err)
	return err
}

// GetCursor returns the cursor name, or ErrNotFound.
func (c *Client) GetCursor(ctx context.Context, log, name string) (Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.GetCursorResponse, error) {
		return selected.session.service.GetCursor(ctx, &weirv1.GetCursorRequest{Log: log, Name: name})
	})
	logRoute := &c.getProducer(log).route
	history := readHistory{cmp.Or(response.GetLogId(), logRoute.getLogID()), response.GetCursor().GetRecoveryGeneration()}
	// A v0.2.0 node sends no log ID, and the route's may be that of a deleted log.
	if err == nil && response.LogId != 0 {
		logRoute.origins.recordOffsets(history, response.GetCursor().GetOffset(), 0)
		logRoute.origins.positions.add(response.GetCursor().GetOffset(), history)
		logRoute.origins.recordCursorLog(name, response.LogId, response.GetCursor().GetOffset())
	} else if err == nil || errors.Is(err, ErrNotFound) {
		logRoute.origins.recordCursorRestart(name)
	}
	if err == nil {
		logRoute.recordGeneration(history.logID, history.generation)
		logRoute.origins.recordCursorGeneration(name, history)
	}
	return convertCursor(response.GetCursor()), err
}

// ListCursors returns the cursors of log in name order.
func (c *Client) ListCursors(ctx context.Context, log string) ([]Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.ListCursorsResponse, error) {
		return selected.session.service.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: log})
	})
	logRoute := &c.getProducer(log).route
	var cursors []Cursor
	for _, message := range response.GetCursors() {
		logRoute.recordGeneration(logRoute.getLogID(), message.RecoveryGeneration)
		cursors = append(cursors, convertCursor(message))
	}
	return cursors, err
}

// DeleteCursor removes the cursor name if it exists. It is ordered with other updates as SetCursor is.
func (c *Client) DeleteCursor(ctx context.Context, log, name string) error {
	c.getProducer(log).route.fencingTokens.Delete(name)
	_, err := updateCursor(ctx, c, log, 0, func(
		ctx context.Context, service weirv1.LogServiceClient, token *uint64, producer *weirv1.Producer,
	) (*weirv1.DeleteCursorResponse, error) {
		return service.DeleteCursor(ctx, &weirv1.DeleteCursorRequest{
			Log: log, Name: name, FencingToken: token, Producer: producer,
		})
	})
	return err
}

func convertCursor(message *weirv1.Cursor) Cursor {
	return Cursor{
		Name: message.GetName(), Offset: message.GetOffset(), LagRecords: message.GetLagRecords(),
		RecoveryGeneration: message.GetRecoveryGeneration(),
	}
}
