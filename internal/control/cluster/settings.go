package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
)

// ConfirmSettings fails if replicas of the named log that do not have its present settings could form a quorum. They
// would keep removing records by the former retention.
func (c *Cluster) ConfirmSettings(ctx context.Context, name string) error {
	state := c.Catalog()
	log, err := state.FindLog(name)
	if err != nil {
		return err
	}
	reachable := slices.Collect(maps.Keys(c.probeReplicas(ctx, log)))
	confirmed := c.WaitForNodes(ctx, reachable, state.Position(), 0, catalogsync.CatalogTimeout)
	if log.MayHaveQuorumWithout(confirmed) {
		return fmt.Errorf("%w: the change is recorded, but the replicas of log %q on %s have not confirmed it, "+
			"and may follow the former settings until they reach the other nodes",
			catalog.ErrPrecondition, name, formatUnconfirmedNodes(state, log, confirmed))
	}
	return nil
}

// ConvertSettings returns a log's settings in their API form.
func ConvertSettings(settings catalog.Settings) *weirv1.LogSettings {
	return &weirv1.LogSettings{
		RetentionBytes:      settings.RetentionBytes,
		RetentionMs:         uint64(settings.RetentionAge.Milliseconds()),
		IdempotencyWindowMs: uint64(settings.IdempotencyWindow.Milliseconds()),
	}
}
