package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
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
	TargetClusterID string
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
	Logs           []LogPlan
	DamagedObjects []string
	// OtherDeletedLogs has the deleted logs of the name that PlanUndelete has not selected, newest first.
	OtherDeletedLogs []ids.LogID

	request Request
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
	index, err := p.Source.LoadIndex(ctx, func(log ids.LogID) bool { return selected[log] }, !readsFrames)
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
	p.DamagedObjects = append(p.DamagedObjects, index.DamagedObjects...)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(p.request.ReadConcurrency, bucket.RestoreConcurrency))
	for position := range p.Logs {
		log := &p.Logs[position]
		group.Go(func() error {
			state, err := p.planLog(ctx, index, log)
			if state != nil && p.request.ReadConcurrency > 0 {
				err = state.verify(ctx)
			}
			if err != nil && !isLoss(err) {
				return fmt.Errorf("log %q: %w", log.Log.Name, err)
			}
			log.Err = err
			return nil
		})
	}
	return group.Wait()
}

// removeAbsentLogs removes the logs that did not exist at the requested time. Of two with one name, the later one counts if it
// has a state then.
func (p *Plan) removeAbsentLogs() {
	owners := map[string]ids.LogID{}
	for _, log := range p.Logs {
		_, isTaken := owners[log.Log.Name]
		if !p.laterLogs[log.Log.ID] || log.Origin != nil || (log.Err != nil && !isTaken) {
			owners[log.Log.Name] = log.Log.ID
		}
	}
	p.Logs = slices.DeleteFunc(p.Logs, func(log LogPlan) bool { return owners[log.Log.Name] != log.Log.ID })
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
		plan := &Plan{Source: bucket.New(objects, options, id), request: request, laterLogs: map[ids.LogID]bool{}}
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
		if len(plan.Logs) > 0 || (request.ClusterID != "" && request.Log == "" && plan.Latest != nil) {
			plans = append(plans, plan)
			descriptions = append(descriptions,
				fmt.Sprintf("%s (%d logs, catalog of %s)", id, len(plan.Latest.Logs()), changeTime.UTC().Format(time.RFC3339)))
		}
	}
	switch {
	case len(plans) == 1:
		return plans[0], nil
	case len(plans) > 1:
		return nil, fmt.Errorf("%w: %s has the backups of several clusters; select one with --cluster-id: %s",
			catalog.ErrPrecondition, request.StoreURL, strings.Join(descriptions, ", "))
	case request.Log != "":
		return nil, fmt.Errorf("%w: no backup in %s has %q at that time; a deleted log needs 'weir log undelete' or --to-time, and the clusters there are %v",
			catalog.ErrLogNotFound, request.StoreURL, request.Log, clusterIDs)
	}
	return nil, fmt.Errorf("%w: %s has no matching backup with logs; the clusters there are %v", catalog.ErrPrecondition, request.StoreURL, clusterIDs)
}

// selectLogs sets Latest and Logs, unless the source has no catalog. It returns the time of Latest.
func (p *Plan) selectLogs(ctx context.Context) (changeTime time.Time, err error) {
	// The marker has nothing that a restore needs, but another format in it is a refusal.
	if err := p.Source.CheckMarker(ctx); isLoss(err) && !errors.Is(err, envelope.ErrFormat) {
		p.DamagedObjects = append(p.DamagedObjects, err.Error())
	} else if err != nil {
		return changeTime, err
	}
	objects, err := p.Source.ListCatalogs(ctx)
	if err != nil || len(objects) == 0 {
		return changeTime, err
	}
	p.Latest, err = p.Source.ReadCatalog(ctx, objects[0])
	if err != nil {
		return changeTime, err
	}
	current := slices.IndexFunc(objects, func(object bucket.Object) bool {
		return p.request.ToTime.IsZero() || !object.Time.After(p.request.ToTime)
	})
	if current < 0 {
		current = len(objects)
	} else {
		p.catalogTime = objects[current].Time
	}
	// A log takes appends a few seconds before a catalog object has it, so the next object counts too.
	isListed := map[ids.LogID]bool{}
	for _, index := range []int{current, current - 1} {
		if index < 0 || index == len(objects) {
			continue
		}
		state := p.Latest
		if index > 0 {
			state, err = p.Source.ReadCatalog(ctx, objects[index])
			if err != nil {
				return changeTime, err
			}
		}
		for _, log := range state.Logs() {
			// The records of a restored log are older than the log, so they do not show that it has existed.
			isCandidate := index == current || (!isListed[log.ID] && !isRestoredAfter(log, p.request.ToTime))
			if isCandidate && !log.Deleting && (p.request.Log == "" || log.Name == p.request.Log) {
				isListed[log.ID], p.laterLogs[log.ID] = true, index != current
				p.addLog(log)
			}
		}
	}
	return objects[0].Time, nil
}

// isRestoredAfter relies on a restore being a recovery without a survivor.
func isRestoredAfter(log *catalog.Log, toTime time.Time) bool {
	return slices.ContainsFunc(log.Recoveries, func(r catalog.Recovery) bool { return r.Survivor == 0 && r.Time().After(toTime) })
}

func (p *Plan) addLog(log *catalog.Log) {
	source := catalog.RestoreSource{Log: log}
	if latest := p.Latest.Log(log.ID); latest != nil {
		source.MaxOffset = latest.MinOffset()
	}
	p.Logs = append(p.Logs, LogPlan{RestoreSource: source})
}
