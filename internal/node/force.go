package node

import (
	"cmp"
	"context"
	"fmt"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// salvageIndexShift turns a replica's generation into an index beyond all that earlier replicas can have reached.
const salvageIndexShift = 40

// FindStoredOffset returns the end of the records that this node has stored of log, with or without a replica of it.
func (n *Node) FindStoredOffset(log ids.LogID) (uint64, error) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	// Opening the store of a stopped replica without its checkpoint could discard the segments after a damaged one.
	if n.findHostedID(log) != 0 && len(n.ReplicaStatuses(log)) == 0 {
		return 0, fmt.Errorf("the replica of log=%d does not run", log)
	}
	end, err := n.engine.FindStoredEnd(log)
	return end.Offset, err
}

// ForceSoleVoter makes the local replica the only voter of log, which may lose acknowledged appends; see
// raft.Raft.ForceSoleVoter. A replica without entries continues after the records in its store.
func (n *Node) ForceSoleVoter(ctx context.Context, log ids.LogID, settings *weirv1.LogSettings) error {
	if err := n.salvageRecords(ctx, log, settings); err != nil {
		return fmt.Errorf("adopt the stored records of log=%d: %w", log, err)
	}
	defer n.saveDivergenceMark(log)
	return n.callReplica(log, func(hosted *hostedReplica) error {
		hosted.touch().ForceSoleVoter()
		return nil
	})
}

func (n *Node) salvageRecords(ctx context.Context, log ids.LogID, settings *weirv1.LogSettings) error {
	statuses := n.ReplicaStatuses(log)
	if len(statuses) == 0 || statuses[0].LastIndex > 0 {
		return nil
	}
	checkpoint, err := n.engine.CreateSalvageCheckpoint(log, uint64(statuses[0].ID.Generation())<<salvageIndexShift,
		cmp.Or(convertSettings(settings).KeyWindow, replica.DefaultKeyWindow))
	if err != nil {
		return err
	}
	return n.engine.Install(ctx, log, checkpoint)
}
