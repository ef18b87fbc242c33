package forward

import (
	"context"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// FindLeader waits until a node answers that it leads log, so it never names a frozen one. ctx must have a deadline.
func (f *Forwarder) FindLeader(ctx context.Context, log *catalog.Log) (ids.NodeID, error) {
	for {
		if self := f.config.Cluster.NodeID(); f.config.GetLocalLeader(log.ID) == self {
			return self, nil
		}
		if leader := f.probeLeader(ctx, log, 0); leader != 0 {
			return leader, nil
		}
		if ctx.Err() != nil {
			return 0, newTimeoutError("no leader of log %q answered before the deadline", log.Name)
		}
	}
}
