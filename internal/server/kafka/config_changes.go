package kafka

// This file turns the configurations of a topic into a change of its logs' settings.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

// batchHeaderBytes is the part of max.message.bytes that --max-append-bytes does not count.
const batchHeaderBytes = 61

// configChange collects the configurations of one topic.
type configChange struct {
	state          *catalog.State
	replicaCount   int
	maxAppendBytes int
	update         *weirv1.UpdateLogRequest
	// err is that of the first invalid configuration.
	err error
}

func (s *Server) newConfigChange(state *catalog.State, replicaCount int) *configChange {
	return &configChange{
		state: state, replicaCount: replicaCount, maxAppendBytes: s.config.MaxAppendBytes,
		update: &weirv1.UpdateLogRequest{KafkaConfig: map[string]string{}},
	}
}

// setConfig selects the default if value is nil.
func (c *configChange) setConfig(name string, value *string) {
	c.recordError(c.applyConfig(name, value))
}

func (c *configChange) recordError(err error) {
	if err != nil && c.err == nil {
		c.err = fmt.Errorf("%w: %w", err, kerr.InvalidConfig)
	}
}

func (c *configChange) applyConfig(name string, value *string) error {
	definition, err := topicconfig.Find(name)
	var normalized string // It stays empty for the default.
	if value != nil {
		normalized, err = topicconfig.Normalize(name, *value)
	}
	if err != nil {
		return err
	}
	versionErr := c.state.RequireClusterVersion(name+"="+normalized, ids.ClusterVersion4)
	switch number := topicconfig.ParseInteger(normalized); {
	case name == topicconfig.RetentionAge:
		c.update.RetentionMs, normalized = convertRetention(name, normalized)
	case name == topicconfig.RetentionBytes:
		c.update.RetentionBytes, normalized = convertRetention(name, normalized)
	case name == topicconfig.Protected:
		c.update.Protected = new(normalized == "true")
		return nil
	case name == topicconfig.TimestampType && versionErr == nil:
		c.update.KafkaLogAppendTime = new(normalized == topicconfig.LogAppendTime)
		return nil
	case name == topicconfig.TimestampType && normalized == topicconfig.CreateTime:
		return versionErr
	case name == topicconfig.MinInSyncReplicas && number > int64(max(c.replicaCount/2+1, 2)):
		return fmt.Errorf("%s=%d: an append waits for a majority of the %d replicas", name, number, c.replicaCount)
	case name == topicconfig.MaxMessageBytes && number > int64(c.maxAppendBytes+batchHeaderBytes):
		return fmt.Errorf("%s=%d exceeds --max-append-bytes=%d", name, number, c.maxAppendBytes)
	}
	if versionErr == nil {
		c.update.KafkaConfig[name] = normalized
	} else if definition.IsEnforced && normalized != "" && normalized != getDefaultConfig(c.state, name, c.maxAppendBytes) {
		return versionErr
	}
	return nil
}

// convertRetention returns the limit for a value that is empty or normalized, where 0 is no limit. It also returns the value
// itself if formatRetention would not, so that a client reads back what it has set.
func convertRetention(name, value string) (limit *uint64, storedValue string) {
	const maxAgeMillis = int64(math.MaxInt64 / time.Millisecond)
	limit = new(uint64)
	if number := topicconfig.ParseInteger(cmp.Or(value, "-1")); number >= 0 && (name == topicconfig.RetentionBytes || number <= maxAgeMillis) {
		*limit = uint64(max(number, 1))
	}
	if value == formatRetention(*limit) {
		return limit, ""
	}
	return limit, value
}

func formatRetention(limit uint64) string {
	if limit == 0 {
		return "-1"
	}
	return strconv.FormatUint(limit, 10)
}

// editList appends to a list or subtracts from it. Every list has only one valid value, which is its default.
func (c *configChange) editList(name string, items string, isAppend bool) {
	definition, err := topicconfig.Find(name)
	isDefault := func(item string) bool { return strings.EqualFold(strings.TrimSpace(item), definition.Default) }
	switch {
	case err != nil:
		c.recordError(err)
	case definition.Type != kmsg.ConfigTypeList:
		c.recordError(fmt.Errorf("%s is no list, so it can only be set or deleted", name))
	case isAppend:
		c.setConfig(name, &items)
	case slices.ContainsFunc(strings.Split(items, ","), isDefault):
		c.setConfig(name, new(""))
	}
}

// buildSettings returns those of a new topic.
func (c *configChange) buildSettings() *weirv1.LogSettings {
	return &weirv1.LogSettings{
		RetentionBytes: c.update.GetRetentionBytes(), RetentionMs: c.update.GetRetentionMs(), Protected: c.update.GetProtected(),
		KafkaLogAppendTime: c.update.GetKafkaLogAppendTime(), KafkaConfig: c.update.KafkaConfig,
	}
}

