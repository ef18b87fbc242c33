package server

import (
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/audit"
)

// originHeader has the two fields of the audit.Origin of a forwarded cursor update. Only that of a node counts.
const originHeader = "weir-origin-bin"

// findCursorOrigin returns the client on whose behalf the call of ctx changes a cursor.
func (s *logService) findCursorOrigin(ctx context.Context) audit.Origin {
	if origin, isFound := audit.FindOrigin(ctx); isFound {
		return origin
	}
	if fields := metadata.ValueFromIncomingContext(ctx, originHeader); len(fields) == 2 && s.guard.IsSentByNode(ctx) {
		return audit.Origin{Caller: fields[0], Address: fields[1]}
	}
	return s.describeOrigin(ctx)
}

// forwardCursorOrigin lets the log's leader, which alone knows a rewind, name the client instead of this node.
func (s *logService) forwardCursorOrigin(ctx context.Context) context.Context {
	if s.cluster.Catalog().ClusterVersion() < ids.ClusterVersion4 {
		return ctx
	}
	origin := s.findCursorOrigin(ctx)
	return metadata.AppendToOutgoingContext(ctx, originHeader, origin.Caller, originHeader, origin.Address)
}

// updateCursor runs update on the local node, and records it if that has proposed a rewind or a deletion.
func (s *logService) updateCursor(
	ctx context.Context, localNode Node, logName string, update node.CursorUpdate,
) (nextToken uint64, err error) {
	if err := s.cluster.Catalog().CheckCursorName("cursor", update.Name); err != nil {
		return 0, err
	}
	var isRewind atomic.Bool
	callResult := make(chan error, 1)
	recorded := make(chan struct{})
	update.OnRewind = func(formerOffset uint64) {
		isRewind.Store(true)
		// The start is written while the update commits. Waiting for it would let a consumer's updates outdate the fencing token.
		go func() {
			defer close(recorded)
			change := s.audit.BeginChange(audit.KindCursor, s.describeRewind(ctx, logName, &update, formerOffset))
			change.RecordResult(convertCallError(s.cluster.Catalog(), <-callResult))
		}()
	}
	nextToken, err = localNode.UpdateCursor(ctx, update)
	callResult <- err
	if isRewind.Load() {
		<-recorded
	}
	return nextToken, err
}

func (s *logService) describeRewind(ctx context.Context, logName string, update *node.CursorUpdate, formerOffset uint64) audit.Event {
	event := audit.Event{
		Origin: s.findCursorOrigin(ctx), Operation: weirv1.LogService_DeleteCursor_FullMethodName,
		Detail: fmt.Sprintf("cursor %q of log %q at offset %d", update.Name, logName, formerOffset),
	}
	if update.Offset != nil {
		event.Operation = weirv1.LogService_SetCursor_FullMethodName
		event.Detail += fmt.Sprintf(" moves back to %d", *update.Offset)
	}
	return event
}
