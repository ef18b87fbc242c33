package node

import (
	"context"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// Trim removes records below offset from a log that this node leads. Like retention, it may keep some of them.
func (n *Node) Trim(ctx context.Context, log ids.LogID, offset uint64) error {
	_, err := n.proposeAndWait(ctx, log, sequencer.EncodeTrim(offset))
	return err
}
