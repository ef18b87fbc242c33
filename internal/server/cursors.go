package server

import (
	"context"
	"math"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/forward"
)

// unfencedHeader marks a forwarded SetCursor whose fencing token is from the forwarding node, because its client has sent none.
const unfencedHeader = "weir-unfenced"

func (s *logService) SetCursor(
	ctx context.Context, request *weirv1.SetCursorRequest,
) (*weirv1.SetCursorResponse, error) {
	isUnfenced := request.FencingToken == nil || len(metadata.ValueFromIncomingContext(ctx, unfencedHeader)) > 0
	if isUnfenced {
		ctx = metadata.AppendToOutgoingContext(ctx, unfencedHeader, "1")
	}
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.SetCursorResponse, error) {
		if err := s.checkLogID(request.Log, log, ids.LogID(request.LogId)); err != nil {
			return nil, err
		}
		if err := s.checkOffsetLog(log, &request.Offset); err != nil {
			return nil, err
		}
		// The token 0 only fetches the current one.
		refusesRewind := isUnfenced && (request.FencingToken == nil || *request.FencingToken != 0)
		offset := *s.resolveStartOffset(log, &request.Offset)
		// The read also confirms that the node leads, and has sequenced the updates of earlier leaders.
		if isResumeOffset := s.isResumeOffset(log, offset); isResumeOffset || refusesRewind {
			position, err := localNode.Read(ctx, node.ReadRequest{Log: log, From: new(uint64(math.MaxUint64)), Linearizable: true})
			if err != nil {
				return nil, err
			} else if isResumeOffset {
				// A history without records takes only its end, which stays that position if a record arrives meanwhile.
				offset = min(offset, position.EndOffset)
			}
		}
		nextToken, err := s.updateCursor(ctx, localNode, request.Log, node.CursorUpdate{
			Log: log, Name: request.Name, Offset: &offset, FencingToken: request.FencingToken, RefusesRewind: refusesRewind,
			RecoveryGeneration: request.RecoveryGeneration, Producer: request.Producer, Metadata: request.Metadata,
		})
		return &weirv1.SetCursorResponse{FencingToken: nextToken}, err
	}
	call := newLeaderCall(s, weirv1.LogServiceClient.SetCursor, request, callLocal)
	return runCursorUpdate(ctx, s, call, &request.FencingToken)
}

func (s *logService) DeleteCursor(
	ctx context.Context, request *weirv1.DeleteCursorRequest,
) (*weirv1.DeleteCursorResponse, error) {
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.DeleteCursorResponse, error) {
		if err := s.checkLogID(request.Log, log, ids.LogID(request.LogId)); err != nil {
			return nil, err
		}
		update := node.CursorUpdate{
			Log: log, Name: request.Name, FencingToken: request.FencingToken, Producer: request.Producer,
		}
		_, err := s.updateCursor(ctx, localNode, request.Log, update)
		return &weirv1.DeleteCursorResponse{}, err
	}
	call := newLeaderCall(s, weirv1.LogServiceClient.DeleteCursor, request, callLocal)
	return runCursorUpdate(ctx, s, call, &request.FencingToken)
}

// runCursorUpdate serves call. token is the fencing token field of its request.
func runCursorUpdate[Response any](
	ctx context.Context, s *logService, call forward.Call[Response], token **uint64,
) (response Response, err error) {
	ctx, endCall, err := s.beginUnaryCall(ctx, weirv1.DefaultAppendTimeout)
	if err != nil {
		return response, err
	}
	defer endCall()
	return forward.UpdateCursor(s.forwardCursorOrigin(ctx), s.forwarder, call, token)
}

func (s *logService) ListCursors(
	ctx context.Context, request *weirv1.ListCursorsRequest,
) (*weirv1.ListCursorsResponse, error) {
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.ListCursorsResponse, error) {
		if err := s.checkLogID(request.Log, log, ids.LogID(request.LogId)); err != nil {
			return nil, err
		}
		cursors, err := localNode.ListCursors(ctx, log)
		if request.Name != "" {
			cursors = slices.DeleteFunc(cursors, func(cursor *weirv1.Cursor) bool { return cursor.Name != request.Name })
		}
		return &weirv1.ListCursorsResponse{Cursors: cursors}, err
	}
	return readFromLeader(ctx, s, newLeaderCall(s, weirv1.LogServiceClient.ListCursors, request, callLocal))
}

func (s *logService) GetCursor(
	ctx context.Context, request *weirv1.GetCursorRequest,
) (*weirv1.GetCursorResponse, error) {
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.GetCursorResponse, error) {
		cursors, err := localNode.ListCursors(ctx, log)
		if err != nil {
			return nil, err
		}
		index, isFound := slices.BinarySearchFunc(cursors, request.Name, func(cursor *weirv1.Cursor, name string) int {
			return strings.Compare(cursor.Name, name)
		})
		if !isFound {
			return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "cursor %q of log %q not found",
				request.Name, request.Log)
		}
		return &weirv1.GetCursorResponse{Cursor: cursors[index], LogId: uint64(log)}, nil
	}
	return readFromLeader(ctx, s, newLeaderCall(s, weirv1.LogServiceClient.GetCursor, request, callLocal))
}
