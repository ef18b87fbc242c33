package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/engine"
)

var errArchived = errors.New("a forced operation has archived the replica")

// Archives returns the node's archives.
func (n *Node) Archives() *archive.Directory { return n.archives }

// ListUnhostedLogs returns the logs of which the node has stored records and no replica.
func (n *Node) ListUnhostedLogs() []ids.LogID {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	return slices.DeleteFunc(n.engine.ListClosedLogs(), func(log ids.LogID) bool { return n.findHostedID(log) != 0 })
}

// ArchiveReplicas stops the replicas of origins, and then moves the records of each to an archive and deletes it. Such
// a replica never starts again, even if the node did not host it. The result has the errors by log: those replicas
// stay stopped, and the call must be repeated for them.
func (n *Node) ArchiveReplicas(origins []archive.Origin) map[ids.LogID]error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	errs := map[ids.LogID]error{}
	for _, origin := range origins {
		if err := n.StopReplica(origin.Log); err != nil {
			errs[origin.Log] = err
		}
	}
	for _, origin := range origins {
		if errs[origin.Log] != nil {
			continue
		}
		if err := n.archiveReplica(origin); err != nil {
			errs[origin.Log] = fmt.Errorf("archive replica=%v of log %q: %w", origin.Replica, origin.LogName, err)
		}
	}
	return errs
}

func (n *Node) archiveReplica(origin archive.Origin) error {
	id := archive.FormatID(origin.Log, origin.Replica)
	// Only the WAL proves that the log's stores are those of origin.Replica.
	if n.findHostedID(origin.Log) != origin.Replica {
		if isComplete, err := n.archives.IsComplete(id); isComplete || err != nil {
			return err
		}
	}
	origin.MayHavePrefix = n.mayHavePrefix(origin.Log)
	if err := n.archives.Create(origin, n.engine); err != nil {
		return err
	}
	if _, hasRecords := n.archives.ListManifests()[id]; hasRecords {
		n.config.Logger.Warn("archived records that a forced operation removed from their log; see 'weir archive'",
			"archive", id, "log", origin.LogName, "cause", origin.Cause)
	}
	return n.deleteReplica(origin.Log)
}

// dropMissingHistory makes the local replica of log begin after its last missing range, which no other replica could then
// copy. It first archives the stored records before that range.
func (n *Node) dropMissingHistory(ctx context.Context, log ids.LogID, logName string) error {
	prefix, err := n.engine.FindPrefix(log)
	if err != nil {
		return err
	}
	if err := n.archiveExcerpt(log, logName, prefix, 0); err != nil {
		return err
	}
	return n.engine.DropMissingHistory(ctx, log)
}

// archiveExcerpt copies the records of excerpt, if it has any, to an archive. The log keeps the records below sharedOffset.
func (n *Node) archiveExcerpt(log ids.LogID, logName string, excerpt engine.Excerpt, sharedOffset uint64) error {
	if len(excerpt.Extents()) == 0 {
		return nil
	}
	origin := archive.Origin{Log: log, LogName: logName, Cause: archive.CauseLogRecovery, SharedOffset: sharedOffset}
	id, err := n.archives.CopyRuns(origin, excerpt)
	if err == nil {
		n.config.Logger.Warn("archived the records that missing ones separate from a recovered log; see 'weir archive'", "archive", id, "log", logName)
	}
	return err
}

// archiveRunsAfterDamage copies the intact records that damage separates from the end of the local replica of log, before
// a forced recovery ends the log before them. The catalog needs no records.
func (n *Node) archiveRunsAfterDamage(log ids.LogID, logName string, endOffset uint64) error {
	if log == ids.CatalogLog {
		return nil
	}
	runs, err := n.engine.FindRunsAfterDamage(log, endOffset)
	if err != nil || len(runs) == 0 {
		return err
	}
	origin := archive.Origin{Log: log, LogName: logName, Cause: archive.CauseLogRecovery, SharedOffset: endOffset}
	id, err := n.archives.CopyRuns(origin, runs)
	if err != nil {
		return err
	}
	n.config.Logger.Warn("archived the intact records after the damage at which a recovered log ends; see 'weir archive'",
		"archive", id, "log", logName, "damaged_offset", endOffset)
	return n.engine.DiscardRunsAfterDamage(log)
}
