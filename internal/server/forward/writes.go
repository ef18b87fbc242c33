package forward

import (
	"context"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// Append runs call, which sends or proposes request. It modifies request. ctx must have a deadline. clientSendTime is
// zero if the client has not stated it.
func Append(
	ctx context.Context, f *Forwarder, call Call[*weirv1.AppendResponse], request *weirv1.AppendRequest, clientSendTime time.Time,
) (*weirv1.AppendResponse, error) {
	var pooled *pooledProducer
	call.isWrite = true
	// Only the leader can tell whether a key may have expired during the delay between the client and this node.
	if request.IdempotencyKey != "" {
		call.keyedSendTime = clientSendTime
	}
	call.setSendTime = func(sendTime *weirv1.NodeTime) {
		sendTime.ElapsedMs -= min(uint64(call.computeKeyedAge().Milliseconds()), sendTime.ElapsedMs-1) // No reading is 0.
		request.SendTime = sendTime
	}
	if call.keyedSendTime.IsZero() {
		call.sendOnStream = func(ctx context.Context, stream *appendStream, log ids.LogID) (*weirv1.AppendResponse, error) {
			return stream.sendAppend(ctx, log, request, call.IsOpenLoop)
		}
	}
	call.makeIdempotent = func(log ids.LogID) bool {
		if request.Producer.GetId() == 0 {
			pooled, request.Producer = f.producers.acquire(log)
		}
		return request.Producer != nil
	}
	for {
		response, err := call.run(ctx, f)
		if pooled == nil {
			return response, err
		}
		needsRetry := f.producers.release(pooled, err)
		pooled = nil
		request.Producer = nil
		if needsRetry && ctx.Err() != nil {
			return nil, newTimeoutError("log %q did not register a producer before the deadline", request.Log)
		}
		if !needsRetry {
			if err == nil && request.IdempotencyKey == "" {
				response.Duplicate = false // The earlier attempt belongs to this request. With a key, the log tells.
			}
			return response, err
		}
	}
}

// UpdateCursor runs a call that sets or deletes a cursor. token is the fencing token field of its request. If that is
// nil, each forwarded attempt gets a token from the leader. ctx must have a deadline.
func UpdateCursor[Response any](
	ctx context.Context, f *Forwarder, call Call[Response], token **uint64,
) (Response, error) {
	call.isWrite = true
	if *token != nil {
		return call.run(ctx, f)
	}
	send := call.CallRemote
	call.CallRemote = func(
		ctx context.Context, client weirv1.LogServiceClient, options ...grpc.CallOption,
	) (Response, error) {
		defer func() { *token = nil }()
		return weirv1.SendCursorUpdate(0, func(currentToken *uint64) (Response, error) {
			*token = currentToken
			return send(ctx, client, options...)
		})
	}
	return call.run(ctx, f)
}
