package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
)

const defaultPageSize = 10_000

// DeleteLog removes a log and its data; see cluster.Cluster.DeleteLogs.
func (s *Service) DeleteLog(ctx context.Context, request *weirv1.DeleteLogRequest) (*weirv1.DeleteLogResponse, error) {
	return &weirv1.DeleteLogResponse{}, cluster.ConvertError(s.deleteLog(ctx, request))
}

func (s *Service) deleteLog(ctx context.Context, request *weirv1.DeleteLogRequest) error {
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		return err
	}
	if err := security.CheckRevocation(ctx, state); err != nil {
		return err
	}
	log, err := state.FindLog(request.Name)
	if err != nil {
		return err
	}
	if request.Force {
		if err := s.checkArchiveSpace(ctx, state, log); err != nil {
			return err
		}
	}
	id := cmp.Or(ids.LogID(request.LogId), log.ID)
	state, hasBegun, err := s.cluster.DeleteLogs(ctx, func(state *catalog.State) ([]*catalog.Log, error) {
		current := state.LogByName(request.Name)
		if current == nil || current.ID != id {
			return nil, fmt.Errorf("%w: %q with log_id=%d", catalog.ErrLogNotFound, request.Name, id)
		}
		if request.KafkaTopic != "" {
			return selectDeletedPartitions(ctx, state, request.KafkaTopic, current)
		}
		return []*catalog.Log{current}, state.CheckPartitionDeletion(current)
	}, s.planDeletionUpload(ctx, request), request.Force)
	if err == nil {
		s.waitForPropagation(ctx, state)
	} else if hasBegun && request.KafkaTopic != "" {
		return reportIncompleteChange(err)
	}
	return err
}

// updateLog applies change to a copy of the named log and commits it.
func (s *Service) updateLog(ctx context.Context, name string, change func(*catalog.State, *catalog.Log) error) error {
	return s.updateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		log, err := state.FindLog(name)
		if err != nil {
			return catalog.Delta{}, err
		}
		if log.Deleting || log.Closing {
			return catalog.Delta{}, fmt.Errorf("%w: log %q is being deleted", catalog.ErrPrecondition, name)
		}
		changed := *log
		err = change(state, &changed)
		return catalog.Delta{PutLogs: []catalog.Log{changed}}, err
	})
}

// UpdateLog changes a log's settings. The controller then adds or removes replicas.
func (s *Service) UpdateLog(ctx context.Context, request *weirv1.UpdateLogRequest) (*weirv1.UpdateLogResponse, error) {
	if request.KafkaTopic != "" {
		return &weirv1.UpdateLogResponse{}, cluster.ConvertError(s.updateTopic(ctx, request))
	}
	var id ids.LogID
	err := s.updateLog(ctx, request.Name, func(state *catalog.State, log *catalog.Log) (err error) {
		id = log.ID
		if request.ReplicaCount != nil {
			addedCount := int(*request.ReplicaCount) - log.ReplicaCount
			log.ReplicaCount = int(*request.ReplicaCount)
			if err := catalog.ValidateReplicaCount(log.ReplicaCount); err != nil {
				return err
			}
			if nodeCount := state.CountStayingNodes(); log.ReplicaCount > nodeCount {
				return fmt.Errorf("%w: %w: %d replicas requested, %d nodes available",
					catalog.ErrPrecondition, placement.ErrTooFewNodes, log.ReplicaCount, nodeCount)
			}
			if err := state.CheckTotalCapacity(addedCount, 0); addedCount > 0 && err != nil {
				return err
			}
		}
		if request.KafkaConsumersStopped {
			log.MarkKafkaConsumersStopped()
		}
		err = changeSettings(state, log, request)
		if err != nil || request.Confirm {
			return err
		}
		return s.checkLosslessUpdate(ctx, state, state.Log(log.ID), log)
	})
	if err == nil && namesSettings(request) {
		err = s.cluster.ConfirmSettings(ctx, id)
	}
	return &weirv1.UpdateLogResponse{}, cluster.ConvertError(err)
}

