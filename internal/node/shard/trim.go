package shard

import (
	"context"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// Trim removes the records below offset from a log that this node leads; see sequencer.EncodeTrim.
func (set *Set) Trim(ctx context.Context, log ids.LogID, offset uint64) error {
	_, err := set.proposeAndWait(ctx, log, sequencer.EncodeTrim(offset))
	return err
}
