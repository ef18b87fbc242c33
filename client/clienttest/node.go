package clienttest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// node serves the calls that package client makes, and the admin calls CreateLogs and DescribeLog.
type node struct {
	weirv1.UnimplementedLogServiceServer
	weirv1.UnimplementedAdminServiceServer
	cluster *Cluster
	index   int
	address string
	server  *grpc.Server
	// frozen is guarded by the cluster's mutex.
	frozen bool
}

func (n *node) waitUntilRunning(ctx context.Context) error {
	return n.cluster.waitUntil(ctx, func() bool { return !n.frozen })
}

func newNotFoundError(name string) *weirv1.Error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "%q does not exist", name)
}

// checkLeader accepts a nil log, which this node does not host.
func (n *node) checkLeader(log *logState) *weirv1.Error {
	if log != nil && log.leaderIndex == n.index {
		return nil
	}
	redirect := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, "this node does not lead the log")
	if log != nil && log.leaderIndex >= 0 {
		redirect.LeaderAddress = n.cluster.nodes[log.leaderIndex].address
	}
	return redirect
}

// callLog runs call under the cluster's mutex, as if the node had forwarded it to the leader. logID may be 0.
func callLog[Response any](
	ctx context.Context, n *node, name string, logID uint64, call func(*logState) (*Response, error),
) (*Response, error) {
	if err := n.waitUntilRunning(ctx); err != nil {
		return nil, err
	}
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	log := n.cluster.logsByName[name]
	if log == nil || (logID != 0 && logID != log.id) {
		return nil, newNotFoundError(name)
	}
	if log.leaderIndex < 0 {
		return nil, n.checkLeader(log)
	}
	return call(log)
}

func (n *node) AppendStream(stream weirv1.LogService_AppendStreamServer) error {
	ctx := stream.Context()
	requests := make(chan *weirv1.AppendStreamRequest)
	go func() {
		defer close(requests)
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			select {
			case requests <- request:
			case <-ctx.Done():
			}
		}
	}()
	heartbeats := time.NewTicker(weirv1.IdleHeartbeatInterval)
	defer heartbeats.Stop()
	var request *weirv1.AppendStreamRequest
	var results []*weirv1.AppendResult
	lateResults := make(chan *weirv1.AppendResult)
	for isOpen := true; isOpen; {
		if err := n.waitUntilRunning(ctx); err != nil {
			return err
		}
		results = append(results, n.processAppends(ctx, request.GetAppends(), lateResults)...)
		response := &weirv1.AppendStreamResponse{
			Results: results, MaxAppendBytes: weirv1.DefaultMaxAppendBytes, AnswersProbe: len(request.GetProbe()) > 0,
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		request = nil
		results = nil
		select {
		case result := <-lateResults:
			results = append(results, result)
		case request, isOpen = <-requests:
		case <-heartbeats.C:
		}
	}
	return nil
}

func (n *node) processAppends(
	ctx context.Context, requests []*weirv1.StreamAppend, lateResults chan<- *weirv1.AppendResult,
) (results []*weirv1.AppendResult) {
	n.cluster.update(func() {
		for _, request := range requests {
			log := n.cluster.logsByID[request.LogId]
			fault := Fault{Error: n.checkLeader(log)}
			fault.Skip = fault.Error != nil
			if !fault.Skip && n.cluster.interceptor != nil {
				fault = n.cluster.interceptor(log.name, request)
			}
			result := &weirv1.AppendResult{
				Error: weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "the attempt was skipped"),
			}
			if fault.Delay {
				n.cluster.delayed = append(n.cluster.delayed, request)
			} else if !fault.Skip {
				result = log.storeAppend(request)
			}
			result.RequestId = request.RequestId
			result.Error = cmp.Or(fault.Error, result.Error)
			switch {
			case fault.DropResult:
			case fault.ResultDelay > 0:
				time.AfterFunc(fault.ResultDelay, func() {
					select {
					case lateResults <- result:
					case <-ctx.Done():
					}
				})
			default:
				results = append(results, result)
			}
		}
	})
	return results
}

func (n *node) GetRoutes(ctx context.Context, request *weirv1.GetRoutesRequest) (*weirv1.GetRoutesResponse, error) {
	if err := n.waitUntilRunning(ctx); err != nil {
		return nil, err
	}
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	response := &weirv1.GetRoutesResponse{}
	for _, name := range request.Logs {
		route := &weirv1.Route{Log: name}
		if log := n.cluster.logsByName[name]; log != nil {
			route.LogId, route.ReplicaAddresses = log.id, n.cluster.Addresses()
		} else {
			route.Error = newNotFoundError(name)
		}
		response.Routes = append(response.Routes, route)
	}
	return response, nil
}

func (n *node) Read(ctx context.Context, request *weirv1.ReadRequest) (*weirv1.ReadResponse, error) {
	return callLog(ctx, n, request.Log, request.LogId,
		func(log *logState) (*weirv1.ReadResponse, error) { return log.readRecords(request) })
}

