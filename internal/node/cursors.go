package node

import (
	"context"
	"maps"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// SetCursor durably stores offset under name.
func (n *Node) SetCursor(ctx context.Context, log ids.LogID, name string, offset uint64) error {
	return n.proposeCursorCommand(ctx, log, name, sequencer.EncodeSetCursor(name, offset))
}

// DeleteCursor removes the cursor name, if it exists.
func (n *Node) DeleteCursor(ctx context.Context, log ids.LogID, name string) error {
	return n.proposeCursorCommand(ctx, log, name, sequencer.EncodeDeleteCursor(name))
}

func (n *Node) proposeCursorCommand(ctx context.Context, log ids.LogID, name string, data []byte) error {
	if len(name) == 0 || len(name) > sequencer.MaxCursorNameBytes {
		return newInvalidError("the cursor name has %d bytes, expected 1 to %d", len(name), sequencer.MaxCursorNameBytes)
	}
	_, err := n.proposeAndWait(ctx, log, data)
	return err
}

// ListCursors returns the cursors of log in name order. It is linearizable.
func (n *Node) ListCursors(ctx context.Context, log ids.LogID) ([]*weirv1.Cursor, error) {
	var offsets map[string]uint64
	var nextOffset uint64
	if err := n.inspectReplica(ctx, log, true, func(r *replica.Replica) {
		offsets, nextOffset = r.Cursors(), r.Position().NextOffset
	}); err != nil {
		return nil, err
	}
	cursors := make([]*weirv1.Cursor, 0, len(offsets))
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		cursors = append(cursors, &weirv1.Cursor{Name: name, Offset: offsets[name], LagRecords: nextOffset - offsets[name]})
	}
	return cursors, nil
}
