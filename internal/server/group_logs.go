package server

import (
	"context"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// GroupLogs gives the coordinator of Kafka's consumer groups the cursors of all logs, and its own internal logs. It
// checks no rights.
type GroupLogs struct {
	logs              *logService
	createInternalLog func(ctx context.Context, name string) error
}

// NewGroupLogs returns the group.Logs of this server.
func (g *Gateway) NewGroupLogs(createInternalLog func(ctx context.Context, name string) error) *GroupLogs {
	return &GroupLogs{logs: g.server.logs, createInternalLog: createInternalLog}
}

// FindInternalLeader implements group.Logs.
func (g *GroupLogs) FindInternalLeader(ctx context.Context, name string) (ids.NodeID, error) {
	if g.logs.cluster.Catalog().LogByName(name) == nil {
		if err := g.createInternalLog(ctx, name); err != nil {
			return 0, err
		}
	}
	log, err := g.logs.cluster.ResolveLog(ctx, name)
	if err != nil {
		return 0, err
	}
	return g.logs.forwarder.FindLeader(ctx, log)
}

// FetchCursor implements group.Logs.
func (g *GroupLogs) FetchCursor(ctx context.Context, log *catalog.Log, name string) (*weirv1.Cursor, error) {
	list, err := g.logs.ListCursors(ctx, &weirv1.ListCursorsRequest{Log: log.Name, LogId: uint64(log.ID), Name: name})
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(list.Cursors, func(cursor *weirv1.Cursor) bool { return cursor.Name == name })
	if index < 0 {
		return nil, nil
	}
	return list.Cursors[index], nil
}

// FetchFirstOffset implements group.Logs.
func (g *GroupLogs) FetchFirstOffset(ctx context.Context, log *catalog.Log) (uint64, uint32, error) {
	page, err := g.logs.Read(ctx, &weirv1.ReadRequest{Log: log.Name, LogId: uint64(log.ID), Limit: 1})
	return page.GetFirstOffset(), page.GetRecoveryGeneration(), err
}

// UpdateCursor implements group.Logs.
func (g *GroupLogs) UpdateCursor(
	ctx context.Context, log *catalog.Log, name string, value *weirv1.Cursor, token uint64,
) (err error) {
	if value == nil {
		request := &weirv1.DeleteCursorRequest{Log: log.Name, LogId: uint64(log.ID), Name: name, FencingToken: &token}
		_, err = g.logs.DeleteCursor(ctx, request)
	} else {
		request := &weirv1.SetCursorRequest{
			Log: log.Name, LogId: uint64(log.ID), Name: name, Offset: value.Offset, FencingToken: &token,
			RecoveryGeneration: &value.RecoveryGeneration, Metadata: value.Metadata,
		}
		_, err = g.logs.SetCursor(ctx, request)
	}
	return err
}
