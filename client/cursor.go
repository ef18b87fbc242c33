package client

import (
	"context"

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
// that began later, from any client. It returns ErrOffsetOutOfRange if the log ends before offset or a forced recovery has
// lost the record before it, and ErrNotFound if offset is from a deleted log, even if another log now has its name.
func (c *Client) SetCursor(ctx context.Context, log, name string, offset uint64) error {
	logRoute := &c.getProducer(log).route
	request := &weirv1.SetCursorRequest{Log: log, Name: name, Offset: offset}
	cached, _ := logRoute.fencingTokens.LoadAndDelete(name)
	cachedToken, _ := cached.(uint64)
	result, err := updateCursor(ctx, c, log, cachedToken, func(
		ctx context.Context, selected target, token *uint64, producer *weirv1.Producer,
	) (*weirv1.SetCursorResponse, error) {
		if err := logRoute.checkCluster(selected.logID, &offset); err != nil {
			return nil, err
		}
		request.FencingToken = token
		request.Producer = producer
		request.LogId = selected.logID
		request.RecoveryGeneration = logRoute.getReadGeneration(selected.logID)
		response, err := selected.session.service.SetCursor(ctx, request)
		return response, checkRoute(logRoute, selected, 0, err)
	})
	if err == nil {
		logRoute.fencingTokens.Store(name, result.FencingToken)
	}
	logRoute.recordRecoveryError(err)
	return err
}

// GetCursor returns the cursor name, or ErrNotFound.
func (c *Client) GetCursor(ctx context.Context, log, name string) (Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.GetCursorResponse, error) {
		return selected.session.service.GetCursor(ctx, &weirv1.GetCursorRequest{Log: log, Name: name})
	})
	if err == nil {
		c.getProducer(log).route.recordGeneration(response.LogId, response.Cursor.GetRecoveryGeneration())
	}
	return convertCursor(response.GetCursor()), err
}

// ListCursors returns the cursors of log in name order.
func (c *Client) ListCursors(ctx context.Context, log string) ([]Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.ListCursorsResponse, error) {
		return selected.session.service.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: log})
	})
	var cursors []Cursor
	for _, message := range response.GetCursors() {
		cursors = append(cursors, convertCursor(message))
	}
	return cursors, err
}

// DeleteCursor removes the cursor name if it exists. It is ordered with other updates as SetCursor is.
func (c *Client) DeleteCursor(ctx context.Context, log, name string) error {
	c.getProducer(log).route.fencingTokens.Delete(name)
	_, err := updateCursor(ctx, c, log, 0, func(
		ctx context.Context, selected target, token *uint64, producer *weirv1.Producer,
	) (*weirv1.DeleteCursorResponse, error) {
		return selected.session.service.DeleteCursor(ctx, &weirv1.DeleteCursorRequest{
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