func (n *node) Tail(request *weirv1.TailRequest, stream weirv1.LogService_TailServer) error {
	read := &weirv1.ReadRequest{From: request.From, FromTimeUnixNanos: request.FromTimeUnixNanos}
	for {
		var tailed *logState
		page, err := callLog(stream.Context(), n, request.Log, request.LogId, func(log *logState) (*weirv1.ReadResponse, error) {
			tailed = log
			if redirect := n.checkLeader(log); redirect != nil {
				return nil, redirect
			}
			return log.readRecords(read)
		})
		if err != nil {
			return err
		}
		if err := stream.Send(&weirv1.TailResponse{
			Records: page.Records, NextOffset: page.NextOffset, EndOffset: page.EndOffset,
		}); err != nil {
			return err
		}
		if len(page.Records) > 0 {
			read.From = &page.NextOffset
		}
		// When the wait times out, the next response is a heartbeat.
		ctx, cancel := context.WithTimeout(stream.Context(), weirv1.TailHeartbeatInterval)
		_ = n.cluster.waitUntil(ctx, func() bool {
			return tailed.getEndOffset() > page.NextOffset || n.checkLeader(n.cluster.logsByID[tailed.id]) != nil
		})
		cancel()
	}
}

func (n *node) LookupKey(ctx context.Context, request *weirv1.LookupKeyRequest) (*weirv1.LookupKeyResponse, error) {
	return callLog(ctx, n, request.Log, request.LogId, func(log *logState) (*weirv1.LookupKeyResponse, error) {
		if err := log.checkOffsetLog(request.GetBeforeOffset()); err != nil {
			return nil, err
		}
		response := &weirv1.LookupKeyResponse{}
		for _, stored := range slices.Backward(log.records) {
			isSelected := stored.Offset >= log.trimmedOffset && bytes.Equal(stored.Key, request.Key) &&
				(request.BeforeOffset == nil || stored.Offset < *request.BeforeOffset)
			if isSelected && len(response.Records) < int(cmp.Or(request.Limit, 100)) {
				response.Records = append(response.Records, stored)
			}
		}
		return response, nil
	})
}

func (n *node) SetCursor(ctx context.Context, request *weirv1.SetCursorRequest) (*weirv1.SetCursorResponse, error) {
	return commitCommand[weirv1.SetCursorResponse](ctx, n, request.Log, request.LogId, request.Offset,
		sequencer.EncodeSetCursor(request.Name, request.Offset))
}

func (n *node) DeleteCursor(
	ctx context.Context, request *weirv1.DeleteCursorRequest,
) (*weirv1.DeleteCursorResponse, error) {
	return commitCommand[weirv1.DeleteCursorResponse](ctx, n, request.Log, 0, 0,
		sequencer.EncodeDeleteCursor(request.Name))
}

func commitCommand[Response any](
	ctx context.Context, n *node, name string, logID, offset uint64, payload []byte,
) (*Response, error) {
	return callLog(ctx, n, name, logID, func(log *logState) (*Response, error) {
		if err := log.checkOffsetLog(offset); err != nil {
			return nil, err
		}
		if _, failure := log.commitPayload(payload); failure != nil {
			return nil, failure
		}
		return new(Response), nil
	})
}

func (n *node) GetCursor(ctx context.Context, request *weirv1.GetCursorRequest) (*weirv1.GetCursorResponse, error) {
	return callLog(ctx, n, request.Log, 0, func(log *logState) (*weirv1.GetCursorResponse, error) {
		if cursor := log.describeCursor(request.Name); cursor != nil {
			return &weirv1.GetCursorResponse{Cursor: cursor, LogId: log.id}, nil
		}
		return nil, newNotFoundError(request.Name)
	})
}

func (n *node) ListCursors(
	ctx context.Context, request *weirv1.ListCursorsRequest,
) (*weirv1.ListCursorsResponse, error) {
	return callLog(ctx, n, request.Log, 0, func(log *logState) (*weirv1.ListCursorsResponse, error) {
		response := &weirv1.ListCursorsResponse{}
		for _, name := range slices.Sorted(maps.Keys(log.sequencer.Cursors())) {
			response.Cursors = append(response.Cursors, log.describeCursor(name))
		}
		return response, nil
	})
}

func (n *node) CreateLogs(_ context.Context, request *weirv1.CreateLogsRequest) (*weirv1.CreateLogsResponse, error) {
	n.cluster.CreateLogs(request.Names...)
	return &weirv1.CreateLogsResponse{}, nil
}

// DescribeLog names the nodes n1, n2 and so on.
func (n *node) DescribeLog(
	ctx context.Context, request *weirv1.DescribeLogRequest,
) (*weirv1.DescribeLogResponse, error) {
	return callLog(ctx, n, request.Name, 0, func(log *logState) (*weirv1.DescribeLogResponse, error) {
		return &weirv1.DescribeLogResponse{
			Name: log.name, Id: log.id, Leader: fmt.Sprint("n", log.leaderIndex+1),
			FirstOffset: log.getFirstOffset(), NextOffset: log.getEndOffset(),
		}, nil
	})
}
