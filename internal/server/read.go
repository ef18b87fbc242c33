package server

import (
	"cmp"
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/forward"
)

const (
	defaultReadLimit = 1000
	maxReadLimit     = 65536
	defaultReadBytes = 1 << 20
	maxReadBytes     = 8 << 20

	// A record of any size takes this much memory besides its bytes, in a tail stream and in a read.
	tailRecordBytes = 96
	readRecordBytes = tailRecordBytes + recordMessageBytes

	defaultLookupLimit = 100
	maxLookupLimit     = 10000

	maxTailStreams = 16384
	// tailWaitTimeout leaves time to send a heartbeat within its interval.
	tailWaitTimeout = weirv1.TailHeartbeatInterval * 9 / 10
	// firstTailBytes limits the first response of a stream, which is read before it is known whether the stream is
	// behind.
	firstTailBytes = 64 << 10
	// maxCatchUpReads is the number of streams that read a backlog at one time. The second overlaps the disk's latency.
	maxCatchUpReads = 2
)

// checkLogID fails unless expectedID, from a request, is 0 or the actualID that this node has for the log name.
func (s *logService) checkLogID(name string, actualID, expectedID ids.LogID) error {
	switch state := s.cluster.Catalog(); {
	case expectedID == 0 || expectedID == actualID:
		return nil
	case state.IsForeignLog(expectedID):
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
			"log %q with log_id=%d belongs to another cluster", name, expectedID)
	case expectedID > actualID && (expectedID >= state.NextLogID || state.Log(expectedID) != nil):
		return &node.NotLeaderError{} // The client has seen a later catalog than this node has.
	default:
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "log %q with log_id=%d was deleted",
			name, expectedID)
	}
}

// checkOffsetLog fails if offset, which may be nil, precedes all offsets that the log id has ever had. After its recovery, the
// catalog cannot tell whether a deleted log had the name.
func (s *logService) checkOffsetLog(id ids.LogID, offset *uint64) error {
	if log := s.cluster.Catalog().Log(id); log != nil && offset != nil && log.IsFormerOffset(*offset) {
		refusal := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
			"offset=%d is not from log %q, which was created at offset %d; it may be from a deleted log with that name",
			*offset, log.Name, log.FirstOffset)
		refusal.FirstOffset = log.FirstOffset
		return refusal
	}
	return nil
}

// isResumeOffset reports whether offset is above 0, and is where the present history of the log id has its first record. The log's end
// is lower until that is appended, and both name one position.
func (s *logService) isResumeOffset(id ids.LogID, offset uint64) bool {
	log := s.cluster.Catalog().Log(id)
	return log != nil && offset > 0 && offset == log.MinOffset()
}

// resolveStartOffset is catalog.Log.ResolveStartOffset for the log id. offset may be nil.
func (s *logService) resolveStartOffset(id ids.LogID, offset *uint64) *uint64 {
	if log := s.cluster.Catalog().Log(id); log != nil && offset != nil {
		return new(log.ResolveStartOffset(*offset))
	}
	return offset
}

// readRecords reads from the local replica, and refuses an offset beyond the end of the log.
func (s *logService) readRecords(ctx context.Context, localNode Node, request node.ReadRequest) (node.ReadResult, error) {
	result, err := localNode.Read(ctx, request)
	if err != nil || request.From == nil || *request.From <= result.EndOffset {
		return result, err
	}
	if s.isResumeOffset(request.Log, *request.From) {
		result.NextOffset = result.EndOffset
		return result, nil
	}
	refusal := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
		"offset=%d is beyond the end of the log: next_offset=%d", *request.From, result.EndOffset)
	refusal.FirstOffset = result.FirstOffset
	refusal.NextOffset = result.EndOffset
	return node.ReadResult{}, refusal
}

