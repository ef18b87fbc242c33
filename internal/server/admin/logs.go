package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	defaultReplicaCount = 3
	defaultPageSize     = 10_000
	maxNamesPerCreate   = 100_000
	// creationTimeout is how long CreateLogs waits for the first elections.
	creationTimeout = 10 * time.Second
)

// CreateLogs creates logs, up to catalog.MaxLogsPerDelta in each catalog change, and waits for their leaders.
func (s *Service) CreateLogs(
	ctx context.Context, request *weirv1.CreateLogsRequest,
) (*weirv1.CreateLogsResponse, error) {
	if err := validateLogNames(request.Names); err != nil {
		return nil, cluster.ConvertError(err)
	}
	createdCount, err := s.createLogs(ctx, request)
	return &weirv1.CreateLogsResponse{CreatedCount: uint32(createdCount)}, cluster.ConvertError(err)
}

func (s *Service) createLogs(ctx context.Context, request *weirv1.CreateLogsRequest) (createdCount int, err error) {
	replicaCount := int(cmp.Or(request.ReplicaCount, defaultReplicaCount))
	settings, err := parseSettings(request.Settings)
	err = cmp.Or(err, catalog.ValidateReplicaCount(replicaCount))
	if err != nil {
		return 0, err
	}
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		// Finding that there is nothing to do needs no majority of the catalog.
		if request.IfAbsent && s.areLogsAvailable(ctx, request.Names) {
			err = nil
		}
		return 0, err
	}
	names, err := selectAbsentNames(state, request.Names, request.IfAbsent)
	if err != nil || len(names) == 0 {
		return 0, err
	}
	firstLog := state.NextLogID
	probe := s.cluster.StartHostProbe(ctx, len(names))
	placeOnProbedHosts := func(state *catalog.State, names []string) ([]catalog.Log, error) {
		for {
			logs, err := placeLogs(state, names, replicaCount, settings, probe.IsUsable)
			if probe.ConfirmHosts(ctx, listHosts(logs)) {
				return logs, err
			}
		}
	}
	if request.PartitionCount > 0 {
		probe.ConfirmHosts(ctx, state.NodeIDs()) // The call waits for all nodes that answer.
	}
	// A trial refuses a call that does not fit before its first change, and waits for silent nodes while other changes go on.
	if _, err := placeOnProbedHosts(state, names); err != nil {
		return 0, err
	}
	hosts := map[ids.NodeID]bool{s.cluster.NodeID(): true}
	for batch := range slices.Chunk(names, catalog.MaxLogsPerDelta) {
		var logs []catalog.Log
		state, err = s.commitChange(ctx, func(state *catalog.State) (catalog.Delta, error) {
			absent, err := selectAbsentNames(state, batch, request.IfAbsent)
			if err == nil {
				logs, err = placeOnProbedHosts(state, absent)
			}
			if err == nil {
				err = cmp.Or(assignPartitions(ctx, state, logs, request), checkSuspectMajorities(logs, probe.Suspecting))
			}
			return catalog.Delta{PutLogs: logs}, err
		})
		if err != nil {
			return createdCount, err
		}
		createdCount += len(logs)
		for _, id := range listHosts(logs) {
			hosts[id] = true
		}
	}
	// Any other node asks the catalog's leader for a name that it does not know yet. But it counts the partitions of a known
	// topic in its own copy.
	nodes := slices.DeleteFunc(state.NodeIDs(), func(id ids.NodeID) bool {
		return !probe.IsUsable(id) || (!hosts[id] && request.PartitionCount == 0)
	})
	s.cluster.WaitForNodes(ctx, nodes, state.Position(), firstLog, creationTimeout)
	return createdCount, nil
}

