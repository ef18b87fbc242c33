package admin

import (
	"cmp"
	"context"
	"fmt"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
)

// UndeleteLog restores a deleted log from the cluster's own backup.
func (s *Service) UndeleteLog(ctx context.Context, request *weirv1.UndeleteLogRequest) (*weirv1.UndeleteLogResponse, error) {
	state, err := s.cluster.SyncCatalog(ctx)
	if err == nil {
		err = cmp.Or(catalog.ValidateLogName("log", request.Name), state.CheckNewLogName("log", cmp.Or(request.NewName, request.Name)))
	}
	if err == nil && state.ObjectStore == "" {
		err = fmt.Errorf("%w: the cluster has no backup, so it keeps no deleted log", catalog.ErrPrecondition)
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	if log := state.LogByName(request.Name); log != nil && (log.Closing || log.Deleting) {
		return nil, cluster.ConvertError(fmt.Errorf("%w: log %q is being deleted; repeat the command after that", catalog.ErrPrecondition, log.Name))
	}
	plan, err := s.Backup.PlanUndelete(ctx, state, request.Name, ids.LogID(request.LogId))
	if err == nil {
		err = plan.Logs[0].Err
	}
	if err != nil {
		return nil, convertStoreError(err)
	}
	r := s.newRestoration(&weirv1.RestoreRequest{Log: request.Name, NewName: request.NewName, Confirm: true}, plan)
	if err := r.run(ctx); err != nil {
		return nil, cluster.ConvertError(err)
	}
	return describeUndelete(plan, r.response), nil
}

func describeUndelete(plan *restore.Plan, restored *weirv1.RestoreResponse) *weirv1.UndeleteLogResponse {
	log := &plan.Logs[0]
	response := &weirv1.UndeleteLogResponse{Log: restored.Logs[0], DeletedLogId: uint64(log.Log.ID), Whole: log.IsWhole, Warnings: restored.Warnings}
	if !log.IsWhole {
		response.Warnings = append(response.Warnings, "the backup lacks the log's last state, so its last records may be missing")
	}
	for _, id := range plan.OtherDeletedLogs {
		response.OtherDeletedLogIds = append(response.OtherDeletedLogIds, uint64(id))
	}
	return response
}

// planDeletionUpload returns how a deletion treats the backup. It runs before anything changes.
func (s *Service) planDeletionUpload(ctx context.Context, request *weirv1.DeleteLogRequest) cluster.PrepareDeletion {
	// A new cluster records its store within a second.
	var storeErr error
	if state := s.cluster.Catalog(); state.ObjectStore == "" && s.Backup != nil && s.Backup.URL() != "" && state.ClusterVersion() >= ids.ClusterVersion4 {
		storeErr = s.Backup.WaitForStore(ctx)
	}
	hasEndedBackup := s.Backup != nil && s.hasEndedBackup(ctx, s.cluster.Catalog())
	return func(ctx context.Context, state *catalog.State, logs []*catalog.Log) (needsUpload bool, _ error) {
		if (state.ObjectStore == "" && storeErr == nil) || hasEndedBackup || catalog.IsInternalLog(request.Name) {
			return false, nil
		}
		err := storeErr
		if err == nil {
			err = s.Backup.PutDeletions(ctx, state, logs)
		}
		if request.Force || request.SkipUpload {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("%w: log %q was not deleted, because it could not be undeleted: %s; "+
				"repeat the deletion later, or with --skip-upload", catalog.ErrPrecondition, request.Name, err.Error())
		}
		return true, nil
	}
}