// newReadRequest validates the fields that Read and Tail have in common.
func (s *logService) newReadRequest(log ids.LogID, request *weirv1.ReadRequest) (node.ReadRequest, error) {
	if request.From != nil && request.FromTimeUnixNanos != nil {
		return node.ReadRequest{}, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
			"from and from_time_unix_nanos exclude each other")
	}
	if err := cmp.Or(s.checkLogID(request.Log, log, ids.LogID(request.LogId)), s.checkOffsetLog(log, request.From)); err != nil {
		return node.ReadRequest{}, err
	}
	return node.ReadRequest{
		Log:                log,
		From:               s.resolveStartOffset(log, request.From),
		FromTime:           request.FromTimeUnixNanos,
		Limit:              int(min(cmp.Or(request.Limit, defaultReadLimit), maxReadLimit)),
		MaxBytes:           int(min(cmp.Or(request.MaxBytes, defaultReadBytes), maxReadBytes)),
		Linearizable:       true,
		RecoveryGeneration: request.RecoveryGeneration,
	}, nil
}

func (s *logService) Read(ctx context.Context, request *weirv1.ReadRequest) (*weirv1.ReadResponse, error) {
	if err := s.responses.checkRoom(encodedSize(0)); err != nil {
		return nil, err
	}
	// A response that another node reads is queued here too.
	request.MaxBytes = uint32(s.responses.reserve(int(min(cmp.Or(request.MaxBytes, defaultReadBytes), maxReadBytes))))
	defer s.responses.release(int(request.MaxBytes))
	overheadBytes := s.responses.reserve(int(min(cmp.Or(request.Limit, defaultReadLimit),
		maxReadLimit)) * readRecordBytes)
	defer s.responses.release(overheadBytes)
	request.Limit = uint32(overheadBytes / readRecordBytes)
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.ReadResponse, error) {
		readRequest, err := s.newReadRequest(log, request)
		if err != nil {
			return nil, err
		}
		result, err := s.readRecords(ctx, localNode, readRequest)
		return &weirv1.ReadResponse{
			Records: convertRecords(result.Records), RecoveryGeneration: result.RecoveryGeneration,
			NextOffset: result.NextOffset, EndOffset: result.EndOffset, FirstOffset: result.FirstOffset,
		}, err
	}
	response, err := readFromLeader(ctx, s, newLeaderCall(s, weirv1.LogServiceClient.Read, request, callLocal))
	return response, cmp.Or(err, s.responses.checkRoom(response))
}

func (s *logService) LookupKey(
	ctx context.Context, request *weirv1.LookupKeyRequest,
) (*weirv1.LookupKeyResponse, error) {
	if len(request.Key) == 0 {
		return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "key must not be empty")
	}
	beforeOffset := uint64(math.MaxUint64)
	if request.BeforeOffset != nil {
		beforeOffset = *request.BeforeOffset
	}
	limit := int(min(cmp.Or(request.Limit, defaultLookupLimit), maxLookupLimit))
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.LookupKeyResponse, error) {
		if err := s.checkLogID(request.Log, log, ids.LogID(request.LogId)); err != nil {
			return nil, err
		}
		if err := s.checkOffsetLog(log, request.BeforeOffset); err != nil {
			return nil, err
		}
		records, err := localNode.LookupKey(ctx, log, request.Key, beforeOffset, limit)
		return &weirv1.LookupKeyResponse{Records: convertRecords(records)}, err
	}
	response, err := readFromLeader(ctx, s, newLeaderCall(s, weirv1.LogServiceClient.LookupKey, request, callLocal))
	return response, cmp.Or(err, s.responses.checkRoom(response))
}

func (s *logService) Tail(request *weirv1.TailRequest, stream grpc.ServerStreamingServer[weirv1.TailResponse]) error {
	defer s.tailStreamCount.Add(-1)
	if s.tailStreamCount.Add(1) > maxTailStreams {
		return newBusyError("the node is serving %d tail streams, which is its limit", maxTailStreams)
	}
	if err := s.responses.checkRoom(encodedSize(0)); err != nil {
		return err
	}
	for {
		position := proto.CloneOf(request)
		initialGeneration := position.RecoveryGeneration
		err := s.serveTail(position, stream)
		// advancePosition replaces the pointer before each response.
		isBound := position.LogId == request.LogId || position.RecoveryGeneration != initialGeneration
		if isBound || !weirv1.ExtractError(err).IsAbsence() {
			return err
		}
		// Only this node's catalog chose the ID, and the name may belong to a later log.
		s.cluster.RefreshCatalog(stream.Context())
		if log := s.cluster.Catalog().LogByName(request.Log); log != nil && uint64(log.ID) == position.LogId {
			if log.Deleting {
				return err
			}
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"this node's entry for log %q is outdated, and the catalog is unavailable", request.Log)
		}
	}
}

