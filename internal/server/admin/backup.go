package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	backupPollInterval = 500 * time.Millisecond
	// uploadTimeout is how long VerifyBackup waits for the records that were committed when it began.
	uploadTimeout     = 30 * time.Second
	maxListedFailures = 1000
)

// VerifyBackup checks that the objects alone restore each log with the records that were committed when the call began.
func (s *Service) VerifyBackup(ctx context.Context, _ *weirv1.VerifyBackupRequest) (*weirv1.VerifyBackupResponse, error) {
	state, err := s.syncBackupCatalog(ctx)
	if err != nil {
		return nil, err
	}
	expectedEnds := s.waitForUploads(ctx, state)
	request := restore.Request{StoreURL: s.Backup.URL(), ClusterID: state.ClusterID}
	s.waitForCopies(ctx, state)
	storeErr := s.Backup.VerifyStore(ctx, state, uploadTimeout)
	plan, err := s.Backup.PlanRestore(ctx, request, true)
	if err != nil {
		return nil, convertStoreError(errors.Join(err, storeErr))
	}
	response := &weirv1.VerifyBackupResponse{}
	addFailure := func(failure *weirv1.BackupLog) {
		response.FailureCount++
		if len(response.Failures) < maxListedFailures {
			response.Failures = append(response.Failures, failure)
		}
	}
	if err := errors.Join(storeErr, plan.MarkerErr); err != nil {
		addFailure(&weirv1.BackupLog{Error: err.Error()})
	}
	plans := map[ids.LogID]*restore.LogPlan{}
	for index := range plan.Logs {
		plans[plan.Logs[index].Log.ID] = &plan.Logs[index]
	}
	var failedLogs []ids.LogID
	for _, log := range state.Logs() {
		if s.cluster.Catalog().IsLogDeleted(log.ID) {
			continue
		}
		response.CheckedCount++
		if logPlan := plans[log.ID]; logPlan == nil {
			addFailure(&weirv1.BackupLog{Name: log.Name, Error: "the catalog in the backup lacks the log"})
		} else if err := checkLogPlan(log, logPlan, expectedEnds[log.ID]); err != nil {
			addFailure(convertLogPlan(log.Name, logPlan, err))
			failedLogs = append(failedLogs, log.ID)
		} else {
			response.CheckedBytes += logPlan.SizeBytes
		}
	}
	// A damaged tail object stays in the store after its logs have replaced it, so it only explains their failures.
	if len(failedLogs) > 0 {
		for _, description := range plan.DamagedTails {
			addFailure(&weirv1.BackupLog{Error: description})
		}
		s.Backup.RequestRepair(ctx, failedLogs)
	}
	return response, nil
}

// syncBackupCatalog returns the present catalog. It fails unless the cluster has a backup, and the node a store.
func (s *Service) syncBackupCatalog(ctx context.Context) (*catalog.State, error) {
	state, err := s.cluster.SyncCatalog(ctx)
	if err == nil && (state.ObjectStore == "" || s.Backup.URL() == "") {
		err = fmt.Errorf("%w: node %s has no backup; 'weir backup status' shows the cause", catalog.ErrPrecondition, s.cluster.Name())
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	return state, nil
}

// expectedEnd is what the leader of a log has reported to a verification.
type expectedEnd struct {
	// offset is the log's end at the first report. isUploaded means that its upload has reached that.
	offset     uint64
	isUploaded bool
	// checkpointIndex is that of the last upload.
	checkpointIndex uint64
}

// checkLogPlan fails unless plan restores log up to expected, which is nil if the log has had no leader.
func checkLogPlan(log *catalog.Log, plan *restore.LogPlan, expected *expectedEnd) error {
	switch {
	case plan.Err != nil:
		return plan.Err
	case len(plan.Warnings) > 0:
		return fmt.Errorf("its restore %w", plan.Warnings[0])
	case plan.DependsOnOrigin():
		return fmt.Errorf("its history is still being copied from the backup of cluster %s", log.Origin.ClusterID)
	case expected == nil:
		return errors.New("the log has no leader that knows its end")
	case plan.NextOffset < expected.offset:
		return fmt.Errorf("the backup ends at offset %d, the log at %d", plan.NextOffset, expected.offset)
	case !expected.isUploaded && len(log.Recoveries) > 0:
		// The offsets in the backup may be those of a history that a forced recovery has replaced.
		return fmt.Errorf("the upload after the last forced recovery has not reached offset %d", expected.offset)
	case plan.CheckpointIndex < expected.checkpointIndex:
		return fmt.Errorf("the backup lacks the checkpoint of index %d, which has the log's cursors", expected.checkpointIndex)
	}
	return nil
}

// waitForCopies waits up to uploadTimeout until no log reads from the source of its restore.
func (s *Service) waitForCopies(ctx context.Context, state *catalog.State) {
	isCopying := func(node *weirv1.NodeBackupStatus) bool { return node.DependentLogCount > 0 }
	for deadline := time.Now().Add(uploadTimeout); slices.ContainsFunc(s.collectBackupStatuses(ctx, state), isCopying); {
		if time.Now().After(deadline) || !timer.Wait(ctx, backupPollInterval) {
			return
		}
	}
}

// waitForUploads returns the first end that the leader of each log reports, once that is uploaded or after uploadTimeout.
func (s *Service) waitForUploads(ctx context.Context, state *catalog.State) map[ids.LogID]*expectedEnd {
	ends := map[ids.LogID]*expectedEnd{}
	pending := slices.Clone(state.Logs())
	for deadline := time.Now().Add(uploadTimeout); ; {
		surveyed := s.surveyLogs(ctx, state, pending)
		pending = slices.DeleteFunc(pending, func(log *catalog.Log) bool {
			view := surveyed.viewLog(log)
			if isDeleted := s.cluster.Catalog().IsLogDeleted(log.ID); isDeleted || view.leader == nil {
				return isDeleted
			} else if ends[log.ID] == nil {
				ends[log.ID] = &expectedEnd{offset: view.newest.NextOffset}
			}
			end := ends[log.ID]
			end.isUploaded, end.checkpointIndex = view.leader.UploadedOffset >= end.offset, view.leader.UploadedIndex
			return end.isUploaded
		})
		if len(pending) == 0 || time.Now().After(deadline) || !timer.Wait(ctx, backupPollInterval) {
			return ends
		}
	}
}

func convertLogPlan(name string, plan *restore.LogPlan, err error) *weirv1.BackupLog {
	converted := &weirv1.BackupLog{Name: name, FirstOffset: plan.FirstOffset, NextOffset: plan.NextOffset}
	if err != nil {
		converted.Error = err.Error()
	}
	return converted
}

// convertStoreError makes no failure of the store look like one of the node, after which a client would try another.
func convertStoreError(err error) error {
	switch {
	case errors.Is(err, objectstore.ErrInvalidArgument):
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "%v", err)
	case !errors.Is(err, catalog.ErrPrecondition) && !errors.Is(err, catalog.ErrLogNotFound):
		err = fmt.Errorf("%w: %w", catalog.ErrPrecondition, err)
	}
	return cluster.ConvertError(err)
}
