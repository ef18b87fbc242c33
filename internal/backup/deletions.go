package backup

// This file uploads the end of a log before its replicas are deleted. See journal/undelete.md.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// closingConcurrency is the number of closed logs that a node uploads at a time. They share the memory of one object.
	closingConcurrency = 4
	// closingPollInterval is how often a node looks at its replicas of closing logs.
	closingPollInterval = 50 * time.Millisecond
	// deletionObjectTimeout bounds the wait of a deletion for one deletion object.
	deletionObjectTimeout = 5 * time.Second
)

// IsDisabled reports whether the node runs with --object-store=none.
func (s *Service) IsDisabled() bool { return s.stores.IsDisabled }

// waitForBucket waits until the node's check of its store has passed, which takes a moment after a start.
func (s *Service) waitForBucket(ctx context.Context) (*bucket.Bucket, error) {
	ctx, cancel := context.WithTimeout(ctx, deletionObjectTimeout)
	defer cancel()
	for s.stores.URL != "" {
		if target := s.bucket.Load(); target != nil {
			return target, nil
		} else if s.failures.describeFirst(jobCheck, jobCheck) != "" || !timer.Wait(ctx, closingPollInterval) {
			break
		}
	}
	return nil, fmt.Errorf("node %s has no usable object store: %s", s.member.Name(),
		cmp.Or(s.failures.describeFirst(jobCheck, jobCheck), "it runs without one, or the store does not answer"))
}

// WaitForStore returns nil once the node uploads. It waits for a few seconds at most.
func (s *Service) WaitForStore(ctx context.Context) error {
	_, err := s.waitForBucket(ctx)
	return err
}

// PutDeletions uploads a deletion object for each of logs, which are entries of state.
func (s *Service) PutDeletions(ctx context.Context, state *catalog.State, logs []*catalog.Log) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bucket.Concurrency)
	for _, log := range logs {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, deletionObjectTimeout)
			defer cancel()
			target, err := s.waitForBucket(ctx)
			if err != nil {
				return err
			}
			// A call to a hung mount does not return.
			result := make(chan error, 1)
			go func() { result <- target.PutDeletion(ctx, state.Position(), log) }()
			select {
			case err := <-result:
				return err
			case <-ctx.Done():
				return fmt.Errorf("upload the deletion object of log %q: %w", log.Name, ctx.Err())
			}
		})
	}
	return group.Wait()
}

// PlanUndelete reads the state of the last deleted log called name. logID, unless it is 0, selects an earlier one.
func (s *Service) PlanUndelete(ctx context.Context, state *catalog.State, name string, logID ids.LogID) (*restore.Plan, error) {
	target, err := s.waitForBucket(ctx)
	if err != nil {
		return nil, err
	}
	return restore.PlanUndelete(ctx, target, state, s.completeRequest(restore.Request{StoreURL: s.stores.URL, Log: name}), logID)
}

// finishClosingLogs marks each closing log that the node leads as deleted, once its segment objects and key objects are complete.
func (s *Service) finishClosingLogs(ctx context.Context) {
	var state *catalog.State
	var closing []ids.LogID
	for delay := time.Duration(0); timer.Wait(ctx, delay); {
		changed := s.member.CatalogChanged()
		former := state
		state = s.member.Catalog()
		closing = updateLocalLogs(closing, former, state, s.member.NodeID(), func(log *catalog.Log) bool { return log.Closing })
		delay = closingPollInterval
		if len(closing) == 0 {
			s.failures.recordResult(ctx, jobDeletion, nil)
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else if local := s.member.Node(); local != nil {
			err := s.uploadClosedLogs(ctx, local, closing)
			s.failures.recordResult(ctx, jobDeletion, err)
			if err != nil {
				delay = pollInterval
			}
		}
	}
}

func (s *Service) uploadClosedLogs(ctx context.Context, local *node.Node, logs []ids.LogID) error {
	planned := s.member.Catalog()
	isUploaded := make([]bool, len(logs))
	var group errgroup.Group
	group.SetLimit(closingConcurrency)
	for index, log := range logs {
		if local.Leader(log) == s.member.NodeID() {
			group.Go(func() (err error) {
				isUploaded[index], err = s.uploadClosedLog(ctx, local, log)
				return wrapReadError(log, err)
			})
		}
	}
	uploadErr := group.Wait()
	if !slices.Contains(isUploaded, true) {
		return uploadErr
	}
	ctx, cancel := context.WithTimeout(ctx, tailInterval)
	defer cancel()
	_, err := s.member.UpdateCatalog(ctx, func(state *catalog.State) (delta catalog.Delta, _ error) {
		for index, id := range logs {
			log := state.Log(id)
			// A forced recovery begins another history, and one of the catalog opens the log until it is closed again.
			isSame := state.HistoryID() == planned.HistoryID() && state.CountRecoveries(id) == planned.CountRecoveries(id)
			if isUploaded[index] && isSame && log != nil && log.Closing && !log.Deleting && len(delta.PutLogs) < catalog.MaxLogsPerDelta {
				marked := *log
				marked.Deleting = true
				delta.PutLogs = append(delta.PutLogs, marked)
			}
		}
		return delta, nil
	})
	return cmp.Or(uploadErr, err)
}

// uploadClosedLog reports whether log needs no further upload.
func (s *Service) uploadClosedLog(ctx context.Context, local *node.Node, log ids.LogID) (isUploaded bool, err error) {
	var status replica.Status
	var isClosed bool
	if local.InspectReplica(ctx, log, true, func(r *replica.Replica) { status, isClosed = r.Status(), r.IsClosed() }) != nil || !isClosed {
		return false, nil
	}
	target, err := s.waitForBucket(ctx)
	if err != nil || s.needsReupload(log) {
		return false, err
	}
	saved, unapplied, err := local.CaptureUnapplied(log, status.CommitIndex)
	if err != nil || saved.Index < status.CommitIndex {
		return false, err
	}
	c, err := decodeCapture(log, saved)
	if c == nil {
		return false, err
	}
	// The keyUploader uploads them, and reports its failures.
	if (ledLog{keyUpload: status.KeyUpload, firstOffset: c.firstOffset}).lacksKeyObjects() {
		return false, nil
	}
	c.unapplied = unapplied
	copier := s.newFrameCopier(local)
	copier.objectBytes /= closingConcurrency
	isUploaded, readErr, storeErr := s.putSegments(ctx, target, copier, c, func() bool { return false })
	return isUploaded, cmp.Or(readErr, storeErr)
}
