package collector

// This file finds the time of a store that takes no write, such as a full one, which only a collection can end.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
)

// storeClock advances the time of the store's newest object by the monotonic clock of the process.
type storeClock struct{ newestTime, observationTime time.Time }

// estimateTime returns a lower bound of the store's time. It fails with writeErr if the store has no object that gives one.
func (c *storeClock) estimateTime(ctx context.Context, target *bucket.Bucket, restoreWindow time.Duration, writeErr error) (time.Time, error) {
	leases, leaseErr := target.ListLeases(ctx)
	tails, tailErr := target.ListTails(ctx)
	catalogs, catalogErr := target.ListCatalogs(ctx)
	var times []time.Time
	for _, object := range slices.Concat(tails, catalogs) {
		times = append(times, object.StoreTime)
	}
	for _, lease := range leases {
		times = append(times, lease.StoreTime)
	}
	// An object from before a correction of the store's clock may lie in the future.
	times = slices.DeleteFunc(times, time.Now().Before)
	if errors.Join(leaseErr, tailErr, catalogErr) != nil || len(times) == 0 {
		return time.Time{}, writeErr
	}
	if newestTime := slices.MaxFunc(times, time.Time.Compare); newestTime.After(c.newestTime) {
		c.newestTime, c.observationTime = newestTime, time.Now()
	}
	return limitToLeases(c.newestTime, c.newestTime.Add(time.Since(c.observationTime)), leases, restoreWindow), nil
}

// limitToLeases returns the latest time up to now at which no node's last lease has expired since lastWriteTime. No node can renew one.
func limitToLeases(lastWriteTime, now time.Time, leases []bucket.Lease, restoreWindow time.Duration) time.Time {
	if findConcurrentProcesses(leases) != nil {
		return lastWriteTime
	}
	type holder struct {
		node      ids.NodeID
		historyID uint64
		pinnedLog ids.LogID
	}
	lastTimes := map[holder]time.Time{}
	for _, lease := range leases {
		lastTimes[holder{lease.Node, lease.Position.HistoryID, lease.PinnedLog}] = lease.StoreTime // findConcurrentProcesses has sorted them.
	}
	for _, lease := range leases {
		endTime := lastTimes[holder{lease.Node, lease.Position.HistoryID, lease.PinnedLog}].Add(restoreWindow)
		// Another copy may have a longer window.
		wasValid := !endTime.Add(max(lease.RestoreWindow-restoreWindow, 0)).Before(lastWriteTime)
		if wasValid && endTime.Before(now) {
			now = endTime
		}
	}
	if now.Before(lastWriteTime) {
		return lastWriteTime
	}
	return now
}
