package restore

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// PlanUndelete plans the last log called request.Log that current has deleted, or the one with logID unless that is 0. source is
// the backup of the cluster of current.
func PlanUndelete(ctx context.Context, source *bucket.Bucket, current *catalog.State, request Request, logID ids.LogID) (*Plan, error) {
	deletions, err := source.ListDeletions(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Source: source, Latest: current, request: request}
	isListed := map[ids.LogID]bool{}
	for _, deletion := range deletions {
		if isListed[deletion.Log] || !current.IsLogDeleted(deletion.Log) {
			continue
		}
		isListed[deletion.Log] = true
		if len(plan.Logs) > 0 || (logID != 0 && deletion.Log != logID) {
			plan.OtherDeletedLogs = append(plan.OtherDeletedLogs, deletion.Log)
			continue
		}
		log, err := source.ReadDeletion(ctx, deletion)
		if err != nil {
			return nil, err
		} else if log.Name == request.Log {
			plan.Logs = []LogPlan{{RestoreSource: catalog.RestoreSource{Log: log, IsDeleted: true}}}
		}
	}
	if lastID := current.FindLastDeletedLog(request.Log); logID == 0 && len(plan.Logs) > 0 && plan.Logs[0].Log.ID < lastID {
		return nil, fmt.Errorf("%w: the backup lacks the last deleted log %q, with log_id=%d. If it has any of its records, repeat the command "+
			"10 s after an outage of the object store has ended. The earlier log of that name needs --log-id %d",
			catalog.ErrPrecondition, request.Log, lastID, plan.Logs[0].Log.ID)
	} else if len(plan.Logs) == 0 && len(plan.OtherDeletedLogs) > 0 {
		return nil, fmt.Errorf("%w: the deleted logs called %q have the IDs %v, and not log_id=%d",
			catalog.ErrLogNotFound, request.Log, plan.OtherDeletedLogs, logID)
	} else if len(plan.Logs) == 0 {
		return nil, fmt.Errorf("%w: the backup has no deletion of a log %q. Undelete a topic partition by partition, from %q on. "+
			"After an outage of the object store, repeat the command 10 s later",
			catalog.ErrLogNotFound, request.Log, catalog.FormatPartitionName(request.Log, 0))
	}
	// The segment objects of a closed log are complete, which saves the read of all tail objects.
	unplanned := plan.Logs[0]
	if err := plan.planLogsIn(ctx, source.CreateEmptyIndex()); err != nil || plan.Logs[0].IsWhole {
		return plan, err
	}
	plan.Logs[0] = unplanned
	return plan, plan.planLogs(ctx)
}
