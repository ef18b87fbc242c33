package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
)

// maxConcurrentConfirmations bounds the partitions whose settings one call confirms at a time.
const maxConcurrentConfirmations = 64

// assignPartitions adds the new logs of request to their topics in state, on which they must be committed.
func assignPartitions(
	ctx context.Context, state *catalog.State, logs []catalog.Log, request *weirv1.CreateLogsRequest,
) error {
	if err := state.RequireClusterVersion("kafka_config", ids.ClusterVersion4); err != nil && len(request.Settings.GetKafkaConfig()) > 0 {
		return err
	}
	if err := state.AssignPartitions(logs, int(request.PartitionCount)); err != nil || request.PartitionCount == 0 {
		return err
	}
	isAuthorized := map[string]bool{}
	for index := range logs {
		topic, _ := logs[index].Partition()
		if !isAuthorized[topic] {
			if err := security.CheckAdminRight(ctx, state.ListTopicLogs(topic)); err != nil {
				return err
			}
			isAuthorized[topic] = true
		}
		first := state.FindPartition(topic, 0)
		if id := ids.LogID(request.FirstPartitionId); id != 0 && (first == nil || first.ID != id || first.Deleting) {
			return fmt.Errorf("%w: partition 0 of topic %q with first_partition_id=%d", catalog.ErrLogNotFound, topic, id)
		}
		if first != nil && request.Settings == nil {
			logs[index].Settings = first.Settings
		}
		state.InheritProtection(&logs[index])
		restrictKafkaConfig(&logs[index])
	}
	return nil
}

type commitDeadlineKey struct{}

// WithCommitDeadline returns a context in which UpdateLog changes a Kafka topic only on a catalog from before deadline.
func WithCommitDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, commitDeadlineKey{}, deadline)
}

// checkCommitDeadline belongs in the function that builds a delta, which commits only if no other one is first.
func checkCommitDeadline(ctx context.Context) error {
	if deadline, isSet := ctx.Value(commitDeadlineKey{}).(time.Time); isSet && time.Now().After(deadline) {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "the change missed its deadline by %v", time.Since(deadline))
	}
	return nil
}

// updateTopic changes all partitions of request.KafkaTopic in one delta, so that it misses none that is added meanwhile.
func (s *Service) updateTopic(ctx context.Context, request *weirv1.UpdateLogRequest) error {
	if request.ReplicaCount != nil || request.KafkaConsumersStopped {
		return fmt.Errorf("%w: kafka_topic excludes replica_count and kafka_consumers_stopped", catalog.ErrInvalidArgument)
	}
	var logs []*catalog.Log
	err := s.updateCatalog(ctx, func(state *catalog.State) (delta catalog.Delta, err error) {
		if first := state.FindPartition(request.KafkaTopic, 0); first == nil || first.Name != request.Name || first.Deleting {
			return delta, fmt.Errorf("%w: %q with kafka_topic=%q", catalog.ErrLogNotFound, request.Name, request.KafkaTopic)
		}
		logs = state.ListTopicLogs(request.KafkaTopic)
		delta, err = planTopicUpdate(state, request)
		if err := cmp.Or(err, security.CheckAdminRight(ctx, logs)); err != nil || delta.IsEmpty() {
			return delta, err
		}
		for index := range delta.PutLogs {
			if changed := &delta.PutLogs[index]; !request.Confirm {
				if err := s.checkLosslessUpdate(ctx, state, state.Log(changed.ID), changed); err != nil {
					return delta, err
				}
			}
		}
		return delta, checkCommitDeadline(ctx)
	})
	if err != nil {
		return err
	}
	var confirmations errgroup.Group
	confirmations.SetLimit(maxConcurrentConfirmations)
	for _, log := range logs {
		if !log.Deleting {
			confirmations.Go(func() error { return s.cluster.ConfirmSettings(ctx, log.ID) })
		}
	}
	return reportIncompleteChange(confirmations.Wait())
}

// selectDeletedPartitions returns the logs of topic by index, with those of an addition that was interrupted. It spares
// those that an earlier topic of the same name has left.
func selectDeletedPartitions(
	ctx context.Context, state *catalog.State, topic string, first *catalog.Log,
) ([]*catalog.Log, error) {
	if state.FindPartition(topic, 0) != first {
		return nil, fmt.Errorf("%w: %q with kafka_topic=%q", catalog.ErrLogNotFound, first.Name, topic)
	}
	getIndex := func(log *catalog.Log) int {
		_, index := log.Partition()
		return index
	}
	count := state.CountPartitions(topic)
	logs := slices.DeleteFunc(state.ListTopicLogs(topic), func(log *catalog.Log) bool {
		return getIndex(log) >= count && log.ID < first.ID
	})
	slices.SortFunc(logs, func(a, b *catalog.Log) int { return cmp.Compare(getIndex(a), getIndex(b)) })
	return logs, security.CheckAdminRight(ctx, logs)
}

// reportIncompleteChange turns an error after the commit of a topic's change into a timeout, the only error by which a
// Kafka client knows that the change may have happened.
func reportIncompleteChange(err error) error {
	if err == nil {
		return nil
	}
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v", err)
}

// planTopicUpdate returns the partitions of request.KafkaTopic whose settings request changes.
func planTopicUpdate(state *catalog.State, request *weirv1.UpdateLogRequest) (delta catalog.Delta, err error) {
	for _, log := range state.ListTopicLogs(request.KafkaTopic) {
		changed := *log
		if err := changeSettings(state, &changed, request); err != nil {
			return delta, err
		}
		if !log.Deleting && (changed.Settings != log.Settings || changed.SettingsVersion != log.SettingsVersion) {
			delta.PutLogs = append(delta.PutLogs, changed)
		}
	}
	return delta, nil
}

// ValidateTopicUpdate returns the error with which UpdateLog would refuse request on state. request has KafkaTopic and Confirm,
// and caller has the admin right on all partitions.
func ValidateTopicUpdate(state *catalog.State, caller security.Caller, request *weirv1.UpdateLogRequest) error {
	delta, err := planTopicUpdate(state, request)
	return cmp.Or(security.AuthorizeLogUpdate(caller, request), err, state.CheckProtection(&delta))
}
