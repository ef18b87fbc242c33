package node

import (
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
)

// StoppedReplica describes a replica that cannot start because its stored records are damaged.
type StoppedReplica struct {
	LastEntry raft.Position
	// CheckpointOffset is the offset after the last record that its checkpoint covers.
	CheckpointOffset uint64
}

// findRestartConfig returns nil unless damage has kept the replica of log from starting.
func (n *Node) findRestartConfig(log ids.LogID) *replica.Config {
	if hosted := n.FindReplica(log); hosted != nil {
		return hosted.RestartConfig.Load()
	}
	return nil
}

func describeStoppedReplica(config *replica.Config) (*StoppedReplica, error) {
	state, err := sequencer.DecodeAppliedState(config.Checkpoint.Sequencer)
	if err != nil {
		return nil, err
	}
	last := raft.Position{Term: config.Checkpoint.Term, Index: config.Checkpoint.Index}
	if count := len(config.Entries); count > 0 {
		last = raft.Position{Term: config.Entries[count-1].Term, Index: config.Entries[count-1].Index}
	}
	return &StoppedReplica{LastEntry: last, CheckpointOffset: state.NextOffset()}, nil
}

// restartDamagedReplica starts the replica of log, if damage has stopped it, without the keys that are still unreadable.
func (n *Node) restartDamagedReplica(log ids.LogID) error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	config := n.findRestartConfig(log)
	if config == nil {
		return nil
	}
	saved, err := n.engine.DropUnreadableKeys(log, config.ID, config.Checkpoint)
	if err != nil {
		return err
	}
	config.Checkpoint = saved
	hosted := n.FindReplica(log)
	started := make(chan error, 1)
	n.engine.Open(log, config.ID, saved, hosted, func(keys []sequencer.Key, err error) {
		if err != nil {
			started <- err
			return
		}
		config.Keys = keys
		config.Checkpoint.LacksHistory = n.engine.LacksHistory(log)
		hosted.Start(*config, func(err error) { started <- err })
	})
	select {
	case err := <-started:
		return err
	case <-n.ctx.Done():
		return shard.ErrClosed
	}
}
