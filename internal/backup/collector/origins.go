package collector

// This file keeps the objects from which a restored log of the same cluster still reads its history.

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// findPinnedLogs returns the logs of which no object may expire. A segment object with a checkpoint beyond its origin shows that a
// restored log has its own copy.
func (c *Collector) findPinnedLogs(ctx context.Context, p *pass) (map[ids.LogID]bool, error) {
	deleted, err := c.listDeletedRestoredLogs(ctx, p)
	if err != nil {
		return nil, err
	}
	isPinned, isCopied := map[ids.LogID]bool{}, map[ids.LogID]bool{}
	for _, log := range slices.Concat(p.current.Logs(), deleted) {
		for origin := range log.Origin.Ancestors {
			if origin.ClusterID != p.current.ClusterID {
				continue
			}
			isCopied[log.ID] = isCopied[log.ID] || c.isCopied[log.ID]
			if !isCopied[log.ID] {
				err := p.bucket.VisitSegments(ctx, log.ID, func(segment bucket.Range) bool {
					isBeyond := segment.End.Byte >= log.Origin.EndByte
					isCopied[log.ID] = isBeyond && segment.CheckpointIndex != 0
					return isBeyond && !isCopied[log.ID]
				})
				if err != nil {
					return nil, err
				}
			}
			isPinned[origin.LogID] = isPinned[origin.LogID] || !isCopied[log.ID]
		}
	}
	c.isCopied = isCopied
	return isPinned, nil
}

// listDeletedRestoredLogs returns the restored logs that can still be undeleted. One that was deleted without its last upload may lack
// its own copy for good.
func (c *Collector) listDeletedRestoredLogs(ctx context.Context, p *pass) (logs []*catalog.Log, _ error) {
	deletions, err := p.bucket.ListDeletions(ctx, "")
	if err != nil {
		return nil, err
	}
	entries := map[string]*catalog.Log{}
	for _, deletion := range deletions {
		if deletion.StoreTime.Before(p.horizon) {
			continue
		}
		log, isRead := c.deletedEntries[deletion.Object]
		if !isRead {
			log, err = p.bucket.ReadDeletion(ctx, deletion)
			if err != nil && !objectsource.IsLoss(err) {
				return nil, err
			}
		}
		entries[deletion.Object] = nil
		if log != nil && log.Origin != nil {
			entries[deletion.Object], logs = log, append(logs, log)
		}
	}
	c.deletedEntries = entries
	return logs, nil
}
