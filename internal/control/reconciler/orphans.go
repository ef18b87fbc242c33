package reconciler

// This file disposes of the stored records that belong to no replica.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
)

// removeUnusedFiles waits until the catalog has no former node ID of this directory. It then deletes their
// subdirectories and, once per session, the files of replicas whose deletion a crash interrupted, or that no new
// replica inherited.
func (r *reconciler) removeUnusedFiles(ctx context.Context) error {
	hasFormerID := false
	for id, diskID := range r.Identity.FormerDisks {
		// Another history of the catalog may have given the ID to another disk.
		if member := r.saved.Node(id); member == nil || member.DiskID != diskID {
			continue
		}
		hasFormerID = true
		for _, log := range r.saved.LogsOn(id) {
			r.inheritedHistoryIDs[log.ID] = r.saved.HistoryID()
		}
	}
	if hasFormerID || r.hasRemovedOrphans {
		return nil
	}
	for _, diskID := range r.Identity.FormerDisks {
		if catalog.ValidateName("disk", diskID) == nil {
			if err := r.Directory.RemoveNode(diskID); err != nil {
				return err
			}
		}
	}
	errs := r.Node.ArchiveReplicas(r.listUnprovenOrphans())
	if len(errs) > 0 {
		return errors.Join(slices.Collect(maps.Values(errs))...)
	}
	if err := r.checkMovedOrphans(ctx); err != nil {
		return err
	}
	r.hasRemovedOrphans = true
	err := r.Node.RemoveOrphans()
	r.updateArchivePending(len(r.archiveErrors))
	return err
}

// listUnprovenOrphans returns the stores without a replica for which the catalog proves neither a finished move nor a
// confirmed deletion. The catalog history of an inherited store was lost with its WAL, so a recovered catalog proves
// that only if it has listed the former replica.
func (r *reconciler) listUnprovenOrphans() (origins []archive.Origin) {
	if len(r.Identity.FormerDisks) == 0 {
		return nil
	}
	for _, id := range r.Node.ListUnhostedLogs() {
		origin := archive.Origin{Log: id, Replica: r.getUnknownReplica()}
		switch tombstone := r.saved.FindTombstone(id); {
		case tombstone != nil:
			origin.LogName, origin.Cause = tombstone.Name, archive.CauseForcedDeletion
		case id != ids.CatalogLog && r.inheritedHistoryIDs[id] != r.saved.HistoryID():
			origin.LogName, origin.Cause = findLogName(id, r.saved), archive.CauseCatalogRecovery
		default:
			continue
		}
		origins = append(origins, origin)
	}
	return origins
}

// getUnknownReplica returns the replica ID for the archive of a store without one. No replica has generation 0.
func (r *reconciler) getUnknownReplica() ids.ReplicaID { return ids.NewReplicaID(r.Identity.NodeID, 0) }

// findLogName returns the name of log id in the first of states that has it, or a placeholder. A state may be nil.
func findLogName(id ids.LogID, states ...*catalog.State) string {
	for _, state := range states {
		if state != nil && state.Log(id) != nil {
			return state.Log(id).Name
		}
	}
	return fmt.Sprintf("#%d", id)
}
