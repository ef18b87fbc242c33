package server

import (
	"context"
	"math"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/forward"
)

// relayTail serves a stream from position, whichever node leads the log. It returns only on an error. It fetches one
// page at a time: a stream from the leader would fill its flow-control window, outside the response budget, for every
// reader that is stuck.
func (s *logService) relayTail(position *weirv1.TailRequest, stream grpc.ServerStream) error {
	ctx := stream.Context()
	sender := &tailSender{service: s, stream: stream}
	for {
		page, err := s.Read(ctx, convertTailRequest(position))
		if err != nil {
			return err
		}
		advancePosition(position, len(page.Records), page.NextOffset, page.RecoveryGeneration)
		nextOffset := page.NextOffset
		isBehind := nextOffset < page.EndOffset
		err = sender.sendResponse(&weirv1.TailResponse{
			Records: page.Records, NextOffset: nextOffset, EndOffset: page.EndOffset,
			RecoveryGeneration: page.RecoveryGeneration,
		})
		if err == nil && !isBehind {
			err = s.waitAtLeader(ctx, position, nextOffset)
		}
		if err != nil {
			return err
		}
	}
}

// waitAtLeader returns once the record at offset is committed or a heartbeat is due.
func (s *logService) waitAtLeader(ctx context.Context, position *weirv1.TailRequest, offset uint64) error {
	select {
	case <-s.stopping:
		return errStopping
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, tailWaitTimeout)
	defer cancel()
	waitRemotely := func(
		client weirv1.LogServiceClient, ctx context.Context, request *weirv1.TailRequest, options ...grpc.CallOption,
	) (response *weirv1.TailResponse, err error) {
		stream, err := client.Tail(ctx, request, options...)
		for err == nil && response.GetEndOffset() <= offset {
			response, err = stream.Recv()
		}
		return response, err
	}
	waitLocally := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.TailResponse, error) {
		return nil, localNode.WaitForOffset(ctx, log, offset)
	}
	// No record has this time, so the responses carry only the end of the log.
	request := &weirv1.TailRequest{
		Log: position.Log, LogId: position.LogId, FromTimeUnixNanos: new(int64(math.MaxInt64)),
	}
	_, err := forward.Read(ctx, s.forwarder, newLeaderCall(s, waitRemotely, request, waitLocally))
	if ctx.Err() != nil {
		return nil
	}
	return err
}