// listHosts returns the distinct nodes of the voters of logs.
func listHosts(logs []catalog.Log) (hosts []ids.NodeID) {
	for index := range logs {
		hosts = append(hosts, logs[index].VoterNodes()...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// checkSuspectMajorities refuses a new log with a majority on the nodes of suspecting. It would wait for an operator.
func checkSuspectMajorities(logs []catalog.Log, suspecting map[ids.NodeID]bool) error {
	for _, log := range logs {
		if !log.MayHaveQuorumWithout(suspecting) {
			return fmt.Errorf("%w: log %q was not created, because restored nodes have yet to reach the catalog's leader",
				cluster.ErrUnavailable, log.Name)
		}
	}
	return nil
}

// areLogsAvailable reports whether each of names is a log with a leader and a majority, which a deletion does not
// leave. An entry in the local catalog alone does not prove that the log still exists.
func (s *Service) areLogsAvailable(ctx context.Context, names []string) bool {
	state := s.cluster.Catalog()
	logs := make([]*catalog.Log, len(names))
	for index, name := range names {
		logs[index] = state.LogByName(name)
		if logs[index] == nil || logs[index].Deleting {
			return false
		}
	}
	surveyed := s.surveyLogs(ctx, state, logs)
	return !slices.ContainsFunc(logs, func(log *catalog.Log) bool { return !surveyed.viewLog(log).isAvailable() })
}

func validateLogNames(names []string) error {
	if len(names) == 0 || len(names) > maxNamesPerCreate {
		return fmt.Errorf("%w: %d log names, expected 1 to %d",
			catalog.ErrInvalidArgument, len(names), maxNamesPerCreate)
	}
	for _, name := range names {
		if err := catalog.ValidateName("log", name); err != nil {
			return err
		}
	}
	return nil
}

// selectAbsentNames returns the distinct names that no log has. Any other name is an error unless skipExisting.
func selectAbsentNames(state *catalog.State, names []string, skipExisting bool) ([]string, error) {
	var absent []string
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		if log := state.LogByName(name); log != nil && log.Deleting {
			return nil, fmt.Errorf("%w: log %q is being deleted", catalog.ErrPrecondition, name)
		}
		if state.LogByName(name) != nil && !skipExisting {
			return nil, fmt.Errorf("log %q %w", name, catalog.ErrAlreadyExists)
		}
		if state.LogByName(name) == nil && !seen[name] {
			if err := state.CheckNameReuse(name); err != nil {
				return nil, err
			}
			// A decoded name aliases the whole request, which the catalog must not retain.
			absent = append(absent, strings.Clone(name))
			seen[name] = true
		}
	}
	return absent, nil
}

// placeLogs prefers reachable nodes. If there are too few, a log also gets replicas on unreachable ones,
// which catch up when they return.
func placeLogs(
	state *catalog.State, names []string, replicaCount int, settings catalog.Settings, isReachable func(ids.NodeID) bool,
) ([]catalog.Log, error) {
	if err := state.RequireClusterVersion("kafka_log_append_time", ids.ClusterVersion4); err != nil && settings.UsesLogAppendTime {
		return nil, err
	}
	if err := checkLeaderZone(state, settings); err != nil {
		return nil, err
	}
	isStaying := func(id ids.NodeID) bool { return !state.Node(id).IsLeaving() }
	isPreferred := func(id ids.NodeID) bool { return state.Node(id).State == catalog.NodeActive && isReachable(id) }
	isEligible := isPreferred
	if len(slices.DeleteFunc(state.NodeIDs(), func(id ids.NodeID) bool { return !isPreferred(id) })) < replicaCount {
		isEligible = isStaying
	}
	placer := controller.BuildPlacer(state, isEligible)
	logs := make([]catalog.Log, len(names))
	var destinations []ids.NodeID
	for i, name := range names {
		nodes, err := placer.PlaceLog(replicaCount)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", catalog.ErrPrecondition, err)
		}
		if leader := slices.IndexFunc(nodes, isPreferred); leader > 0 {
			nodes[0], nodes[leader] = nodes[leader], nodes[0]
		}
		isInLeaderZone := func(id ids.NodeID) bool { return isPreferred(id) && settings.PrefersLeaderOn(state.Node(id)) }
		if leader := slices.IndexFunc(nodes, isInLeaderZone); leader > 0 {
			nodes[0], nodes[leader] = nodes[leader], nodes[0]
		}
		logs[i] = catalog.NewLog(state.NextLogID+ids.LogID(i), name, nodes)
		logs[i].Settings = applyDefaultWindow(state, settings)
		if state.ClusterVersion() >= ids.ClusterVersion4 {
			logs[i].SettingsHistoryID = state.HistoryID()
		}
		destinations = append(destinations, nodes...)
	}
	return logs, state.CheckCapacity(len(logs), destinations)
}

// checkLeaderZone refuses a zone that no node is in, which is probably misspelled.
func checkLeaderZone(state *catalog.State, settings catalog.Settings) error {
	if settings.LeaderZone == "" {
		return nil
	}
	if !slices.ContainsFunc(state.NodeIDs(), func(id ids.NodeID) bool { return settings.PrefersLeaderOn(state.Node(id)) }) {
		return fmt.Errorf("%w: leader_zone=%q is the zone of no node; 'weir node list' shows the zones",
			catalog.ErrInvalidArgument, settings.LeaderZone)
	}
	return state.RequireClusterVersion("leader_zone", ids.ClusterVersion4)
}

// applyDefaultWindow keeps the short window of v0.3.0 while a node may hold all keys in memory.
func applyDefaultWindow(state *catalog.State, settings catalog.Settings) catalog.Settings {
	if state.ClusterVersion() >= ids.ClusterVersion4 {
		settings.IdempotencyWindow = cmp.Or(settings.IdempotencyWindow, sequencer.NewLogKeyWindow)
	}
	return settings
}

func parseSettings(settings *weirv1.LogSettings) (catalog.Settings, error) {
	const maxMilliseconds = uint64(math.MaxInt64 / time.Millisecond)
	if max(settings.GetRetentionMs(), settings.GetIdempotencyWindowMs()) > maxMilliseconds ||
		settings.GetRetentionBytes() > math.MaxInt64 {
		return catalog.Settings{}, fmt.Errorf("%w: retention_ms and idempotency_window_ms must not exceed %d, nor retention_bytes %d",
			catalog.ErrInvalidArgument, maxMilliseconds, int64(math.MaxInt64))
	}
	return catalog.Settings{
		RetentionBytes:    settings.GetRetentionBytes(),
		RetentionAge:      time.Duration(settings.GetRetentionMs()) * time.Millisecond,
		IdempotencyWindow: time.Duration(settings.GetIdempotencyWindowMs()) * time.Millisecond,
		UsesLogAppendTime: settings.GetKafkaLogAppendTime(),
		// A decoded string aliases the whole request, which the catalog must not retain.
		LeaderZone: strings.Clone(strings.ToLower(settings.GetLeaderZone())),
	}, nil
}

// mergeSettings returns settings with the values that request sets.
func mergeSettings(settings catalog.Settings, request *weirv1.UpdateLogRequest) (catalog.Settings, error) {
	current := cluster.ConvertSettings(settings)
	return parseSettings(&weirv1.LogSettings{
		RetentionBytes:      *cmp.Or(request.RetentionBytes, &current.RetentionBytes),
		RetentionMs:         *cmp.Or(request.RetentionMs, &current.RetentionMs),
		IdempotencyWindowMs: *cmp.Or(request.IdempotencyWindowMs, &current.IdempotencyWindowMs),
		KafkaLogAppendTime:  *cmp.Or(request.KafkaLogAppendTime, &current.KafkaLogAppendTime),
		LeaderZone:          *cmp.Or(request.LeaderZone, &current.LeaderZone),
	})
}

func collectNamedLimits(request *weirv1.UpdateLogRequest) (named sequencer.LimitSet) {
	if request.RetentionBytes != nil {
		named |= sequencer.LimitMaxBytes
	}
	if request.RetentionMs != nil {
		named |= sequencer.LimitMaxAge
	}
	if request.IdempotencyWindowMs != nil {
		named |= sequencer.LimitKeyWindow
	}
	return named
}

// namesSettings reports whether request sets a field of catalog.Settings.
func namesSettings(request *weirv1.UpdateLogRequest) bool {
	return collectNamedLimits(request) != 0 || request.KafkaLogAppendTime != nil || request.LeaderZone != nil
}

// changeSettings gives log, which is to be committed on state, the settings that request names.
func changeSettings(state *catalog.State, log *catalog.Log, request *weirv1.UpdateLogRequest) (err error) {
	if !namesSettings(request) {
		return nil
	}
	former := log.Settings
	log.Settings, err = mergeSettings(former, request)
	if err == nil && request.LeaderZone != nil {
		err = checkLeaderZone(state, log.Settings)
	}
	if request.IdempotencyWindowMs != nil {
		log.Settings = applyDefaultWindow(state, log.Settings)
	}
	switch version := state.ClusterVersion(); {
	case err != nil:
		return err
	case version < ids.ClusterVersion4 && (log.Settings != former || log.SettingsVersion != 0):
		// Equal values may repeat a change that was not confirmed.
		return fmt.Errorf("%w: the settings of log %q cannot change at cluster version %d; repeat the change after all nodes are upgraded",
			catalog.ErrPrecondition, log.Name, version)
	case version >= ids.ClusterVersion4:
		state.RecordNamedLimits(log, collectNamedLimits(request))
	}
	return nil
}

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
	}, request.Force)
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
		if log.Deleting {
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
	for _, log := range logs {
		entry := &weirv1.Log{
			Name: log.Name, Id: uint64(log.ID), ReplicaCount: uint32(log.ReplicaCount),
			Settings: cluster.ConvertSettings(log.Settings),
		}
		for _, voter := range log.Voters {
			entry.Nodes = append(entry.Nodes, state.NodeName(voter.Node()))
		}
		response.Logs = append(response.Logs, entry)
	}
	return response, nil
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
	}
	if !local.isConfirmed {
		response.CatalogUnconfirmed = true
		response.Problem = strings.TrimPrefix(response.Problem+"; "+unconfirmedCatalogReason, "; ")
	}
	return response, nil
}