// serveTail serves a stream locally or through the leader, and keeps its position in request. It returns only on an
// error.
func (s *logService) serveTail(
	request *weirv1.TailRequest, stream grpc.ServerStreamingServer[weirv1.TailResponse],
) error {
	ctx := stream.Context()
	err := s.tailLog(request, stream)
	_, isNotLeader := errors.AsType[*node.NotLeaderError](err)
	if isNotLeader && !forward.IsForwarded(ctx) && !connlimit.FindConnection(ctx).FollowsRedirects.Load() {
		err = s.relayTail(request, stream)
	}
	return convertCallError(s.cluster.Catalog(), err)
}

func convertTailRequest(request *weirv1.TailRequest) *weirv1.ReadRequest {
	return &weirv1.ReadRequest{
		Log: request.Log, LogId: request.LogId, From: request.From, FromTimeUnixNanos: request.FromTimeUnixNanos,
		Limit: maxReadLimit, MaxBytes: request.MaxBytes, RecoveryGeneration: request.RecoveryGeneration,
	}
}

// advancePosition makes position resume a stream after a response of recordCount records.
func advancePosition(position *weirv1.TailRequest, recordCount int, nextOffset uint64, recoveryGeneration uint32) {
	// A start time in the future stays the condition until a record satisfies it.
	if position.FromTimeUnixNanos == nil || recordCount > 0 {
		position.From = &nextOffset
		position.FromTimeUnixNanos = nil
	}
	position.RecoveryGeneration = &recoveryGeneration
}

// tailLog serves a stream while this node leads the log, and keeps its position in request. It returns only on an
// error.
func (s *logService) tailLog(
	request *weirv1.TailRequest, stream grpc.ServerStreamingServer[weirv1.TailResponse],
) (err error) {
	ctx := stream.Context()
	localNode, log, err := s.resolveLog(ctx, request.Log)
	if err != nil {
		return err
	}
	readRequest, err := s.newReadRequest(log.ID, convertTailRequest(request))
	if err != nil {
		return err
	}
	request.LogId = uint64(log.ID)
	sender := &tailSender{service: s, stream: stream}
	defer func() { err = cmp.Or(sender.waitUntilQueued(), sender.waitUntilWritten(sender.last), err) }()
	requestedBytes := readRequest.MaxBytes
	isBehind := false
	for limitBytes := min(requestedBytes, firstTailBytes); ; limitBytes = requestedBytes {
		readRequest.MaxBytes = s.responses.reserve(limitBytes)
		readRequest.Limit = min(max(readRequest.MaxBytes, minReadBytes)/tailRecordBytes, maxReadLimit)
		result, err := s.readForTail(ctx, localNode, readRequest, isBehind)
		if err == nil {
			err = sender.waitUntilQueued()
		}
		s.responses.release(readRequest.MaxBytes)
		if err != nil {
			return err
		}
		nextOffset := result.NextOffset
		isBehind = nextOffset < result.EndOffset
		response := advanceTail(request, &readRequest, &result)
		// The next read overlaps this response only while the budget is ample, and then its reservation covers it.
		if readRequest.MaxBytes >= defaultReadBytes && isBehind {
			sender.startResponse(response)
			continue
		}
		err = sender.sendResponse(response)
		if err == nil && !isBehind {
			err = s.followCommits(localNode, request, &readRequest, nextOffset, sender)
		}
		if err != nil {
			return err
		}
	}
}

// advanceTail moves position and next beyond result, and returns the response for result.
func advanceTail(position *weirv1.TailRequest, next *node.ReadRequest, result *node.ReadResult) *tailResponse {
	advancePosition(position, len(result.Records), result.NextOffset, result.RecoveryGeneration)
	next.From = position.From
	next.FromTime = position.FromTimeUnixNanos
	next.RecoveryGeneration = position.RecoveryGeneration
	// Only the start needs a read barrier: committed records never change.
	next.Linearizable = false
	return &tailResponse{
		records: result.Records, nextOffset: result.NextOffset, endOffset: result.EndOffset,
		recoveryGeneration: result.RecoveryGeneration,
	}
}

