package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	defaultReplicaCount = 3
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
	hosts := map[ids.NodeID]bool{}
	for batch := range slices.Chunk(names, catalog.MaxLogsPerDelta) {
		var logs []catalog.Log
		state, err = s.commitCreation(ctx, len(batch), func(state *catalog.State) (catalog.Delta, error) {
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
	// This node has the change in memory. Any other asks the catalog's leader for a name that it does not know yet. But it
	// counts the partitions of a known topic in its own copy.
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
		if err := catalog.ValidateLogName("log", name); err != nil {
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
		if log := state.LogByName(name); log != nil && (log.Deleting || log.Closing) {
			return nil, fmt.Errorf("%w: log %q is being deleted", catalog.ErrPrecondition, name)
		}
		if state.LogByName(name) != nil && !skipExisting {
			return nil, fmt.Errorf("log %q %w", name, catalog.ErrAlreadyExists)
		}
		if state.LogByName(name) == nil && !seen[name] {
			if err := state.CheckNewLogName("log", name); err != nil && !catalog.IsInternalLog(name) {
				return nil, err
			}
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
	if err := state.RequireClusterVersion("protected", ids.ClusterVersion4); err != nil && settings.IsProtected {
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
