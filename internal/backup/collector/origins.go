package collector

// This file keeps the objects from which a restored log of the same cluster still reads its history.

import (
	"context"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// findPinnedLogs returns the logs of target of which no object may expire. A segment object beyond its origin shows that a
// restored log has its own copy.
func (c *Collector) findPinnedLogs(ctx context.Context, target *bucket.Bucket, current *catalog.State) (map[ids.LogID]bool, error) {
	isPinned, isCopied := map[ids.LogID]bool{}, map[ids.LogID]bool{}
	for _, log := range current.Logs() {
		for origin := range log.Origin.Ancestors {
			if origin.ClusterID != current.ClusterID {
				continue
			}
			isCopied[log.ID] = isCopied[log.ID] || c.isCopied[log.ID]
			if !isCopied[log.ID] {
				err := target.VisitSegments(ctx, log.ID, func(newest bucket.Range) bool {
					isCopied[log.ID] = newest.End.Byte >= log.Origin.EndByte
					return false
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
