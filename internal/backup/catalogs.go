package backup

// This file keeps the newest catalog object as good as the catalog. The catalog's leader uploads each change. Any other node does if the
// store still lacks it a round later, because no restore finds the logs that it uploads without their entries.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The catalog's leader lists the newest catalog object every catalogListInterval, and reads it every catalogReadInterval.
	catalogListInterval = 20 * time.Second
	catalogReadInterval = 10 * time.Minute
)

var errOutdatedCatalog = errors.New("the newest catalog object is outdated")

// catalogUploader is the state of one goroutine.
type catalogUploader struct {
	*Service
	// captured is the catalog of the last round. captureTime is when the node has last known it to be the cluster's: a node that is cut off
	// keeps an old one.
	captured    *catalog.State
	captureTime time.Time
	// stored is nil, or a catalog that the store has had, apart from the placement.
	stored *catalog.State
	// awaited is nil, or a catalog that differs from stored, and that this node has left to the leader in its last round.
	awaited *catalog.State
	// listTime and readTime are those of the leader's last checks. They are zero until it has uploaded the catalog.
	listTime, readTime time.Time
}

// newCatalogUploader returns a job that uploads the catalog after each change that concerns a restore, and after the loss of its object.
func (s *Service) newCatalogUploader() func(context.Context, *bucket.Bucket) error {
	u := &catalogUploader{Service: s}
	return func(ctx context.Context, target *bucket.Bucket) error {
		state, isLeader := s.member.Catalog(), s.isCatalogLeader()
		if isLeader || state != u.captured || s.mustUploadCatalog.Load() {
			u.captured, u.captureTime = state, time.Now()
		}
		var err error
		switch {
		case s.mustUploadCatalog.Load() || (isLeader && (u.listTime.IsZero() || !state.IsSameForBackup(u.stored))):
			return u.uploadCatalog(ctx, target, state)
		case isLeader:
			err = u.auditCatalog(ctx, target)
		default:
			u.listTime, err = time.Time{}, u.awaitLeader(ctx, target, state)
		}
		if !errors.Is(err, errOutdatedCatalog) && !objectsource.IsLoss(err) {
			return err
		} else if err := s.checkIdentity(ctx); err != nil {
			return err
		}
		s.logger.Warn("uploading the catalog, because the object store lacks it", "error", err)
		return u.uploadCatalog(ctx, target, state)
	}
}

func (u *catalogUploader) auditCatalog(ctx context.Context, target *bucket.Bucket) error {
	if time.Since(u.listTime) < catalogListInterval {
		return nil
	}
	mustRead := time.Since(u.readTime) >= catalogReadInterval
	if err := checkCatalog(ctx, target, u.stored, mustRead); err != nil {
		return err
	}
	u.listTime = time.Now()
	if mustRead {
		u.readTime = u.listTime
	}
	return nil
}

// awaitLeader fails with errOutdatedCatalog if the store lacks a change that the last round has seen.
func (u *catalogUploader) awaitLeader(ctx context.Context, target *bucket.Bucket, state *catalog.State) error {
	if u.awaited != nil {
		if err := checkCatalog(ctx, target, u.awaited, false); err != nil {
			return err
		}
		u.stored, u.awaited = u.awaited, nil
	}
	if u.stored == nil || !state.IsSameForBackup(u.stored) {
		u.awaited = state
	}
	return nil
}

// checkCatalog fails unless the newest catalog object is as good as expected, or later. Unless mustRead, its name can show that.
func checkCatalog(ctx context.Context, target *bucket.Bucket, expected *catalog.State, mustRead bool) error {
	newest, err := target.FindNewestCatalog(ctx)
	isEarlier := expected.Position().IsAfter(bucket.ParseCatalogPosition(newest.Name))
	if err != nil || (!isEarlier && !mustRead) {
		return err
	}
	uploaded, err := target.ReadCatalog(ctx, newest)
	if err == nil && isEarlier && !expected.IsSameForBackup(uploaded) {
		return fmt.Errorf("%w: it has version %d of %s, and the cluster has version %d",
			errOutdatedCatalog, uploaded.Version, newest.Time.UTC().Format(time.RFC3339), expected.Version)
	}
	return err
}

func (u *catalogUploader) uploadCatalog(ctx context.Context, target *bucket.Bucket, state *catalog.State) error {
	former := u.stored
	if former == nil {
		newest, err := target.FindNewestCatalog(ctx)
		if err == nil {
			former, err = target.ReadCatalog(ctx, newest)
		}
		if err != nil && !objectsource.IsLoss(err) {
			return err
		}
	}
	if former != nil {
		if err := putMissingDeletions(ctx, target, former, state); err != nil {
			return err
		}
	}
	if err := target.PutCatalog(ctx, state, u.captureTime); err != nil {
		return err
	}
	u.mustUploadCatalog.Store(false)
	u.stored, u.awaited, u.listTime, u.readTime = state, nil, time.Now(), time.Now()
	return nil
}

// putMissingDeletions uploads a deletion object for each log of former that state has deleted without one. It precedes the upload of
// state, so that any node can repeat it from the newest catalog object.
func putMissingDeletions(ctx context.Context, target *bucket.Bucket, former, state *catalog.State) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bucket.Concurrency)
	for id := range state.ListChangedLogs(former) {
		// A log closes only after the upload of its deletion object.
		log := former.Log(id)
		if log == nil || log.Closing || log.Deleting || !state.IsLogDeleted(id) || catalog.IsInternalLog(log.Name) {
			continue
		} else if state.HistoryID() != former.HistoryID() && state.FindLastDeletedLog(log.Name) != id {
			continue // A recovery of the catalog may have lost the log instead.
		}
		group.Go(func() error {
			deletions, err := target.ListDeletions(ctx, log.Name)
			if err != nil || slices.ContainsFunc(deletions, func(deletion bucket.Deletion) bool { return deletion.Log == id }) {
				return err
			}
			return target.PutDeletion(ctx, former.Position(), log)
		})
	}
	return group.Wait()
}

// VerifyStore fails unless the node's URL reaches the cluster's store, and that gets an intact catalog object within timeout that is as
// good as expected, or later. The node replaces a damaged one.
func (s *Service) VerifyStore(ctx context.Context, expected *catalog.State, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		target, err := s.waitForBucket(ctx)
		if err == nil {
			err = s.checkIdentity(ctx)
		}
		if err == nil {
			err = checkCatalog(ctx, target, expected, true)
			if objectsource.IsLoss(err) {
				s.mustUploadCatalog.Store(true)
			}
		}
		if err == nil || time.Now().After(deadline) || !timer.Wait(ctx, pollInterval) {
			return err
		}
	}
}
