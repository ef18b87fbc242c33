package server

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// minStreamedCalls is the number of concurrent unary calls from which a stream has appends to batch.
	minStreamedCalls = 16
	// maxStreamedBytes is the size above which an append gains nothing from a batch, and would delay the others.
	maxStreamedBytes = 16 << 10
	// maxForwardedBatch is the most appends in one request.
	maxForwardedBatch = 64
	maxForwardStreams = 256
	// forwardIdleTimeout ends an unused stream. It is also the least time between two attempts to open one.
	forwardIdleTimeout = time.Second
)

var errForwardStreamEnded = errors.New("the stream of forwarded appends ended")

// appendForwarder sends the unary appends of a busy node to their leaders over append streams, which cost less than
// a call for each. See journal/wide-workloads.md.
type appendForwarder struct {
	cluster Cluster

	mutex   sync.Mutex
	streams map[forwardKey]*forwardStream
}

// forwardKey includes the caller's Authorization header, so that the leader checks the caller's rights.
type forwardKey struct {
	leader        ids.NodeID
	authorization string
}

type forwardStream struct {
	sendDue chan struct{}

	mutex sync.Mutex
	// isLive is true from the leader's first heartbeat until the stream ends.
	isLive bool
	nextID uint64
	// unsent has the appends that the sender has not taken, and waiting those without a result.
	unsent  map[uint64]*weirv1.StreamAppend
	waiting map[uint64]chan *weirv1.AppendResult
}

// forwardAppend returns isSent=false if the append had no effect, and the caller must forward it by a call.
func (f *appendForwarder) forwardAppend(ctx context.Context, leader ids.NodeID, log ids.LogID, request *weirv1.AppendRequest) (
	response *weirv1.AppendResponse, isSent bool, err error,
) {
	if request.SizeVT() > maxStreamedBytes {
		return nil, false, nil
	}
	stream := f.getStream(forwardKey{leader, strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ",")})
	if stream == nil {
		return nil, false, nil
	}
	deadline, _ := ctx.Deadline()
	forwarded := &weirv1.StreamAppend{
		LogId: uint64(log), TimeoutMs: uint32(min(max(time.Until(deadline), time.Millisecond), time.Hour).Milliseconds()),
		Records: request.Records, IdempotencyKey: request.IdempotencyKey, ExpectedOffset: request.ExpectedOffset, Producer: request.Producer,
	}
	results := stream.enqueueAppend(forwarded)
	if results == nil {
		return nil, false, nil
	}
	select {
	case result := <-results:
		switch {
		case result == nil:
			return nil, true, errForwardStreamEnded
		case result.Error != nil:
			// The ID may be that of a deleted log, whose name the leader knows to be in use again.
			return nil, result.Error.Code != weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, result.Error
		}
		return &weirv1.AppendResponse{Offset: result.Offset, Duplicate: result.Duplicate}, true, nil
	case <-ctx.Done():
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		delete(stream.unsent, forwarded.RequestId)
		delete(stream.waiting, forwarded.RequestId)
		return nil, true, ctx.Err()
	}
}

// getStream opens the stream in the background if there is none. It returns nil at maxForwardStreams.
func (f *appendForwarder) getStream(key forwardKey) *forwardStream {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stream := f.streams[key]; stream != nil || len(f.streams) == maxForwardStreams {
		return stream
	}
	stream := &forwardStream{
		sendDue: make(chan struct{}, 1), unsent: make(map[uint64]*weirv1.StreamAppend), waiting: make(map[uint64]chan *weirv1.AppendResult),
	}
	f.streams[key] = stream
	go func() {
		ctx, cancel := context.WithCancel(context.Background())
		if key.authorization != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", key.authorization)
		}
		if connection, err := f.cluster.Connection(key.leader); err == nil {
			go stream.run(ctx, weirv1.NewLogServiceClient(connection))
		}
		stream.waitUntilIdle()
		cancel()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.streams, key)
	}()
	return stream
}

// enqueueAppend sets the request ID. It returns nil unless the stream is live.
func (s *forwardStream) enqueueAppend(forwarded *weirv1.StreamAppend) <-chan *weirv1.AppendResult {
	results := make(chan *weirv1.AppendResult, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isLive {
		return nil
	}
	s.nextID++
	forwarded.RequestId, s.unsent[s.nextID], s.waiting[s.nextID] = s.nextID, forwarded, results
	s.wakeSender()
	return results
}

func (s *forwardStream) wakeSender() {
	select {
	case s.sendDue <- struct{}{}:
	default:
	}
}

func (s *forwardStream) waitUntilIdle() {
	for previousID, isIdle := uint64(0), false; !isIdle; {
		time.Sleep(forwardIdleTimeout)
		s.mutex.Lock()
		isIdle, previousID = s.nextID == previousID && len(s.waiting) == 0, s.nextID
		s.isLive = s.isLive && !isIdle
		s.mutex.Unlock()
	}
}

// run delivers results until the stream fails or ctx ends. The appends that then wait have an unknown outcome.
func (s *forwardStream) run(ctx context.Context, leader weirv1.LogServiceClient) {
	stream, err := leader.AppendStream(ctx, grpc.WaitForReady(false), grpc.ForceCodecV2(weirv1.Codec{}))
	if err != nil {
		return
	}
	go s.sendAppends(ctx, stream)
	for isFirst := true; err == nil; isFirst = false {
		var response *weirv1.AppendStreamResponse
		response, err = stream.Recv()
		s.mutex.Lock()
		s.isLive = (s.isLive || isFirst) && err == nil
		for _, result := range response.GetResults() {
			if results := s.waiting[result.RequestId]; results != nil {
				delete(s.waiting, result.RequestId)
				results <- result
			}
		}
		s.mutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for results := range maps.Values(s.waiting) {
		close(results)
	}
	clear(s.waiting)
	clear(s.unsent)
}

func (s *forwardStream) sendAppends(ctx context.Context, stream weirv1.LogService_AppendStreamClient) {
	var request weirv1.AppendStreamRequest
	for {
		select {
		case <-s.sendDue:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		for id, forwarded := range s.unsent {
			if len(request.Appends) == maxForwardedBatch {
				s.wakeSender()
				break
			}
			request.Appends = append(request.Appends, forwarded)
			delete(s.unsent, id)
		}
		s.mutex.Unlock()
		if len(request.Appends) > 0 && stream.Send(&request) != nil {
			return // run gets the stream's status.
		}
		clear(request.Appends)
		request.Appends = request.Appends[:0]
	}
}
