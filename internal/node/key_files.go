package node

// This file connects the key files to the rest of the node.

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/keyfiles"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// keyQueueDivisor is the part of budget.KeyFilters that is for the keys that wait for their write.
const keyQueueDivisor = 12

// ErrReplicaStarting is an error of RepairKeyFiles that shows no loss.
var ErrReplicaStarting = errors.New("the replica is still starting, so its idempotency keys cannot be verified; repeat the command")

func (n *Node) openKeyFiles() (err error) {
	path := filepath.Join(n.config.Directory, keyfiles.DirectoryName)
	if _, err := datadir.InheritStore(n.fileSystem, path, n.config.FormerDirectories); err != nil {
		return err
	}
	shareBytes := budget.KeyFilters.ComputeBytes(n.config.MemoryLimit)
	n.keyFiles, err = keyfiles.NewManager(keyfiles.Config{
		FS: n.fileSystem, Scheduler: n.disk, Path: path, Logger: n.config.Logger,
		FilterBytes: shareBytes - shareBytes/keyQueueDivisor, QueueBytes: shareBytes / keyQueueDivisor,
		ScanRecords: n.scanRecordKeys, CallPeers: n.callKeyFilePeers,
		IsDiskFull: func() bool { return n.getHealth(n.config.NodeID).IsDiskFull },
	})
	return err
}

func (n *Node) scanRecordKeys(log ids.LogID, start, end uint64, visit func(sequencer.Key) error) error {
	err := n.engine.ScanKeys(log, start, end, visit)
	n.reportDamage(log, err)
	if errors.Is(err, engine.ErrNotApplied) {
		return errors.Join(keyfiles.ErrRecordsPending, err)
	}
	return err
}

func (n *Node) callKeyFilePeers(ctx context.Context, log ids.LogID, class iosched.Class, attempt func(keyfiles.Fetch) error) error {
	return n.fetcher.FetchFiles(ctx, log, class, func(fetch fetcher.FileFetch) error { return attempt(fetch) })
}

func (n *Node) openKeyFileRequest(log ids.LogID, request []byte) (io.ReadCloser, error) {
	return n.keyFiles.OpenRequest(n.ctx, log, request)
}

// verifyKeyFiles is keyfiles.Log.Verify for the replica of log, if there is one.
func (n *Node) verifyKeyFiles(ctx context.Context, log ids.LogID, class iosched.Class) (sizeBytes int64, err error) {
	if files := n.keyFiles.FindLog(log); files != nil {
		return files.Verify(ctx, class)
	}
	return 0, nil
}

// RepairKeyFiles is keyfiles.Log.Repair for the node's replica of log. Without a running one, it repairs the files beside the log's store
// from peers, which are replicas of other nodes.
func (n *Node) RepairKeyFiles(ctx context.Context, log ids.LogID, endOffset uint64, peers ...ids.ReplicaID) error {
	var hasState, isPublished bool
	err := n.InspectReplica(ctx, log, false, func(r *replica.Replica) {
		hasState, isPublished = r.Status().LastIndex > 0, r.HasPublishedKeyFiles()
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if files := n.keyFiles.FindLog(log); err == nil && hasState && isPublished && files != nil {
		return files.Repair(ctx, endOffset)
	} else if err == nil && hasState {
		return ErrReplicaStarting
	}
	stored, err := n.describeStoredKeys(log, err == nil)
	if err != nil {
		return err
	}
	return n.keyFiles.RepairStoredLog(ctx, stored, func(attempt func(keyfiles.Fetch) error) error {
		return n.fetcher.FetchFilesFrom(ctx, log, peers, iosched.Snapshot, func(fetch fetcher.FileFetch) error { return attempt(fetch) })
	})
}

// describeStoredKeys fails for a replica that neither runs nor has failed to start, because the keys that it requires are not known yet.
func (n *Node) describeStoredKeys(log ids.LogID, hasEmptyReplica bool) (stored keyfiles.StoredLog, err error) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	stored.Log = log
	if config := n.findRestartConfig(log); config != nil {
		state, err := sequencer.DecodeAppliedState(config.Checkpoint.Sequencer)
		if err != nil {
			return stored, err
		}
		stored.StoppedID = config.ID
		stored.State = replica.KeyFileState{
			Nonce: state.KeyFileNonce(), Floor: state.KeyFloor(), End: state.RecentKeyFloor(), Term: config.HardState.Term,
		}
	} else if !hasEmptyReplica && n.findHostedID(log) != 0 && !slices.Contains(n.ListDamagedLogs(), log) {
		return stored, ErrReplicaStarting
	} else if state := n.engine.FindSealedState(log); state != nil {
		stored.SealedState = replica.KeyFileState{Nonce: state.KeyFileNonce(), Floor: state.KeyFloor(), End: state.KeyFileEnd()}
	}
	extent, err := n.engine.FindStoredExtent(log)
	stored.FirstOffset = extent.Start.Offset
	return stored, err
}

// acceptKeyLoss precedes a forced recovery of the local replica of log; see keyfiles.Log.AcceptLoss.
func (n *Node) acceptKeyLoss(ctx context.Context, log ids.LogID) error {
	var state replica.KeyFileState
	var endOffset uint64
	err := n.InspectReplica(ctx, log, false, func(r *replica.Replica) { state, endOffset = r.GetKeyFileState(), r.Position().NextOffset })
	if files := n.keyFiles.FindLog(log); err == nil && files != nil {
		return files.AcceptLoss(ctx, state, endOffset)
	}
	return err
}

// adoptKeyFiles adds the local key files to salvaged, a checkpoint of log. They may be the only copy of their keys.
func (n *Node) adoptKeyFiles(log ids.LogID, salvaged *checkpoint.Checkpoint, isInherited bool) error {
	files := n.keyFiles.FindLog(log)
	if files == nil {
		return nil
	}
	nonce, offsets, err := files.FindSalvagedFiles(isInherited)
	if err != nil || nonce == 0 {
		return err
	}
	state, err := sequencer.DecodeAppliedState(salvaged.Sequencer)
	if err != nil {
		return err
	}
	state.AdoptKeyFiles(nonce, offsets.Start, offsets.End)
	salvaged.Sequencer = state.Encode(nil)
	return nil
}

// SetKeyBackup is keyfiles.Manager.SetBackup.
func (n *Node) SetKeyBackup(backup keyfiles.Backup) { n.keyFiles.SetBackup(backup) }

// FindKeyFiles returns the key files of the local replica of log, or engine.ErrUnknownLog.
func (n *Node) FindKeyFiles(log ids.LogID) (*keyfiles.Log, error) {
	if files := n.keyFiles.FindLog(log); files != nil {
		return files, nil
	}
	return nil, engine.ErrUnknownLog
}
