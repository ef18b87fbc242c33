package engine

import "github.com/saltmarsh/weir/internal/ids"

// SetUrgent reports whether a log has no quorum before this replica has installed a snapshot. The writes and syncs of its
// store then do not wait for the disk scheduler. It does not block.
func (im *importer) SetUrgent(id ids.LogID, isUrgent bool) {
	im.updateLog(id, func(log *appliedLog) {
		if current := log.view.Load(); current != nil {
			current.store.SetUrgent(isUrgent)
		}
	})
}