// readForTail lets the streams that are behind read in turn. They never wait for records, so hundreds of them would
// otherwise fill the scheduler's queues ahead of the appends. See journal/background-reads.md.
func (s *logService) readForTail(
	ctx context.Context, localNode Node, request node.ReadRequest, isBehind bool,
) (node.ReadResult, error) {
	if isBehind {
		select {
		case s.catchUpSlots <- struct{}{}:
			defer func() { <-s.catchUpSlots }()
		case <-ctx.Done():
			return node.ReadResult{}, status.FromContextError(ctx.Err()).Err()
		}
	}
	return s.readRecords(ctx, localNode, request)
}

// tailSender sends the responses of a stream. A stuck reader holds one, or two after startResponse.
type tailSender struct {
	service *logService
	stream  grpc.ServerStream
	// started receives the result of the response that is being queued in the background. It is nil if there is none.
	started chan error
	// last is the latest response, or nil.
	last *queuedResponse
}

// startResponse runs queueResponse on another goroutine. Call waitUntilQueued before the next response.
func (t *tailSender) startResponse(response *tailResponse) {
	started := make(chan error, 1)
	t.started = started
	go func() { started <- t.queueResponse(response) }()
}

func (t *tailSender) waitUntilQueued() error {
	started := t.started
	if started == nil {
		return nil
	}
	t.started = nil
	return <-started
}

// queueResponse encodes response while the previous one is being written, and returns once that one is.
func (t *tailSender) queueResponse(response sizedMessage) error {
	if err := t.service.responses.checkRoom(response); err != nil {
		return err
	}
	queued := &queuedResponse{budget: t.service.responses, message: response, written: make(chan struct{})}
	if err := t.stream.SendMsg(queued); err != nil {
		queued.release()
		return err
	}
	previous := t.last
	t.last = queued
	return t.waitUntilWritten(previous)
}

// sendResponse returns once the connection has taken the response.
func (t *tailSender) sendResponse(response sizedMessage) error {
	if err := t.queueResponse(response); err != nil {
		return err
	}
	defer func() { t.last = nil }()
	return t.waitUntilWritten(t.last)
}

// waitUntilWritten waits until the connection has taken queued, which may be nil, and releases its charge.
func (t *tailSender) waitUntilWritten(queued *queuedResponse) error {
	if queued == nil {
		return nil
	}
	defer queued.release()
	select {
	case <-queued.written:
		return nil
	case <-t.stream.Context().Done():
		return status.FromContextError(t.stream.Context().Err()).Err()
	case <-t.service.stopping:
		return errStopping
	}
}

// followCommits sends each small commit from offset on as it happens, and heartbeats. It returns nil once next has
// records to read that need a reservation or the store.
func (s *logService) followCommits(
	localNode Node, position *weirv1.TailRequest, next *node.ReadRequest, offset uint64, sender *tailSender,
) error {
	for {
		select {
		case <-s.stopping:
			return errStopping
		default:
		}
		ctx, cancel := context.WithTimeout(sender.stream.Context(), tailWaitTimeout)
		// The response budget grants minReadBytes to every reader.
		result, err := localNode.Read(ctx, node.ReadRequest{
			Log: next.Log, From: &offset, RecoveryGeneration: next.RecoveryGeneration, WaitsForRecord: true,
			MaxBytes: min(next.MaxBytes, minReadBytes), Limit: minReadBytes / tailRecordBytes,
		})
		isHeartbeatDue := err != nil && ctx.Err() != nil
		cancel()
		if isHeartbeatDue {
			result = node.ReadResult{NextOffset: offset, EndOffset: offset, RecoveryGeneration: *next.RecoveryGeneration}
		} else if err != nil || next.FromTime != nil || result.NextOffset < result.EndOffset {
			return err
		}
		offset = result.NextOffset
		if err := sender.sendResponse(advanceTail(position, next, &result)); err != nil {
			return err
		}
	}
}
