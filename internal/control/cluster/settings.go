package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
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
	confirmed := c.WaitForNodes(ctx, reachable, state.Position(), 0, catalogTimeout)
	if log.MayHaveQuorumWithout(confirmed) {
		return fmt.Errorf("%w: the change is recorded, but the replicas of log %q on %s have not confirmed it, "+
			"and may follow the former settings until they reach the other nodes",
			catalog.ErrPrecondition, name, formatUnconfirmedNodes(state, log, confirmed))
	}
	return nil
}
