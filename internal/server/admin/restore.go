package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	maxListedRestoredLogs = 10_000
	// restoreStallTimeout is how long Restore waits without progress, while a node reports a failure or a log has no majority.
	restoreStallTimeout = time.Minute
	// restoredLogsPerDelta is below catalog.MaxLogsPerDelta, because each log has an origin with a URL.
	restoredLogsPerDelta = 500
)

// restoration is one call of Restore.
type restoration struct {
	*Service
	request  *weirv1.RestoreRequest
	plan     *restore.Plan
	response *weirv1.RestoreResponse
	// absent has the logs to create, by replica count. names also has those that an earlier call has created.
	absent map[int][]*restore.LogPlan
	names  []string
	// plannedNames is the set of names.
	plannedNames map[string]bool
	// namesWithoutKeys has the logs with restore.LogPlan.MayLoseKeys.
	namesWithoutKeys []string
}

// Restore creates logs from a backup. It changes nothing unless the cluster can take all logs that the backup has whole.
func (s *Service) Restore(ctx context.Context, request *weirv1.RestoreRequest) (*weirv1.RestoreResponse, error) {
	state, err := s.cluster.SyncCatalog(ctx)
	if err == nil {
		err = cmp.Or(state.RequireClusterVersion("a restore", ids.ClusterVersion4), s.validateRestore(request))
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	selection := restore.Request{StoreURL: request.ObjectStore, ClusterID: request.ClusterId, Log: request.Log}
	if request.ToTimeUnixNanos != 0 {
		selection.ToTime = time.Unix(0, request.ToTimeUnixNanos)
	}
	plan, err := s.Backup.PlanRestore(ctx, selection, false)
	if err != nil {
		return nil, convertStoreError(err)
	}
	r := s.newRestoration(request, plan)
	return r.response, cluster.ConvertError(r.run(ctx))
}

func (s *Service) newRestoration(request *weirv1.RestoreRequest, plan *restore.Plan) *restoration {
	return &restoration{
		Service: s, request: request, plan: plan, absent: map[int][]*restore.LogPlan{}, plannedNames: map[string]bool{},
		response: &weirv1.RestoreResponse{ClusterId: plan.Source.ClusterID()},
	}
}

func (r *restoration) run(ctx context.Context) error {
	if err := r.selectLogs(ctx, r.cluster.Catalog()); err != nil || !r.request.Confirm {
		return err
	}
	if err := r.createLogs(ctx); err != nil {
		return err
	}
	r.response.Restored = true
	return r.waitForLeaders(ctx)
}

func (s *Service) validateRestore(request *weirv1.RestoreRequest) error {
	switch {
	case request.NewName != "" && request.Log == "":
		return fmt.Errorf("%w: new_name=%q needs log", catalog.ErrInvalidArgument, request.NewName)
	case request.ObjectStoreEndpoint != "" && request.ObjectStoreEndpoint != s.Backup.Endpoint():
		return fmt.Errorf("%w: the nodes read the backup themselves, and node %s has --object-store-endpoint=%q; start all with that of the backup",
			catalog.ErrPrecondition, s.cluster.Name(), s.Backup.Endpoint())
	case request.Log != "":
		return cmp.Or(catalog.ValidateLogName("log", request.Log), catalog.ValidateLogName("log", cmp.Or(request.NewName, request.Log)))
	}
	return nil
}

func (r *restoration) getName(log *restore.LogPlan) string {
	return cmp.Or(r.request.NewName, log.Log.Name)
}

func (r *restoration) isPlanned(name string) bool { return r.plannedNames[name] }

func (r *restoration) addWarning(format string, arguments ...any) {
	if len(r.response.Warnings) < maxListedFailures {
		r.response.Warnings = append(r.response.Warnings, fmt.Sprintf(format, arguments...))
	}
}

func (r *restoration) warnOfLostKeys(names []string, cause string) {
	if len(names) > 0 {
		r.addWarning("%d logs, such as %q, may lose idempotency keys of records %s; "+
			"they refuse keyed appends until those keys expire, which a lower --idempotency-window hastens", len(names), names[0], cause)
	}
}

// selectLogs fills absent, names and the response. It fails if a log has another's name, or if the logs do not fit.
func (r *restoration) selectLogs(ctx context.Context, state *catalog.State) error {
	response := r.response
	if r.plan.MarkerErr != nil {
		r.addWarning("the backup's marker is unreadable: %v", r.plan.MarkerErr)
	}
	for _, description := range r.plan.DamagedTails {
		r.addWarning("the logs in a damaged object may end early: %s", description)
	}
	if count := len(r.plan.UnlistedLogs); count > 0 {
		r.addWarning("%d logs are not restored although the backup has records of them, because they are newer than its newest catalog object; "+
			"later changes of settings and tokens are missing too", count)
	}
	var failures []*weirv1.BackupLog
	renamedCopies := r.findRenamedCopies(ctx, state)
	for index := range r.plan.Logs {
		log := &r.plan.Logs[index]
		name, existing := r.getName(log), state.LogByName(r.getName(log))
		description := convertLogPlan(name, log, log.Err)
		switch {
		case log.Err != nil:
			failures = append(failures, description)
			continue
		case renamedCopies[log] != "":
			r.addWarning("log %q is left out, because its name is not available and log %q is its copy", name, renamedCopies[log])
			continue
		case existing == nil:
			replicaCount := log.Log.ReplicaCount
			if catalog.IsInternalLog(name) {
				replicaCount = controller.CatalogReplicaCount(state.CountStayingNodes())
			}
			r.absent[replicaCount] = append(r.absent[replicaCount], log)
			response.SizeBytes += log.SizeBytes
		case r.isRestoredAlready(existing, log):
			description.NextOffset = existing.FindRestoredOffset()
		case r.isRestoredEarlier(ctx, existing, log):
			description.NextOffset = existing.FindRestoredOffset()
			r.addWarning("an earlier call has restored log %q up to offset %d, and the backup now ends at offset %d", name, description.NextOffset, log.NextOffset)
		case catalog.IsInternalLog(name):
			r.addWarning("the cluster has the internal log %q, so the members of its Kafka groups join again", name)
			continue
		case isOfSameSource(existing, log):
			return fmt.Errorf("log %q %w: an earlier call has restored it up to offset %d, and this one would up to offset %d; "+
				"give the restored log another name with --as", name, catalog.ErrAlreadyExists, existing.FindRestoredOffset(), log.NextOffset)
		default:
			return fmt.Errorf("log %q %w; give the restored log another name with --as, or delete the existing one if it has never had a record",
				name, catalog.ErrAlreadyExists)
		}
		for _, warning := range log.Warnings {
			r.addWarning("log %q %v", name, warning)
		}
		if log.MayLoseKeys {
			r.namesWithoutKeys = append(r.namesWithoutKeys, name)
		}
		r.plannedNames[name] = true
		r.names, response.Logs = append(r.names, name), append(response.Logs, description)
	}
	r.warnOfLostKeys(r.namesWithoutKeys, "that retention has removed, because no key object has them")
	if r.Backup.URL() == "" {
		r.addWarning("the cluster has no object store of its own, so its logs will always read their history from %s", r.request.ObjectStore)
	}
	response.LogCount, response.FailureCount = uint32(len(r.names)), uint32(len(failures))
	response.Logs = append(failures, response.Logs...)
	response.Logs = response.Logs[:min(len(response.Logs), maxListedRestoredLogs)]
	tokens, skipped := r.selectTokens(state)
	response.TokenCount = uint32(len(tokens))
	for _, name := range skipped {
		r.addWarning("token %q is not restored, because the cluster has another of that name, or has revoked it", name)
	}
	// A trial refuses the logs that do not fit.
	for replicaCount, logs := range r.absent {
		placed, err := r.placeRestoredLogs(state, logs, replicaCount, func(ids.NodeID) bool { return true })
		if err != nil {
			return err
		}
		state = state.Apply(&catalog.Delta{PutLogs: placed})
	}
	return nil
}

// findRenamedCopies returns the names under which state has whole copies of the logs whose own names are in use or have used their
// offsets. The restore of a cluster cannot rename a log, so the operator restores those singly first.
func (r *restoration) findRenamedCopies(ctx context.Context, state *catalog.State) map[*restore.LogPlan]string {
	if r.request.Log != "" {
		return nil
	}
	type sourceKey struct {
		clusterID string
		logID     ids.LogID
		endByte   uint64
	}
	copyNames := map[sourceKey]string{}
	for _, log := range state.Logs() {
		if log.Origin != nil && !log.Deleting && !log.Closing {
			copyNames[sourceKey{log.Origin.ClusterID, log.Origin.LogID, log.Origin.EndByte}] = log.Name
		}
	}
	renamedCopies := map[*restore.LogPlan]string{}
	for index := range r.plan.Logs {
		log := &r.plan.Logs[index]
		if log.Origin == nil {
			continue
		}
		copyName := copyNames[sourceKey{log.Origin.ClusterID, log.Origin.LogID, log.Origin.EndByte}]
		existing := cmp.Or(state.LogByName(log.Log.Name), state.FindPartition(log.Log.Partition()))
		isUnavailable := existing != nil && !r.isRestoredAlready(existing, log) && !r.isRestoredEarlier(ctx, existing, log)
		if copyName != "" && (isUnavailable || (existing == nil && state.CheckRestoredOffsets(log.Log, &log.RestoreSource) != nil)) {
			renamedCopies[log] = copyName
		}
	}
	return renamedCopies
}

// isOfSameSource reports whether existing was restored from the log of which log is a state.
func isOfSameSource(existing *catalog.Log, log *restore.LogPlan) bool {
	origin := existing.Origin
	return origin != nil && log.Origin != nil && !existing.Deleting && !existing.Closing &&
		origin.ClusterID == log.Origin.ClusterID && origin.LogID == log.Origin.LogID
}

// isRestoredAlready reports whether an earlier call has created existing with the records of log.
func (r *restoration) isRestoredAlready(existing *catalog.Log, log *restore.LogPlan) bool {
	if existing.Origin == nil && log.Origin == nil {
		// An empty log loses nothing, and this one uses none of its offsets.
		return !existing.Deleting && !existing.Closing && !log.IsDeleted && existing.FirstOffset > max(log.MaxOffset, log.Log.MinOffset())
	}
	return isOfSameSource(existing, log) && existing.Origin.EndByte == log.Origin.EndByte && existing.Origin.EndOffset == log.Origin.EndOffset
}

// isRestoredEarlier reports whether this call continues one that has also asked for the latest state of log, which has advanced since.
// Once a single log takes appends, nothing remains to be continued.
func (r *restoration) isRestoredEarlier(ctx context.Context, existing *catalog.Log, log *restore.LogPlan) bool {
	if !isOfSameSource(existing, log) || existing.Origin.HasToTime || r.request.ToTimeUnixNanos != 0 {
		return false
	} else if r.request.Log == "" {
		return true
	}
	view := r.surveyLogs(ctx, r.cluster.Catalog(), []*catalog.Log{existing}).viewLog(existing)
	return !view.canCommit()
}

// selectTokens returns the tokens to add to state. They are the latest ones, so that no restore undoes a revocation.
func (r *restoration) selectTokens(state *catalog.State) (tokens []catalog.Token, skipped []string) {
	if r.request.Log != "" {
		return nil, nil
	}
	for _, token := range r.plan.Latest.Tokens() {
		if !state.IsTokenKnown(token) {
			tokens = append(tokens, *token)
		} else if state.TokenByHash(token.Hash) == nil {
			skipped = append(skipped, token.Name)
		}
	}
	return tokens, skipped
}

func (r *restoration) placeRestoredLogs(
	state *catalog.State, logs []*restore.LogPlan, replicaCount int, isReachable func(ids.NodeID) bool,
) ([]catalog.Log, error) {
	names := make([]string, len(logs))
	for index, log := range logs {
		names[index] = r.getName(log)
	}
	if _, err := selectAbsentNames(state, names, false); err != nil {
		return nil, err
	}
	placed, err := placeLogs(state, names, replicaCount, catalog.Settings{}, isReachable)
	if err != nil {
		return nil, err
	}
	for index, source := range logs {
		placed[index] = state.RestoreLog(placed[index], source.RestoreSource)
		log := &placed[index]
		if err := cmp.Or(state.CheckRestoredPartition(log, source.Log, r.isPlanned), state.CheckRestoredOffsets(log, &source.RestoreSource)); err != nil {
			return nil, err
		}
	}
	return placed, nil
}

func (r *restoration) createLogs(ctx context.Context) error {
	probe := r.cluster.StartHostProbe(ctx, len(r.names))
	probe.ConfirmHosts(ctx, r.cluster.Catalog().NodeIDs())
	if r.request.Log == "" {
		if err := r.restoreTokens(ctx); err != nil {
			return err
		}
	}
	// Partition 0 makes its topic visible, so it follows the others.
	for _, isFirstPartition := range []bool{false, true} {
		if err := r.createSelectedLogs(ctx, probe, func(log *restore.LogPlan) bool {
			_, index := log.Log.Partition()
			return (index == 0) == isFirstPartition
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoration) createSelectedLogs(ctx context.Context, probe *cluster.HostProbe, isSelected func(*restore.LogPlan) bool) error {
	for _, replicaCount := range slices.Sorted(maps.Keys(r.absent)) {
		selected := slices.DeleteFunc(slices.Clone(r.absent[replicaCount]), func(log *restore.LogPlan) bool { return !isSelected(log) })
		for batch := range slices.Chunk(selected, restoredLogsPerDelta) {
			_, err := r.commitChange(ctx, func(state *catalog.State) (catalog.Delta, error) {
				logs, err := r.placeRestoredLogs(state, batch, replicaCount, probe.IsUsable)
				return catalog.Delta{PutLogs: logs}, cmp.Or(err, checkSuspectMajorities(logs, probe.Suspecting))
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// restoreTokens also keeps later logs from the offsets of those that the backup lacks.
func (r *restoration) restoreTokens(ctx context.Context) error {
	unusedOffset := r.plan.Latest.ComputeUnusedOffset()
	for isLast := false; !isLast; {
		_, err := r.commitChange(ctx, func(state *catalog.State) (catalog.Delta, error) {
			tokens, _ := r.selectTokens(state)
			delta := catalog.Delta{MinFirstOffset: unusedOffset}
			grantCount := 0
			for ; len(tokens) > 0 && grantCount < catalog.MaxLogsPerDelta; tokens = tokens[1:] {
				delta.PutTokens, grantCount = append(delta.PutTokens, tokens[0]), grantCount+len(tokens[0].Grants)
			}
			isLast = len(tokens) == 0
			return delta, state.CheckGrantCapacity(grantCount)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForLeaders returns once each log commits. The nodes go on after an error.
func (r *restoration) waitForLeaders(ctx context.Context) error {
	pending := slices.Clone(r.names)
	var namesWithoutKeys []string
	var progress uint64
	for progressTime := time.Now(); ; {
		state := r.cluster.Catalog()
		var logs []*catalog.Log
		for _, name := range pending {
			log, err := state.FindLog(name)
			if err != nil {
				return err
			}
			logs = append(logs, log)
		}
		surveyed := r.surveyLogs(ctx, state, logs)
		pending = slices.DeleteFunc(pending, func(name string) bool {
			view := surveyed.viewLog(state.LogByName(name))
			// Only the voters read the frames of recent keys, so the plan does not know of their loss.
			if view.canCommit() && view.leader.GetLacksHistory() && view.leader.MissingHistoryBytes == 0 && !slices.Contains(r.namesWithoutKeys, name) {
				namesWithoutKeys = append(namesWithoutKeys, name)
			}
			return view.canCommit()
		})
		if len(pending) == 0 {
			r.warnOfLostKeys(namesWithoutKeys, "in a lost or damaged object, which 'weir backup status' will name")
			r.waitForPropagation(ctx, state)
			return nil
		}
		current, failure := uint64(len(r.names)-len(pending)), ""
		if log := state.LogByName(pending[0]); !surveyed.hasAnsweringMajority(log) {
			failure = "; most of its nodes do not answer"
		}
		for _, node := range r.collectBackupStatuses(ctx, state) {
			current += node.RestoredBytes
			if node.RestoreError != "" {
				failure = fmt.Sprintf("; node %s %s", node.Node, node.RestoreError)
			}
		}
		if current != progress || failure == "" {
			progress, progressTime = current, time.Now()
		}
		if time.Since(progressTime) > restoreStallTimeout || !timer.Wait(ctx, backupPollInterval) {
			return fmt.Errorf("%w: %d of %d logs, such as %q, take no appends yet%s; the nodes go on, and repeating the command waits for them",
				catalog.ErrPrecondition, len(pending), len(r.names), pending[0], failure)
		}
	}
}

func (v *survey) hasAnsweringMajority(log *catalog.Log) bool {
	silentVoters := slices.DeleteFunc(slices.Clone(log.Voters), func(voter ids.ReplicaID) bool { return v.nodes[voter.Node()] != nil })
	return 2*len(silentVoters) < len(log.Voters)
}
