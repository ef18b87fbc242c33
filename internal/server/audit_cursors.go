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
	var formerOffset atomic.Pointer[uint64]
	update.OnRewind = func(offset uint64) { formerOffset.Store(&offset) }
	nextToken, err = localNode.UpdateCursor(ctx, update)
	if former := formerOffset.Load(); former != nil {
		event := audit.Event{
			Origin: s.findCursorOrigin(ctx), Operation: weirv1.LogService_DeleteCursor_FullMethodName,
			Detail: fmt.Sprintf("cursor %q of log %q at offset %d", update.Name, logName, *former),
		}
		if update.Offset != nil {
			event.Operation = weirv1.LogService_SetCursor_FullMethodName
			event.Detail += fmt.Sprintf(" moves back to %d", *update.Offset)
		}
		s.audit.Record(audit.KindCursor, event, convertCallError(s.cluster.Catalog(), err))
	}
	return nextToken, err
}
