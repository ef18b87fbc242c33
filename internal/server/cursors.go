package server

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

func (s *logService) SetCursor(
	ctx context.Context, request *weirv1.SetCursorRequest,
) (*weirv1.SetCursorResponse, error) {
	return leaderCall[*weirv1.SetCursorResponse]{
		logName:    request.Log,
		isWrite:    true,
		callRemote: fenceRemoteCall(bindRequest(weirv1.LogServiceClient.SetCursor, request), &request.FencingToken),
		callLocal: func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.SetCursorResponse, error) {
			if err := s.checkLogID(request.Log, log, ids.LogID(request.LogId)); err != nil {
				return nil, err
			}
			nextToken, err := updateCursor(ctx, localNode, node.CursorUpdate{
				Log: log, Name: request.Name, Offset: &request.Offset, FencingToken: request.FencingToken,
				RecoveryGeneration: request.RecoveryGeneration,
			})
			return &weirv1.SetCursorResponse{FencingToken: nextToken}, err
		},
	}.run(ctx, s)
}

func (s *logService) DeleteCursor(
	ctx context.Context, request *weirv1.DeleteCursorRequest,
) (*weirv1.DeleteCursorResponse, error) {
	return leaderCall[*weirv1.DeleteCursorResponse]{
		logName:    request.Log,
		isWrite:    true,
		callRemote: fenceRemoteCall(bindRequest(weirv1.LogServiceClient.DeleteCursor, request), &request.FencingToken),
		callLocal: func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.DeleteCursorResponse, error) {
			update := node.CursorUpdate{Log: log, Name: request.Name, FencingToken: request.FencingToken}
			_, err := updateCursor(ctx, localNode, update)
			return &weirv1.DeleteCursorResponse{}, err
		},
	}.run(ctx, s)
}

func updateCursor(ctx context.Context, localNode Node, update node.CursorUpdate) (nextToken uint64, err error) {
	if err := catalog.ValidateName("cursor", update.Name); err != nil {
		return 0, err
	}
	return localNode.UpdateCursor(ctx, update)
}

// fenceRemoteCall makes a cursor update without a fencing token get one from the leader, so that it has no effect if
// it is delayed between the nodes until after a later update. token is that field of the request that call sends.
func fenceRemoteCall[Response any](call remoteCall[Response], token **uint64) remoteCall[Response] {
	if *token != nil {
		return call
	}
	return func(ctx context.Context, client weirv1.LogServiceClient, options ...grpc.CallOption) (Response, error) {
		defer func() { *token = nil }()
		return weirv1.SendCursorUpdate(0, func(currentToken *uint64) (Response, error) {
			*token = currentToken
			return call(ctx, client, options...)
		})
	}
}

func (s *logService) ListCursors(ctx context.Context, request *weirv1.ListCursorsRequest) (*weirv1.ListCursorsResponse, error) {
	return leaderCall[*weirv1.ListCursorsResponse]{
		logName:    request.Log,
		callRemote: bindRequest(weirv1.LogServiceClient.ListCursors, request),
		callLocal: func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.ListCursorsResponse, error) {
			cursors, err := localNode.ListCursors(ctx, log)
			return &weirv1.ListCursorsResponse{Cursors: cursors}, err
		},
	}.run(ctx, s)
}

func (s *logService) GetCursor(ctx context.Context, request *weirv1.GetCursorRequest) (*weirv1.GetCursorResponse, error) {
	list, err := s.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: request.Log})
	if err != nil {
		return nil, err
	}
	index, isFound := slices.BinarySearchFunc(list.Cursors, request.Name, func(cursor *weirv1.Cursor, name string) int {
		return strings.Compare(cursor.Name, name)
	})
	if !isFound {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "cursor %q of log %q not found", request.Name, request.Log)
	}
	return &weirv1.GetCursorResponse{Cursor: list.Cursors[index]}, nil
}
