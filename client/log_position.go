package client

// This file is the trial of positions that name their log; see journal/offset-reuse.md.

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// LogPosition is an offset in one log. The zero value is the start of the log that has the name now.
type LogPosition struct {
	LogID  uint64
	Offset uint64
}

// ReadAt returns up to limit records from start, and the position after them.
func (c *Client) ReadAt(ctx context.Context, log string, start LogPosition, limit int) ([]StoredRecord, LogPosition, error) {
	request := &weirv1.ReadRequest{Log: log, From: &start.Offset, Limit: clampLimit(limit)}
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (*weirv1.ReadResponse, error) {
		request.LogId = start.LogID
		if start.LogID == 0 {
			request.LogId = selected.logID
		}
		response, err := selected.session.service.Read(ctx, request)
		return response, checkRoute(&c.getProducer(log).route, selected, start.LogID, err)
	})
	return convertRecords(response.GetRecords()), LogPosition{LogID: request.LogId, Offset: response.GetNextOffset()}, err
}

// SetCursorAt stores position under name.
func (c *Client) SetCursorAt(ctx context.Context, log, name string, position LogPosition) error {
	_, err := updateCursor(ctx, c, log, 0, func(
		ctx context.Context, service weirv1.LogServiceClient, token *uint64, producer *weirv1.Producer,
	) (*weirv1.SetCursorResponse, error) {
		return service.SetCursor(ctx, &weirv1.SetCursorRequest{
			Log: log, LogId: position.LogID, Name: name, Offset: position.Offset, FencingToken: token, Producer: producer,
		})
	})
	return err
}
