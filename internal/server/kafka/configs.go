package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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
)

const (
	retentionAgeConfig   = "retention.ms"
	retentionBytesConfig = "retention.bytes"
	unlimitedRetention   = "-1"

	timestampTypeConfig = "message.timestamp.type"
	createTime          = "CreateTime"
	logAppendTime       = "LogAppendTime"
)

// fixedConfigs are the topic configurations that have one possible value.
var fixedConfigs = map[string]string{
	"cleanup.policy":                 "delete",
	"compression.type":               "uncompressed",
	"unclean.leader.election.enable": "false",
}

var errResourceType = fmt.Errorf("only topics have a configuration: %w", kerr.InvalidRequest)

// applyConfig adds one topic configuration to update. A nil value selects the default.
func applyConfig(state *catalog.State, update *weirv1.UpdateLogRequest, name string, value *string) (err error) {
	fixedValue, isFixed := fixedConfigs[name]
	switch {
	case name == retentionAgeConfig:
		update.RetentionMs, err = parseRetention(name, value)
	case name == retentionBytesConfig:
		update.RetentionBytes, err = parseRetention(name, value)
	case name == timestampTypeConfig:
		update.KafkaLogAppendTime, err = parseTimestampType(state, value)
	case name == "min.insync.replicas":
		if value != nil && !slices.Contains([]string{"1", "2"}, strings.TrimSpace(*value)) {
			err = fmt.Errorf("%s=%q: an append always waits for a majority: %w", name, *value, kerr.InvalidConfig)
		}
	case !isFixed:
		err = fmt.Errorf("weir does not support the topic configuration %q: %w", name, kerr.InvalidConfig)
	case value != nil && !strings.EqualFold(strings.TrimSpace(*value), fixedValue):
		err = fmt.Errorf("%s=%q: weir supports only %s: %w", name, *value, fixedValue, kerr.InvalidConfig)
	}
	return err
}

// parseRetention returns 0 for no limit.
func parseRetention(name string, value *string) (*uint64, error) {
	if value == nil || strings.TrimSpace(*value) == unlimitedRetention {
		return new(uint64), nil
	}
	limit, err := strconv.ParseUint(strings.TrimSpace(*value), 10, 63)
	if err != nil || limit == 0 {
		return nil, fmt.Errorf("%s=%q, expected -1 or a positive integer: %w", name, *value, kerr.InvalidConfig)
	}
	return &limit, nil
}

// usesCreateTime reports whether log stores the timestamps of producers.
func usesCreateTime(state *catalog.State, log *catalog.Log) bool {
	return state.ClusterVersion() >= ids.ClusterVersion4 && !log.Settings.UsesLogAppendTime
}

// parseTimestampType returns nil below ids.ClusterVersion4, where LogAppendTime is the only type and is not stored.
func parseTimestampType(state *catalog.State, value *string) (usesLogAppendTime *bool, err error) {
	isSelected := func(name string) bool { return value != nil && strings.EqualFold(strings.TrimSpace(*value), name) }
	versionErr := state.RequireClusterVersion(timestampTypeConfig+"="+createTime, ids.ClusterVersion4)
	switch {
	case value != nil && !isSelected(createTime) && !isSelected(logAppendTime):
		return nil, fmt.Errorf("%s=%q, expected %s or %s: %w", timestampTypeConfig, *value, createTime, logAppendTime, kerr.InvalidConfig)
	case versionErr == nil:
		return new(isSelected(logAppendTime)), nil
	case isSelected(createTime):
		return nil, fmt.Errorf("%w: %w", versionErr, kerr.InvalidConfig)
	default:
		return nil, nil
	}
}

func (s *Server) describeConfigs(
	ctx context.Context, sender *call, request *kmsg.DescribeConfigsRequest,
) *kmsg.DescribeConfigsResponse {
	state, catalogErr := s.fetchLatestCatalog(ctx)
	response := kmsg.NewPtrDescribeConfigsResponse()
	for _, resource := range request.Resources {
		first, err := sender.findTopic(state, resource.ResourceName)
		err = cmp.Or(catalogErr, err)
		if resource.ResourceType != kmsg.ConfigResourceTypeTopic {
			err = errResourceType
		}
		result := kmsg.DescribeConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName,
			ErrorCode: convertError(err), ErrorMessage: describeError(err),
		}
		if err == nil {
			result.Configs = slices.DeleteFunc(s.listConfigs(state, first), func(config topicConfig) bool {
				return len(resource.ConfigNames) > 0 && !slices.Contains(resource.ConfigNames, config.Name)
			})
		}
		response.Resources = append(response.Resources, result)
	}
	return response
}