// ListLogs returns one page of logs in name order.
func (s *Service) ListLogs(ctx context.Context, request *weirv1.ListLogsRequest) (*weirv1.ListLogsResponse, error) {
	state, err := s.readConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	pageSize := int(min(cmp.Or(request.PageSize, defaultPageSize), defaultPageSize))
	logs := state.ListLogsByName(request.Prefix, request.PageToken, pageSize+1)
	response := &weirv1.ListLogsResponse{}
	if len(logs) > pageSize {
		logs = logs[:pageSize]
		response.NextPageToken = logs[pageSize-1].Name
	}
	// Only its replicas know an inherited limit of a log.
	surveyedLogs := slices.DeleteFunc(slices.Clone(logs), func(log *catalog.Log) bool {
		return !request.IncludeSizes && state.GetInheritedLimits(log) == 0
	})
	var surveyed *survey
	if len(surveyedLogs) > 0 {
		surveyed = s.surveyLogs(ctx, state, surveyedLogs)
	}
	for _, log := range logs {
		entry := &weirv1.Log{
			Name: log.Name, Id: uint64(log.ID), ReplicaCount: uint32(log.ReplicaCount),
			Settings: cluster.ConvertSettings(log.Settings),
		}
		for _, voter := range log.Voters {
			entry.Nodes = append(entry.Nodes, state.NodeName(voter.Node()))
		}
		if surveyed != nil {
			view := surveyed.viewLog(log)
			entry.Settings = describeSettings(log.Settings, state.GetInheritedLimits(log), cmp.Or(view.leader, view.newest).GetLimits())
			if request.IncludeSizes && view.newest != nil {
				entry.SizeBytes = new(computeLogSize(view.newest))
			}
		}
		response.Logs = append(response.Logs, entry)
	}
	return response, nil
}

// computeLogSize returns the size of the records that the log of replica retains, or 0 for nil.
func computeLogSize(replica *weirv1.ReplicaStatus) uint64 {
	if replica.GetRetainedBytes() > 0 || replica.GetFirstOffset() == replica.GetNextOffset() {
		return replica.GetRetainedBytes()
	}
	// A node of v0.3.0 reports only what it stores.
	return replica.GetStoredBytes() + replica.GetCommittedBytes() - min(replica.GetAppliedBytes(), replica.GetCommittedBytes())
}

// readCatalogEntry is resolveLog for a caller that accepts an outdated entry.
func (s *Service) readCatalogEntry(ctx context.Context, name string) (*catalog.State, *catalog.Log, error) {
	local, log, err := s.resolveLog(ctx, name)
	return local.state, log, err
}

// findLog is State.FindLog that also accepts the name of the catalog's own log.
func findLog(state *catalog.State, name string) (*catalog.Log, error) {
	if name == catalog.CatalogLogName {
		return state.Log(ids.CatalogLog), nil
	}
	log, err := state.FindLog(name)
	return log, cluster.ConvertError(err)
}

// DescribeLog asks each replica of a log for its state.
func (s *Service) DescribeLog(
	ctx context.Context, request *weirv1.DescribeLogRequest,
) (*weirv1.DescribeLogResponse, error) {
	local, log, err := s.resolveLog(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	surveyed := s.surveyLogs(ctx, local.state, []*catalog.Log{log})
	s.addRelayedStatuses(ctx, surveyed)
	s.confirmFollowers(ctx, surveyed, []*catalog.Log{log})
	view := surveyed.viewLog(log)
	response := &weirv1.DescribeLogResponse{
		Name: log.Name, Id: uint64(log.ID), ReplicaCount: uint32(log.ReplicaCount),
		Settings: describeSettings(log.Settings, local.state.GetInheritedLimits(log), cmp.Or(view.leader, view.newest).GetLimits()),
		Leader:   view.leader.GetNode(), NextOffset: view.newest.GetNextOffset(), FirstOffset: view.newest.GetFirstOffset(),
		Replicas: view.replicas, Problem: view.describeProblem(), RecoveryOffsets: log.ListRecoveryOffsets(),
		UploadedOffset: view.newest.GetUploadedOffset(), HasSpare: view.hasSpare(), MinHistoryCopies: view.countHistoryCopies(),
		SizeBytes: computeLogSize(view.newest),
	}
	if !local.isConfirmed {
		response.CatalogUnconfirmed = true
		response.Problem = strings.TrimPrefix(response.Problem+"; "+unconfirmedCatalogReason, "; ")
	}
	return response, nil
}