// describeSettings returns the catalog's settings, with each of the inherited limits raised to that in reported, which may be
// nil. The log does the same in sequencer.Settings.Merge. For any other limit, a replica can only lag behind the catalog.
func describeSettings(settings catalog.Settings, inherited sequencer.LimitSet, reported *weirv1.LogSettings) *weirv1.LogSettings {
	committed, err := parseSettings(reported)
	if reported == nil || err != nil {
		return cluster.ConvertSettings(settings)
	}
	limits := extractLimits(settings).RaiseLimits(extractLimits(committed), inherited)
	if limits.KeyWindow == extractLimits(settings).KeyWindow {
		limits.KeyWindow = settings.IdempotencyWindow // The default stays 0.
	}
	described := convertLimits(limits)
	described.KafkaLogAppendTime = settings.UsesLogAppendTime
	described.LeaderZone = settings.LeaderZone
	return described
}

func extractLimits(settings catalog.Settings) sequencer.Settings {
	return sequencer.Settings{
		Retention: sequencer.Retention{MaxBytes: settings.RetentionBytes, MaxAge: settings.RetentionAge},
		KeyWindow: cmp.Or(settings.IdempotencyWindow, sequencer.DefaultKeyWindow),
	}
}

func convertLimits(limits sequencer.Settings) *weirv1.LogSettings {
	return cluster.ConvertSettings(catalog.Settings{
		RetentionBytes: limits.Retention.MaxBytes, RetentionAge: limits.Retention.MaxAge, IdempotencyWindow: limits.KeyWindow,
	})
}