// replaceConfigs gives each configuration that the request omits its default, as Kafka does. The protection stays.
func (s *Server) replaceConfigs(ctx context.Context, sender *call, request *kmsg.AlterConfigsRequest) *kmsg.AlterConfigsResponse {
	response := kmsg.NewPtrAlterConfigsResponse()
	for _, resource := range request.Resources {
		err := s.alterResource(ctx, sender, resource.ResourceType, resource.ResourceName, request.ValidateOnly, func(change *configChange) {
			for _, name := range topicconfig.ListNames() {
				change.setConfig(name, nil)
			}
			change.update.Protected = nil
			for _, config := range resource.Configs {
				change.setConfig(config.Name, config.Value)
			}
			change.keepHiddenGuards(listPartitions(change.state, resource.ResourceName))
		})
		response.Resources = append(response.Resources, kmsg.AlterConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName,
			ErrorCode: convertError(err), ErrorMessage: describeError(err),
		})
	}
	return response
}

// keepHiddenGuards omits each value that repeats what DescribeConfigs shows, which is partition 0, and that would lower the
// retention of another partition or remove its protection.
func (c *configChange) keepHiddenGuards(partitions []*catalog.Log) {
	omitHiddenReduction := func(limit **uint64, getLimit func(catalog.Settings) uint64) {
		shown := getLimit(partitions[0].Settings)
		isHigher := func(log *catalog.Log) bool {
			return log != nil && (getLimit(log.Settings) == 0 || getLimit(log.Settings) > shown)
		}
		if *limit != nil && **limit == shown && shown != 0 && slices.ContainsFunc(partitions, isHigher) {
			*limit = nil
		}
	}
	omitHiddenReduction(&c.update.RetentionMs, func(settings catalog.Settings) uint64 { return uint64(settings.RetentionAge.Milliseconds()) })
	omitHiddenReduction(&c.update.RetentionBytes, func(settings catalog.Settings) uint64 { return settings.RetentionBytes })
	if !c.update.GetProtected() && !isProtected(partitions[0]) {
		c.update.Protected = nil
	}
}

func (s *Server) alterConfigs(
	ctx context.Context, sender *call, request *kmsg.IncrementalAlterConfigsRequest,
) *kmsg.IncrementalAlterConfigsResponse {
	response := kmsg.NewPtrIncrementalAlterConfigsResponse()
	for _, resource := range request.Resources {
		err := s.alterResource(ctx, sender, resource.ResourceType, resource.ResourceName, request.ValidateOnly, func(change *configChange) {
			for _, config := range resource.Configs {
				change.applyOperation(&config)
			}
		})
		response.Resources = append(response.Resources, kmsg.IncrementalAlterConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName,
			ErrorCode: convertError(err), ErrorMessage: describeError(err),
		})
	}
	return response
}

func (c *configChange) applyOperation(config *kmsg.IncrementalAlterConfigsRequestResourceConfig) {
	switch isAppend := config.Op == kmsg.IncrementalAlterConfigOpAppend; {
	case config.Op == kmsg.IncrementalAlterConfigOpSet:
		c.setConfig(config.Name, config.Value)
	case config.Op == kmsg.IncrementalAlterConfigOpDelete:
		c.setConfig(config.Name, nil)
	case (isAppend || config.Op == kmsg.IncrementalAlterConfigOpSubtract) && config.Value != nil:
		c.editList(config.Name, *config.Value, isAppend)
	default:
		c.recordError(fmt.Errorf("operation %d on %.100q is unknown, or lacks its value", config.Op, config.Name))
	}
}

// alterResource has a deadline for its commit, because no ID shows that a later request has set the same configuration.
func (s *Server) alterResource(
	ctx context.Context, sender *call, resourceType kmsg.ConfigResourceType, topic string, isValidation bool, fill func(*configChange),
) error {
	if resourceType != kmsg.ConfigResourceTypeTopic {
		err := fmt.Errorf("only the configuration of a topic can be changed: %w", kerr.InvalidRequest)
		s.logRefusal(refusedConfig, sender, err)
		return err
	}
	state, err := s.fetchChangeBase(ctx, sender)
	if err := cmp.Or(err, sender.checkTopicAdmin(state, topic)); err != nil {
		return err
	}
	first := state.FindPartition(topic, 0)
	change := s.newConfigChange(state, first.ReplicaCount)
	fill(change)
	if change.err != nil {
		s.logRefusal(refusedConfig, sender, fmt.Errorf("alter topic %q: %w", topic, change.err))
		return change.err
	}
	update := change.update
	// The protocol has no confirmation, and in Kafka too a lower retention removes records.
	update.Name, update.KafkaTopic, update.Confirm = first.Name, topic, true
	if !update.GetProtected() && !slices.ContainsFunc(listPartitions(state, topic), isProtected) {
		update.Protected = nil // A client that sends back what it has described needs no right to remove a protection.
	}
	if isValidation {
		return admin.ValidateTopicUpdate(state, sender.caller, update)
	}
	ctx, cancel := sender.beginChange(admin.WithCommitDeadline(ctx, time.Now().Add(sender.age.computeTimeLeft())))
	defer cancel()
	_, err = s.admin.UpdateLog(ctx, update)
	return convertChangeError(err)
}

func isProtected(log *catalog.Log) bool { return log != nil && log.Settings.IsProtected }
