package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

// Request selects a state of a backup.
type Request struct {
	StoreURL string
	// ClusterID may be empty if only one cluster in the store has the requested logs.
	ClusterID string
	// TargetClusterID is that of the running cluster, whose own backup is not chosen for a restore of all logs.
	// TargetStoreURL and ClusterVersion are its own store and its version.
	TargetClusterID, TargetStoreURL string
	ClusterVersion                  ids.ClusterVersion
	// Log is empty for all logs.
	Log string
	// ToTime is zero for the latest state.
	ToTime time.Time
	// ReadConcurrency, unless it is 0, is the number of logs at a time whose frames are all read and verified.
	ReadConcurrency int
	// OpenBucket reaches the sources of the logs that were themselves restored.
	OpenBucket OpenBucket
}

// Plan is what a restore would create.
type Plan struct {
	Source *bucket.Bucket
	// Latest is the newest catalog of the source, whatever the requested time. It has the revocations of tokens.
	Latest *catalog.State
	// Logs is ordered by ID.
	Logs []LogPlan
	// MarkerErr describes a lost or damaged marker, and DamagedTails each tail object whose logs are unknown.
	MarkerErr    error
	DamagedTails []string
	// UnlistedLogs has the logs that have uploaded records, but are newer than Latest. Only a plan for all logs has any.
	UnlistedLogs map[ids.LogID]bool
	// OtherDeletedLogs has the deleted logs of the name that PlanUndelete has not selected, newest first.
	OtherDeletedLogs []ids.LogID

	request Request
	// clusterIDs has the clusters in the requested store.
	clusterIDs []string
	// catalogTime is that of the last upload of the catalog of the requested time, or zero.
	catalogTime time.Time
	// sources has the origins of Logs.
	sources *Sources
	// laterLogs were created around the requested time, and count only if they have records before it.
	laterLogs map[ids.LogID]bool
}

// MakePlan reads the catalog and the checkpoints that request selects.
func MakePlan(ctx context.Context, objects objectstore.Store, options envelope.Options, request Request) (*Plan, error) {
	plan, err := selectSource(ctx, objects, options, request)
	if err != nil {
		return nil, err
	}
	if err := plan.planLogs(ctx); err != nil {
		return nil, err
	}
	plan.removeAbsentLogs()
	if len(plan.Logs) == 0 && request.Log != "" {
		return nil, fmt.Errorf("%w: the backup of cluster %s has no record of %q at that time", catalog.ErrLogNotFound, plan.Source.ClusterID(), request.Log)
	}
	return plan, nil
}

// planLogs fills each of p.Logs.
func (p *Plan) planLogs(ctx context.Context) error {
	selected := map[ids.LogID]bool{}
	for _, log := range p.Logs {
		selected[log.Log.ID] = true
	}
	readsFrames := p.request.ReadConcurrency > 0 || !p.request.ToTime.IsZero()
	p.UnlistedLogs = map[ids.LogID]bool{}
	index, err := p.Source.LoadIndex(ctx, func(log ids.LogID) bool {
		if log >= p.Latest.NextLogID && p.request.Log == "" {
			p.UnlistedLogs[log] = true
		}
		return selected[log]
	}, !readsFrames)
	if err != nil {
		return err
	}
	return p.planLogsIn(ctx, index)
}

func (p *Plan) planLogsIn(ctx context.Context, index *bucket.Index) error {
	var origins []*catalog.Origin
	for _, log := range p.Logs {
		origins = append(origins, log.Log.Origin)
	}
	p.sources = NewSources(p.request.OpenBucket, origins)
	p.DamagedTails = index.DamagedObjects
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(p.request.ReadConcurrency, bucket.RestoreConcurrency))
	for position := range p.Logs {
		log := &p.Logs[position]
		group.Go(func() error {
			state, err := p.planLog(ctx, index, log)
			if state != nil && p.request.ReadConcurrency > 0 {
				err = state.verify(ctx)
			}
			if err != nil && !objectsource.IsLoss(err) {
				return fmt.Errorf("log %q: %w", log.Log.Name, err)
			}
			if err == nil && state != nil && state.Sequencer.NeedsClusterVersion5() && p.request.ClusterVersion < ids.ClusterVersion5 {
				err = errNeedsVersion5
			}
			if err == nil {
				log.Origin, err = p.convertOrigin(log.Origin)
			}
			log.Err = err
			return nil
		})
	}
	return group.Wait()
}

// selectSource never guesses between clusters, because the one that has uploaded last may be a rehearsal.
func selectSource(ctx context.Context, objects objectstore.Store, options envelope.Options, request Request) (*Plan, error) {
	clusterIDs, err := bucket.ListClusters(ctx, objects)
	if err != nil {
		return nil, err
	}
	candidateIDs := clusterIDs
	if request.ClusterID != "" {
		candidateIDs = []string{request.ClusterID} // Its marker may be lost.
	}
	var plans []*Plan
	var descriptions []string
	for _, id := range candidateIDs {
		if request.ClusterID == "" && request.Log == "" && id == request.TargetClusterID {
			continue
		}
		plan := &Plan{Source: bucket.New(objects, options, id), request: request, clusterIDs: clusterIDs, laterLogs: map[ids.LogID]bool{}}
		changeTime, err := plan.selectLogs(ctx)
		if errors.Is(err, envelope.ErrWrongKey) || errors.Is(err, envelope.ErrPlaintext) {
			// A cluster that was started with a wrong key, for a restore that has failed, must not hide the source.
			if hasRanges, listErr := plan.Source.HasRanges(ctx); listErr == nil && !hasRanges {
				continue
			}
		}
		if err != nil {
			return nil, fmt.Errorf("read the backup of cluster %s, one of %v: %w", id, clusterIDs, err)
		}
		var remark string
		if len(plan.Logs) > 0 || (request.ClusterID != "" && request.Log == "" && plan.Latest != nil) {
			plans = append(plans, plan)
		} else {
			remark, err = plan.describeOtherCandidate(ctx)
			if err != nil {
				return nil, err
			} else if remark == "" {
				continue
			}
		}
		descriptions = append(descriptions,
			fmt.Sprintf("%s (%d logs, catalog of %s%s)", id, len(plan.Latest.Logs()), changeTime.UTC().Format(time.RFC3339), remark))
	}
	switch {
	case len(plans) == 1 && len(descriptions) == 1:
		return plans[0], nil
	case len(plans) > 0:
		return nil, fmt.Errorf("%w: %s has the backups of several clusters; select one with --cluster-id: %s",
			catalog.ErrPrecondition, request.StoreURL, strings.Join(descriptions, ", "))
	case request.Log != "":
		return nil, fmt.Errorf("%w: no backup in %s has %q at that time; a deleted log needs 'weir log undelete' or --to-time, and the clusters there are %v",
			catalog.ErrLogNotFound, request.StoreURL, request.Log, clusterIDs)
	}
	return nil, fmt.Errorf("%w: %s has no matching backup with logs; the clusters there are %v", catalog.ErrPrecondition, request.StoreURL, clusterIDs)
}