type topicConfig = kmsg.DescribeConfigsResponseResourceConfig

func (s *Server) listConfigs(state *catalog.State, log *catalog.Log) (configs []topicConfig) {
	values := maps.Clone(fixedConfigs)
	values["max.message.bytes"] = strconv.Itoa(s.config.MaxAppendBytes)
	values["min.insync.replicas"] = strconv.Itoa(log.ReplicaCount/2 + 1)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		configs = append(configs, topicConfig{
			Name: name, Value: new(values[name]), ReadOnly: true,
			IsDefault: true, Source: kmsg.ConfigSourceDefaultConfig, ConfigType: kmsg.ConfigTypeString,
		})
	}
	return append(configs, describeTimestampType(state, log), describeRetention(retentionBytesConfig, log.Settings.RetentionBytes),
		describeRetention(retentionAgeConfig, uint64(log.Settings.RetentionAge.Milliseconds())))
}

func describeTimestampType(state *catalog.State, log *catalog.Log) topicConfig {
	config := topicConfig{
		Name: timestampTypeConfig, Value: new(logAppendTime),
		IsDefault: !log.Settings.UsesLogAppendTime, Source: kmsg.ConfigSourceDefaultConfig, ConfigType: kmsg.ConfigTypeString,
	}
	if usesCreateTime(state, log) {
		config.Value = new(createTime)
	}
	if log.Settings.UsesLogAppendTime {
		config.Source = kmsg.ConfigSourceDynamicTopicConfig
	}
	return config
}

func describeRetention(name string, limit uint64) topicConfig {
	config := topicConfig{
		Name: name, Value: new(unlimitedRetention),
		IsDefault: limit == 0, Source: kmsg.ConfigSourceDefaultConfig, ConfigType: kmsg.ConfigTypeLong,
	}
	if limit > 0 {
		config.Value = new(strconv.FormatUint(limit, 10))
		config.Source = kmsg.ConfigSourceDynamicTopicConfig
	}
	return config
}

func (s *Server) alterConfigs(
	ctx context.Context, sender *call, request *kmsg.IncrementalAlterConfigsRequest,
) *kmsg.IncrementalAlterConfigsResponse {
	response := kmsg.NewPtrIncrementalAlterConfigsResponse()
	for _, resource := range request.Resources {
		err := s.alterResource(ctx, sender, &resource, request.ValidateOnly)
		response.Resources = append(response.Resources, kmsg.IncrementalAlterConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName,
			ErrorCode: convertError(err), ErrorMessage: describeError(err),
		})
	}
	return response
}

// alterResource has a deadline for its commit, because no ID shows that a later request has set the same configuration.
func (s *Server) alterResource(
	ctx context.Context, sender *call, resource *kmsg.IncrementalAlterConfigsRequestResource, isValidation bool,
) error {
	state, catalogErr := s.fetchChangeBase(ctx, sender)
	plan, err := planUpdate(state, resource)
	if err != nil {
		return err
	}
	if err := cmp.Or(catalogErr, sender.checkTopicAdmin(state, plan.KafkaTopic)); err != nil || isValidation {
		return err
	}
	ctx, cancel := sender.beginChange(admin.WithCommitDeadline(ctx, time.Now().Add(sender.age.computeTimeLeft())))
	defer cancel()
	plan.Name = state.FindPartition(plan.KafkaTopic, 0).Name
	_, err = s.admin.UpdateLog(ctx, plan)
	return convertChangeError(err)
}

func planUpdate(state *catalog.State, resource *kmsg.IncrementalAlterConfigsRequestResource) (*weirv1.UpdateLogRequest, error) {
	if resource.ResourceType != kmsg.ConfigResourceTypeTopic {
		return nil, errResourceType
	}
	// The protocol has no confirmation, and in Kafka too a lower retention removes records.
	update := &weirv1.UpdateLogRequest{KafkaTopic: resource.ResourceName, Confirm: true}
	var err error
	for _, config := range resource.Configs {
		switch config.Op {
		case kmsg.IncrementalAlterConfigOpSet:
			err = cmp.Or(err, applyConfig(state, update, config.Name, config.Value))
		case kmsg.IncrementalAlterConfigOpDelete:
			err = cmp.Or(err, applyConfig(state, update, config.Name, nil))
		default:
			return nil, fmt.Errorf("%q can only be set or deleted: %w", config.Name, kerr.InvalidConfig)
		}
	}
	return update, err
}
