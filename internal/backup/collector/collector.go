package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// Interval is how often Collect should run.
	Interval = 10 * time.Minute
	// expiryInterval is how often the segment objects of each log with a retention are listed.
	expiryInterval = 24 * time.Hour
)

// Collector remembers what saves it requests.
type Collector struct {
	// restoreWindow is how long every past state stays restorable.
	restoreWindow time.Duration
	// findFirstOffset asks the replicas of a log.
	findFirstOffset func(context.Context, *catalog.Log) (uint64, error)
	// segments has the results of findSegment that the last pass has used.
	segments map[streamID]bucket.Range
	// blockers has a range that was not covered, for each tail object that the last pass has kept.
	blockers map[string]bucket.Range
	// isCopied has the restored logs that no longer need their origin.
	isCopied map[ids.LogID]bool
	// deletedEntries has the log of each deletion object in the restore window, or nil unless that log was restored.
	deletedEntries map[string]*catalog.Log
	// expiryTime is the store's time at the last search for expired records.
	expiryTime time.Time
	// clock is used while the store takes no write.
	clock storeClock
}

// New returns a Collector that knows nothing.
func New(restoreWindow time.Duration, findFirstOffset func(context.Context, *catalog.Log) (uint64, error)) *Collector {
	return &Collector{restoreWindow: restoreWindow, findFirstOffset: findFirstOffset}
}

// pass is one call of Collect.
type pass struct {
	bucket *bucket.Bucket
	// now and horizon are by the store's clock. No state before horizon needs to be restorable.
	now, horizon time.Time
	current      *catalog.State
	// boundary is the last catalog from before horizon, or nil. Without it, the pass deletes no record that has no other copy.
	boundary *catalog.State
	// isPinned has the logs of findPinnedLogs, and of the leases.
	isPinned map[ids.LogID]bool
	// recoveredHistories has the results of findRecoveredHistory by log.
	recoveredHistories sync.Map
}

// Collect makes one pass over target, which is the backup of the cluster with the catalog current.
func (c *Collector) Collect(ctx context.Context, target *bucket.Bucket, current *catalog.State) error {
	now, err := target.ReadStoreTime(ctx)
	if err != nil {
		now, err = c.clock.estimateTime(ctx, target, c.restoreWindow, err)
	}
	if err != nil {
		return err
	}
	p := &pass{bucket: target, now: now, horizon: now.Add(-c.restoreWindow), current: current}
	p.isPinned, err = c.findPinnedLogs(ctx, p)
	if err != nil {
		return err
	}
	catalogs, err := target.ListCatalogs(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(catalogs, func(object bucket.Object) bool { return object.StoreTime.Before(p.horizon) })
	if len(catalogs) > 0 {
		err = p.checkNewestCatalog(catalogs[0])
	}
	if err == nil && index >= 0 {
		p.boundary, err = target.ReadCatalog(ctx, catalogs[index])
	}
	errs := []error{err, p.applyLeases(ctx)}
	if p.boundary != nil {
		errs = append(errs, p.deleteCatalogs(ctx, catalogs[index+1:]), p.deleteDeletions(ctx))
	}
	errs = append(errs, c.collectTails(ctx, p), target.DeleteProbes(ctx, now.Add(-expiryInterval)))
	if now.Sub(c.expiryTime).Abs() >= expiryInterval && p.boundary != nil {
		c.expiryTime = now
		errs = append(errs, p.deleteExpiredKeys(ctx), p.deleteExpiredSegments(ctx, c.findFirstOffset))
	}
	return errors.Join(errs...)
}

// isDeleted reports whether log was deleted before the horizon, and is not pinned.
func (p *pass) isDeleted(log ids.LogID) bool {
	return p.boundary != nil && p.boundary.IsLogDeleted(log) && p.current.IsLogDeleted(log) && !p.isPinned[log]
}
