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
}

// SetCursor stores offset under name. The last write wins, and an attempt that timed out may take effect
// after a later one, so a consumer must tolerate reading records again.
func (c *Client) SetCursor(ctx context.Context, log, name string, offset uint64) error {
	_, err := callUnary(ctx, c, log, func(ctx context.Context, service weirv1.LogServiceClient) (*weirv1.SetCursorResponse, error) {
		return service.SetCursor(ctx, &weirv1.SetCursorRequest{Log: log, Name: name, Offset: offset})
	})
	return err
}

// GetCursor returns the cursor name, or ErrNotFound.
func (c *Client) GetCursor(ctx context.Context, log, name string) (Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, service weirv1.LogServiceClient) (*weirv1.GetCursorResponse, error) {
		return service.GetCursor(ctx, &weirv1.GetCursorRequest{Log: log, Name: name})
	})
	return convertCursor(response.GetCursor()), err
}

// ListCursors returns the cursors of log in name order.
func (c *Client) ListCursors(ctx context.Context, log string) ([]Cursor, error) {
	response, err := callUnary(ctx, c, log, func(ctx context.Context, service weirv1.LogServiceClient) (*weirv1.ListCursorsResponse, error) {
		return service.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: log})
	})
	var cursors []Cursor
	for _, message := range response.GetCursors() {
		cursors = append(cursors, convertCursor(message))
	}
	return cursors, err
}

// DeleteCursor removes the cursor name if it exists.
func (c *Client) DeleteCursor(ctx context.Context, log, name string) error {
	_, err := callUnary(ctx, c, log, func(ctx context.Context, service weirv1.LogServiceClient) (*weirv1.DeleteCursorResponse, error) {
		return service.DeleteCursor(ctx, &weirv1.DeleteCursorRequest{Log: log, Name: name})
	})
	return err
}

func convertCursor(message *weirv1.Cursor) Cursor {
	return Cursor{Name: message.GetName(), Offset: message.GetOffset(), LagRecords: message.GetLagRecords()}
}
